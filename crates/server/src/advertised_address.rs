//! Resolves `--advertise` and `--peer-advertise`.

use std::net::{Ipv6Addr, SocketAddr, ToSocketAddrs};

use anyhow::{Context, Result, bail, ensure};
use framelog_protocol::ServerAddress;

/// Of a name's addresses, it returns one of the preferred family if there is any.
fn resolve_host(flag: &str, text: &str, prefers_ipv6: bool) -> Result<SocketAddr> {
    let addresses = text.to_socket_addrs().with_context(|| format!("cannot resolve --{flag} {text:?} as HOST:PORT"))?;
    let address = addresses.min_by_key(|address| address.is_ipv6() != prefers_ipv6);
    let mut address = address.with_context(|| format!("--{flag} {text:?} has no address"))?;
    address.set_ip(address.ip().to_canonical());
    ensure!(
        !address.ip().is_unspecified(),
        "--{flag} must be an address that others can reach, but is {address}; it is required with a wildcard listen address"
    );
    Ok(address)
}

pub(crate) fn resolve_advertised_address(
    flag: &str,
    text: Option<String>,
    listen_address: SocketAddr,
) -> Result<SocketAddr> {
    resolve_host(flag, &text.unwrap_or_else(|| listen_address.to_string()), listen_address.is_ipv6())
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
    let first = resolve_host("advertise", first_text.trim(), false)?;
    let second = resolve_host("advertise", second_text.trim(), first.is_ipv4())?;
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
