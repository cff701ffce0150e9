//! The players' objections to a recovery by all three servers.

use framelog_client::Checkpoint;
use framelog_protocol::Receipt;

use super::*;

/// Returns `checkpoint` with a receipt that no server has signed.
fn forge_receipt(checkpoint: &Checkpoint) -> Checkpoint {
    const TAG_OFFSET: usize = 22;
    let mut bytes = checkpoint.to_bytes();
    bytes[TAG_OFFSET] ^= 1;
    let (content, checksum) = bytes.split_last_chunk_mut().unwrap();
    *checksum = framelog_protocol::extend_chain_hash(0, content).to_le_bytes();
    Checkpoint::from_bytes(&bytes).unwrap()
}

/// Restarts all servers while one session reports a longer history, and returns whether its roommate plays on. That
/// history is from a world with the same secret and room id, so its receipt is valid until `edit_checkpoint` changes it.
fn restart_with_longer_history(is_disk_lost: bool, edit_checkpoint: fn(&Checkpoint) -> Checkpoint) -> bool {
    let mut other = Match::new(SETTINGS).world;
    other.run_for_ms(5000);
    let checkpoint =
        (edit_checkpoint(&other.players[0].session.create_checkpoint()), other.players[0].confirmed_state.clone());
    let mut game = Match::new(SETTINGS);
    game.set_links_up(false);
    let world = &mut game.world;
    if is_disk_lost {
        world.wipe_node(0)
    } else {
        world.restart_node(0)
    }
    (1..3).for_each(|node| world.restart_node(node));
    world.players.push(Player::new(2, &world.get_token(0), SessionConfig::default(), Some(checkpoint), world.now_us));
    world.run_for_ms(4000);
    world.players[1].set_link_up(true);
    // The recovery waits for the session that the new one replaces.
    world.run_for_ms(17_000);
    world.measure_for_ms(3000);
    world.players[1].stats.confirmed_frame_count > 60
}

#[test]
fn one_invented_history_does_not_end_a_match_that_three_disks_hold() {
    assert!(restart_with_longer_history(false, forge_receipt));
}

#[test]
fn one_invented_history_does_not_end_a_match_that_two_disks_hold() {
    assert!(restart_with_longer_history(true, forge_receipt));
}

#[test]
fn the_receipt_in_a_stored_checkpoint_stops_a_short_log() {
    assert!(!restart_with_longer_history(false, |checkpoint| Checkpoint::from_bytes(&checkpoint.to_bytes()).unwrap()));
}

/// Damages two disks, so that only player 0 has the last frames. Its roommate and the third node stop `lag_ms` after the
/// disks were copied, and the roommate confirms the short log if it `is_roommate_connected`.
fn assert_returning_player_objects(is_disk_lost: bool, lag_ms: u64, is_roommate_connected: bool, absence_ms: u64) {
    let mut game = Match::new(SETTINGS);
    let follower_batch_count = if is_disk_lost { 0 } else { game.world.get_batch_count(game.follower) };
    game.world.run_for_ms(lag_ms);
    game.world.players[1].set_link_up(false);
    game.world.is_running[game.lagging] = false;
    game.world.run_for_ms(1000);
    game.set_links_up(false);
    game.restore_old_disk();
    game.world.restart_node_with_old_disk(game.follower, follower_batch_count);
    game.world.restart_node(game.lagging);
    game.world.is_running = [true; 3];
    game.world.players[1].set_link_up(is_roommate_connected);
    game.world.run_for_ms(absence_ms);
    game.set_links_up(true);
    game.world.run_for_ms(3000);
    game.assert_paused();
}

#[test]
fn a_player_who_returns_within_its_window_objects_to_a_short_log() {
    for (is_disk_lost, lag_ms, is_roommate_connected) in
        [(true, 200, false), (true, 0, true), (false, 1000, true), (false, 300, false)]
    {
        assert_returning_player_objects(is_disk_lost, lag_ms, is_roommate_connected, 19_500);
    }
}

