//! For how long a recovery waits for players, and how late a player can still complete one.

use super::*;

/// The reconnect window and the 750 ms for a report, plus the exchanges before and after.
const MAX_SEAT_WAIT_MS: u64 = 21_300;

impl World {
    /// Runs until a recovery that lacks a player's report has waited for it, and checks the duration. Room time stands still.
    #[track_caller]
    pub fn run_seat_wait(&mut self) {
        let (room_id, deadline_us) = (self.get_room().room_id, self.now_us + MAX_SEAT_WAIT_MS * 1000);
        for is_over in [false, true] {
            while !(0..3).any(|node| {
                let room = self.get_node(node).get_room(room_id);
                room.is_some_and(
                    |room| if is_over { room.get_replica().is_leader() } else { room.is_awaiting_absent_seat() },
                )
            }) {
                assert!(self.now_us < deadline_us, "no state with is_over = {is_over} within {MAX_SEAT_WAIT_MS} ms");
                self.run_step(250);
            }
        }
    }
}

/// Restarts all nodes, and returns after how many milliseconds player 1 gets new frames.
fn measure_recovery_ms(world: &mut World, wiped_node: Option<usize>) -> u64 {
    world.is_running = [false; 3];
    world.run_for_ms(100);
    wiped_node.inspect(|node| world.disks[*node].clear());
    (0..3).for_each(|node| world.restart_node(node));
    world.is_running = [true; 3];
    let frame_count = world.players[1].get_confirmed_frame_count();
    let has_resumed = |_: &u64| {
        world.run_for_ms(1);
        world.players[1].get_confirmed_frame_count() > frame_count + 5
    };
    (0..30_000).find(has_resumed).expect("the room resumes within 30 s")
}

#[test]
fn a_vacant_seat_does_not_delay_a_recovery_by_its_window() {
    for (is_reopened, lag_ms) in [(false, 0), (false, 1000), (true, 0), (true, 1000)] {
        for is_disk_lost in [false, true] {
            let mut game = Match::new(SETTINGS);
            assert!(game.kick_seat(0));
            is_reopened.then(|| game.reopen_first_seat());
            game.stop_lagging_node();
            game.world.run_for_ms(lag_ms);
            let recovery_ms = measure_recovery_ms(&mut game.world, is_disk_lost.then_some(game.lagging));
            assert!(recovery_ms < 1500, "{recovery_ms} ms for {:?}", (is_reopened, lag_ms, is_disk_lost));
        }
    }
}

#[test]
fn connected_clients_without_leases_do_not_delay_a_recovery_by_all_servers() {
    let mut game = Match::new(SETTINGS);
    game.remove_receipts_and_leases();
    let recovery_ms = measure_recovery_ms(&mut game.world, None);
    assert!(recovery_ms < 1500, "recovery_ms = {recovery_ms}");
}

#[test]
fn players_who_are_joining_do_not_delay_a_recovery() {
    for join_ms in [0, 25, 35, 45] {
        let mut world = World::with_players(SETTINGS, SessionConfig::default());
        world.run_for_ms(join_ms);
        let recovery_ms = measure_recovery_ms(&mut world, None);
        assert!(recovery_ms < 2000, "{recovery_ms} ms for join_ms = {join_ms}");
    }
}

#[test]
fn players_who_have_not_received_their_claims_do_not_delay_a_recovery() {
    let mut world = World::with_players(SETTINGS, SessionConfig::default());
    // The handshakes are complete, and no entry has arrived.
    world.run_for_ms(20);
    world.players.iter_mut().for_each(|player| player.downlink.is_blocked = [true; 3]);
    world.run_for_ms(1500);
    world.players.iter_mut().for_each(|player| player.set_link_up(true));
    let recovery_ms = measure_recovery_ms(&mut world, None);
    assert!(recovery_ms < 2000, "the recovery waited for connected players: recovery_ms = {recovery_ms}");
}

