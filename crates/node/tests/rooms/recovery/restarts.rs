//! How soon a room with intact disks resumes: from two servers after process restarts, and from three after reboots.

use super::*;

/// Returns the time from the last start to new frames. After a reboot, players first get 750 ms to show a receipt.
fn get_timeout_ms(restart: Restart) -> u64 {
    match restart {
        Restart::Process => 1000,
        Restart::Reboot => 1500,
    }
}

/// Returns a match whose player 0 has just gone offline.
fn start_match_with_absent_player() -> Match {
    let mut game = Match::new(SETTINGS);
    game.world.players[0].set_link_up(false);
    game
}

impl Match {
    /// Stops all nodes for `downtime_ms`, and then starts `nodes`.
    fn crash_all_nodes(&mut self, downtime_ms: u64, nodes: impl IntoIterator<Item = usize>, restart: Restart) {
        self.world.is_running = [false; 3];
        self.world.run_for_ms(downtime_ms);
        self.world.start_nodes(nodes, restart);
    }
}

#[test]
fn a_voter_and_a_restarted_process_resume_without_the_third_server_and_a_player() {
    for (dead, restarted) in NODE_PAIRS {
        for (lag_ms, downtime_ms) in [(0, 0), (500, 2000), (0, 30_000)] {
            let mut game = start_match_with_absent_player();
            game.world.has_peer_link[3 - dead - restarted] = false;
            game.world.run_for_ms(lag_ms);
            (game.world.is_running[dead], game.world.is_running[restarted]) = (false, false);
            game.world.has_peer_link = [true; 3];
            game.world.run_for_ms(downtime_ms);
            game.world.start_nodes([restarted], Restart::Process);
            game.world.run_for_ms(100);
            game.assert_resumes(1, 900, (dead, restarted, lag_ms, downtime_ms));
        }
    }
}

#[test]
fn two_restarted_processes_resume_without_the_third_server_and_a_player() {
    for dead in 0..3 {
        for downtime_ms in [0, 2000, 30_000] {
            let mut game = start_match_with_absent_player();
            game.crash_all_nodes(downtime_ms, (0..3).filter(|node| *node != dead), Restart::Process);
            game.assert_resumes(1, 1000, (dead, downtime_ms));
        }
    }
}

#[test]
fn three_servers_resume_without_a_player_with_at_most_one_old_or_empty_disk() {
    for restart in Restart::ALL {
        for downtime_ms in [100, 55_000] {
            // The damaged node, and whether its disk is empty.
            for damage in [None, Some((0, false)), Some((1, true)), Some((2, false))] {
                let mut game = start_match_with_absent_player();
                game.world.run_for_ms(500);
                if let Some((node, is_empty)) = damage {
                    game.world.disks[node].truncate(if is_empty { 0 } else { game.batch_counts[node] });
                }
                game.crash_all_nodes(downtime_ms, 0..3, restart);
                game.assert_resumes(1, get_timeout_ms(restart), (restart, downtime_ms, damage));
            }
        }
    }
}

#[test]
fn a_rebooted_server_waits_for_the_third_id_which_needs_no_disk() {
    for (dead, rebooted) in NODE_PAIRS {
        let mut game = Match::new(SETTINGS);
        game.world.is_running[dead] = false;
        game.world.start_nodes([rebooted], Restart::Reboot);
        game.world.run_for_ms(1000);
        game.assert_paused_for_ms(25_000);
        game.world.disks[dead].clear();
        game.world.start_nodes([dead], Restart::Reboot);
        game.assert_resumes(0, 1500, (dead, rebooted));
    }
}

#[test]
fn a_room_without_any_connected_player_resumes_and_keeps_the_seats() {
    for (restart, node_count) in [(Restart::Process, 2), (Restart::Reboot, 3)] {
        let mut game = Match::new(SETTINGS);
        game.set_links_up(false);
        game.crash_all_nodes(8000, 0..node_count, restart);
        assert!(game.world.wait_for_leader(get_timeout_ms(restart)), "{restart:?}");
        game.world.run_for_ms(19_000);
        game.set_links_up(true);
        game.world.run_for_ms(4000);
        game.world.measure_for_ms(1000);
        game.world.players.iter().for_each(|player| assert!(player.stats.confirmed_frame_count > 50, "{restart:?}"));
    }
}

