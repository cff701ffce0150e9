//! Failover, relay, reconnects, refusals and pauses.

mod partitions;
mod session_order;
mod window_limits;

use framelog_client::{Checkpoint, Event, JoinError, Refusal, Session, SessionConfig, SessionError, SessionState};
use framelog_testkit::{Execution, Player, Restart, SETTINGS, World};

const SEAT_EXPIRED: SessionState = SessionState::Failed(SessionError::Refused(Refusal::SeatExpired));

fn stop_leader(world: &mut World) {
    let leader = world.get_leader();
    world.is_running[leader] = false;
}

/// Takes player 0 offline for `absence_ms`, with `disturb` halfway, and brings it back from a new address.
fn run_absence(absence_ms: u64, disturb: impl FnOnce(&mut World)) -> World {
    let mut world = World::start_match();
    world.players[0].set_link_up(false);
    world.run_for_ms(absence_ms / 2);
    disturb(&mut world);
    world.run_for_ms(absence_ms / 2);
    world.players[0].set_link_up(true);
    world.players[0].change_address();
    world.run_for_ms(500);
    world.measure_for_ms(1000);
    world.assert_histories_agree();
    world
}

fn pause_majority_for_10_s(world: &mut World) {
    world.is_running = [false, false, true];
    world.run_for_ms(10_000);
    world.is_running = [true; 3];
}

#[test]
fn failover_loses_no_input_and_freezes_nobody() {
    for phase_ms in [0, 4, 8, 12] {
        let mut world = World::start_match();
        world.measure_for_ms(100 + phase_ms);
        stop_leader(&mut world);
        world.run_for_ms(1900 - phase_ms);
        for player in &world.players {
            player.assert_plays_cleanly(120);
            assert!(player.stats.max_receipt_gap_us <= 100_000, "{:?}", player.stats);
            assert_eq!(player.events.iter().filter(|event| matches!(event, Event::LeaderChanged { .. })).count(), 2);
        }
        world.assert_histories_agree();
    }
}

#[test]
fn follower_relays_while_the_leader_is_unreachable() {
    for (is_uplink_blocked, is_downlink_blocked) in [(true, true), (true, false), (false, true)] {
        let settings = SETTINGS.with_seat_count(4);
        let mut world = World::with_players(settings, SessionConfig::default());
        world.run_for_ms(1500);
        let leader = world.get_leader();
        world.players[0].uplink.is_blocked[leader] = is_uplink_blocked;
        world.players[0].downlink.is_blocked[leader] = is_downlink_blocked;
        world.measure_for_ms(500);
        assert!(world.players[0].stats.max_receipt_gap_us < 200_000, "{:?}", world.players[0].stats);
        assert!(world.players[0].session.get_network_stats().is_relayed || world.get_leader() != leader);
        world.measure_for_ms(3000);
        world.players[0].assert_plays_cleanly(180);

        world.players[0].set_link_up(true);
        world.measure_for_ms(3000);
        assert!(!world.players[0].session.get_network_stats().is_relayed);
        world.players[0].assert_plays_cleanly(180);
    }
}

#[test]
fn player_returning_within_the_window_plays_again() {
    for disturb in [|_: &mut World| {}, stop_leader] {
        let world = run_absence(20_000, disturb);
        world.players[0].assert_plays_cleanly(60);
        assert!(
            world.players[0].events.contains(&Event::Interrupted) && world.players[0].events.contains(&Event::Resumed)
        );
    }
}

#[test]
fn player_returning_after_the_window_is_refused_for_good() {
    for disturb in [|_: &mut World| {}, stop_leader] {
        let mut world = run_absence(20_500, disturb);
        assert_eq!(world.players[0].session.get_state(), SEAT_EXPIRED);
        let relaunched = world.add_player(&world.get_token(0), SessionConfig::default());
        world.run_for_ms(500);
        assert_eq!(world.players[relaunched].session.get_state(), SEAT_EXPIRED);
        assert!(world.players[relaunched].confirmed_hashes.is_empty());
    }
}