#[test]
fn an_absent_player_delays_a_recovery_with_an_empty_disk_by_its_window_each_time() {
    let mut world = Match::new(SETTINGS.with_reconnect_window_ms(60_000)).world;
    world.players[0].set_link_up(false);
    for wiped_node in [0, 1] {
        (0..3).for_each(|node| if node == wiped_node { world.wipe_node(node) } else { world.restart_node(node) });
        world.run_for_ms(100);
        world.measure_for_ms(20_000);
        assert_eq!(world.players[1].stats.confirmed_frame_count, 0);
        world.measure_for_ms(6000);
        assert!(world.players[1].stats.confirmed_frame_count > 60);
    }
}

#[test]
fn one_connected_player_outweighs_three_short_logs() {
    assert_returning_player_objects(false, 0, false, 300);
}

#[test]
fn a_returning_player_objects_to_short_logs_wherever_they_end() {
    for lag_ms in [0, 100, 200] {
        for is_roommate_connected in [true, false] {
            assert_returning_player_objects(false, lag_ms, is_roommate_connected, 19_500);
        }
    }
}

impl Match {
    /// Stops the lagging node, and runs `play`. All three nodes then restart without what that has added.
    pub(super) fn lose_entries<T>(&mut self, play: impl FnOnce(&mut Self) -> T) -> T {
        let batch_counts = [0, 1, 2].map(|node| self.world.get_batch_count(node));
        self.world.is_running[self.lagging] = false;
        let result = play(self);
        self.set_links_up(false);
        (0..3).for_each(|node| self.world.restart_node_with_old_disk(node, batch_counts[node]));
        self.world.is_running = [true; 3];
        result
    }
}

#[test]
fn a_player_who_reaches_only_one_replica_objects_to_short_logs() {
    for reached_node in 0..3 {
        let mut game = Match::new(SETTINGS.with_reconnect_window_ms(3000));
        game.stop_lagging_node();
        game.world.run_for_ms(500);
        game.lose_entries(|game| game.world.run_for_ms(1000));
        game.world.players[0].set_link_up(true);
        game.world.players[0].uplink.is_blocked = [0, 1, 2].map(|node| node != reached_node);
        game.world.run_for_ms(6000);
        game.assert_paused();
    }
}

/// Returns a match with three short logs of different lengths, of which that of `stopped_node` is not back yet.
fn restart_two_short_logs(stopped_node: usize) -> Match {
    let mut game = Match::new(SETTINGS.with_reconnect_window_ms(3000));
    game.stop_lagging_node();
    game.world.run_for_ms(500);
    let batch_count = game.world.get_batch_count(game.follower);
    game.world.run_for_ms(500);
    game.lose_entries(|game| game.world.run_for_ms(1000));
    game.world.restart_node_with_old_disk(game.follower, batch_count);
    game.world.is_running[stopped_node] = false;
    game
}

#[test]
fn an_objection_to_two_servers_holds_when_the_third_returns() {
    for stopped_node in 0..3 {
        let mut game = restart_two_short_logs(stopped_node);
        game.set_links_up(true);
        game.world.run_for_ms(6000);
        game.set_links_up(false);
        game.world.is_running = [true; 3];
        game.world.run_for_ms(8000);
        game.assert_paused();
    }
}

#[test]
fn the_time_with_two_servers_does_not_shorten_the_wait_for_an_objection() {
    for stopped_node in 0..3 {
        let mut game = restart_two_short_logs(stopped_node);
        game.world.run_for_ms(6000);
        game.world.is_running = [true; 3];
        game.world.run_for_ms(2800);
        game.set_links_up(true);
        game.world.run_for_ms(3000);
        game.assert_paused();
    }
}

#[test]
fn a_returning_new_session_objects_although_the_sessions_in_the_short_logs_confirm_them() {
    for is_backfill in [true, false] {
        let mut game = Match::new(SETTINGS.with_reconnect_window_ms(60_000));
        let token = match is_backfill && game.kick_seat(0) {
            true => game.reopen_first_seat(),
            false => game.world.get_token(0),
        };
        game.set_links_up(false);
        game.world.run_for_ms(100);
        let index = game.lose_entries(|game| {
            let index = game.world.add_player(&token, SessionConfig::default());
            game.world.run_for_ms(22_000);
            index
        });
        assert!(game.world.players[index].get_confirmed_frame_count() > 1200, "no entries were released");
        game.world.players[..index].iter_mut().for_each(|player| player.set_link_up(true));
        game.world.run_for_ms(19_500);
        game.set_links_up(true);
        game.world.run_for_ms(3000);
        game.assert_paused();
    }
}

