//! The reconnect window of slow rooms, backfilled seats and suspended apps.

use framelog_client::{Feature, RoomSettings};
use framelog_cluster::{ApiRequest, ApiResponse};
use framelog_protocol::{GatewayHeader, SlotKind};
use framelog_testkit::Restart;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

#[test]
fn failovers_do_not_extend_the_window_at_any_tick_rate() {
    for (tick_hz, failover_ms) in [(1, 700), (1, 2400), (2, 1200), (10, 380), (60, 380)] {
        for (absence_ms, is_seated) in [(20_000, true), (21_000, false)] {
            let settings = SETTINGS.with_tick_hz(tick_hz).with_frame_limit(10_000);
            let mut world = World::with_players(settings, SessionConfig::default());
            world.run_for_ms(3000);
            world.players[0].set_link_up(false);
            for _ in 0..2 {
                world.run_for_ms(failover_ms);
                world.restart_node(world.get_leader());
            }
            let state = reconnect_after(&mut world, absence_ms - 2 * failover_ms);
            assert_eq!(state != SEAT_EXPIRED, is_seated, "{tick_hz} Hz, {failover_ms} ms, {absence_ms} ms");
        }
    }
}

#[test]
fn failover_does_not_shorten_the_window_of_a_slow_room() {
    for phase_ms in [0, 250, 500, 750] {
        for failover_ms in [300, 1100, 2100] {
            let mut world = World::with_players(SETTINGS.with_tick_hz(1).with_frame_limit(10_000), Default::default());
            world.run_for_ms(5000 + phase_ms);
            world.players[0].set_link_up(false);
            world.run_for_ms(failover_ms);
            stop_leader(&mut world);
            assert_ne!(reconnect_after(&mut world, 20_000 - failover_ms), SEAT_EXPIRED, "{phase_ms}, {failover_ms}");
        }
    }
}

#[test]
fn restart_of_all_servers_keeps_the_window_of_a_slow_room() {
    for (tick_hz, is_leader_lost) in [(1, false), (1, true), (2, false), (2, true)] {
        let cases = [100, 400, 700, 950].map(|phase_ms| [(phase_ms, 5000, true), (phase_ms, 6200, false)]);
        for (phase_ms, absence_ms, is_seated) in cases.into_iter().flatten() {
            let settings = SETTINGS.with_tick_hz(tick_hz).with_reconnect_window_ms(5000).with_frame_limit(10_000);
            let mut world = World::with_players(settings, SessionConfig::default());
            world.run_for_ms(4000 + phase_ms / u64::from(tick_hz));
            world.players[0].set_link_up(false);
            let (start_us, leader) = (world.now_us, world.get_leader());
            while world.players[1].session.get_history().unwrap().get_slot_kinds().get(0) == SlotKind::Input {
                world.run_for_ms(1);
            }
            world.is_running = [false; 3];
            world.start_nodes((0..3).filter(|index| !is_leader_lost || *index != leader), Restart::Process);
            let delay_ms = absence_ms - (world.now_us - start_us) / 1000;
            let state = reconnect_after(&mut world, delay_ms);
            assert_eq!(
                state != SEAT_EXPIRED,
                is_seated,
                "{tick_hz} Hz, {phase_ms} ms, is_leader_lost={is_leader_lost}"
            );
        }
    }
}

#[test]
fn backfilled_seat_has_the_whole_window_at_any_tick_rate() {
    for (tick_hz, phase_ms, has_failover) in
        [(1, 0, false), (1, 500, true), (1, 800, false), (2, 0, true), (60, 0, false)]
    {
        for (delay_ms, is_seated) in [(20_000, true), (21_000, false)] {
            let settings = SETTINGS.with_tick_hz(tick_hz).with_features([Feature::Backfill].into());
            let mut world = World::with_players(settings.with_frame_limit(10_000), SessionConfig::default());
            let room_id = world.get_room().room_id;
            world.run_for_ms(3000);
            world.call_api(ApiRequest::KickSeat { room_id, seat: 0, generation: None });
            world.run_for_ms(2000 + phase_ms);
            let response = world.call_api(ApiRequest::CreateSeatToken {
                room_id,
                seat: 0,
                is_backfill: true,
                players: Vec::new(),
            });
            let ApiResponse::SeatToken { token, .. } = response else { panic!("{response:?}") };
            world.run_for_ms(5000);
            if has_failover {
                stop_leader(&mut world);
            }
            world.run_for_ms(delay_ms - 5000);
            let index = world.add_player(&token, SessionConfig::default());
            world.run_for_ms(2000);
            let state = world.players[index].session.get_state();
            assert_eq!(state != SEAT_EXPIRED, is_seated, "{tick_hz} Hz, phase {phase_ms} ms, {delay_ms} ms");
        }
    }
}