/// Takes player 0 offline for 15 s, lets only the nodes in `reached_nodes` hear it for 150 ms without an answer, and
/// takes it offline for `absence_ms` more. `disturb` runs before the brief return.
fn run_brief_return(
    mut world: World,
    reached_nodes: [bool; 3],
    absence_ms: u64,
    disturb: impl FnOnce(&mut World),
) -> SessionState {
    world.players[0].set_link_up(false);
    world.run_for_ms(15_000);
    disturb(&mut world);
    world.players[0].uplink.is_blocked = reached_nodes.map(|is_reached| !is_reached);
    world.run_for_ms(150);
    world.players[0].set_link_up(false);
    world.run_for_ms(50);
    world.is_running = [true; 3];
    world.run_for_ms(absence_ms - 50);
    world.players[0].uplink.is_blocked = reached_nodes;
    world.players[0].downlink.is_blocked = [false; 3];
    world.run_for_ms(2000);
    world.players[0].session.get_state()
}

#[test]
fn brief_return_to_any_one_replica_restarts_the_window() {
    let relaunch = |world: &mut World| {
        world.players[0] = Player::new(0, &world.get_token(0), SessionConfig::default(), None, world.now_us);
        world.players[0].set_link_up(false);
    };
    for node_index in 0..3 {
        let reached_nodes = std::array::from_fn(|index| index == node_index);
        for (frame_limit, expected_state) in [(100_000, SessionState::Playing), (300, SessionState::Ended)] {
            for (is_relaunched, is_paused) in [(false, false), (false, true), (true, false), (true, true)] {
                let run = |absence_ms| {
                    let mut world = World::with_players(SETTINGS.with_frame_limit(frame_limit), Default::default());
                    world.run_for_ms(1500);
                    run_brief_return(world, reached_nodes, absence_ms, |world| {
                        if is_paused {
                            world.is_running = reached_nodes;
                            world.run_for_ms(1000);
                        }
                        if is_relaunched {
                            relaunch(world);
                        }
                    })
                };
                let case = format!("node {node_index}, {frame_limit} frames, {is_relaunched}, {is_paused}");
                assert_eq!(run(20_000), expected_state, "{case}");
                assert!(matches!(run(21_000), SessionState::Failed(SessionError::Refused(_))), "{case}");
            }
        }
    }
}

/// Takes player 0 offline for `absence_ms`. It then reaches only `node_index`, in a pause, and has left again for 50 ms.
fn run_return_in_pause(mut world: World, absence_ms: u64, pause_ms: u64, node_index: usize) -> World {
    world.players[0].set_link_up(false);
    world.run_for_ms(absence_ms);
    world.is_running = std::array::from_fn(|index| index == node_index);
    world.run_for_ms(pause_ms);
    world.players[0].set_link_up(true);
    world.run_for_ms(300);
    world.players[0].set_link_up(false);
    world.run_for_ms(50);
    world
}

fn run_return_before_restart(world: World, absence_ms: u64, pause_ms: u64, node_index: usize) -> World {
    let mut world = run_return_in_pause(world, absence_ms, pause_ms, node_index);
    (0..3).for_each(|index| world.restart_node(index));
    world.is_running = [true; 3];
    assert!(world.wait_for_leader(1000));
    world
}

/// Brings player 0 back after `delay_ms`, and returns the state of its session 2 s later.
fn reconnect_after(world: &mut World, delay_ms: u64) -> SessionState {
    world.run_for_ms(delay_ms);
    world.players[0].set_link_up(true);
    world.run_for_ms(2000);
    world.players[0].session.get_state()
}

#[test]
fn return_in_a_pause_restarts_the_window_although_all_replicas_then_restart() {
    for node_index in 0..3 {
        for (absence_ms, expected_state) in [(20_000, SessionState::Playing), (21_000, SEAT_EXPIRED)] {
            let mut world = run_return_before_restart(World::start_match(), 15_000, 1000, node_index);
            assert_eq!(reconnect_after(&mut world, absence_ms - 50), expected_state, "node {node_index}");
        }
    }
}

