//! Clients whose datagrams reach the servers from several addresses.

use framelog_client::{Event, SessionConfig, UnreachableCause};
use framelog_testkit::{SETTINGS, World};

const ALL_NODES: [bool; 3] = [true; 3];

/// Returns a match that no datagram has started yet. Its first player has a round trip of 40 ms.
fn create_match() -> World {
    let mut world = World::with_players(SETTINGS, SessionConfig::default());
    world.players[0].set_rtt_ms(40);
    world
}

#[track_caller]
fn assert_stream_continues(world: &mut World, max_gap_us: u64) {
    world.measure_for_ms(4000);
    let stats = &world.players[0].stats;
    assert!(stats.confirmed_frame_count >= 230, "confirmed_frame_count={}", stats.confirmed_frame_count);
    assert!(stats.max_receipt_gap_us <= max_gap_us, "max_receipt_gap_us={}", stats.max_receipt_gap_us);
    assert_eq!((stats.frozen_count, stats.missed_count), (0, 0));
    world.assert_histories_agree();
}

#[test]
fn copies_from_an_address_that_drops_replies_do_not_take_the_stream() {
    for (start_ms, rtt_ms) in [(0, 30), (1500, 30), (1500, 2), (1500, 50)] {
        let mut world = create_match();
        world.run_for_ms(start_ms);
        world.players[0].add_path(rtt_ms).downlink.is_blocked = ALL_NODES;
        world.run_for_ms(1500 - start_ms);
        assert_stream_continues(&mut world, 70_000);
        let path = &world.players[0].extra_paths[0];
        assert!(path.downlink.byte_count < path.uplink.byte_count / 4, "{path:?}");
    }
}

#[test]
fn copies_from_a_new_address_in_each_tick_do_not_take_the_stream() {
    let mut world = create_match();
    world.run_for_ms(1500);
    world.players[0].add_path(30).downlink.is_blocked = ALL_NODES;
    world.players[0].stats = Default::default();
    for port in 1..=250 {
        world.players[0].extra_paths[0].address.set_port(port);
        world.run_for_ms(16);
    }
    world.players[0].assert_plays_cleanly(240);
    assert!(world.players[0].stats.max_receipt_gap_us <= 70_000, "{:?}", world.players[0].stats);
}

#[test]
fn validated_address_keeps_the_stream_if_only_an_address_that_drops_replies_sends() {
    let mut world = create_match();
    world.run_for_ms(1500);
    world.players[0].add_path(40).downlink.is_blocked = ALL_NODES;
    world.players[0].uplink.is_blocked = ALL_NODES;
    assert_stream_continues(&mut world, 400_000);
    assert_stream_continues(&mut world, 70_000);
}

#[test]
fn loss_of_any_direction_of_one_of_two_paths_freezes_no_frame() {
    for second_rtt_ms in [20, 40, 90] {
        for (is_second_path_lost, is_uplink_lost, is_downlink_lost) in
            [false, true].into_iter().flat_map(|path| [(path, true, false), (path, false, true), (path, true, true)])
        {
            let mut world = create_match();
            world.players[0].add_path(second_rtt_ms);
            world.run_for_ms(3000);
            let player = &mut world.players[0];
            let (uplink, downlink) = match &mut player.extra_paths[0] {
                path if is_second_path_lost => (&mut path.uplink, &mut path.downlink),
                _ => (&mut player.uplink, &mut player.downlink),
            };
            (uplink.is_blocked, downlink.is_blocked) = ([is_uplink_lost; 3], [is_downlink_lost; 3]);
            assert_stream_continues(&mut world, 120_000);
        }
    }
}

#[test]
fn second_path_that_starts_to_work_replaces_a_lost_downlink() {
    let mut world = create_match();
    world.players[0].add_path(60).downlink.is_blocked = ALL_NODES;
    world.run_for_ms(5000);
    world.players[0].extra_paths[0].downlink.is_blocked = [false; 3];
    world.players[0].downlink.is_blocked = ALL_NODES;
    assert_stream_continues(&mut world, 300_000);
}

#[test]
fn failover_reaches_a_client_whose_first_path_has_lost_its_downlink() {
    let mut world = create_match();
    world.players[0].add_path(60);
    world.run_for_ms(3000);
    world.players[0].downlink.is_blocked = ALL_NODES;
    world.run_for_ms(1000);
    world.is_running[world.get_leader()] = false;
    assert_stream_continues(&mut world, 300_000);
}

#[test]
fn path_that_stops_sending_stops_getting_copies() {
    let mut world = create_match();
    world.players[0].add_path(60);
    world.run_for_ms(3000);
    world.players[0].extra_paths[0].uplink.is_blocked = ALL_NODES;
    world.run_for_ms(700);
    let byte_count = world.players[0].extra_paths[0].downlink.byte_count;
    assert_stream_continues(&mut world, 70_000);
    assert!(byte_count > 5000, "byte_count={byte_count}");
    assert_eq!(world.players[0].extra_paths[0].downlink.byte_count, byte_count);
}

#[test]
fn join_without_any_path_is_reported_after_two_seconds_and_continues() {
    let mut world = create_match();
    world.players[0].set_link_up(false);
    world.run_for_ms(1900);
    assert_eq!(world.players[0].events, []);
    world.run_for_ms(1100);
    world.players[0].set_link_up(true);
    world.run_for_ms(500);
    assert_eq!(world.players[0].events[0], Event::Unreachable { cause: UnreachableCause::NoAnswer });
    assert!(world.players[0].events.contains(&Event::Joined));
    assert!(!world.players[1].events.iter().any(|event| matches!(event, Event::Unreachable { .. })));
}