#[test]
fn brief_return_of_a_suspended_app_counts_at_restarted_replicas() {
    for execution in [Execution::Stalled, Execution::Suspended] {
        let mut world = World::start_match();
        world.players[0].set_rtt_ms(160);
        world.run_for_ms(2000);
        // The app's socket keeps the datagrams that arrive.
        world.players[0].execution = execution;
        for index in 0..3 {
            world.run_for_ms(3000);
            world.restart_node(index);
        }
        world.run_for_ms(6000);
        world.players[0].execution = Execution::Running;
        world.run_for_ms(150);
        world.players[0].execution = execution;
        world.run_for_ms(10_000);
        world.players[0].execution = Execution::Running;
        world.run_for_ms(4000);
        assert_eq!(world.players[0].session.get_state(), SessionState::Playing, "{execution:?}");
    }
}

#[test]
fn window_of_a_browser_has_time_for_its_handshakes() {
    for (tick_hz, has_failover) in [(60, false), (60, true), (1, false)] {
        for (absence_ms, is_seated) in [(20_400, true), (21_000, false)] {
            let settings = SETTINGS.with_tick_hz(tick_hz).with_frame_limit(10_000);
            let mut world = World::with_players(settings, SessionConfig::default());
            world.players[0].session.disable_address_racing();
            world.run_for_ms(3000);
            world.players[0].set_link_up(false);
            world.run_for_ms(1000);
            let leader = world.get_leader();
            world.is_running[leader] = !has_failover;
            let state = reconnect_after(&mut world, absence_ms - 1000);
            assert_eq!(state != SEAT_EXPIRED, is_seated, "{tick_hz} Hz, {absence_ms} ms");
        }
    }
}

#[test]
fn window_stops_in_a_pause_between_the_last_frame_and_the_end() {
    for (absence_ms, expected_state) in
        [(17_000, SessionState::Ended), (21_000, SessionState::Failed(SessionError::Refused(Refusal::RoomEnded)))]
    {
        let mut world = World::with_players(SETTINGS.with_frame_limit(100), SessionConfig::default());
        while world.players[0].get_confirmed_frame_count() < 90 {
            world.run_for_ms(1);
        }
        world.players[0].set_link_up(false);
        world.run_for_ms(700);
        assert!(world.players[1].session.get_history().unwrap().get_stop_reason().is_some());
        world.has_peer_link = [false; 3];
        world.run_for_ms(15_000);
        world.has_peer_link = [true; 3];
        assert_eq!(reconnect_after(&mut world, absence_ms), expected_state);
    }
}

fn end_room(world: &mut World) {
    world.call_api(ApiRequest::EndRoom { room_id: world.get_room().room_id });
}

/// Returns a match in which player 0 is a browser with `round_trip_ms`, and has just gone offline.
fn disconnect_browser(settings: RoomSettings, round_trip_ms: u64) -> World {
    let mut world = World::with_players(settings, SessionConfig::default());
    world.players[0].session.disable_address_racing();
    world.players[0].set_rtt_ms(round_trip_ms);
    world.run_for_ms(6000);
    world.players[0].set_link_up(false);
    world
}

/// Returns the state of a browser whose first attempt starts `attempt_ms` after its last packet, and takes
/// `handshake_count` round trips before its first datagram. `inject_fault` runs 1 s into the outage.
fn reconnect_browser(timing: (u64, u64, u64), inject_fault: fn(&mut World)) -> SessionState {
    finish_browser_outage(disconnect_browser(SETTINGS, timing.0), timing, inject_fault)
}