#[test]
fn frames_queued_in_a_pause_do_not_shorten_the_window_after_a_restart() {
    let config = SessionConfig { prediction_window_frames: 240, ..SessionConfig::default() };
    for node_index in 0..3 {
        let mut world = World::with_players(SETTINGS.with_tick_hz(30), config);
        world.run_for_ms(1500);
        let mut world = run_return_before_restart(world, 5000, 4000, node_index);
        assert_eq!(reconnect_after(&mut world, 19_950), SessionState::Playing, "node {node_index}");
    }
}

#[test]
fn replica_that_learns_of_a_recovery_late_reports_the_true_age_of_a_return() {
    for node_index in 0..3 {
        let run_without_node = |delay_ms, duration_ms| {
            let mut world = run_return_before_restart(World::start_match(), 5000, 1000, node_index);
            world.run_for_ms(delay_ms);
            world.is_running[node_index] = false;
            world.measure_for_ms(duration_ms);
            world
        };
        // At the first moment at which the others can do without it, the node has promised the epoch, and has not yet
        // learned that the recovery is committed.
        let is_too_early =
            |delay_ms: &u64| run_without_node(*delay_ms, 3000).players[1].stats.first_receipt_us.is_none();
        let delay_ms = Vec::from_iter(0..255).partition_point(is_too_early) as u64;
        for (absence_ms, expected_state) in [(20_000, SessionState::Playing), (20_500, SEAT_EXPIRED)] {
            let mut world = run_without_node(delay_ms, 10_000);
            assert!(world.players[1].stats.first_receipt_us.is_some(), "no recovery without node {node_index}");
            world.is_running[node_index] = true;
            // The window stands still until the room resumes.
            let elapsed_ms = (world.now_us - world.players[1].stats.first_receipt_us.unwrap()) / 1000;
            assert_eq!(reconnect_after(&mut world, absence_ms - elapsed_ms), expected_state, "node {node_index}");
        }
    }
}

#[test]
fn brief_return_to_a_restarted_replica_restarts_the_window() {
    for (node_index, delay_ms) in [(0, 500), (1, 900), (2, 1300)] {
        let restart = |world: &mut World| {
            world.restart_node(node_index);
            world.run_for_ms(delay_ms);
        };
        let reached_nodes = std::array::from_fn(|index| index == node_index);
        assert_eq!(run_brief_return(World::start_match(), reached_nodes, 20_000, restart), SessionState::Playing);
        assert_eq!(run_brief_return(World::start_match(), reached_nodes, 21_000, restart), SEAT_EXPIRED);
    }
}

#[test]
fn datagrams_that_waited_in_a_stopped_server_do_not_restart_the_window() {
    for is_relayed in [false, true] {
        for (absence_ms, expected_state) in [(20_000, SessionState::Playing), (21_000, SEAT_EXPIRED)] {
            let mut world = World::start_match();
            let node_index = (world.get_leader() + usize::from(is_relayed)) % 3;
            world.players[0].uplink.is_blocked = std::array::from_fn(|index| index != node_index);
            world.run_for_ms(1000);
            assert_eq!(world.players[0].session.get_network_stats().is_relayed, is_relayed);
            world.is_running[node_index] = false;
            // The datagrams are read in the node's first step after the stop.
            let uplink = &mut world.players[0].uplink;
            uplink.hold_until_us = world.now_us + 2_000_001 - uplink.delay_us;
            world.run_for_ms(30);
            world.players[0].set_link_up(false);
            world.run_for_ms(1970);
            world.is_running[node_index] = true;
            assert_eq!(reconnect_after(&mut world, absence_ms - 1970), expected_state, "is_relayed = {is_relayed}");
        }
    }
}

#[test]
fn clock_jump_after_a_return_in_a_pause_does_not_shorten_the_window() {
    for node_index in 0..3 {
        let mut world = run_return_in_pause(World::start_match(), 15_000, 1000, node_index);
        // The players' clocks do not follow this step.
        world.now_us += 4_000_000;
        world.is_running = [true; 3];
        assert_eq!(reconnect_after(&mut world, 19_950), SessionState::Playing, "node {node_index}");
    }
}

