//! Replayed hellos, a spectator with many connections, and a player that reports false epochs.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use framelog_client::{Event, SeatSet, SessionConfig, SessionError, SessionState};
use framelog_cluster::{ApiRequest, ApiResponse};
use framelog_protocol::{Channel, Hello, HelloReply, Phase, Refusal, RoomId, SessionId, Transfer, Upstream};
use framelog_testkit::{SETTINGS, World};

const HOSTILE_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 200)), 9);

fn send_datagram(world: &mut World, node_index: usize, write_datagram: impl FnOnce(&mut Vec<u8>)) {
    let (now_us, mut datagram) = (world.now_us, Vec::new());
    write_datagram(&mut datagram);
    world.get_node(node_index).handle_client_datagram(now_us, HOSTILE_ADDRESS, &mut datagram);
}

fn open_channel(world: &mut World, node_index: usize, seat: usize) -> Channel {
    let hello = Hello::new(&world.get_token(seat).parse().unwrap(), SessionId(1), [node_index as u8; 16]);
    complete_handshake(world, node_index, &hello)
}

fn complete_handshake(world: &mut World, node_index: usize, hello: &Hello) -> Channel {
    send_datagram(world, node_index, |buffer| hello.seal(buffer));
    let replies = world.get_node(node_index).get_client_datagrams();
    replies.iter().find_map(|(_, bytes)| hello.open_reply(&mut bytes.to_vec()).ok()?.1).unwrap()
}

/// Plays seat 1 for `duration_ms`, or until player 0 has the end, with no checksums and an epoch that rises by `epoch_step`.
fn report_false_epochs(world: &mut World, duration_ms: u64, epoch_step: u64) {
    let mut channels = [0, 1, 2].map(|node_index| open_channel(world, node_index, 1));
    for step in 1..=duration_ms / 20 {
        let message = Upstream { wants_entries: true, epoch: step * epoch_step, ..Upstream::default() };
        for (node_index, channel) in channels.iter_mut().enumerate() {
            send_datagram(world, node_index, |buffer| _ = channel.seal(buffer, |buffer| message.encode(buffer)));
        }
        world.run_for_ms(20);
        if world.players[0].session.is_closed() {
            return;
        }
    }
}

#[test]
fn false_epochs_delay_neither_the_start_nor_the_end() {
    let settings = SETTINGS.with_seat_count(3).with_join_timeout_ms(1000).with_frame_limit(6);
    let [control_end_us, end_us] = [0, 1 << 32].map(|epoch_step| {
        let mut world = World::with_room(settings, Vec::new());
        world.add_player(&world.get_token(0), SessionConfig::default());
        report_false_epochs(&mut world, 20_000, epoch_step);
        assert_eq!(world.players[0].events.last(), Some(&Event::Ended { frame_count: 6 }));
        let phase = world.players[0].session.get_history().unwrap().get_phase();
        assert!(matches!(phase, Phase::Ended(end) if end.reporting_seats == SeatSet::from_seat(0)), "{phase:?}");
        world.now_us
    });
    assert!(end_us <= control_end_us + 400_000, "end_us is {end_us}, and {control_end_us} without false epochs");
}

#[test]
fn false_epochs_start_no_ballot() {
    let mut world = World::with_room(SETTINGS.with_seat_count(3).with_join_timeout_ms(20_000), Vec::new());
    world.add_player(&world.get_token(0), SessionConfig::default());
    report_false_epochs(&mut world, 10_000, 1 << 32);
    let (room_id, history) = (world.get_room().room_id, world.players[0].session.get_history().unwrap());
    assert_eq!(history.get_seats().iter().filter(|seat| seat.session_id.is_some()).count(), 2);
    for index in 0..3 {
        let ballot = world.get_node(index).get_room(room_id).unwrap().get_replica().get_ballot();
        assert_eq!((ballot.epoch, ballot.term), (0, 1));
    }
}

#[test]
fn replayed_hellos_do_not_block_a_join() {
    for (session_count, hello_count) in [(2, 3), (1, 50), (100, 1)] {
        let mut world = World::with_players(SETTINGS, SessionConfig::default());
        world.players[0].set_rtt_ms(60);
        let token = world.get_token(0).parse().unwrap();
        let hellos = Vec::from_iter((0..session_count * hello_count).map(|index: u8| {
            let mut hello = Hello::new(&token, SessionId(u64::from(index / hello_count)), [index; 16]);
            hello.sequence = index.into();
            hello
        }));
        for _ in 0..60 {
            for node_index in 0..3 {
                hellos.iter().for_each(|hello| send_datagram(&mut world, node_index, |buffer| hello.seal(buffer)));
            }
            world.run_for_ms(25);
        }
        assert_eq!(world.players[0].session.get_state(), SessionState::Playing);
    }
}