fn finish_browser_outage(
    mut world: World,
    (round_trip_ms, attempt_ms, handshake_count): (u64, u64, u64),
    inject_fault: fn(&mut World),
) -> SessionState {
    world.players[0].gateway_header =
        (handshake_count > 0).then_some(GatewayHeader::NewConnection { round_trip_ms: round_trip_ms as u16 });
    let end_us = world.now_us + (attempt_ms + handshake_count * round_trip_ms) * 1000;
    world.run_for_ms(1000);
    inject_fault(&mut world);
    let remaining_ms = (end_us - world.now_us) / 1000;
    reconnect_after(&mut world, remaining_ms);
    world.run_for_ms(4000);
    world.players[0].session.get_state()
}

#[test]
fn a_browser_on_a_slow_link_keeps_its_seat_through_an_outage_of_20_s() {
    let restart_nodes = |world: &mut World| {
        for index in 0..3 {
            world.restart_node(index);
            world.run_for_ms(3000);
        }
    };
    for inject_fault in [|_: &mut World| {}, stop_leader, restart_nodes] {
        for round_trip_ms in [400, 600] {
            // A browser's probes are 250 ms apart. TCP and TLS take two round trips, and a WebSocket a third.
            assert_eq!(reconnect_browser((round_trip_ms, 20_000 + 250, 3), inject_fault), SessionState::Playing);
            assert_eq!(reconnect_browser((round_trip_ms, 21_000, 2), inject_fault), SEAT_EXPIRED);
        }
    }
}

#[test]
fn a_browser_on_a_slow_link_gets_the_frames_of_an_ended_match_after_an_outage_of_20_s() {
    assert_eq!(reconnect_browser((400, 20_000 + 250, 3), end_room), SessionState::Ended);
    let refusal = SessionState::Failed(SessionError::Refused(Refusal::RoomEnded));
    assert_eq!(reconnect_browser((400, 21_000, 2), end_room), refusal);
}

/// Returns the state of a player after `absence_ms` under a leader whose clock is 10% fast. `inject_fault` runs
/// `fault_ms` into the absence.
fn reconnect_with_fast_clock(absence_ms: u64, fault_ms: u64, inject_fault: fn(&mut World)) -> SessionState {
    let mut world = World::start_match();
    let leader = world.get_leader();
    world.clock_drift_percent[leader] = 10;
    world.run_for_ms(2000);
    world.players[0].set_link_up(false);
    let return_us = world.now_us + absence_ms * 1000;
    world.run_for_ms(fault_ms);
    inject_fault(&mut world);
    let remaining_ms = (return_us - world.now_us) / 1000;
    reconnect_after(&mut world, remaining_ms)
}

#[test]
fn fast_clock_of_the_leader_does_not_shorten_the_window() {
    for inject_fault in [|_: &mut World| {}, stop_leader] {
        for fault_ms in [6000, 17_000] {
            assert_ne!(reconnect_with_fast_clock(20_000, fault_ms, inject_fault), SEAT_EXPIRED, "{fault_ms} ms");
            assert_eq!(reconnect_with_fast_clock(21_000, fault_ms, inject_fault), SEAT_EXPIRED, "{fault_ms} ms");
        }
    }
}

#[test]
fn drift_of_successive_leaders_adds_up() {
    for (absence_ms, is_seated) in [(20_000, true), (21_000, false)] {
        let mut world = World::start_match();
        let first_leader = world.get_leader();
        world.clock_drift_percent[first_leader] = 15;
        world.players[0].set_link_up(false);
        world.run_for_ms(9000);
        world.is_running[first_leader] = false;
        world.clock_drift_percent = [0; 3];
        world.run_for_ms(400);
        world.clock_drift_percent[world.get_leader()] = 15;
        assert_eq!(reconnect_after(&mut world, absence_ms - 9400) != SEAT_EXPIRED, is_seated, "{absence_ms} ms");
    }
}

/// Returns a match in which player 0 has just gone offline, while most of the inputs that it has queued in a pause wait.
fn disconnect_with_queued_inputs(settings: RoomSettings) -> World {
    let mut world = World::with_room(settings.with_tick_hz(5).with_frame_limit(10_000), Vec::new());
    for (seat, prediction_window_frames) in [(0, 30), (1, 2)] {
        world.add_player(&world.get_token(seat), SessionConfig { prediction_window_frames, ..Default::default() });
    }
    world.run_for_ms(3000);
    world.is_running = [false; 3];
    world.run_for_ms(7000);
    world.is_running = [true; 3];
    world.run_for_ms(700);
    world.players[0].set_link_up(false);
    world
}

