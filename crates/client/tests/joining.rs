//! A session against scripted answers to its hellos, on virtual time.

use std::net::{SocketAddr, SocketAddrV4};

use framelog_client::{DatagramQueue, Session, SessionConfig, SessionError, SessionState, UnreachableCause};
use framelog_protocol::*;

const STEP_US: u64 = 50_000;
const CONFIG_TIMEOUT_MS: u32 = 10_000;

fn create_key_ring() -> KeyRing {
    KeyRing::new([[7; 32]]).unwrap()
}

fn get_server_address(index: u8) -> ServerAddress {
    let ipv6 = format!("2001:db8::{index}").parse().unwrap();
    ServerAddress::DualStack(SocketAddrV4::new([192, 0, 2, index].into(), 7700), ipv6)
}

fn create_session() -> Session {
    let grant = Grant::Player { seats: SeatSet(1), generation: 0 };
    let token = create_key_ring()
        .issue_token(RoomId(1), grant, RoomSettings::new(2, 60, 1), (1..=3).map(get_server_address))
        .with_bootstrap_address(Some(&"rooms.test:7700".parse().unwrap()));
    let config = SessionConfig { pause_timeout_ms: CONFIG_TIMEOUT_MS, ..Default::default() };
    Session::new(&token.to_string(), config, [1; 32], 0).unwrap()
}

fn seal_reply(hello: &[u8], reply: &HelloReply) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    Hello::open(&create_key_ring(), hello).ok()?.seal_reply(&[2; 16], reply, &mut bytes);
    Some(bytes)
}

/// Passes each sent datagram to `handle_datagram` until the session fails. Returns the time in ms and the error.
fn run_until_failure(
    mut session: Session,
    mut handle_datagram: impl FnMut(&mut Session, u64, SocketAddr, &[u8]),
) -> (u32, SessionError) {
    let mut now_us = 0;
    loop {
        session.advance(now_us);
        if let SessionState::Failed(error) = session.get_state() {
            return ((now_us / 1000) as u32, error);
        }
        let mut datagrams = DatagramQueue::default();
        session.transmit(now_us, &mut datagrams);
        datagrams.iter().for_each(|(destination, bytes)| handle_datagram(&mut session, now_us, destination, bytes));
        now_us += STEP_US;
    }
}

#[test]
fn a_notice_with_the_nonce_only_names_the_cause_of_a_timeout() {
    let unreachable = SessionError::Unreachable(UnreachableCause::NameNotResolved);
    for (notice_count, has_nonce, has_authentic_answer, expected) in [
        (2, true, false, (CONFIG_TIMEOUT_MS, SessionError::UnknownSecret)),
        (1, true, false, (CONFIG_TIMEOUT_MS, SessionError::UnknownSecret)),
        (3, false, false, (CONFIG_TIMEOUT_MS, unreachable)),
        (2, true, true, (CONFIG_TIMEOUT_MS, SessionError::UnknownSecret)),
        (1, true, true, (CONFIG_TIMEOUT_MS, SessionError::TimedOut { timeout_ms: CONFIG_TIMEOUT_MS })),
    ] {
        let actual = run_until_failure(create_session(), |session, now_us, destination, hello| {
            if (1..=notice_count).any(|index| get_server_address(index).get_primary() == destination) {
                let mut notice = encode_unknown_secret_notice(hello).unwrap();
                notice[16] ^= u8::from(!has_nonce);
                session.handle_datagram(now_us, destination, &mut notice);
            } else if has_authentic_answer && now_us == 0 {
                let mut reply = seal_reply(hello, &HelloReply::Redirect(AddressList::default())).unwrap();
                session.handle_datagram(now_us, destination, &mut reply);
            }
        });
        assert_eq!(actual, expected, "{notice_count} notices, {has_nonce}, {has_authentic_answer}");
    }
}

#[test]
fn forged_notices_do_not_end_a_join_while_the_servers_are_unreachable() {
    for is_version_notice in [false, true] {
        let actual = run_until_failure(create_session(), |session, now_us, destination, bytes| {
            let reply = match now_us {
                5_000_000.. => seal_reply(bytes, &HelloReply::Welcome(ConnectionId(1))),
                _ if is_version_notice => Some(vec![PacketKind::VersionMismatch as u8, WIRE_VERSION + 1]),
                _ => encode_unknown_secret_notice(bytes).ok().map(Vec::from),
            };
            reply.into_iter().for_each(|mut reply| session.handle_datagram(now_us, destination, &mut reply));
        });
        assert_eq!(actual, (CONFIG_TIMEOUT_MS, SessionError::TimedOut { timeout_ms: CONFIG_TIMEOUT_MS }));
    }
}

