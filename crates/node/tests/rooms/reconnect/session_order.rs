//! Of two sessions on one token, the one that started later wins, whichever claim arrives last.

use super::*;

const SUPERSEDED: SessionState = SessionState::Failed(SessionError::Refused(Refusal::Superseded));

fn assert_newer_session_wins(world: &mut World, older: usize, newer: usize) {
    world.run_for_ms(3000);
    let states = [older, newer].map(|index| world.players[index].session.get_state());
    assert_eq!(states, [SUPERSEDED, SessionState::Playing]);
    world.measure_for_ms(1000);
    world.players[newer].assert_plays_cleanly(60);
}

#[test]
fn slower_link_does_not_win_when_two_sessions_start_in_one_pause() {
    for running_index in 0..3 {
        let mut world = World::start_match();
        world.is_running = std::array::from_fn(|index| index == running_index);
        world.run_for_ms(500);
        let older = world.add_player(&world.get_token(0), SessionConfig::default());
        world.players[older].set_rtt_ms(80);
        world.run_for_ms(2000);
        let newer = world.add_player(&world.get_token(0), SessionConfig::default());
        world.run_for_ms(500);
        world.is_running = [true; 3];
        assert_newer_session_wins(&mut world, older, newer);
    }
}

#[test]
fn session_that_was_held_up_before_its_claim_does_not_supersede_a_newer_one() {
    for (execution, has_sent_hello) in
        [(Execution::Stalled, true), (Execution::Suspended, true), (Execution::Running, false)]
    {
        for (has_failover, is_relayed) in [(false, false), (true, false), (false, true)] {
            let mut world = World::start_match();
            let older = world.add_player(&world.get_token(0), SessionConfig::default());
            world.players[older].set_link_up(has_sent_hello);
            world.run_for_ms(5);
            world.players[older].execution = execution;
            world.run_for_ms(2000);
            let newer = world.add_player(&world.get_token(0), SessionConfig::default());
            world.run_for_ms(3000);
            if has_failover {
                stop_leader(&mut world);
            }
            world.players[older].execution = Execution::Running;
            world.players[older].set_link_up(true);
            let leader = world.get_leader();
            world.players[older].uplink.is_blocked[leader] = is_relayed;
            assert_newer_session_wins(&mut world, older, newer);
        }
    }
}

/// Starts two sessions on one token, `interval_ms` apart, and holds back the claim of the older one until the newer one
/// plays and `disturb` has run.
#[track_caller]
fn assert_newer_session_keeps_seat(interval_ms: u64, disturb: fn(&mut World)) {
    let mut world = World::start_match();
    let older = world.add_player(&world.get_token(0), SessionConfig::default());
    world.run_for_ms(5);
    world.players[older].execution = Execution::Stalled;
    world.run_for_ms(interval_ms);
    let newer = world.add_player(&world.get_token(0), SessionConfig::default());
    world.run_for_ms(3000);
    assert_eq!(world.players[newer].session.get_state(), SessionState::Playing);
    world.players[newer].set_link_up(false);
    disturb(&mut world);
    world.players[older].execution = Execution::Running;
    world.run_for_ms(3000);
    world.players[newer].set_link_up(true);
    world.run_for_ms(3000);
    assert_eq!(world.players[newer].session.get_state(), SessionState::Playing, "the newer session has lost its seat");
}

#[test]
fn a_session_that_is_newer_by_a_fraction_of_a_second_keeps_its_seat() {
    [140, 300].into_iter().for_each(|interval_ms| assert_newer_session_keeps_seat(interval_ms, |_| {}));
}

#[test]
fn a_newer_session_keeps_its_seat_after_a_rolling_restart() {
    assert_newer_session_keeps_seat(2000, |world| {
        for index in 0..3 {
            world.restart_node(index);
            world.run_for_ms(2000);
        }
    });
}

/// Returns a match in which a session of seat 0 has started offline, and 3 s later another one, with their indices.
fn start_sessions_with_the_older_offline() -> (World, usize, usize) {
    start_sessions_at_interval(3000)
}

fn start_sessions_at_interval(interval_ms: u64) -> (World, usize, usize) {
    let mut world = World::with_players(SETTINGS.with_seat_count(3), SessionConfig::default());
    let older = world.add_player(&world.get_token(0), SessionConfig::default());
    world.players[older].set_link_up(false);
    world.run_for_ms(interval_ms);
    let newer = world.add_player(&world.get_token(0), SessionConfig::default());
    (world, older, newer)
}

