//! Little-endian integers, LEB128 varints and socket addresses: the primitives of every binary format.

use std::net::{IpAddr, SocketAddr};

use arrayvec::ArrayVec;

/// Bytes that do not form a valid message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the data is truncated")]
    Truncated,
    #[error("invalid {0}")]
    Invalid(&'static str),
    #[error("{format} format version {found} is not supported; this build reads version {supported}")]
    UnsupportedVersion { format: &'static str, found: u8, supported: u8 },
}

/// A bounds-checked cursor over untrusted bytes.
#[derive(Clone, Debug)]
pub struct Reader<'a> {
    remaining: &'a [u8],
}

impl<'a> Reader<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { remaining: bytes }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.remaining.is_empty()
    }

    /// Returns the unread bytes without consuming them.
    #[inline]
    pub fn get_remaining(&self) -> &'a [u8] {
        self.remaining
    }

    #[inline]
    pub fn read_remaining(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.remaining)
    }

    #[inline]
    pub fn read_bytes(&mut self, byte_count: usize) -> Result<&'a [u8], DecodeError> {
        let (bytes, remaining) = self.remaining.split_at_checked(byte_count).ok_or(DecodeError::Truncated)?;
        self.remaining = remaining;
        Ok(bytes)
    }

    #[inline]
    pub fn read_array<const N: usize>(&mut self) -> Result<[u8; N], DecodeError> {
        self.read_chunk().copied()
    }

    /// Returns a reference, because an array in a `Result` is stored in pieces, which stalls its load as one integer.
    #[inline]
    fn read_chunk<const N: usize>(&mut self) -> Result<&'a [u8; N], DecodeError> {
        let (bytes, remaining) = self.remaining.split_first_chunk().ok_or(DecodeError::Truncated)?;
        self.remaining = remaining;
        Ok(bytes)
    }

    #[inline]
    pub fn read_u8(&mut self) -> Result<u8, DecodeError> {
        self.read_array().map(u8::from_le_bytes)
    }

    #[inline]
    pub fn read_u16(&mut self) -> Result<u16, DecodeError> {
        self.read_chunk().map(|bytes| u16::from_le_bytes(*bytes))
    }

    #[inline]
    pub fn read_u32(&mut self) -> Result<u32, DecodeError> {
        self.read_chunk().map(|bytes| u32::from_le_bytes(*bytes))
    }

    #[inline]
    pub fn read_u64(&mut self) -> Result<u64, DecodeError> {
        self.read_chunk().map(|bytes| u64::from_le_bytes(*bytes))
    }

    #[inline]
    pub fn read_bool(&mut self) -> Result<bool, DecodeError> {
        match self.read_u8()? {
            0 => Ok(false),
            1 => Ok(true),
            _ => Err(DecodeError::Invalid("boolean")),
        }
    }

    /// Reads a varint that must fit `T`.
    #[inline(always)]
    pub fn read_varint<T: TryFrom<u64>>(&mut self) -> Result<T, DecodeError> {
        let value;
        (value, self.remaining) = match self.remaining {
            [low @ ..0x80, remaining @ ..] => (u64::from(*low), remaining),
            [low, high @ ..0x80, remaining @ ..] => (u64::from(low & 0x7f) | u64::from(*high) << 7, remaining),
            bytes => split_long_varint(bytes)?,
        };
        T::try_from(value).map_err(|_| DecodeError::Invalid("varint range"))
    }

    #[inline]
    pub fn read_signed_varint(&mut self) -> Result<i64, DecodeError> {
        let zigzag: u64 = self.read_varint()?;
        Ok((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }

    /// Reads a varint length and then that many bytes.
    #[inline(always)]
    pub fn read_prefixed(&mut self) -> Result<&'a [u8], DecodeError> {
        let byte_count = self.read_varint()?;
        self.read_bytes(byte_count)
    }

    /// Reads the version byte of `format` and fails unless it is `supported`.
    pub fn read_version(&mut self, format: &'static str, supported: u8) -> Result<(), DecodeError> {
        match self.read_u8()? {
            found if found == supported => Ok(()),
            found => Err(DecodeError::UnsupportedVersion { format, found, supported }),
        }
    }

    /// Reads the version byte of a stored `format`, of which this build reads all versions up to `newest`.
    pub fn read_stored_version(&mut self, format: &'static str, newest: u8) -> Result<u8, DecodeError> {
        match self.read_u8()? {
            found if (1..=newest).contains(&found) => Ok(found),
            found => Err(DecodeError::UnsupportedVersion { format, found, supported: newest }),
        }
    }

    /// Reads an optional field with `read` if `is_present`.
    #[inline]
    pub fn read_if<T>(
        &mut self,
        is_present: bool,
        read: impl FnOnce(&mut Self) -> Result<T, DecodeError>,
    ) -> Result<Option<T>, DecodeError> {
        is_present.then(|| read(self)).transpose()
    }

    pub fn read_address(&mut self) -> Result<SocketAddr, DecodeError> {
        let ip = match self.read_u8()? {
            4 => IpAddr::from(self.read_array::<4>()?),
            6 => IpAddr::from(self.read_array::<16>()?),
            _ => return Err(DecodeError::Invalid("address family")),
        };
        Ok(SocketAddr::new(ip, self.read_u16()?))
    }
}

