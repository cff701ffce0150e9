//! Resolves `--advertise` and `--peer-advertise`.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, ToSocketAddrs, UdpSocket};

use anyhow::{Context, Result, bail, ensure};
use framelog_protocol::ServerAddress;

/// Of a name's addresses, it returns one of the preferred family if there is any.
fn resolve_host(flag: &str, text: &str, listen_address: SocketAddr, prefers_ipv6: bool) -> Result<SocketAddr> {
    let addresses = text.to_socket_addrs().with_context(|| format!("cannot resolve --{flag} {text:?} as HOST:PORT"))?;
    choose_address(flag, text, addresses, listen_address, prefers_ipv6)
}

fn choose_address(
    flag: &str,
    text: &str,
    addresses: impl Iterator<Item = SocketAddr>,
    listen_address: SocketAddr,
    prefers_ipv6: bool,
) -> Result<SocketAddr> {
    // Debian's /etc/hosts maps the machine's own name to 127.0.1.1, while other machines resolve it to another address.
    let may_be_loopback = listen_address.ip().to_canonical().is_loopback()
        || text.parse::<SocketAddr>().is_ok()
        || text.to_ascii_lowercase().starts_with("localhost:");
    let is_local_alias = |address: &SocketAddr| address.ip().to_canonical().is_loopback() && !may_be_loopback;
    let address = addresses.min_by_key(|address| (is_local_alias(address), address.is_ipv6() != prefers_ipv6));
    let mut address = address.with_context(|| format!("--{flag} {text:?} has no address"))?;
    address.set_ip(address.ip().to_canonical());
    ensure!(
        !is_local_alias(&address),
        "--{flag} {text:?} resolves to the loopback address {address}, which other machines cannot reach; give the IP \
         address, or correct /etc/hosts"
    );
    let ip = address.ip();
    ensure!(
        !(ip.is_unspecified() || ip.is_multicast() || ip == Ipv4Addr::BROADCAST),
        "--{flag} must be an address that others can reach, but is {address}; it is required with a wildcard listen address"
    );
    Ok(address)
}

pub(crate) fn resolve_advertised_address(
    flag: &str,
    text: Option<String>,
    listen_address: SocketAddr,
) -> Result<SocketAddr> {
    resolve_host(flag, &text.unwrap_or_else(|| listen_address.to_string()), listen_address, listen_address.is_ipv6())
}

/// Returns the IP address that a wildcard `--peer-listen` advertises by default. Behind NAT, `client_ip` is public and
/// only forwards the players' port, so a local address in the private /16 network of a seed takes precedence.
pub(crate) fn choose_peer_ip(client_ip: IpAddr, seeds: &[String]) -> IpAddr {
    choose_peer_ip_with_routes(client_ip, seeds, |seed_address| {
        // Connecting a UDP socket sends nothing.
        let socket = UdpSocket::bind("0.0.0.0:0").ok()?;
        socket.connect(seed_address).and_then(|()| socket.local_addr()).ok().map(|address| address.ip())
    })
}

fn choose_peer_ip_with_routes(
    client_ip: IpAddr,
    seeds: &[String],
    find_source_ip: impl Fn(SocketAddrV4) -> Option<IpAddr>,
) -> IpAddr {
    let seed_addresses = seeds.iter().filter_map(|seed| seed.trim().parse::<SocketAddrV4>().ok());
    let find_neighbor_ip = |seed_address: SocketAddrV4| {
        let is_neighbor =
            |ip: &IpAddr| matches!(ip, IpAddr::V4(ip) if ip.octets()[..2] == seed_address.ip().octets()[..2]);
        find_source_ip(seed_address).filter(is_neighbor)
    };
    match client_ip {
        IpAddr::V4(ip) if !ip.is_private() => {
            seed_addresses.filter(|address| address.ip().is_private()).find_map(find_neighbor_ip).unwrap_or(client_ip)
        }
        _ => client_ip,
    }
}