#[test]
fn frames_that_another_player_queued_in_a_power_loss_do_not_shorten_the_window() {
    // The nodes that restart again once the queued frames are confirmed, counted from the leader.
    for (tick_hz, second_restart_count) in [(10, 0), (10, 3), (2, 1), (2, 3)] {
        for (absence_ms, is_seated) in [(20_000, true), (24_000, false)] {
            let config = SessionConfig { prediction_window_frames: 10 * tick_hz, ..SessionConfig::default() };
            let mut world = World::with_room(SETTINGS.with_tick_hz(tick_hz).with_frame_limit(10_000), Vec::new());
            world.add_player(&world.get_token(0), config);
            world.add_player(&world.get_token(1), config);
            world.run_for_ms(3000);
            pause_majority_for_10_s(&mut world);
            world.players[0].set_link_up(false);
            world.start_nodes(0..3, Restart::Reboot);
            assert!(world.wait_for_leader(1500));
            world.run_for_ms(4000);
            let leader = world.get_leader();
            (0..second_restart_count).for_each(|offset| world.restart_node((leader + offset) % 3));
            assert!(second_restart_count < 3 || world.wait_for_leader(1000));
            let state = reconnect_after(&mut world, absence_ms - 4000);
            assert!(!world.players[1].session.is_closed() && world.players[0].session.is_closed() != is_seated);
            assert_eq!(
                state != SEAT_EXPIRED,
                is_seated,
                "{tick_hz} Hz, {second_restart_count} restarts, {absence_ms} ms"
            );
        }
    }
}

#[test]
fn window_has_the_same_limits_at_every_tick_rate() {
    for (tick_hz, phase_ms) in [(1, 0), (1, 300), (1, 600), (3, 0), (120, 0)] {
        for (absence_ms, is_seated) in [(20_000, true), (21_000, false)] {
            let settings = SETTINGS.with_tick_hz(tick_hz).with_frame_limit(10_000);
            let mut world = World::with_players(settings, SessionConfig::default());
            world.run_for_ms(3000 + phase_ms);
            world.players[0].set_link_up(false);
            let state = reconnect_after(&mut world, absence_ms);
            assert_eq!(state != SEAT_EXPIRED, is_seated, "{tick_hz} Hz, phase {phase_ms} ms, {absence_ms} ms");
        }
    }
}

#[test]
fn relaunch_in_time_keeps_its_seat_through_a_slow_handshake() {
    let mut world = World::start_match();
    world.players[0].execution = Execution::Stalled;
    world.run_for_ms(20_000);
    world.players[0] = Player::new(0, &world.get_token(0), SessionConfig::default(), None, world.now_us);
    world.players[0].downlink.hold_until_us = world.now_us + 2_000_000;
    world.run_for_ms(3000);
    world.measure_for_ms(1000);
    world.players[0].assert_plays_cleanly(60);
}

#[test]
fn ended_room_serves_a_player_for_as_long_as_it_returns_in_time() {
    let mut world = World::with_players(
        SETTINGS.with_frame_limit(300),
        SessionConfig { pause_timeout_ms: 120_000, ..Default::default() },
    );
    world.run_for_ms(1500);
    for _ in 0..4 {
        world.players[0].set_link_up(false);
        world.run_for_ms(19_000);
        world.players[0].uplink.is_blocked = [false; 3];
        world.run_for_ms(150);
    }
    world.players[0].set_link_up(true);
    world.run_for_ms(1000);
    assert_eq!(world.players[0].events.last(), Some(&Event::Ended { frame_count: 300 }));
}

#[test]
fn seat_outlasts_a_backlog_on_the_leaders_client_socket() {
    for (backlog_ms, is_return_queued) in [(3000, true), (7500, true), (3000, false), (7500, false)] {
        let mut world = World::start_match();
        let leader = world.get_leader();
        world.players[0].set_link_up(false);
        world.run_for_ms(18_100);
        world.has_client_backlog[leader] = true;
        world.run_for_ms(backlog_ms);
        // A timely return is read while the backlog lasts, and a late one after it.
        world.has_client_backlog[leader] = is_return_queued;
        world.players[0].set_link_up(true);
        world.run_for_ms(1000);
        assert_eq!(world.players[0].session.get_state() != SEAT_EXPIRED, is_return_queued, "{backlog_ms} ms");
    }
}

