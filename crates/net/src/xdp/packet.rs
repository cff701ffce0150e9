//! Ethernet, IP and UDP headers.

use std::net::{IpAddr, SocketAddr};

use framelog_protocol::MAX_DATAGRAM_BYTES;

pub(super) type MacAddress = [u8; 6];

pub(super) const ETHERNET_BYTES: usize = 14;
pub(super) const UDP_BYTES: usize = 8;
pub(super) const IPV4_ETHER_TYPE: [u8; 2] = [0x08, 0x00];
pub(super) const IPV6_ETHER_TYPE: [u8; 2] = [0x86, 0xdd];
pub(super) const UDP_PROTOCOL: u8 = 17;
const IPV4_BYTES: usize = 20;
const IPV6_BYTES: usize = 40;
const HOP_LIMIT: u8 = 64;

/// Returns the size of all headers before the payload.
pub(super) fn get_header_bytes(ip: IpAddr) -> usize {
    ETHERNET_BYTES + if ip.is_ipv4() { IPV4_BYTES } else { IPV6_BYTES } + UDP_BYTES
}

/// Returns the unfolded Internet checksum of `bytes`, in native byte order (RFC 1071).
#[inline]
fn sum_words(bytes: &[u8]) -> u64 {
    let (words, rest) = bytes.as_chunks::<4>();
    // The shift replaces a branch on the length, which is unpredictable.
    let last_word = match bytes.last_chunk() {
        Some(word) => u32::from_le_bytes(*word).unbounded_shr(32 - 8 * rest.len() as u32).to_le_bytes(),
        None => std::array::from_fn(|index| rest.get(index).copied().unwrap_or(0)),
    };
    words.iter().chain([&last_word]).map(|word| u64::from(u32::from_ne_bytes(*word))).sum()
}

#[inline]
fn fold_checksum(sum: u64) -> u16 {
    // Four folds reduce any 64-bit sum to 16 bits.
    !(0..4).fold(sum, |sum, _| (sum & 0xffff) + (sum >> 16)) as u16
}

/// Returns the source and the payload of a packet that the XDP program has matched against `local_ip`.
///
/// The UDP checksum is not verified: every payload is authenticated, and virtual interfaces deliver packets whose
/// checksum the sender left to hardware.
#[inline]
pub(super) fn decode_packet(packet: &mut [u8], local_ip: IpAddr) -> Option<(SocketAddr, &mut [u8])> {
    let (headers, rest) = packet.split_at_mut_checked(get_header_bytes(local_ip))?;
    let (ip_header, udp_header) = headers[ETHERNET_BYTES..].split_last_chunk::<UDP_BYTES>()?;
    let source_ip = match local_ip {
        IpAddr::V4(_) if fold_checksum(sum_words(ip_header)) != 0 => return None,
        IpAddr::V4(_) => IpAddr::from(*ip_header[12..].first_chunk::<4>()?),
        IpAddr::V6(_) => IpAddr::from(*ip_header[8..].first_chunk::<16>()?),
    };
    // The kernel drops such sources too. A reply would go to this host's own services or to a group.
    if source_ip.to_canonical().is_loopback() || source_ip.is_multicast() || source_ip.is_unspecified() {
        return None;
    }
    let payload_bytes = usize::from(u16::from_be_bytes([udp_header[4], udp_header[5]])).checked_sub(UDP_BYTES)?;
    let payload = rest.get_mut(..payload_bytes).filter(|payload| payload.len() <= MAX_DATAGRAM_BYTES)?;
    Some((SocketAddr::new(source_ip, u16::from_be_bytes([udp_header[0], udp_header[1]])), payload))
}

