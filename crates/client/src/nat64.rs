//! The IPv6 addresses under which a NAT64 network reaches IPv4 servers (RFC 6052), and their discovery (RFC 7050).

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

/// A name with only the IPv4 addresses `WELL_KNOWN_IPS`. Any IPv6 address for it was synthesized by the network.
pub(crate) const DISCOVERY_HOST: &str = "ipv4only.arpa.";
const WELL_KNOWN_IPS: [Ipv4Addr; 2] = [Ipv4Addr::new(192, 0, 0, 170), Ipv4Addr::new(192, 0, 0, 171)];
const PREFIX_BYTE_COUNTS: [usize; 6] = [12, 8, 7, 6, 5, 4];
/// The embedded IPv4 address skips this byte.
const RESERVED_BYTE_INDEX: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Nat64Prefix {
    /// Any address under the prefix.
    template: Ipv6Addr,
    byte_count: usize,
}

impl Nat64Prefix {
    /// Returns the prefix of `ip`, which is an address of `DISCOVERY_HOST`.
    pub fn from_discovered_ip(ip: IpAddr) -> Option<Self> {
        let IpAddr::V6(template) = ip.to_canonical() else { return None };
        let mut prefixes = PREFIX_BYTE_COUNTS.into_iter().map(|byte_count| Self { template, byte_count });
        prefixes.find(|prefix| WELL_KNOWN_IPS.iter().any(|known_ip| prefix.synthesize_ip(*known_ip) == template))
    }

    pub fn synthesize_ip(self, ip: Ipv4Addr) -> Ipv6Addr {
        let mut bytes = self.template.octets();
        let indices = (self.byte_count..).filter(|index| *index != RESERVED_BYTE_INDEX);
        indices.zip(ip.octets()).for_each(|(index, byte)| bytes[index] = byte);
        bytes.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_prefix_length_is_discovered() {
        for (discovered, expected) in [
            ("2001:db8:c000:aa::", Some("2001:db8:c000:221::")),
            ("2001:db8:1c0:0:aa::", Some("2001:db8:1c0:2:21::")),
            ("2001:db8:122:c000:0:ab00::", Some("2001:db8:122:c000:2:2100::")),
            ("2001:db8:122:3c0:0:aa::", Some("2001:db8:122:3c0:0:221::")),
            ("2001:db8:122:344:c0:0:aa00:0", Some("2001:db8:122:344:c0:2:2100:0")),
            ("64:ff9b::192.0.0.171", Some("64:ff9b::192.0.2.33")),
            ("2001:db8:c000:aa::192.0.0.170", Some("2001:db8:c000:aa::192.0.2.33")),
            ("::ffff:192.0.0.170", None),
            ("192.0.0.170", None),
            ("2001:db8::1", None),
        ] {
            let prefix = Nat64Prefix::from_discovered_ip(discovered.parse().unwrap());
            let actual = prefix.map(|prefix| prefix.synthesize_ip(Ipv4Addr::new(192, 0, 2, 33)));
            assert_eq!(actual, expected.map(|text| text.parse().unwrap()), "{discovered}");
        }
    }
}