#[test]
fn pause_of_the_room_does_not_count_toward_the_window() {
    run_absence(20_000, pause_majority_for_10_s).players[0].assert_plays_cleanly(60);
    assert_eq!(run_absence(21_500, pause_majority_for_10_s).players[0].session.get_state(), SEAT_EXPIRED);
}

#[test]
fn room_resumes_from_a_pause_of_any_length_without_misses_or_further_freezes() {
    for pause_ms in [200, 350, 450, 600, 750, 900, 1100, 1500, 10_000] {
        for keeps_leader in [false, true] {
            let mut world = World::start_match();
            world.players[1].set_rtt_ms(120);
            world.run_for_ms(2000);
            let running_node = (world.get_leader() + usize::from(!keeps_leader)) % 3;
            world.is_running = std::array::from_fn(|index| index == running_node);
            world.measure_for_ms(pause_ms);
            world.is_running = [true; 3];
            let confirmed_frame_count = world.players[1].get_confirmed_frame_count();
            while world.players[1].get_confirmed_frame_count() == confirmed_frame_count {
                world.run_for_ms(1);
            }
            world.run_for_ms(40);
            let frozen_counts: Vec<_> = world.players.iter().map(|player| player.stats.frozen_count).collect();
            world.run_for_ms(2000);
            for (player, frozen_count) in world.players.iter().zip(frozen_counts) {
                let stats = &player.stats;
                assert_eq!((stats.missed_count, stats.frozen_count), (0, frozen_count), "{pause_ms} ms: {stats:?}");
                assert!(stats.max_receipt_gap_us < (pause_ms + 400) * 1000, "{pause_ms} ms: {stats:?}");
            }
            world.measure_for_ms(1000);
            for (player, rtt_us) in world.players.iter().zip([20_000, 120_000]) {
                player.assert_plays_cleanly(60);
                player.assert_latency_below(rtt_us + 10_000);
            }
        }
    }
}

#[test]
fn leader_that_steps_down_and_leads_again_misses_no_input() {
    for (prediction_window_frames, pause_ms) in [(8, 300), (8, 400), (8, 500), (30, 400), (30, 500)] {
        let mut world = World::with_players(SETTINGS, SessionConfig { prediction_window_frames, ..Default::default() });
        world.players[1].set_rtt_ms(120);
        world.run_for_ms(3500);
        let leader = world.get_leader();
        world.is_running = std::array::from_fn(|index| index == leader);
        world.measure_for_ms(pause_ms);
        world.is_running = [true; 3];
        world.run_for_ms(1200);
        let missed_counts = [0, 1].map(|index| world.players[index].stats.missed_count);
        assert_eq!(missed_counts, [0, 0], "window {prediction_window_frames}, pause of {pause_ms} ms");
    }
}

#[test]
fn endless_pause_ends_with_an_explicit_error() {
    let mut world = World::with_players(SETTINGS, SessionConfig { pause_timeout_ms: 5000, ..Default::default() });
    world.run_for_ms(1500);
    world.is_running = [false, false, true];
    world.run_for_ms(4900);
    assert_eq!(world.players[0].session.get_state(), SessionState::Interrupted);
    world.run_for_ms(200);
    assert_eq!(world.players[0].events.last(), Some(&Event::Failed(SessionError::TimedOut { timeout_ms: 5000 })));
    assert!(world.players[0].session.is_closed());
}