#[test]
fn the_lease_of_a_first_session_that_lacks_its_claim_ends_before_a_release() {
    for lobby_ms in [0, 10_000, 19_000] {
        let settings = SETTINGS.with_join_timeout_ms(60_000).with_reconnect_window_ms(60_000);
        let mut world = World::with_room(settings, Vec::new());
        world.add_player(&world.get_token(0), SessionConfig::default());
        let mut game = Match::from_world(world);
        game.set_links_up(false);
        game.stop_lagging_node();
        // No player acknowledges the claims of these two sessions.
        for (token_index, wait_ms) in [(0, lobby_ms), (1, 0)] {
            let index = game.world.add_player(&game.world.get_token(token_index), SessionConfig::default());
            game.world.run_for_ms(20);
            game.world.players[index].downlink.is_blocked = [true; 3];
            game.world.run_for_ms(200 + wait_ms);
        }
        game.set_links_up(false);
        game.world.run_for_ms(3000);
        game.batch_count = game.world.get_batch_count(game.leader);
        while game.inspect_room().is_none_or(|info| info.frame_count < 600) {
            game.world.run_for_ms(50);
        }
        game.recover_with_all_players();
        game.assert_paused();
    }
}

#[test]
fn a_wait_for_an_absent_player_delays_readiness_only_if_entries_have_lost_a_copy() {
    for (is_old, is_empty) in [(false, false), (true, false), (false, true)] {
        let mut game = Match::new(SETTINGS);
        game.stop_lagging_node();
        game.world.players[0].set_link_up(false);
        game.world.run_for_ms(1000);
        is_old.then(|| game.world.disks[game.leader].truncate(game.batch_count));
        is_empty.then(|| game.world.disks[game.lagging].clear());
        (0..3).for_each(|node| game.world.restart_node(node));
        game.world.is_running = [true; 3];
        game.world.run_for_ms(8000);
        let node = if is_empty { game.lagging } else { game.leader };
        let readiness = game.world.get_node(node).check_readiness();
        assert_eq!(readiness.is_err(), is_old || is_empty, "{readiness:?} for {:?}", (is_old, is_empty));
        game.assert_paused();
    }
}

#[test]
fn equal_logs_do_not_take_over_a_recovery_that_waits_for_an_absent_player() {
    let mut world = Match::new(SETTINGS).world;
    world.players[0].set_link_up(false);
    let room_id = world.get_room().room_id;
    let get_lengths = |world: &mut World| {
        [0, 1, 2].map(|node| world.get_node(node).get_room(room_id).unwrap().get_replica().get_log().get_length())
    };
    while get_lengths(&mut world).windows(2).any(|pair| pair[0] != pair[1]) {
        world.run_for_ms(1);
    }
    let recovery_ms = measure_recovery_ms(&mut world, None);
    assert!((20_000..MAX_SEAT_WAIT_MS).contains(&recovery_ms), "recovery_ms = {recovery_ms}");
    // Each attempt raises the epoch to the next block of 256.
    let epoch = world.get_node(0).get_room(room_id).unwrap().get_replica().get_ballot().epoch;
    assert!(epoch < 3 * 256, "more than two attempts led to epoch {epoch}");
}

#[test]
fn a_player_who_reaches_only_one_replica_does_not_delay_a_recovery() {
    for reached_node in 0..3 {
        let mut world = Match::new(SETTINGS).world;
        world.is_running[2] = false;
        world.run_for_ms(1000);
        world.players[0].uplink.is_blocked = [0, 1, 2].map(|node| node != reached_node);
        let recovery_ms = measure_recovery_ms(&mut world, None);
        assert!(recovery_ms < 1500, "{recovery_ms} ms for reached_node = {reached_node}");
    }
}

#[test]
fn players_who_each_reach_one_of_two_servers_complete_their_recovery() {
    for (stopped_node, restarted_node) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        for (lag_ms, absence_ms) in [(0, 0), (200, 0), (200, 19_500)] {
            let mut game = Match::new(SETTINGS);
            game.world.is_running[restarted_node] = false;
            game.world.run_for_ms(lag_ms);
            game.set_links_up(false);
            let world = &mut game.world;
            world.is_running = [0, 1, 2].map(|node| node != stopped_node);
            world.restart_node(restarted_node);
            world.run_for_ms(absence_ms);
            for (index, player) in world.players.iter_mut().enumerate() {
                player.set_link_up(true);
                player.uplink.is_blocked = [0, 1, 2].map(|node| (node == restarted_node) == (index == 0));
            }
            world.measure_for_ms(3000);
            let frame_count = world.players[0].stats.confirmed_frame_count;
            assert!(
                frame_count > 60,
                "{frame_count} frames for {:?}",
                (stopped_node, restarted_node, lag_ms, absence_ms)
            );
        }
    }
}