/// Writes a packet to `buffer` and returns its size. Each endpoint is a link-layer and a socket address.
///
/// # Panics
/// If the endpoints have different address families.
#[inline]
pub(super) fn encode_packet(
    buffer: &mut [u8],
    (source_mac, source): (MacAddress, SocketAddr),
    (destination_mac, destination): (MacAddress, SocketAddr),
    payload: &[u8],
) -> usize {
    let packet = &mut buffer[..get_header_bytes(source.ip()) + payload.len()];
    let udp_length = (UDP_BYTES + payload.len()) as u16;
    let (ethernet_header, rest) = packet.split_at_mut(ETHERNET_BYTES);
    let (ip_header, udp) = rest.split_at_mut(rest.len() - usize::from(udp_length));
    ethernet_header[..6].copy_from_slice(&destination_mac);
    ethernet_header[6..12].copy_from_slice(&source_mac);
    let address_sum = match (source.ip(), destination.ip()) {
        (IpAddr::V4(source_ip), IpAddr::V4(destination_ip)) => {
            ethernet_header[12..].copy_from_slice(&IPV4_ETHER_TYPE);
            let [length_high, length_low] = (IPV4_BYTES as u16 + udp_length).to_be_bytes();
            // 0x40 is the don't-fragment flag, with which the identification may stay 0 (RFC 6864).
            let fields = [0x45, 0, length_high, length_low, 0, 0, 0x40, 0, HOP_LIMIT, UDP_PROTOCOL, 0, 0];
            let address_sum = sum_words(&source_ip.octets()) + sum_words(&destination_ip.octets());
            ip_header[..12].copy_from_slice(&fields);
            ip_header[10..12].copy_from_slice(&fold_checksum(sum_words(&fields) + address_sum).to_ne_bytes());
            ip_header[12..16].copy_from_slice(&source_ip.octets());
            ip_header[16..].copy_from_slice(&destination_ip.octets());
            address_sum
        }
        (IpAddr::V6(source_ip), IpAddr::V6(destination_ip)) => {
            ethernet_header[12..].copy_from_slice(&IPV6_ETHER_TYPE);
            let [length_high, length_low] = udp_length.to_be_bytes();
            ip_header[..8].copy_from_slice(&[0x60, 0, 0, 0, length_high, length_low, UDP_PROTOCOL, HOP_LIMIT]);
            ip_header[8..24].copy_from_slice(&source_ip.octets());
            ip_header[24..].copy_from_slice(&destination_ip.octets());
            sum_words(&source_ip.octets()) + sum_words(&destination_ip.octets())
        }
        _ => panic!("{source} and {destination} have different address families"),
    };
    // The length counts twice: in the pseudo-header and in the UDP header.
    let fields = [source.port(), destination.port(), udp_length, udp_length, UDP_PROTOCOL.into()].map(u16::to_be);
    let checksum = fold_checksum(address_sum + fields.map(u64::from).iter().sum::<u64>() + sum_words(payload));
    // A checksum of zero would mean that there is none.
    let udp_header = [fields[0], fields[1], fields[2], if checksum == 0 { 0xffff } else { checksum }];
    udp[..UDP_BYTES].copy_from_slice(udp_header.map(u16::to_ne_bytes).as_flattened());
    udp[UDP_BYTES..].copy_from_slice(payload);
    packet.len()
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn damaged_packets_are_dropped_or_stay_within_bounds() {
        let mut random = SmallRng::seed_from_u64(1);
        for (source, destination) in [("192.0.2.1:5", "192.0.2.2:7700"), ("[2001:db8::1]:5", "[2001:db8::2]:7700")] {
            let (source, destination): (SocketAddr, SocketAddr) =
                (source.parse().unwrap(), destination.parse().unwrap());
            for payload_bytes in 0..=MAX_DATAGRAM_BYTES {
                let mut payload: Vec<u8> = (0..payload_bytes).map(|_| random.random()).collect();
                let mut buffer = [0; 2048];
                let byte_count = encode_packet(&mut buffer, ([1; 6], source), ([2; 6], destination), &payload);
                // Ethernet pads short packets.
                let decoded = decode_packet(&mut buffer[..byte_count + 7], destination.ip());
                assert_eq!(decoded, Some((source, payload.as_mut_slice())));
                assert_eq!(decode_packet(&mut buffer[..random.random_range(0..byte_count)], destination.ip()), None);
                let index = random.random_range(0..get_header_bytes(source.ip()));
                buffer[index] ^= random.random_range(1..=255);
                let decoded = decode_packet(&mut buffer[..byte_count], destination.ip());
                assert!(decoded.is_none_or(|(address, _)| source.is_ipv6() || address.ip() == source.ip()));
            }
        }
    }
}