#[test]
fn inputs_that_were_queued_in_a_pause_do_not_extend_the_window() {
    for inject_fault in [|_: &mut World| {}, stop_leader, end_room] {
        for fault_ms in [2000, 9000] {
            for (absence_ms, is_seated) in [(20_000, true), (21_000, false), (22_000, false)] {
                let mut world = disconnect_with_queued_inputs(SETTINGS);
                let return_us = world.now_us + absence_ms * 1000;
                world.run_for_ms(fault_ms);
                inject_fault(&mut world);
                let remaining_ms = (return_us - world.now_us) / 1000;
                let state = reconnect_after(&mut world, remaining_ms);
                let is_refused = matches!(state, SessionState::Failed(SessionError::Refused(_)));
                assert_eq!(!is_refused, is_seated, "{state:?} after {absence_ms} ms, with a fault at {fault_ms} ms");
            }
        }
    }
}

#[test]
fn seat_expires_while_its_queued_inputs_are_played() {
    let mut world = disconnect_with_queued_inputs(SETTINGS.with_reconnect_window_ms(3000));
    assert_eq!(reconnect_after(&mut world, 4000), SEAT_EXPIRED);
}

#[test]
fn inputs_that_were_sent_ahead_do_not_extend_the_window() {
    for (absence_ms, is_seated) in [(20_000, true), (21_000, false)] {
        let config = SessionConfig { input_delay_frames: 30, ..SessionConfig::default() };
        let mut world = World::with_players(SETTINGS.with_tick_hz(10), config);
        world.run_for_ms(6000);
        world.players[0].set_link_up(false);
        assert_eq!(reconnect_after(&mut world, absence_ms) != SEAT_EXPIRED, is_seated, "{absence_ms} ms");
    }
}

#[test]
fn fast_clock_does_not_shorten_the_window_after_the_end() {
    let refusal = SessionState::Failed(SessionError::Refused(Refusal::RoomEnded));
    for fault_ms in [200, 2000, 6000, 17_000] {
        assert_eq!(reconnect_with_fast_clock(20_000, fault_ms, end_room), SessionState::Ended, "{fault_ms} ms");
        assert_eq!(reconnect_with_fast_clock(21_000, fault_ms, end_room), refusal, "{fault_ms} ms");
    }
}

#[test]
fn fast_clock_of_a_follower_does_not_shorten_the_window_after_the_end() {
    let refusal = SessionState::Failed(SessionError::Refused(Refusal::RoomEnded));
    for (absence_ms, expected_state) in [(20_000, SessionState::Ended), (21_000, refusal)] {
        let mut world = World::start_match();
        let follower = (world.get_leader() + 1) % 3;
        world.clock_drift_percent[follower] = 10;
        world.players[0].set_link_up(false);
        let return_us = world.now_us + absence_ms * 1000;
        end_room(&mut world);
        let remaining_ms = (return_us - world.now_us) / 1000;
        world.run_for_ms(remaining_ms);
        let is_blocked = [0, 1, 2].map(|index| index != follower);
        (world.players[0].uplink.is_blocked, world.players[0].downlink.is_blocked) = (is_blocked, is_blocked);
        world.run_for_ms(2000);
        assert_eq!(world.players[0].session.get_state(), expected_state);
    }
}

#[test]
fn a_browser_that_needs_no_handshake_is_refused_after_21_s() {
    for round_trip_ms in [400, 600] {
        for inject_fault in [|_: &mut World| {}, stop_leader] {
            assert_eq!(reconnect_browser((round_trip_ms, 20_000, 0), inject_fault), SessionState::Playing);
            assert_eq!(reconnect_browser((round_trip_ms, 21_000, 0), inject_fault), SEAT_EXPIRED);
        }
        assert_eq!(reconnect_browser((round_trip_ms, 20_000, 0), end_room), SessionState::Ended);
        let refusal = SessionState::Failed(SessionError::Refused(Refusal::RoomEnded));
        assert_eq!(reconnect_browser((round_trip_ms, 21_000, 0), end_room), refusal);
    }
}

