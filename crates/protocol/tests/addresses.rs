use std::net::{Ipv4Addr, Ipv6Addr, SocketAddrV4};

use framelog_protocol::*;

fn build_addresses() -> AddressList {
    let build_address =
        |port| ServerAddress::DualStack(SocketAddrV4::new(Ipv4Addr::LOCALHOST, port), Ipv6Addr::LOCALHOST);
    (1..=5).map(build_address).collect()
}

fn issue_largest_token() -> Token {
    let settings = RoomSettings::new(MAX_SEAT_COUNT, MAX_TICK_HZ, 64).with_features(FeatureSet::ALL);
    let grant = Grant::Spectator { delay_ms: u32::MAX };
    let token = KeyRing::new([[7; 32]]).unwrap().issue_token(RoomId(1), grant, settings, build_addresses().to_vec());
    Token { gateway_ports: Some(GatewayPorts { port: 443, first_client_port: 7700, stride: 33 }), ..token }
}

#[test]
fn the_largest_token_keeps_both_families_and_its_bootstrap_address() {
    let name = format!("{}:7700", format!("{}.", "a".repeat(49)).repeat(4));
    for (text, address_count) in [(name.as_str(), 3), ("[2001:db8::1]:7700", 4)] {
        let token = issue_largest_token().with_bootstrap_address(Some(&text.parse().unwrap()));
        assert_eq!((token.addresses.len(), token.bootstrap_name.is_some()), (address_count, address_count == 3));
        assert_eq!(token.addresses[..3], build_addresses()[..3]);
        assert_eq!(token.to_string().parse(), Ok(token));
    }
}

#[test]
fn a_malformed_bootstrap_address_is_refused() {
    let long_name = format!("{}a:1", "a.".repeat(100));
    for text in
        ["", "a.test", "a.test:0", "a.test:65536", ":1", "a..test:1", "http://a.test:1", "1.2.3:1", "::1:1", &long_name]
    {
        assert!(text.parse::<BootstrapAddress>().is_err(), "{text}");
    }
}

#[test]
fn no_answer_to_a_hello_is_larger_than_it() {
    let (hello, mut bytes) = (Hello::new(&issue_largest_token(), SessionId(1), [1; 16]), Vec::new());
    hello.seal_reply(&[2; 16], &HelloReply::Redirect(build_addresses()), &mut bytes);
    assert!(bytes.len() < HELLO_BYTES, "{} bytes", bytes.len());
    assert_eq!(hello.open_reply(&mut bytes).unwrap().0, HelloReply::Redirect(build_addresses()));

    bytes.clear();
    hello.seal(&mut bytes);
    let notice = encode_unknown_secret_notice(&bytes).unwrap();
    assert!(notice.len() < HELLO_BYTES && hello.matches_unknown_secret_notice(&notice));
    assert!(!Hello::new(&issue_largest_token(), SessionId(1), [3; 16]).matches_unknown_secret_notice(&notice));
}