#[test]
fn relayed_holder_keeps_its_seat_against_an_older_session_but_not_against_a_newer_one() {
    let (mut world, older, holder) = start_sessions_with_the_older_offline();
    let leader = world.get_leader();
    world.players[holder].uplink.is_blocked[leader] = true;
    world.run_for_ms(2000);
    world.players[older].set_link_up(true);
    assert_newer_session_wins(&mut world, older, holder);
    let newest = world.add_player(&world.get_token(0), SessionConfig::default());
    world.run_for_ms(500);
    assert_eq!(world.players[newest].session.get_state(), SessionState::Playing);
    assert_newer_session_wins(&mut world, holder, newest);
}

#[test]
fn holder_on_a_lossy_link_keeps_its_seat_against_an_older_session() {
    for phase in 0..8 {
        let (mut world, older, holder) = start_sessions_with_the_older_offline();
        world.run_for_ms(1000);
        world.players[older].set_link_up(true);
        for step in 0..800_u64 {
            let is_lost = framelog_protocol::extend_chain_hash(phase, &step.to_le_bytes()) % 100 < 45;
            world.players[holder].uplink.is_blocked = [is_lost; 3];
            world.run_for_ms(5);
        }
        assert_ne!(world.players[holder].session.get_state(), SUPERSEDED, "phase is {phase}");
    }
}

#[test]
fn jump_of_the_servers_clocks_does_not_make_the_newer_session_older() {
    let mut world = World::start_match();
    let older = world.add_player(&world.get_token(0), SessionConfig::default());
    world.players[older].set_link_up(false);
    world.run_for_ms(300);
    let newer = world.add_player(&world.get_token(0), SessionConfig::default());
    world.run_for_ms(15);
    world.players[newer].set_link_up(false);
    world.players.iter_mut().for_each(|player| player.execution = Execution::Suspended);
    world.run_step(2_000_000);
    world.players.iter_mut().for_each(|player| player.execution = Execution::Running);
    world.players[older].set_link_up(true);
    world.run_for_ms(1000);
    world.players[newer].set_link_up(true);
    assert_newer_session_wins(&mut world, older, newer);
}

/// Lets the player at `index` reach only the node `node_index`.
fn restrict_to_node(world: &mut World, index: usize, node_index: usize) {
    world.players[index].set_link_up(true);
    world.players[index].uplink.is_blocked = std::array::from_fn(|other_index| other_index != node_index);
}

#[test]
fn newer_session_wins_at_once_whichever_replica_each_session_reaches() {
    for (holder_node, claimant_node) in (0..9).map(|index| (index / 3, index % 3)) {
        // A restarted replica has lost the report of the holder's first hello.
        for has_restart in [false, true] {
            let (mut world, older, holder) = start_sessions_with_the_older_offline();
            restrict_to_node(&mut world, holder, holder_node);
            world.run_for_ms(2000);
            if has_restart {
                world.restart_node(claimant_node);
                world.run_for_ms(3000);
            }
            let case = format!("holder_node {holder_node}, claimant_node {claimant_node}, has_restart {has_restart}");
            restrict_to_node(&mut world, older, claimant_node);
            world.run_for_ms(1500);
            let states = [older, holder].map(|index| world.players[index].session.get_state());
            assert_eq!(states, [SUPERSEDED, SessionState::Playing], "{case}");
            let newest = world.add_player(&world.get_token(0), SessionConfig::default());
            restrict_to_node(&mut world, newest, claimant_node);
            world.run_for_ms(1000);
            assert_eq!(world.players[newest].session.get_state(), SessionState::Playing, "{case}");
            assert_newer_session_wins(&mut world, holder, newest);
        }
    }
}

#[test]
fn silent_holder_keeps_its_seat_against_an_older_session_that_only_another_replica_had_heard() {
    let mut world = World::start_match();
    let (leader, older) = (world.get_leader(), world.add_player(&world.get_token(0), SessionConfig::default()));
    restrict_to_node(&mut world, older, (leader + 1) % 3);
    world.run_for_ms(5);
    world.players[older].execution = Execution::Stalled;
    world.run_for_ms(1000);
    let newer = world.add_player(&world.get_token(0), SessionConfig::default());
    restrict_to_node(&mut world, newer, leader);
    world.run_for_ms(1000);
    world.players[newer].set_link_up(false);
    world.players[older].execution = Execution::Running;
    world.run_for_ms(5000);
    world.players[newer].set_link_up(true);
    assert_newer_session_wins(&mut world, older, newer);
}