#[test]
fn a_browser_that_returns_on_a_faster_network_is_refused_after_21_s() {
    for tick_hz in [1, 10, 60] {
        for (attempt_ms, is_seated) in [(20_000 + 250, true), (21_000, false)] {
            let world = disconnect_browser(SETTINGS.with_tick_hz(tick_hz).with_frame_limit(10_000), 600);
            let state = finish_browser_outage(world, (20, attempt_ms, 3), |_| {});
            assert_eq!(state != SEAT_EXPIRED, is_seated, "{tick_hz} Hz, {attempt_ms} ms");
        }
    }
}

#[test]
fn the_hello_in_a_probe_counts_from_when_it_was_sealed() {
    for (attempt_ms, handshakes_ms, is_seated) in [(20_000 + 250, 1200, true), (21_000, 600, false), (21_000, 0, false)]
    {
        let mut world = disconnect_browser(SETTINGS, 600);
        world.run_for_ms(attempt_ms);
        let player = &mut world.players[0];
        player.gateway_header = Some(GatewayHeader::Probe);
        player.uplink.delay_us += handshakes_ms * 1000;
        player.set_link_up(true);
        world.run_for_ms(2500);
        let player = &mut world.players[0];
        player.gateway_header = None;
        player.set_rtt_ms(600);
        world.run_for_ms(4000);
        assert_eq!(world.players[0].session.get_state() != SEAT_EXPIRED, is_seated, "{attempt_ms}, {handshakes_ms} ms");
    }
}

#[test]
fn launch_after_100_others_has_the_whole_window() {
    for (absence_ms, expected_state) in [(20_000, SessionState::Playing), (21_000, SEAT_EXPIRED)] {
        let mut world = World::start_match();
        for _ in 0..100 {
            world.add_player(&world.get_token(0), SessionConfig::default());
            world.run_for_ms(5);
            world.players.pop();
            world.run_for_ms(100);
        }
        world.players[0].set_link_up(false);
        world.run_for_ms(absence_ms);
        let index = world.add_player(&world.get_token(0), SessionConfig::default());
        world.players[index].set_rtt_ms(200);
        world.run_for_ms(3000);
        assert_eq!(world.players[index].session.get_state(), expected_state);
    }
}

/// Returns whether all absent players are seated after 2.4 s of a 3 s window, in which the nodes stop and start at random.
fn is_seated_after_random_restarts(seed: u64) -> bool {
    let mut rng = SmallRng::seed_from_u64(seed);
    let settings = SETTINGS.with_tick_hz(1).with_reconnect_window_ms(3000).with_frame_limit(10_000);
    let mut world = World::with_players(settings, SessionConfig::default());
    world.players.iter_mut().for_each(|player| player.set_rtt_ms(rng.random_range(1..100)));
    world.run_for_ms(rng.random_range(4000..5000));
    let absent_count = rng.random_range(1..=world.players.len());
    for step in -10..24 {
        if step == 0 {
            world.players[..absent_count].iter_mut().for_each(|player| player.set_link_up(false));
        }
        match (rng.random_range(0..12), world.find_leading_node()) {
            (0 | 1, Some(leader)) if step < 22 => world.is_running[leader] = false,
            (index @ 2..5, _) if !world.is_running[index - 2] => world.start_nodes([index - 2], Restart::Process),
            _ => {}
        }
        if step == 22 {
            let stopped_indices = Vec::from_iter((0..3).filter(|index| !world.is_running[*index]));
            world.start_nodes(stopped_indices, Restart::Process);
        }
        world.run_for_ms(100);
    }
    world.players.iter_mut().for_each(|player| player.set_link_up(true));
    world.run_for_ms(2000);
    world.players.iter().all(|player| player.session.get_state() != SEAT_EXPIRED)
}

#[test]
fn failovers_and_pauses_do_not_shorten_the_window_of_a_slow_room() {
    for seed in (0..20).chain([68, 92, 98, 108, 119, 137, 138, 147]) {
        assert!(is_seated_after_random_restarts(seed), "seed {seed}");
    }
}