#[test]
fn relaunch_does_not_restart_the_pause_timeout_of_a_wiped_room() {
    for wiped_count in [2, 3] {
        let config = SessionConfig { pause_timeout_ms: 10_000, ..Default::default() };
        let mut world = World::with_players(SETTINGS, config);
        world.run_for_ms(1500);
        // A leader that has not yet stepped down would copy its log to the empty disks.
        world.is_running[..wiped_count].fill(false);
        world.run_for_ms(200);
        (0..wiped_count).for_each(|index| world.wipe_node(index));
        (wiped_count..3).for_each(|index| world.restart_node(index));
        // The last log would report the room as lost once both others have answered.
        world.is_running = [wiped_count == 3, true, true];
        for expected in [SessionState::Joining, SessionState::Failed(SessionError::TimedOut { timeout_ms: 10_000 })] {
            world.run_for_ms(2000);
            world.players.iter_mut().for_each(|player| player.set_link_up(false));
            let index = world.add_player(&world.get_token(0), config);
            world.run_for_ms(4000);
            assert_eq!(world.players[index].session.get_state(), expected, "{wiped_count} disks");
        }
    }
}

#[test]
fn absent_player_gets_the_rest_of_a_match_that_ended_meanwhile() {
    let mut world = World::with_players(SETTINGS.with_frame_limit(300), SessionConfig::default());
    world.run_for_ms(1500);
    world.players[0].set_link_up(false);
    world.run_for_ms(15_000);
    world.players[0].set_link_up(true);
    world.run_for_ms(500);
    for player in &world.players {
        assert_eq!(
            (player.events.last(), player.session.is_closed()),
            (Some(&Event::Ended { frame_count: 300 }), true)
        );
        assert_eq!(player.confirmed_hashes.len(), 300);
    }
    world.assert_histories_agree();
}

#[test]
fn newer_session_on_one_token_wins() {
    let mut world = World::start_match();
    let newer = world.add_player(&world.get_token(0), SessionConfig::default());
    world.run_for_ms(500);
    world.measure_for_ms(1000);
    assert_eq!(world.players[0].session.get_state(), SessionState::Failed(SessionError::Refused(Refusal::Superseded)));
    world.players[newer].assert_plays_cleanly(60);
    world.assert_histories_agree();
}

#[test]
fn relaunched_app_continues_from_its_checkpoint() {
    let mut world = World::start_match();
    let (bytes, state) =
        (world.players[0].session.create_checkpoint().to_bytes(), world.players[0].confirmed_state.clone());
    world.run_for_ms(3000);
    let checkpoint = Checkpoint::from_bytes(&bytes).unwrap();
    assert_eq!((checkpoint.get_frame(), &checkpoint.to_bytes()), (state.get_frame(), &bytes));
    let resumed = Some((checkpoint.clone(), state));
    world.players[0] = Player::new(0, &world.get_token(0), SessionConfig::default(), resumed, world.now_us);
    world.run_for_ms(500);
    world.measure_for_ms(1000);

    assert_eq!(world.players[0].confirmed_hashes[0].0, checkpoint.get_frame());
    world.players[0].assert_plays_cleanly(60);
    world.assert_histories_agree();

    for index in 0..bytes.len() {
        let mut corrupt = bytes.clone();
        corrupt[index] ^= 1;
        assert!(Checkpoint::from_bytes(&corrupt).is_err() && Checkpoint::from_bytes(&bytes[..index]).is_err());
    }
    let other_token = World::with_room(SETTINGS.with_seat_count(3), Vec::new()).get_token(0);
    let result = Session::resume(&other_token, &checkpoint, SessionConfig::default(), [0; 32], 0);
    assert!(matches!(result, Err(JoinError::WrongRoom { .. })));
}

#[test]
fn catch_up_fits_a_thin_downlink() {
    for (kbps, catch_up_ms) in [(64, 6000), (96, 2000), (256, 800)] {
        for absence_ms in (18_000..18_100).step_by(20) {
            let mut world = World::with_players(SETTINGS.with_seat_count(4), SessionConfig::default());
            world.players[0].set_rtt_ms(80);
            world.players[0].downlink.kbps = Some(kbps);
            world.run_for_ms(2000);
            world.players[0].set_link_up(false);
            world.run_for_ms(absence_ms);
            world.players[0].set_link_up(true);
            world.run_for_ms(catch_up_ms);
            world.measure_for_ms(2000);

            let stats = &world.players[0].stats;
            assert!(stats.max_latency_us < 150_000, "{kbps} kbit/s after {absence_ms} ms: {stats:?}");
            world.players[0].assert_plays_cleanly(120);
        }
    }
}