/// Outside the fault model: two disks are damaged.
#[test]
#[should_panic(expected = "the room continued from a log that lacks served entries")]
fn known_issue_a_second_device_objects_to_short_logs_that_clients_without_leases_confirm() {
    let mut game = Match::new(SETTINGS.with_reconnect_window_ms(60_000));
    game.remove_receipts_and_leases();
    game.set_links_up(false);
    game.world.run_for_ms(100);
    let index = game.lose_entries(|game| {
        let index = game.world.add_player(&game.world.get_token(0), SessionConfig::default());
        game.world.run_for_ms(22_000);
        index
    });
    game.world.players[..index].iter_mut().for_each(|player| player.set_link_up(true));
    game.world.run_for_ms(5000);
    game.assert_paused();
}

/// Outside the fault model: two disks are damaged.
#[test]
#[should_panic(expected = "the room continued from a log that lacks served entries")]
fn known_issue_a_second_device_objects_to_short_logs_of_a_full_lobby() {
    let mut world = World::with_room(SETTINGS.with_join_timeout_ms(2000), Vec::new());
    world.add_player(&world.get_token(0), SessionConfig::default());
    let mut game = Match::from_world(world);
    game.set_links_up(false);
    let index = game.lose_entries(|game| game.play_new_session(&game.world.get_token(0)));
    assert!(game.world.players[index].get_confirmed_frame_count() > 0);
    game.world.players[0].set_link_up(true);
    game.world.add_player(&game.world.get_token(1), SessionConfig::default());
    game.world.run_for_ms(5000);
    game.set_links_up(true);
    game.world.run_for_ms(3000);
    game.assert_paused();
}

#[test]
fn a_connected_second_device_objects_to_three_old_disks_that_its_predecessor_confirms() {
    for rtt_ms in [20, 60, 150] {
        let mut game = Match::new(SETTINGS);
        game.set_links_up(false);
        game.world.run_for_ms(100);
        let batch_counts = [0, 1, 2].map(|node| game.world.get_batch_count(node));
        let index = game.play_new_session(&game.world.get_token(0));
        game.world.players[index].set_rtt_ms(rtt_ms);
        (0..3).for_each(|node| game.world.restart_node_with_old_disk(node, batch_counts[node]));
        game.set_links_up(true);
        game.world.run_for_ms(3000);
        assert!(game.world.players[1].get_confirmed_frame_count() < 100, "a roommate has got other frames");
        game.assert_paused();
    }
}

/// Outside the fault model: three disks are damaged.
#[test]
#[should_panic(expected = "the room continued from a log that lacks served entries")]
fn known_issue_a_second_device_that_is_offline_for_2_s_objects_to_three_old_disks() {
    let mut game = Match::new(SETTINGS);
    game.set_links_up(false);
    game.world.run_for_ms(100);
    let batch_counts = [0, 1, 2].map(|node| game.world.get_batch_count(node));
    let index = game.play_new_session(&game.world.get_token(0));
    (0..3).for_each(|node| game.world.restart_node_with_old_disk(node, batch_counts[node]));
    game.set_links_up(true);
    game.world.players[index].set_link_up(false);
    game.world.run_for_ms(2000);
    game.set_links_up(true);
    game.world.run_for_ms(3000);
    game.assert_paused();
}

#[test]
fn a_requested_receipt_of_a_recovery_that_the_logs_have_lost_outweighs_a_roommate() {
    let mut game = Match::new(SETTINGS.with_seat_count(3).with_reconnect_window_ms(60_000));
    game.world.players[1..].iter_mut().for_each(|player| player.set_link_up(false));
    game.world.players[0].edit_upstream = Box::new(|message| _ = message.witness.take_if(|witness| witness.nonce == 0));
    game.world.run_for_ms(100);
    game.lose_entries(|game| {
        game.world.is_running = [true; 3];
        (0..3).for_each(|node| game.world.restart_node(node));
        game.world.run_seat_wait();
        game.world.measure_for_ms(1000);
        assert!(game.world.players[0].stats.confirmed_frame_count > 30);
    });
    game.set_links_up(true);
    game.world.run_for_ms(23_000);
    game.assert_paused();
}