#[test]
fn return_at_the_end_of_the_window_keeps_the_seat() {
    for tick_hz in [2, 3, 5, 10, 30, 60, 120] {
        for phase_ms in [0, 8, 260] {
            // The log dates a contact up to a tick too late.
            for (absence_ms, is_seated) in [(20_000, true), (20_450 + 1000 / u64::from(tick_hz), false)] {
                let settings = SETTINGS.with_tick_hz(tick_hz).with_frame_limit(10_000);
                let mut world = World::with_players(settings, SessionConfig::default());
                world.run_for_ms(3000 + phase_ms);
                world.players[0].set_link_up(false);
                let state = reconnect_after(&mut world, absence_ms);
                assert_eq!(state != SEAT_EXPIRED, is_seated, "{tick_hz} Hz, phase {phase_ms} ms, {absence_ms} ms");
            }
        }
    }
}

/// Returns whether player 0 is seated after `absence_ms` at a random tick rate. From 1 s before that absence until its
/// end, one node at a time is killed, suspended or cut off. With `has_full_stops`, all nodes also restart at once.
fn is_seated_after_random_faults(seed: u64, absence_ms: u64, has_full_stops: bool) -> bool {
    let mut rng = SmallRng::seed_from_u64(seed);
    let tick_hz = [1, 2, 3, 5, 7, 10, 20, 30, 60, 120][seed as usize % 10];
    let max_wait_ms = [20, 100, 200][rng.random_range(0..3)];
    let settings = SETTINGS.with_tick_hz(tick_hz).with_max_wait_ms(max_wait_ms).with_frame_limit(10_000);
    let mut world = World::with_players(settings, SessionConfig::default());
    world.players.iter_mut().for_each(|player| player.set_rtt_ms(rng.random_range(1..200)));
    world.run_for_ms(rng.random_range(4000..5000));
    let (mut faulty_index, mut next_fault_ms) = (None::<usize>, rng.random_range(0..2000));
    for time_ms in 0..1000 + absence_ms {
        if time_ms == 1000 {
            world.players[0].set_link_up(false);
        }
        if time_ms == next_fault_ms {
            if let Some(index) = faulty_index.take() {
                (world.is_suspended, world.has_peer_link) = ([false; 3], [true; 3]);
                if !world.is_running[index] {
                    world.start_nodes([index], Restart::Process);
                }
                next_fault_ms += rng.random_range(2000..6000);
            } else {
                let index = world.find_leading_node().filter(|_| rng.random()).unwrap_or(rng.random_range(0..3));
                match rng.random_range(0..3 + u32::from(has_full_stops)) {
                    0 => world.is_running[index] = false,
                    1 => world.is_suspended[index] = true,
                    2 => world.has_peer_link[index] = false,
                    _ => world.start_nodes(0..3, Restart::Process),
                }
                faulty_index = Some(index);
                next_fault_ms += rng.random_range(50..2500);
            }
        }
        world.run_for_ms(1);
    }
    reconnect_after(&mut world, 0) != SEAT_EXPIRED
}

#[test]
fn window_keeps_both_limits_under_random_faults() {
    for seed in (0..20).chain([21, 181]) {
        assert!(is_seated_after_random_faults(seed, 20_000, seed >= 10), "seed {seed}: refused after 20 s");
        assert!(!is_seated_after_random_faults(seed, 21_000, false), "seed {seed}: seated after 21 s");
    }
}

#[test]
fn brief_return_during_a_stop_of_all_servers_restarts_the_window_of_a_slow_room() {
    for (phase_ms, stop_ms) in [(0, 300), (300, 1200), (650, 3000), (900, 700)] {
        for (absence_ms, is_seated) in [(20_000, true), (22_000, false)] {
            let mut world = World::with_players(SETTINGS.with_tick_hz(1).with_frame_limit(10_000), Default::default());
            world.run_for_ms(4000);
            world.players[0].set_link_up(false);
            world.run_for_ms(10_000 + phase_ms);
            world.is_suspended = [true; 3];
            world.run_for_ms(stop_ms);
            world.players[0].set_link_up(true);
            world.run_for_ms(110);
            world.players[0].set_link_up(false);
            world.run_for_ms(500);
            world.is_suspended = [false; 3];
            let state = reconnect_after(&mut world, absence_ms - 500);
            assert_eq!(state != SEAT_EXPIRED, is_seated, "phase {phase_ms} ms, stop of {stop_ms} ms, {absence_ms} ms");
        }
    }
}