#[test]
fn players_who_return_late_in_their_window_complete_a_recovery_from_two_servers() {
    for (restart_ms, absence_ms) in [(0, 19_500), (8000, 19_500), (16_000, 19_500), (0, 50_000)] {
        for restart_count in [1, 2] {
            let mut game = Match::new(SETTINGS);
            game.world.run_for_ms(3000);
            game.set_links_up(false);
            game.world.run_for_ms(restart_ms);
            game.world.is_running[game.leader] = false;
            [game.lagging, game.follower][..restart_count].iter().for_each(|node| game.world.restart_node(*node));
            game.world.run_for_ms(absence_ms - restart_ms);
            game.set_links_up(true);
            game.world.run_for_ms(4000);
            game.world.measure_for_ms(1000);
            let frame_count = game.world.players[0].stats.confirmed_frame_count;
            assert!(frame_count > 50, "{frame_count} frames for {:?}", (restart_ms, absence_ms, restart_count));
        }
    }
}

#[test]
fn late_players_who_lack_a_few_frames_complete_a_recovery_from_two_servers() {
    for (stopped_node, restarted_node) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let mut game = Match::new(SETTINGS);
        game.set_links_up(false);
        game.world.run_for_ms(500);
        game.world.is_running[stopped_node] = false;
        game.world.restart_node(restarted_node);
        game.world.run_for_ms(19_000);
        game.set_links_up(true);
        game.world.measure_for_ms(5000);
        let frame_count = game.world.players[0].stats.confirmed_frame_count;
        assert!(frame_count > 120, "{frame_count} frames for {:?}", (stopped_node, restarted_node));
    }
}

#[test]
fn players_who_are_still_catching_up_with_a_new_leader_have_leases() {
    let settings = RoomSettings::new(2, 60, 128).with_frame_limit(100_000);
    let mut world =
        World::with_players(settings, SessionConfig { prediction_window_frames: 60, ..SessionConfig::default() });
    world.players.iter_mut().for_each(|player| player.change_probability = 1.0);
    world.run_for_ms(1500);
    world.is_running = [false; 3];
    world.run_for_ms(22_000);
    (0..3).for_each(|node| world.restart_node(node));
    world.is_running = [true; 3];
    world.run_seat_wait();
    world.is_disk_stalled = [true; 3];
    world.run_for_ms(250);
    world.players.iter_mut().for_each(|player| player.downlink.kbps = Some(20));
    world.is_disk_stalled = [false; 3];
    world.measure_for_ms(500);
    assert!(world.players[1].stats.confirmed_frame_count > 0, "the new leader has sent no frame");
    world.is_running = [false; 3];
    world.players.iter_mut().for_each(|player| player.downlink.kbps = None);
    world.run_for_ms(1500);
    (0..3).for_each(|node| world.restart_node(node));
    world.is_running = [true; 3];
    world.run_for_ms(3000);
    world.measure_for_ms(1000);
    assert!(world.players[1].stats.confirmed_frame_count > 50, "the recovery waited for connected players");
}

#[test]
fn a_long_request_for_witnesses_does_not_revive_a_lease_that_a_release_has_outlasted() {
    for is_clock_jump in [false, true] {
        let mut game = Match::new(SETTINGS);
        game.set_links_up(false);
        game.stop_lagging_node();
        while super::super::end_room(&mut game.world).is_none() {}
        game.restore_old_disk();
        game.world.run_for_ms(1000);
        match is_clock_jump {
            // The players' clocks do not follow this step.
            true => game.world.now_us += 9_000_000,
            false => game.world.run_for_ms(25_000),
        }
        game.set_links_up(true);
        game.world.run_for_ms(5000);
        game.assert_paused();
    }
}