/// `text` is one address, or one of each family with a comma between them.
pub(crate) fn resolve_client_address(text: Option<String>, listen_address: SocketAddr) -> Result<ServerAddress> {
    let Some((first_text, second_text)) = text.as_deref().and_then(|text| text.split_once(',')) else {
        return resolve_advertised_address("advertise", text, listen_address).map(ServerAddress::from);
    };
    ensure!(!second_text.contains(','), "--advertise takes at most two addresses, one of each family");
    ensure!(
        listen_address.ip() == Ipv6Addr::UNSPECIFIED,
        "two addresses in --advertise need --listen [::]:PORT, which accepts both families, but it is {listen_address}"
    );
    let first = resolve_host("advertise", first_text.trim(), listen_address, false)?;
    let second = resolve_host("advertise", second_text.trim(), listen_address, first.is_ipv4())?;
    match (first.min(second), first.max(second)) {
        (SocketAddr::V4(ipv4), SocketAddr::V6(ipv6)) if ipv4.port() == ipv6.port() => {
            Ok(ServerAddress::DualStack(ipv4, *ipv6.ip()))
        }
        _ => bail!(
            "--advertise must have one IPv4 and one IPv6 address with the same port, but has {first} and {second}"
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wildcard_behind_nat_advertises_its_address_in_the_private_network_of_the_seeds() {
        for (client_ip, seed, source_ip, expected) in [
            ("203.0.113.4", "10.0.0.1:7800", "10.0.3.4", "10.0.3.4"),
            ("203.0.113.4", "10.0.0.1:7800", "172.17.0.2", "203.0.113.4"),
            ("203.0.113.4", "203.0.113.1:7800", "10.0.3.4", "203.0.113.4"),
            ("10.0.0.4", "10.0.0.1:7800", "10.0.3.4", "10.0.0.4"),
        ] {
            let actual =
                choose_peer_ip_with_routes(client_ip.parse().unwrap(), &[seed.into()], |_| source_ip.parse().ok());
            assert_eq!(actual.to_string(), expected, "client_ip={client_ip} seed={seed} source_ip={source_ip}");
        }
    }

    #[test]
    fn a_name_that_resolves_to_loopback_needs_a_loopback_listener() {
        for (text, resolved, listen_text, expected) in [
            ("room1:7", "127.0.1.1:7", "0.0.0.0:7", "resolves to the loopback address 127.0.1.1:7"),
            ("room1:7", "[::1]:7 [::ffff:127.0.1.1]:7", "10.0.0.1:7", "resolves to the loopback address"),
            ("room1:7", "127.0.1.1:7 10.0.0.1:7", "0.0.0.0:7", "Ok(10.0.0.1:7)"),
            ("room1:7", "127.0.1.1:7", "127.0.1.1:7", "Ok(127.0.1.1:7)"),
            // A container whose port is published for players on its host.
            ("localhost:7", "[::1]:7 127.0.0.1:7", "0.0.0.0:7", "Ok(127.0.0.1:7)"),
            ("127.0.0.1:7", "127.0.0.1:7", "0.0.0.0:7", "Ok(127.0.0.1:7)"),
            ("224.0.0.1:7", "224.0.0.1:7", "0.0.0.0:7", "an address that others can reach"),
        ] {
            let addresses = resolved.split(' ').map(|address| address.parse().unwrap());
            let result = choose_address("advertise", text, addresses, listen_text.parse().unwrap(), false);
            let actual = result.map_or_else(|error| error.to_string(), |address| format!("Ok({address})"));
            assert!(actual.contains(expected), "{text} as {resolved}: {actual}");
        }
    }

    #[test]
    fn two_addresses_need_both_families_one_port_and_a_dual_stack_listener() {
        for (text, listen_text, expected) in [
            ("192.0.2.1:7,[2001:db8::1]:7", "[::]:1", "Ok(192.0.2.1:7,[2001:db8::1]:7)"),
            ("[2001:db8::1]:7, 192.0.2.1:7", "[::]:1", "Ok(192.0.2.1:7,[2001:db8::1]:7)"),
            ("[::ffff:192.0.2.1]:7", "[::]:1", "Ok(192.0.2.1:7)"),
            ("192.0.2.1:7,[2001:db8::1]:8", "[::]:1", "with the same port"),
            ("192.0.2.1:7,192.0.2.2:7", "[::]:1", "one IPv4 and one IPv6"),
            ("192.0.2.1:7,[::]:7", "[::]:1", "an address that others can reach"),
            ("192.0.2.1:7,[2001:db8::1]:7", "0.0.0.0:1", "need --listen [::]:PORT"),
            ("192.0.2.1:7,[2001:db8::1]:7,[2001:db8::2]:7", "[::]:1", "at most two"),
        ] {
            let result = resolve_client_address(Some(text.into()), listen_text.parse().unwrap());
            let actual = result.map_or_else(|error| error.to_string(), |address| format!("Ok({address})"));
            assert!(actual.contains(expected), "{text}: {actual}");
        }
    }
}