/// Returns the varint at the start of `bytes`, and the bytes after it.
#[inline(never)]
fn split_long_varint(bytes: &[u8]) -> Result<(u64, &[u8]), DecodeError> {
    let (mut reader, mut value) = (Reader::new(bytes), 0u64);
    for shift in (0..64).step_by(7) {
        let byte = reader.read_u8()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok((value, reader.remaining));
        }
    }
    Err(DecodeError::Invalid("varint length"))
}

/// The encoding counterpart of [`Reader`].
pub trait Writer {
    fn write_bytes(&mut self, bytes: &[u8]);

    fn write_u8(&mut self, value: u8);

    #[inline]
    fn write_u16(&mut self, value: u16) {
        self.write_bytes(&value.to_le_bytes());
    }

    #[inline]
    fn write_u32(&mut self, value: u32) {
        self.write_bytes(&value.to_le_bytes());
    }

    #[inline]
    fn write_u64(&mut self, value: u64) {
        self.write_bytes(&value.to_le_bytes());
    }

    #[inline]
    fn write_bool(&mut self, value: bool) {
        self.write_u8(value.into());
    }

    #[inline]
    fn write_varint(&mut self, value: impl Into<u64>) {
        let mut value = value.into();
        while value >= 0x80 {
            self.write_u8(value as u8 | 0x80);
            value >>= 7;
        }
        self.write_u8(value as u8);
    }

    #[inline]
    fn write_signed_varint(&mut self, value: i64) {
        self.write_varint(((value << 1) ^ (value >> 63)) as u64);
    }

    #[inline]
    fn write_prefixed(&mut self, bytes: &[u8]) {
        self.write_varint(bytes.len() as u64);
        self.write_bytes(bytes);
    }

    /// Writes the union of the flags that are set as a varint.
    #[inline]
    fn write_flags<const N: usize>(&mut self, flags: [(bool, u32); N]) {
        self.write_varint(combine_flags(flags));
    }

    fn write_address(&mut self, address: SocketAddr) {
        match address.ip() {
            IpAddr::V4(ip) => {
                self.write_u8(4);
                self.write_bytes(&ip.octets());
            }
            IpAddr::V6(ip) => {
                self.write_u8(6);
                self.write_bytes(&ip.octets());
            }
        }
        self.write_u16(address.port());
    }
}

impl Writer for Vec<u8> {
    #[inline]
    fn write_bytes(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }

    #[inline]
    fn write_u8(&mut self, value: u8) {
        self.push(value);
    }
}

/// A buffer on the stack. The caller chooses a capacity that its largest message fits.
impl<const CAPACITY: usize> Writer for ArrayVec<u8, CAPACITY> {
    #[inline]
    fn write_bytes(&mut self, bytes: &[u8]) {
        self.try_extend_from_slice(bytes).expect("the message fits CAPACITY");
    }

    #[inline]
    fn write_u8(&mut self, value: u8) {
        self.push(value);
    }
}

/// Returns the union of the flags that are set.
#[inline]
pub(crate) fn combine_flags<const N: usize>(flags: [(bool, u32); N]) -> u32 {
    flags.iter().fold(0, |bits, &(is_set, flag)| if is_set { bits | flag } else { bits })
}

/// Returns the number of bytes that `value` takes as a varint.
#[inline]
pub fn get_varint_size(value: u64) -> usize {
    (64 - (value | 1).leading_zeros() as usize).div_ceil(7)
}