#[test]
fn the_wait_restarts_the_pause_timeout_as_a_resumption_would() {
    let mut world = Match::new(SETTINGS).world;
    world.is_running = [false; 3];
    world.run_for_ms(55_000);
    (0..3).for_each(|node| world.restart_node(node));
    world.is_running = [true; 3];
    world.run_for_ms(2000);
    world.players[1].set_link_up(false);
    world.run_for_ms(19_000);
    world.players[1].set_link_up(true);
    world.measure_for_ms(3000);
    assert!(world.players.iter().all(|player| player.stats.confirmed_frame_count > 60));
}

#[test]
fn power_losses_that_keep_restarting_the_wait_do_not_time_out_a_connected_player() {
    let mut world = Match::new(SETTINGS).world;
    world.players[0].set_link_up(false);
    for _ in 0..10 {
        (0..3).for_each(|node| world.restart_node(node));
        world.run_for_ms(10_000);
    }
    assert!(measure_recovery_ms(&mut world, None) < MAX_SEAT_WAIT_MS);
}

#[test]
fn one_server_that_keeps_crashing_does_not_restart_the_wait() {
    for crashing_node in 0..3 {
        let mut world = Match::new(SETTINGS).world;
        world.players[0].set_link_up(false);
        (0..3).for_each(|node| world.restart_node(node));
        world.run_for_ms(100);
        let frame_count = world.players[1].get_confirmed_frame_count();
        for has_resumed in [false, false, false, true] {
            world.run_for_ms(6600);
            assert_eq!(world.players[1].get_confirmed_frame_count() > frame_count, has_resumed, "node {crashing_node}");
            world.restart_node(crashing_node);
        }
    }
}

#[test]
#[should_panic(expected = "the room is still paused after 66 s")]
fn known_issue_two_servers_that_keep_crashing_do_not_restart_the_wait() {
    let mut world = Match::new(SETTINGS).world;
    world.players[0].set_link_up(false);
    (0..3).for_each(|node| world.restart_node(node));
    world.run_for_ms(100);
    let frame_count = world.players[1].get_confirmed_frame_count();
    for _ in 0..10 {
        world.run_for_ms(6600);
        (0..2).for_each(|node| world.restart_node(node));
    }
    assert!(world.players[1].get_confirmed_frame_count() > frame_count, "the room is still paused after 66 s");
}

/// Relaunches the app of seat 0, and cuts the power `delay_ms` later. Only the leader and the follower return.
fn assert_two_servers_recover_after_relaunch(mut game: Match, delay_ms: u64) {
    let world = &mut game.world;
    world.players[0] = Player::new(2, &world.get_token(0), SessionConfig::default(), None, world.now_us);
    world.run_for_ms(delay_ms);
    world.is_running = [false; 3];
    world.run_for_ms(1000);
    for node in [game.leader, game.follower] {
        world.restart_node(node);
        world.is_running[node] = true;
    }
    world.run_for_ms(3000);
    world.measure_for_ms(1000);
    assert!(world.players[0].stats.confirmed_frame_count > 30, "the room is paused for delay_ms = {delay_ms}");
}

#[test]
fn an_app_that_was_relaunched_two_round_trips_before_a_power_loss_testifies_to_two_servers() {
    for is_server_down in [false, true] {
        let mut game = Match::new(SETTINGS);
        is_server_down.then(|| game.stop_lagging_node());
        assert_two_servers_recover_after_relaunch(game, 40);
    }
}

#[test]
#[should_panic(expected = "the room is paused for delay_ms = 3000")]
fn known_issue_the_only_player_testifies_to_two_servers_after_a_relaunch_while_the_third_is_down() {
    let mut game = Match::new(SETTINGS.with_seat_count(1));
    game.stop_lagging_node();
    assert_two_servers_recover_after_relaunch(game, 3000);
}