#[test]
fn a_version_notice_names_the_cause_of_a_timeout() {
    let actual = run_until_failure(create_session(), |session, now_us, destination, _| {
        session.handle_datagram(now_us, destination, &mut [PacketKind::VersionMismatch as u8, 1]);
    });
    assert_eq!(actual, (CONFIG_TIMEOUT_MS, SessionError::VersionMismatch { server_version: 1 }));
}

#[test]
fn a_welcome_from_an_ipv4_mapped_source_opens_the_channel() {
    let (server, mut upstream_destination) = (get_server_address(1).get_primary(), None);
    run_until_failure(create_session(), |session, now_us, destination, bytes| {
        match seal_reply(bytes, &HelloReply::Welcome(ConnectionId(1))) {
            Some(mut reply) if destination == server => {
                session.handle_datagram(now_us, "[::ffff:192.0.2.1]:7700".parse().unwrap(), &mut reply)
            }
            Some(_) => {}
            None => _ = upstream_destination.get_or_insert(destination),
        }
    });
    assert_eq!(upstream_destination, Some(server));
}

#[test]
fn a_session_without_racing_uses_only_primary_addresses() {
    let mut session = create_session();
    session.disable_address_racing();
    run_until_failure(session, |session, _, destination, _| {
        assert!(destination.is_ipv4() && session.poll_lookup().is_none_or(|host| host == "rooms.test"));
    });
}

#[test]
fn a_bootstrap_name_leads_an_ipv6_player_past_dead_servers_to_a_dual_stack_replica() {
    let get_ipv6_address = |index| get_server_address(index).get_secondary().unwrap();
    let (ips, mut upstream_destination) = ([4, 5, 6].map(|index| get_ipv6_address(index).ip()), None);
    run_until_failure(create_session(), |session, now_us, destination, bytes| {
        if session.poll_lookup() == Some("rooms.test") {
            session.handle_lookup_result("rooms.test", &ips);
        }
        let reply = match destination {
            _ if destination == get_ipv6_address(6) => HelloReply::Redirect((7..=9).map(get_server_address).collect()),
            _ if destination == get_ipv6_address(9) => HelloReply::Welcome(ConnectionId(1)),
            _ => return,
        };
        match seal_reply(bytes, &reply) {
            Some(mut reply) => session.handle_datagram(now_us, destination, &mut reply),
            None => upstream_destination = Some(destination),
        }
    });
    assert_eq!(upstream_destination, Some(get_ipv6_address(9)));
}

#[test]
fn a_reported_pause_ends_a_join_only_after_3_s_of_answers() {
    // The other servers may have the room, and cannot answer while the client is offline.
    for offline_ms in [0..4000, 500..4000] {
        let (failure_ms, _) = run_until_failure(create_session(), |session, now_us, destination, hello| {
            if destination == get_server_address(1).get_primary() && !offline_ms.contains(&(now_us / 1000)) {
                let mut reply = seal_reply(hello, &HelloReply::NotFound { unavailable_s: 100 }).unwrap();
                session.handle_datagram(now_us, destination, &mut reply);
            }
        });
        assert!((7000..7600).contains(&failure_ms), "failure_ms is {failure_ms} with offline_ms {offline_ms:?}");
    }
}

#[test]
fn a_follower_relays_if_the_leader_advertises_that_followers_address() {
    let (mut channel, mut has_requested_relay) = (None, false);
    run_until_failure(create_session(), |session, now_us, destination, bytes| {
        if destination != get_server_address(1).get_primary() {
            return;
        }
        let mut reply = Vec::new();
        match (Hello::open(&create_key_ring(), bytes), &mut channel) {
            (Ok(hello), None) if !hello.is_contact_only => {
                channel = Some(hello.create_server_channel(&[2; 16], ConnectionId(1)));
                reply = seal_reply(bytes, &HelloReply::Welcome(ConnectionId(1))).unwrap();
            }
            (Err(_), Some(channel)) => {
                has_requested_relay |=
                    Upstream::decode(channel.open(&mut bytes.to_vec()).unwrap().1).unwrap().wants_relay;
                let replicas = Some(ReplicaList { version: 1, addresses: (1..=2).map(get_server_address).collect() });
                let message = Downstream { role: ReplicaRole::Follower, term: 1, replicas, ..Downstream::default() };
                channel.seal(&mut reply, |buffer| message.encode(buffer));
            }
            _ => return,
        }
        session.handle_datagram(now_us, destination, &mut reply);
    });
    assert!(has_requested_relay);
}