fn create_numbered_hello(token: &str, session_id: u64, sequence: u32) -> Hello {
    let mut hello = Hello::new(&token.parse().unwrap(), SessionId(session_id), u128::from(sequence).to_le_bytes());
    hello.sequence = sequence;
    hello
}

/// Sends all `hellos` to every node every 50 ms for 1.5 s, each from the address that `get_source` gives its index.
fn replay_hellos(world: &mut World, hellos: impl Iterator<Item = Hello>, get_source: fn(u32) -> SocketAddr) {
    let datagrams = Vec::from_iter(hellos.map(|hello| {
        let mut datagram = Vec::new();
        hello.seal(&mut datagram);
        datagram
    }));
    for _ in 0..30 {
        let now_us = world.now_us;
        for (node_index, (index, datagram)) in
            (0..3).flat_map(|node| (0..).zip(&datagrams).map(move |pair| (node, pair)))
        {
            world.get_node(node_index).handle_client_datagram(now_us, get_source(index), &mut datagram.clone());
        }
        world.run_for_ms(50);
    }
}

fn forge_address(index: u32) -> SocketAddr {
    (Ipv4Addr::from(0xc612_0000 + index), 9).into()
}

#[test]
fn replayed_handshakes_of_one_session_from_forged_addresses_do_not_block_a_join() {
    let mut world = World::with_players(SETTINGS, SessionConfig::default());
    world.players[0].set_rtt_ms(120);
    let token = world.get_token(0);
    let hellos = (0..1100).map(|sequence| create_numbered_hello(&token, 1, sequence));
    replay_hellos(&mut world, hellos, forge_address);
    assert_eq!(world.players[0].session.get_state(), SessionState::Playing);
}

#[test]
fn hellos_of_any_number_of_sessions_from_one_address_do_not_block_a_join() {
    let mut world = World::with_players(SETTINGS, SessionConfig::default());
    world.players[0].set_rtt_ms(120);
    let token = world.get_token(0);
    replay_hellos(&mut world, (0..1100).map(|session_id| create_numbered_hello(&token, session_id, 1)), |_| {
        HOSTILE_ADDRESS
    });
    assert_eq!(world.players[0].session.get_state(), SessionState::Playing);
}

#[test]
fn hellos_of_any_number_of_sessions_from_forged_addresses_do_not_block_a_join() {
    for (is_spectator, session_count) in [(false, 1100), (true, 4200)] {
        let mut world = World::start_match();
        let room_id = world.get_room().room_id;
        let token = if is_spectator { create_spectator_token(&mut world, room_id) } else { world.get_token(0) };
        let index = world.add_player(&token, SessionConfig::default());
        world.players[index].set_rtt_ms(120);
        let hellos = (0..session_count).map(|session_id| create_numbered_hello(&token, session_id, 1));
        replay_hellos(&mut world, hellos, forge_address);
        assert!(world.players[index].get_confirmed_frame_count() > 0, "is_spectator is {is_spectator}");
    }
}

fn create_spectator_token(world: &mut World, room_id: RoomId) -> String {
    match world.call_api(ApiRequest::CreateSpectatorToken { room_id, delay_ms: 0 }) {
        ApiResponse::SpectatorToken(token) => token,
        response => panic!("no token was created: {response:?}"),
    }
}