#[test]
fn first_player_may_join_for_20_s_after_the_join_timeout() {
    for (join_ms, is_seated) in [(8_000, true), (27_000, false)] {
        let mut world = World::with_room(SETTINGS, Vec::new());
        world.run_for_ms(join_ms);
        world.add_player(&world.get_token(0), SessionConfig::default());
        world.run_for_ms(2000);
        let player = &world.players[0];
        assert_eq!(player.session.get_state() == SEAT_EXPIRED, !is_seated, "{:?}", player.session.get_state());
        assert_eq!(player.stats.confirmed_frame_count > 200, is_seated, "{:?}", player.stats);
    }
}

#[test]
fn stall_of_a_server_does_not_count_as_a_reported_pause() {
    for wiped_count in [2, 3] {
        let config = SessionConfig { pause_timeout_ms: 10_000, ..Default::default() };
        let mut world = World::with_players(SETTINGS, config);
        world.run_for_ms(1500);
        world.is_running.fill(false);
        (0..wiped_count).for_each(|index| world.wipe_node(index));
        world.is_running[2] = true;
        world.run_for_ms(1000);
        world.now_us += 30_000_000;
        let index = world.add_player(&world.get_token(0), config);
        world.run_for_ms(4000);
        assert_eq!(world.players[index].session.get_state(), SessionState::Joining, "{wiped_count} disks");
    }
}

#[test]
fn a_stall_does_not_prolong_a_join_timeout_that_starts_after_it() {
    // In some of these the vote that makes the new leader is in flight during the stall.
    for delay_ms in 20..80 {
        let mut world = World::with_room(SETTINGS.with_join_timeout_ms(500), Vec::new());
        world.add_player(&world.get_token(0), SessionConfig::default());
        world.run_for_ms(100);
        stop_leader(&mut world);
        world.run_for_ms(delay_ms);
        world.now_us += 10_000_000;
        world.run_for_ms(3000);
        assert!(world.players[0].get_confirmed_frame_count() > 0, "a stall after {delay_ms} ms");
    }
}

#[test]
fn frames_that_follow_a_clock_jump_do_not_shorten_the_window() {
    for (absence_ms, is_seated) in [(20_000, true), (21_000, false)] {
        let config = SessionConfig { prediction_window_frames: 60, ..SessionConfig::default() };
        let mut world = World::with_players(SETTINGS.with_tick_hz(2).with_frame_limit(10_000), config);
        world.run_for_ms(3000);
        world.players[0].set_link_up(false);
        world.now_us += 30_000_000;
        assert_eq!(reconnect_after(&mut world, absence_ms) != SEAT_EXPIRED, is_seated, "{absence_ms} ms");
    }
}

#[test]
fn frame_burst_does_not_shorten_the_window_after_the_end_or_a_failover() {
    for has_clock_jump in [false, true] {
        for (frame_limit, has_failover, absence_ms, expected_state) in [
            (150, false, 20_000, SessionState::Ended),
            (150, false, 21_000, SessionState::Failed(SessionError::Refused(Refusal::RoomEnded))),
            (10_000, true, 20_000, SessionState::Playing),
            (10_000, true, 21_000, SEAT_EXPIRED),
        ] {
            let config = SessionConfig { prediction_window_frames: 100, ..SessionConfig::default() };
            let mut world = World::with_players(SETTINGS.with_tick_hz(10).with_frame_limit(frame_limit), config);
            world.run_for_ms(3000);
            if has_clock_jump {
                world.now_us += 10_000_000;
            } else {
                let follower_index = (world.get_leader() + 1) % 3;
                world.is_running = std::array::from_fn(|index| index == follower_index);
                world.run_for_ms(10_000);
                world.is_running = [true; 3];
            }
            world.players[0].set_link_up(false);
            world.run_for_ms(4000);
            if has_failover {
                stop_leader(&mut world);
            }
            let state = reconnect_after(&mut world, absence_ms - 4000);
            assert_eq!(state, expected_state, "has_clock_jump = {has_clock_jump}, absence_ms = {absence_ms}");
        }
    }
}