#[test]
fn two_equal_logs_without_a_link_do_not_preempt_each_others_recoveries() {
    for (is_one_way, absence_ms) in [(false, 0), (true, 0), (false, 5000)] {
        let mut game = Match::new(SETTINGS);
        let (leader, first, second) = (game.leader, game.lagging, game.follower);
        game.world.is_peer_link_blocked[first][second] = true;
        game.world.is_peer_link_blocked[second][first] = !is_one_way;
        // The leader loses the entries that it has sent and not synced.
        game.world.is_disk_stalled[leader] = true;
        game.world.run_for_ms(20);
        (game.world.is_running[leader], game.world.is_disk_stalled[leader]) = (false, false);
        game.world.run_for_ms(1000);
        game.world.restart_node(leader);
        game.world.is_running[leader] = true;
        game.set_links_up(absence_ms == 0);
        game.world.run_for_ms(absence_ms);
        game.set_links_up(true);
        game.world.run_for_ms(3000);
        game.world.measure_for_ms(1000);
        let frame_count = game.world.players[0].stats.confirmed_frame_count;
        assert!(frame_count > 50, "{frame_count} frames for {:?}", (is_one_way, absence_ms));
    }
}

/// Lets `crashing_node` run for 500 ms of each 600, and returns whether player 1 gets new frames within `timeout_s`.
fn resumes_in_crash_loop(world: &mut World, crashing_node: usize, timeout_s: u64) -> bool {
    world.run_for_ms(50);
    let frame_count = world.players[1].get_confirmed_frame_count();
    (0..timeout_s * 1000 / 600).any(|_| {
        world.run_for_ms(450);
        world.is_running[crashing_node] = false;
        world.run_for_ms(100);
        world.restart_node(crashing_node);
        world.is_running[crashing_node] = true;
        world.run_for_ms(50);
        world.players[1].get_confirmed_frame_count() > frame_count + 20
    })
}

#[test]
#[should_panic(expected = "no frame for")]
fn known_issue_a_server_that_crashes_soon_after_each_start_does_not_block_a_recovery() {
    for (is_player_absent, timeout_s) in [(true, 30), (false, 8)] {
        for crashing_node in 0..3 {
            let mut world = Match::new(SETTINGS).world;
            world.players[0].set_link_up(!is_player_absent);
            (0..3).for_each(|node| world.restart_node(node));
            let has_resumed = resumes_in_crash_loop(&mut world, crashing_node, timeout_s);
            assert!(has_resumed, "no frame for {:?}", (is_player_absent, crashing_node));
        }
    }
}

#[test]
fn a_player_who_returns_within_its_window_objects_during_a_crash_loop() {
    for crashing_node in 0..3 {
        let mut game = Match::new(SETTINGS);
        game.world.players[1].set_link_up(false);
        game.lose_entries(|game| game.world.run_for_ms(1000));
        game.world.players[1].set_link_up(true);
        assert!(!resumes_in_crash_loop(&mut game.world, crashing_node, 19));
        game.set_links_up(true);
        assert!(!resumes_in_crash_loop(&mut game.world, crashing_node, 15), "crashing_node = {crashing_node}");
    }
}

/// Returns a match with three short logs and offline players. They have no receipts, and so object only when asked.
fn lose_entries_without_receipts(rtt_ms: u64) -> Match {
    let mut game = Match::new(SETTINGS);
    game.remove_receipts_and_leases();
    game.lose_entries(|game| game.world.run_for_ms(1000));
    game.world.players.iter_mut().for_each(|player| player.set_rtt_ms(rtt_ms));
    game
}

/// Runs for at most `timeout_ms`, and returns whether a replica has led in that time.
fn wait_for_leader(world: &mut World, timeout_ms: u64) -> bool {
    let room_id = world.get_room().room_id;
    (0..timeout_ms).any(|_| {
        world.run_for_ms(1);
        (0..3).any(|node| world.get_node(node).get_room(room_id).is_some_and(|room| room.get_replica().is_leader()))
    })
}

#[test]
fn connected_players_object_to_a_check_that_resumes_after_a_partition() {
    for rtt_ms in [100, 500] {
        let mut game = lose_entries_without_receipts(rtt_ms);
        game.world.run_for_ms(18_000);
        game.world.has_peer_link = [false; 3];
        game.world.run_for_ms(3000);
        game.set_links_up(true);
        game.world.run_for_ms(5800);
        game.world.has_peer_link = [true; 3];
        assert!(!wait_for_leader(&mut game.world, 3000), "a short log leads with rtt_ms = {rtt_ms}");
    }
}