#[test]
fn spectator_with_many_connections_stalls_no_spectator_of_its_own_or_another_room() {
    for is_same_room in [false, true] {
        let mut world = World::start_match();
        let response = world.call_api(ApiRequest::CreateRoom {
            players: Vec::new(),
            metadata: String::new(),
            settings: SETTINGS,
            seat_groups: Vec::new(),
            idempotency_key: None,
            leader_preference: None,
        });
        let ApiResponse::Created(other_room) = response else { panic!("no room was created: {response:?}") };
        let room_id = world.get_room().room_id;
        let hostile_token = create_spectator_token(&mut world, if is_same_room { room_id } else { other_room.room_id });
        let token = create_spectator_token(&mut world, room_id);
        let spectators = [(); 8].map(|()| world.add_player(&token, SessionConfig::default()));
        world.run_for_ms(500);
        let mut channels = Vec::from_iter((0..120).map(|index| {
            let hello = create_numbered_hello(&hostile_token, index as u64, 1);
            (index % 3, complete_handshake(&mut world, index % 3, &hello))
        }));

        world.measure_for_ms(0);
        let query = Transfer::Query.to_bytes();
        let message = Upstream { is_transfer: true, actions: &query, ..Upstream::default() };
        for _ in 0..4000 {
            // A node reads its socket before it runs its rooms.
            world.now_us += 250;
            for (node_index, channel) in &mut channels {
                send_datagram(&mut world, *node_index, |buffer| {
                    _ = channel.seal(buffer, |buffer| message.encode(buffer))
                });
            }
            world.run_step(0);
        }
        for stats in spectators.map(|index| &world.players[index].stats) {
            let (frame_count, gap_us) = (stats.confirmed_frame_count, stats.max_receipt_gap_us);
            assert!(frame_count >= 55 && gap_us < 100_000, "frame_count is {frame_count}, and gap_us is {gap_us}");
        }
    }
}

/// Connects spectators to every node, each from the address that `get_source` gives its index. Returns the refusal count.
fn connect_spectators(world: &mut World, token: &str, count: u32, get_source: fn(u32) -> SocketAddr) -> usize {
    let mut refusal_count = 0;
    for (index, node_index) in (0..count).flat_map(|index| (0..3).map(move |node_index| (index, node_index))) {
        let (now_us, hello) = (world.now_us, create_numbered_hello(token, index.into(), 1));
        let (node, mut datagram) = (world.get_node(node_index), Vec::new());
        hello.seal(&mut datagram);
        node.get_client_datagrams().clear();
        node.handle_client_datagram(now_us, get_source(index), &mut datagram);
        match hello.open_reply(node.get_client_datagrams().get_mut(0).unwrap().1).unwrap() {
            (_, Some(mut channel)) => {
                datagram.clear();
                channel.seal(&mut datagram, |buffer| Upstream::default().encode(buffer));
                node.handle_client_datagram(now_us, get_source(index), &mut datagram);
            }
            (reply, None) => refusal_count += usize::from(reply == HelloReply::Refused(Refusal::TooManySessions)),
        }
    }
    refusal_count
}

#[test]
fn a_full_audience_keeps_its_connections_and_the_newcomer_is_refused_until_some_fall_silent() {
    let mut world = World::start_match();
    let room_id = world.get_room().room_id;
    let token = create_spectator_token(&mut world, room_id);
    let first_index = world.add_player(&token, SessionConfig::default());
    world.run_for_ms(1500);
    assert_eq!(connect_spectators(&mut world, &token, 1100, forge_address), 3 * (1101 - 1024));
    let refused_index = world.add_player(&token, SessionConfig::default());
    world.measure_for_ms(6000);
    let expected_event = Event::Failed(SessionError::Refused(Refusal::TooManySessions));
    assert_eq!(world.players[refused_index].session.poll_event(), Some(expected_event));
    assert!(world.players[first_index].stats.max_receipt_gap_us < 100_000);
    let late_index = world.add_player(&token, SessionConfig::default());
    world.run_for_ms(1000);
    assert!(world.players[late_index].get_confirmed_frame_count() > 0);
}

#[test]
fn a_restarted_replica_whose_audience_is_full_admits_a_spectator_that_was_watching() {
    let mut world = World::start_match();
    let room_id = world.get_room().room_id;
    let token = create_spectator_token(&mut world, room_id);
    let index = world.add_player(&token, SessionConfig::default());
    world.run_for_ms(3000);
    (0..3).for_each(|node_index| world.restart_node(node_index));
    world.players[index].set_link_up(false);
    world.run_for_ms(1500);
    assert_eq!(connect_spectators(&mut world, &token, 1100, forge_address), 3 * (1100 - 1024));
    world.players[index].set_link_up(true);
    world.run_for_ms(3000);
    assert_eq!(world.players[index].session.get_state(), SessionState::Playing);
}

#[test]
fn one_host_that_fills_the_audience_excludes_only_itself() {
    let mut world = World::start_match();
    let room_id = world.get_room().room_id;
    let token = create_spectator_token(&mut world, room_id);
    assert_eq!(connect_spectators(&mut world, &token, 1100, |_| HOSTILE_ADDRESS), 3 * (1100 - 1024));
    let index = world.add_player(&token, SessionConfig::default());
    world.run_for_ms(1000);
    assert!(world.players[index].get_confirmed_frame_count() > 0);
}
