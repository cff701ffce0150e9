//! Replayed hellos, and a player that reports false epochs.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use framelog_client::{Event, SeatSet, SessionConfig, SessionState};
use framelog_protocol::{Channel, Hello, Phase, SessionId, Upstream};

use crate::world::{SETTINGS, World};

const HOSTILE_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 200)), 9);

fn send_datagram(world: &mut World, node_index: usize, write_datagram: impl FnOnce(&mut Vec<u8>)) {
    let (now_us, mut datagram) = (world.now_us, Vec::new());
    write_datagram(&mut datagram);
    world.get_node(node_index).handle_client_datagram(now_us, HOSTILE_ADDRESS, &mut datagram);
}

fn open_channel(world: &mut World, node_index: usize, seat: usize) -> Channel {
    let hello = Hello::new(&world.get_token(seat).parse().unwrap(), SessionId(1), [node_index as u8; 16]);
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
fn false_epochs_start_few_ballots() {
    let mut world = World::with_room(SETTINGS.with_seat_count(3).with_join_timeout_ms(20_000), Vec::new());
    world.add_player(&world.get_token(0), SessionConfig::default());
    report_false_epochs(&mut world, 10_000, 1 << 32);
    // Entry 0 and two claims precede one entry for each ballot.
    let ballot_count = world.players[0].session.get_history().unwrap().get_length() - 3;
    assert!((8..=10).contains(&ballot_count), "ballot_count is {ballot_count}");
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