/// Player 0 returns after a recovery has discarded its frames. It reports `false_epoch`, if any, for its receipt.
fn assert_late_receipt_stops_no_roommate(false_epoch: Option<u64>) {
    let mut game = Match::new(SETTINGS.with_reconnect_window_ms(60_000));
    game.world.players[1].set_link_up(false);
    game.lose_entries(|game| game.world.run_for_ms(10_000));
    game.world.players[1].set_link_up(true);
    game.world.run_seat_wait();
    game.world.run_for_ms(1000);
    game.world.players[0].edit_upstream = Box::new(move |message| {
        if let Some((receipt, epoch)) = message.get_receipt().zip(false_epoch) {
            message.set_unrequested_receipt(Receipt { epoch, ..receipt });
        }
    });
    game.set_links_up(true);
    game.world.measure_for_ms(3000);
    assert!(game.world.players[1].stats.confirmed_frame_count > 170);
}

#[test]
fn a_receipt_that_comes_after_a_recovery_does_not_stop_the_roommates() {
    assert_late_receipt_stops_no_roommate(None);
}

#[test]
fn a_late_receipt_with_a_false_epoch_does_not_stop_the_roommates() {
    assert_late_receipt_stops_no_roommate(Some(1 << 40));
}

#[test]
fn returning_clients_without_receipts_object_to_short_logs() {
    for (seat_count, is_disk_lost) in [(2, true), (3, false)] {
        let mut game = Match::new(SETTINGS.with_seat_count(seat_count));
        game.remove_receipts_and_leases();
        game.world.players[0].set_link_up(false);
        game.world.run_for_ms(100);
        game.lose_entries(|game| game.world.run_for_ms(1000));
        is_disk_lost.then(|| game.world.wipe_node(game.follower));
        game.world.players[0].set_link_up(true);
        game.world.run_for_ms(19_500);
        game.set_links_up(true);
        game.world.run_for_ms(3000);
        game.assert_paused();
    }
}

#[test]
fn a_roommate_that_catches_up_from_a_short_log_does_not_end_the_wait_for_an_absent_player() {
    let mut game = Match::new(SETTINGS);
    game.world.players[1].set_link_up(false);
    game.stop_lagging_node();
    game.world.run_for_ms(400);
    let batch_counts = [0, 1, 2].map(|node| game.world.get_batch_count(node));
    game.world.run_for_ms(1000);
    game.set_links_up(false);
    (0..3).for_each(|node| game.world.restart_node_with_old_disk(node, batch_counts[node]));
    game.world.is_running = [0, 1, 2].map(|node| node == game.leader);
    game.world.players[1].set_link_up(true);
    game.world.measure_for_ms(1000);
    assert!(game.world.players[1].stats.confirmed_frame_count > 15, "the roommate has not caught up");
    game.world.is_running = [true; 3];
    game.world.run_for_ms(5000);
    game.set_links_up(true);
    game.world.run_for_ms(3000);
    game.assert_paused();
}

#[test]
fn the_wait_for_an_absent_player_lasts_for_its_window_and_outlasts_a_roommates_pause_timeout() {
    for (window_ms, max_pause_ms) in [(20_000, 25_000), (3000, 7000)] {
        let config = SessionConfig { pause_timeout_ms: 5000, ..SessionConfig::default() };
        let mut world = World::with_players(SETTINGS.with_reconnect_window_ms(window_ms), config);
        world.run_for_ms(1500);
        world.players[0].set_link_up(false);
        world.wipe_node(0);
        (1..3).for_each(|node| world.restart_node(node));
        world.run_for_ms(max_pause_ms);
        world.measure_for_ms(2000);
        assert!(world.players[1].stats.confirmed_frame_count > 60, "window_ms = {window_ms}");
    }
}

#[test]
fn the_wait_for_an_absent_player_does_not_count_toward_the_timeout_of_a_roommate_who_then_goes_offline() {
    let config = SessionConfig { pause_timeout_ms: 25_000, ..SessionConfig::default() };
    let mut world = World::with_players(SETTINGS, config);
    world.run_for_ms(1500);
    world.players[0].set_link_up(false);
    world.wipe_node(0);
    (1..3).for_each(|node| world.restart_node(node));
    world.run_for_ms(18_000);
    world.players[1].set_link_up(false);
    world.run_for_ms(19_000);
    world.players[1].set_link_up(true);
    world.run_for_ms(3000);
    assert_eq!(world.players[1].session.get_state(), SessionState::Playing);
}