#[test]
fn a_room_recovers_again_just_after_a_recovery() {
    for first_restart in Restart::ALL {
        for (dead, restarted) in NODE_PAIRS {
            let mut game = start_match_with_absent_player();
            game.crash_all_nodes(22_000, 0..3, first_restart);
            game.assert_resumes(1, get_timeout_ms(first_restart), first_restart);
            game.world.run_for_ms(500);
            game.world.is_running[dead] = false;
            game.world.restart_node(restarted);
            game.world.run_for_ms(100);
            game.assert_resumes(1, 900, (first_restart, dead, restarted));
        }
    }
}

#[test]
fn a_vacant_seat_delays_no_recovery() {
    for restart in Restart::ALL {
        for (is_reopened, lag_ms, is_disk_lost) in [(false, 0, true), (false, 1000, false), (true, 1000, true)] {
            let mut game = Match::new(SETTINGS);
            match is_reopened {
                true => drop(game.backfill_first_seat()),
                false => game.kick_seat(0),
            }
            game.stop_lagging_node();
            game.world.run_for_ms(lag_ms);
            is_disk_lost.then(|| game.world.disks[game.lagging].clear());
            game.crash_all_nodes(100, 0..3, restart);
            game.assert_resumes(1, get_timeout_ms(restart), (restart, is_reopened, lag_ms, is_disk_lost));
        }
    }
}

#[test]
fn players_who_are_joining_or_lack_their_claims_delay_no_recovery() {
    for restart in Restart::ALL {
        for (join_ms, downlink_outage_ms) in [(0, 0), (25, 0), (35, 0), (45, 0), (20, 1500)] {
            let mut world = World::with_players(SETTINGS, SessionConfig::default());
            world.run_for_ms(join_ms);
            world.players.iter_mut().for_each(|player| player.downlink.is_blocked = [true; 3]);
            world.run_for_ms(downlink_outage_ms);
            world.players.iter_mut().for_each(|player| player.set_link_up(true));
            world.start_nodes(0..3, restart);
            world.run_for_ms(2000);
            let frame_count = world.players[1].get_confirmed_frame_count();
            assert!(frame_count > 5, "{frame_count} frames for {:?}", (restart, join_ms, downlink_outage_ms));
        }
    }
}

#[test]
fn a_long_lobby_recovers_from_two_servers() {
    let settings = SETTINGS.with_join_timeout_ms(120_000).with_features([Feature::ReadySignal].into());
    let mut world = World::with_players(settings, SessionConfig::default());
    world.run_for_ms(22_000);
    let leader = world.get_leader();
    world.is_running[leader] = false;
    world.restart_node((leader + 1) % 3);
    world.players.iter_mut().for_each(|player| player.session.set_ready());
    world.measure_for_ms(4000);
    assert!(world.players[0].stats.confirmed_frame_count > 60);
}

#[test]
fn a_relaunch_does_not_block_two_servers() {
    for (seat_count, is_server_down, delay_ms) in [(2, false, 0), (2, false, 25), (2, true, 40), (1, true, 3000)] {
        let mut game = Match::new(SETTINGS.with_seat_count(seat_count));
        is_server_down.then(|| game.stop_lagging_node());
        let world = &mut game.world;
        world.players[0] = Player::new(2, &world.get_token(0), SessionConfig::default(), None, world.now_us);
        world.run_for_ms(delay_ms);
        game.crash_all_nodes(1000, [game.leader, game.follower], Restart::Process);
        game.assert_resumes(0, 1000, (seat_count, is_server_down, delay_ms));
    }
}

#[test]
fn players_who_each_reach_one_server_resume() {
    for (dead, restarted) in NODE_PAIRS {
        for lag_ms in [0, 200] {
            let mut game = Match::new(SETTINGS);
            game.world.is_running[restarted] = false;
            game.world.run_for_ms(lag_ms);
            game.world.is_running[dead] = false;
            game.world.start_nodes([restarted], Restart::Process);
            for (index, player) in game.world.players.iter_mut().enumerate() {
                player.uplink.is_blocked = [0, 1, 2].map(|node| (node == restarted) == (index == 0));
            }
            game.world.measure_for_ms(3000);
            let frame_counts = [0, 1].map(|index| game.world.players[index].stats.confirmed_frame_count);
            assert!(frame_counts.iter().all(|count| *count > 60), "{frame_counts:?}: {:?}", (dead, restarted, lag_ms));
        }
    }
}

#[test]
fn players_with_slow_links_resume_with_two_servers() {
    for rtt_ms in [1100, 1800] {
        let mut game = Match::new(SETTINGS);
        game.world.players.iter_mut().for_each(|player| player.set_rtt_ms(rtt_ms));
        game.world.run_for_ms(5000);
        game.crash_all_nodes(0, [game.lagging, game.follower], Restart::Process);
        game.assert_resumes(0, 5 * rtt_ms, rtt_ms);
    }
}

