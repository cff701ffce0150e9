//! What a room and its clients give up while their servers are saturated.

use std::net::SocketAddr;

use framelog_client::{SessionConfig, SessionError, SessionState};
use framelog_node::WindowLoad;
use framelog_protocol::{Hello, Refusal, SessionId};
use framelog_testkit::{SETTINGS, World};

/// Runs for `duration_ms` in which every event loop is saturated.
fn run_saturated(world: &mut World, duration_ms: u64) {
    run_saturated_at_rate(world, duration_ms, 200_000.0);
}

fn run_saturated_at_rate(world: &mut World, duration_ms: u64, datagrams_per_s: f32) {
    let load = WindowLoad { utilization: 1.0, datagrams_per_s, ..Default::default() };
    for _ in 0..duration_ms {
        (0..3).for_each(|index| world.get_node(index).record_window(load));
        world.run_for_ms(1);
    }
}

/// Returns the datagrams that player 0 sends and receives during `run`.
fn count_datagrams(world: &mut World, run: impl FnOnce(&mut World)) -> (u32, u32) {
    (world.players[0].uplink.datagram_counts, world.players[0].downlink.datagram_counts) = Default::default();
    run(world);
    let player = &world.players[0];
    (player.uplink.datagram_counts.iter().sum(), player.downlink.datagram_counts.iter().sum())
}

#[test]
fn frames_go_in_groups_without_a_missed_input_and_latency_returns_afterwards() {
    // At 30 Hz the first frame of a group commits just over 100 ms late, and the entry that says so follows by itself.
    for (tick_hz, frames_per_datagram, max_received_count) in [(60, 1, 20), (60, 2, 20), (120, 1, 20), (30, 1, 35)] {
        let settings = SETTINGS.with_tick_hz(tick_hz).with_frames_per_datagram(frames_per_datagram);
        let mut world = World::with_players(settings, SessionConfig::default());
        world.players.iter_mut().for_each(|player| player.change_probability = 1.0);
        world.run_for_ms(2000);
        world.measure_for_ms(1000);
        let normal_latency_us = world.players[0].stats.max_latency_us;
        run_saturated(&mut world, 1000);
        let (sent_count, received_count) = count_datagrams(&mut world, |world| run_saturated(world, 2000));
        assert!(
            sent_count <= 20 && received_count <= max_received_count,
            "{sent_count} sent, {received_count} received at {tick_hz} Hz"
        );
        world.run_for_ms(3000);
        world.players.iter().for_each(|player| player.assert_plays_cleanly(7 * tick_hz));
        world.measure_for_ms(1000);
        world.players[0].assert_latency_below(normal_latency_us + 5000);
        world.assert_histories_agree();
    }
}

#[test]
fn a_new_spectator_is_refused_and_an_earlier_one_keeps_watching() {
    let mut world = World::start_match();
    let earlier = world.add_spectator(0);
    world.run_for_ms(1000);
    run_saturated(&mut world, 1000);
    let (newcomer, frame_count) = (world.add_spectator(0), world.players[earlier].get_confirmed_frame_count());
    run_saturated(&mut world, 2000);
    let expected_state = SessionState::Failed(SessionError::Refused(Refusal::TooManySessions));
    assert_eq!(world.players[newcomer].session.get_state(), expected_state);
    assert!(world.players[earlier].get_confirmed_frame_count() > frame_count + 100);
}

#[test]
fn nearly_idle_servers_whose_loops_are_preempted_admit_a_spectator() {
    let mut world = World::start_match();
    run_saturated_at_rate(&mut world, 1000, 1000.0);
    let spectator = world.add_spectator(0);
    run_saturated_at_rate(&mut world, 2000, 1000.0);
    assert!(world.players[spectator].get_confirmed_frame_count() > 100);
}

#[test]
fn a_short_saturation_of_busy_servers_refuses_no_spectator() {
    let mut world = World::start_match();
    // Each millisecond is a window, so the level reaches 1.25.
    run_saturated(&mut world, 7);
    let spectator = world.add_spectator(0);
    world.run_for_ms(2000);
    assert!(world.players[spectator].get_confirmed_frame_count() > 100);
}

#[test]
fn welcomes_draw_on_a_budget_and_a_relaunched_player_still_joins() {
    let mut world = World::start_match();
    run_saturated(&mut world, 1000);
    let (now_us, token) = (world.now_us, world.get_token(1).parse().unwrap());
    for sequence in 0..1000 {
        let mut hello = Hello::new(&token, SessionId(1), u128::from(sequence).to_le_bytes());
        hello.sequence = sequence;
        let mut datagram = Vec::new();
        hello.seal(&mut datagram);
        world.get_node(0).handle_client_datagram(now_us, SocketAddr::from(([192, 0, 2, 200], 9)), &mut datagram);
    }
    let reply_count = world.get_node(0).get_client_datagrams().len();
    assert!((1..50).contains(&reply_count), "reply_count is {reply_count}");
    world.players[0].set_link_up(false);
    let relaunched = world.add_player(&world.get_token(0), SessionConfig::default());
    run_saturated(&mut world, 3000);
    assert_eq!(world.players[relaunched].session.get_state(), SessionState::Playing);
}

#[test]
fn players_send_no_standby_copies_while_a_replica_is_down() {
    let mut world = World::with_players(SETTINGS, SessionConfig { prediction_window_frames: 8, ..Default::default() });
    world.players[0].set_rtt_ms(60);
    world.run_for_ms(2000);
    let (sent_count, _) = count_datagrams(&mut world, |world| world.run_for_ms(1000));
    assert!(sent_count >= 75, "sent_count is {sent_count} with three replicas");
    let follower = (world.get_leader() + 1) % 3;
    world.is_running[follower] = false;
    world.run_for_ms(1000);
    let (sent_count, _) = count_datagrams(&mut world, |world| world.run_for_ms(1000));
    assert!(sent_count <= 66, "sent_count is {sent_count} with two replicas");
}
