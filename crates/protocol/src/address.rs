//! Where players reach servers: addresses of one or both families, and host names.

use std::fmt;
use std::net::{Ipv6Addr, SocketAddr, SocketAddrV4};
use std::ops::Deref;
use std::str::FromStr;

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

use crate::{DecodeError, Reader, Writer};

/// Stands where a socket address has its family, 4 or 6.
const DUAL_STACK_TAG: u8 = 10;
const MAX_ADDRESS_COUNT: usize = 4;
/// Keeps a token within 512 characters.
const MAX_HOST_NAME_BYTES: usize = 200;

/// The address of a node's socket for players. With one family, both of its encodings are those of a `SocketAddr`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ServerAddress {
    V4(SocketAddrV4),
    V6(Ipv6Addr, u16),
    /// Both families have the same port, so that a redirect to four such addresses is smaller than a hello.
    DualStack(SocketAddrV4, Ipv6Addr),
}

impl ServerAddress {
    /// Returns the address that identifies the node: that of IPv4, if it has one.
    #[inline]
    pub fn get_primary(self) -> SocketAddr {
        match self {
            Self::V4(address) | Self::DualStack(address, _) => address.into(),
            Self::V6(ip, port) => (ip, port).into(),
        }
    }

    /// Returns the IPv6 address of a node that has both families.
    #[inline]
    pub fn get_secondary(self) -> Option<SocketAddr> {
        if let Self::DualStack(address, ip) = self { Some((ip, address.port()).into()) } else { None }
    }

    pub fn with_port(mut self, port: u16) -> Self {
        match &mut self {
            Self::V4(address) | Self::DualStack(address, _) => address.set_port(port),
            Self::V6(_, own_port) => *own_port = port,
        }
        self
    }

    pub fn encode(&self, writer: &mut impl Writer) {
        let Self::DualStack(address, ip) = self else { return writer.write_address(self.get_primary()) };
        writer.write_u8(DUAL_STACK_TAG);
        writer.write_bytes(&address.ip().octets());
        writer.write_u16(address.port());
        writer.write_bytes(&ip.octets());
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        if reader.get_remaining().first() != Some(&DUAL_STACK_TAG) {
            return reader.read_address().map(Self::from);
        }
        reader.read_u8()?;
        let address = SocketAddrV4::new(reader.read_array()?.into(), reader.read_u16()?);
        Ok(Self::DualStack(address, reader.read_array::<16>()?.into()))
    }
}

impl From<SocketAddr> for ServerAddress {
    fn from(address: SocketAddr) -> Self {
        match address {
            SocketAddr::V4(address) => Self::V4(address),
            SocketAddr::V6(address) => Self::V6(*address.ip(), address.port()),
        }
    }
}

impl fmt::Display for ServerAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.get_primary())?;
        self.get_secondary().map_or(Ok(()), |address| write!(formatter, ",{address}"))
    }
}

/// Up to four client addresses of servers, the most useful first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct AddressList(ArrayVec<ServerAddress, MAX_ADDRESS_COUNT>);

impl AddressList {
    pub fn encode(&self, writer: &mut impl Writer) {
        writer.write_u8(self.len() as u8);
        self.iter().for_each(|address| address.encode(writer));
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        match usize::from(reader.read_u8()?) {
            count @ ..=MAX_ADDRESS_COUNT => (0..count).map(|_| ServerAddress::decode(reader)).collect(),
            _ => Err(DecodeError::Invalid("address count")),
        }
    }
}

impl Deref for AddressList {
    type Target = [ServerAddress];

    fn deref(&self) -> &[ServerAddress] {
        &self.0
    }
}

impl<Address: Into<ServerAddress>> FromIterator<Address> for AddressList {
    /// Keeps the first four addresses with distinct primary ones.
    fn from_iter<I: IntoIterator<Item = Address>>(addresses: I) -> Self {
        let mut list = Self::default();
        for address in addresses.into_iter().map(Address::into) {
            if !list.0.is_full() && list.iter().all(|other| other.get_primary() != address.get_primary()) {
                list.0.push(address);
            }
        }
        list
    }
}

/// A DNS name and a port.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NamedAddress {
    host: Box<str>,
    port: u16,
}

impl NamedAddress {
    fn new(host: &str, port: u16) -> Result<Self, DecodeError> {
        let is_label = |label: &str| {
            (1..=63).contains(&label.len())
                && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
        };
        let is_numeric = host.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
        let mut labels = host.strip_suffix('.').unwrap_or(host).split('.');
        match host.len() <= MAX_HOST_NAME_BYTES && !is_numeric && labels.all(is_label) {
            true => Ok(Self { host: host.into(), port }),
            false => {
                Err(DecodeError::Invalid("host: expected an IP address, or an ASCII DNS name of at most 200 bytes"))
            }
        }
    }

    pub fn get_host(&self) -> &str {
        &self.host
    }

    pub fn get_port(&self) -> u16 {
        self.port
    }

    pub(crate) fn encode(&self, writer: &mut impl Writer) {
        writer.write_prefixed(self.host.as_bytes());
        writer.write_u16(self.port);
    }

    pub(crate) fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Self::new(&String::from_utf8_lossy(reader.read_prefixed()?), reader.read_u16()?)
    }
}

/// What reaches some running server after all replicas in a token have moved. Clients resolve a name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BootstrapAddress {
    Literal(SocketAddr),
    Named(NamedAddress),
}

impl FromStr for BootstrapAddress {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let parts = text.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
        let Some((host, port @ 1..)) = parts else {
            return Err(DecodeError::Invalid("address: expected HOST:PORT, with a port from 1 to 65535"));
        };
        text.parse().map(Self::Literal).or_else(|_| NamedAddress::new(host, port).map(Self::Named))
    }
}