#[test]
fn equal_logs_recover_in_at_most_two_attempts() {
    for (restart, max_epoch) in [(Restart::Process, 3 << 8), (Restart::Reboot, 3 << 32)] {
        let mut game = start_match_with_absent_player();
        let room_id = game.world.get_room().room_id;
        let get_lengths = |world: &mut World| {
            [0, 1, 2].map(|node| world.get_node(node).get_room(room_id).unwrap().get_replica().get_log().get_length())
        };
        while get_lengths(&mut game.world).windows(2).any(|pair| pair[0] != pair[1]) {
            game.world.run_for_ms(1);
        }
        game.crash_all_nodes(100, 0..3, restart);
        game.assert_resumes(1, get_timeout_ms(restart), restart);
        // Each attempt raises the epoch to the next block of 256, or after reboots to the next generation.
        let epoch = game.world.get_node(0).get_room(room_id).unwrap().get_replica().get_ballot().epoch;
        assert!(epoch < max_epoch, "more than two attempts led to epoch {epoch} for {restart:?}");
    }
}

#[test]
fn two_equal_logs_without_a_link_do_not_preempt_each_others_recoveries() {
    for (restart, is_one_way) in Restart::ALL.into_iter().flat_map(|restart| [(restart, false), (restart, true)]) {
        let mut game = Match::new(SETTINGS);
        let (leader, first, second) = (game.leader, game.lagging, game.follower);
        game.world.is_peer_link_blocked[first][second] = true;
        game.world.is_peer_link_blocked[second][first] = !is_one_way;
        // The leader loses the entries that it has sent and not synced.
        game.world.is_disk_stalled[leader] = true;
        game.world.run_for_ms(20);
        (game.world.is_running[leader], game.world.is_disk_stalled[leader]) = (false, false);
        game.world.run_for_ms(1000);
        game.world.start_nodes([leader], restart);
        if restart == Restart::Reboot {
            // No candidate with the best log reaches all three nodes before the link returns.
            game.world.run_for_ms(3000);
            game.world.is_peer_link_blocked = Default::default();
        }
        game.assert_resumes(0, 3000, (restart, is_one_way));
    }
}

#[test]
fn two_servers_that_keep_crashing_let_the_room_run_in_between() {
    for restart in Restart::ALL {
        let mut game = start_match_with_absent_player();
        game.world.start_nodes(0..3, restart);
        for crash_count in 0..10 {
            game.assert_resumes(1, get_timeout_ms(restart), (restart, crash_count));
            game.world.run_for_ms(1000);
            game.world.start_nodes(0..2, restart);
            game.world.run_for_ms(100);
        }
    }
}

#[test]
fn a_server_that_crashes_500_ms_after_each_start_does_not_block_a_recovery() {
    for (restart, crashing_node) in Restart::ALL.into_iter().flat_map(|restart| [0, 1, 2].map(|node| (restart, node))) {
        for is_player_absent in [true, false] {
            let mut world = Match::new(SETTINGS).world;
            world.players[0].set_link_up(!is_player_absent);
            world.start_nodes(0..3, restart);
            world.run_for_ms(50);
            let frame_count = world.players[1].get_confirmed_frame_count();
            let has_resumed = (0..8000 / 600).any(|_| {
                world.run_for_ms(450);
                world.is_running[crashing_node] = false;
                world.run_for_ms(100);
                world.start_nodes([crashing_node], restart);
                world.run_for_ms(50);
                world.players[1].get_confirmed_frame_count() > frame_count + 20
            });
            assert!(has_resumed, "no frame within 8 s for {:?}", (restart, crashing_node, is_player_absent));
        }
    }
}

#[test]
fn an_absent_player_does_not_delay_the_readiness_of_a_server_with_an_old_or_empty_disk() {
    for restart in Restart::ALL {
        for (is_old, is_empty) in [(false, false), (true, false), (false, true)] {
            let mut game = start_match_with_absent_player();
            game.stop_lagging_node();
            game.world.run_for_ms(1000);
            is_old.then(|| game.world.disks[game.leader].truncate(game.batch_counts[game.leader]));
            is_empty.then(|| game.world.disks[game.lagging].clear());
            game.world.start_nodes(0..3, restart);
            game.world.run_for_ms(8000);
            for node in 0..3 {
                let readiness = game.world.get_node(node).check_readiness();
                assert!(readiness.is_ok(), "{readiness:?} for {:?}", (restart, is_old, is_empty, node));
            }
        }
    }
}