#[test]
fn older_session_is_refused_if_its_relay_cannot_reach_that_of_the_holder() {
    let (mut world, older, holder) = start_sessions_with_the_older_offline();
    let [holder_node, older_node] = [1, 2].map(|offset| (world.get_leader() + offset) % 3);
    world.is_peer_link_blocked[holder_node][older_node] = true;
    world.is_peer_link_blocked[older_node][holder_node] = true;
    restrict_to_node(&mut world, holder, holder_node);
    world.run_for_ms(2000);
    restrict_to_node(&mut world, older, older_node);
    world.run_for_ms(10_000);
    assert_newer_session_wins(&mut world, older, holder);
}

#[test]
fn stall_of_the_servers_does_not_make_the_older_session_newer() {
    let failed_delays_ms = Vec::from_iter((0..600).step_by(20).filter(|&stall_delay_ms| {
        let mut world = World::start_match();
        let older = world.add_player(&world.get_token(0), SessionConfig::default());
        world.players[older].set_rtt_ms(60);
        world.players[older].set_link_up(false);
        world.run_for_ms(500);
        let newer = world.add_player(&world.get_token(0), SessionConfig::default());
        world.players[newer].set_rtt_ms(60);
        world.run_for_ms(1500);
        world.players[older].set_link_up(true);
        world.run_for_ms(stall_delay_ms);
        world.is_running = [false; 3];
        world.run_for_ms(700);
        world.is_running = [true; 3];
        world.run_for_ms(5000);
        [older, newer].map(|index| world.players[index].session.get_state()) != [SUPERSEDED, SessionState::Playing]
    }));
    assert!(failed_delays_ms.is_empty(), "the newer session has not won with stall_delay_ms in {failed_delays_ms:?}");
}

#[test]
fn holder_whose_first_welcomes_were_lost_keeps_its_seat_against_an_older_session() {
    let mut world = World::start_match();
    let older = world.add_player(&world.get_token(0), SessionConfig::default());
    world.run_for_ms(5);
    world.players[older].execution = Execution::Stalled;
    world.run_for_ms(1500);
    let newer = world.add_player(&world.get_token(0), SessionConfig::default());
    world.players[newer].downlink.is_blocked = [true; 3];
    world.run_for_ms(2000);
    world.players[newer].set_link_up(true);
    world.run_for_ms(3500);
    world.players[older].execution = Execution::Running;
    assert_newer_session_wins(&mut world, older, newer);
}

#[test]
fn holder_with_a_slow_game_loop_keeps_its_seat_against_an_older_session() {
    for (render_interval_ms, start_interval_ms) in [(1000, 300), (1000, 700), (1000, 3000), (1500, 700)] {
        for phase_ms in [0, 350, 700] {
            let (mut world, older, holder) = start_sessions_at_interval(start_interval_ms);
            world.players[holder].render_interval_us = Some(render_interval_ms * 1000);
            world.run_for_ms(5000 + phase_ms);
            world.players[older].set_link_up(true);
            world.run_for_ms(11_000);
            let case = format!("{render_interval_ms} ms, {start_interval_ms} ms, {phase_ms} ms");
            assert_eq!(world.players[older].session.get_state(), SUPERSEDED, "{case}");
            assert!(!world.players[holder].session.is_closed(), "{case}");
        }
    }
}

#[test]
fn sessions_are_ordered_after_100_launches_without_a_claim() {
    let mut world = World::start_match();
    for _ in 0..100 {
        world.add_player(&world.get_token(0), SessionConfig::default());
        world.run_for_ms(5);
        world.players.pop();
        world.run_for_ms(100);
    }
    let older = world.add_player(&world.get_token(0), SessionConfig::default());
    world.players[older].set_link_up(false);
    world.run_for_ms(1000);
    let newer = world.add_player(&world.get_token(0), SessionConfig::default());
    world.run_for_ms(1000);
    world.players[older].set_link_up(true);
    world.run_for_ms(3000);
    let states = [older, newer].map(|index| world.players[index].session.get_state());
    assert_eq!(states, [SessionState::Failed(SessionError::Refused(Refusal::TooManySessions)), SessionState::Playing]);
}

#[test]
fn older_session_that_is_first_heard_while_a_newer_one_plays_is_superseded() {
    let (mut world, older, newer) = start_sessions_with_the_older_offline();
    world.run_for_ms(2000);
    assert_eq!(world.players[newer].session.get_state(), SessionState::Playing);
    world.players[older].set_link_up(true);
    world.run_for_ms(12_000);
    let states = [older, newer].map(|index| world.players[index].session.get_state());
    assert_ne!(states, [SessionState::Playing, SUPERSEDED], "the older session has won");
    assert_eq!(states, [SUPERSEDED, SessionState::Playing]);
}
