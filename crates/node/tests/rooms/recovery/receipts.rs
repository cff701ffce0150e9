//! Old disks on rebooted hosts, which no marker detects. A player who shows a receipt within 750 ms stops the short log.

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

/// Reboots all servers while one session has a longer history, and returns whether the other player plays on. That history
/// is from a world with the same secret and room id, so its receipt is valid until `edit_checkpoint` changes it.
fn reboot_with_longer_history(is_disk_lost: bool, edit_checkpoint: fn(&Checkpoint) -> Checkpoint) -> bool {
    let mut other = Match::new(SETTINGS).world;
    other.run_for_ms(5000);
    let checkpoint =
        (edit_checkpoint(&other.players[0].session.create_checkpoint()), other.players[0].confirmed_state.clone());
    let mut game = Match::new(SETTINGS);
    game.set_links_up(false);
    let world = &mut game.world;
    is_disk_lost.then(|| world.disks[0].clear());
    world.start_nodes(0..3, Restart::Reboot);
    world.players.push(Player::new(2, &world.get_token(0), SessionConfig::default(), Some(checkpoint), world.now_us));
    world.run_for_ms(4000);
    world.players[1].set_link_up(true);
    world.run_for_ms(1000);
    world.measure_for_ms(3000);
    world.players[1].stats.confirmed_frame_count > 60
}

#[test]
fn a_forged_receipt_stops_no_recovery() {
    for is_disk_lost in [false, true] {
        assert!(reboot_with_longer_history(is_disk_lost, forge_receipt), "is_disk_lost = {is_disk_lost}");
    }
}

#[test]
fn the_receipt_in_a_stored_checkpoint_stops_a_short_log() {
    assert!(!reboot_with_longer_history(false, |checkpoint| Checkpoint::from_bytes(&checkpoint.to_bytes()).unwrap()));
}

/// Returns a match whose rebooted servers lack the last second of frames. Only player 0 has those, and nobody is online.
fn lose_last_frames() -> Match {
    let mut game = Match::new(SETTINGS);
    game.world.players[1].set_link_up(false);
    game.world.run_for_ms(100);
    game.lose_entries(Restart::Reboot, |game| game.world.run_for_ms(1000));
    game
}

#[test]
fn a_player_who_returns_within_300_ms_stops_a_short_log_and_the_room_counts_as_lost() {
    for (absence_ms, is_disk_lost) in [(0, false), (300, false), (0, true), (300, true)] {
        let mut game = lose_last_frames();
        is_disk_lost.then(|| game.world.wipe_node(game.follower));
        game.world.players[1].set_link_up(true);
        game.world.run_for_ms(absence_ms);
        game.set_links_up(true);
        game.assert_paused_for_ms(25_000);
        let count_lost_rooms = |node| game.world.get_node(node).get_metrics().cluster.lost_room_total;
        let lost_counts = [0, 1, 2].map(count_lost_rooms);
        assert_eq!(lost_counts.iter().max(), Some(&1), "{lost_counts:?} for {:?}", (absence_ms, is_disk_lost));
    }
}

#[test]
fn a_player_who_reaches_only_one_replica_stops_a_short_log() {
    for reached_node in 0..3 {
        let mut game = lose_last_frames();
        game.world.players[0].set_link_up(true);
        game.world.players[0].uplink.is_blocked = [0, 1, 2].map(|node| node != reached_node);
        game.assert_paused_for_ms(6000);
    }
}

#[test]
fn a_receipt_that_two_servers_have_seen_holds_when_the_third_returns() {
    for stopped_node in 0..3 {
        let mut game = lose_last_frames();
        game.world.is_running[stopped_node] = false;
        game.set_links_up(true);
        game.world.run_for_ms(6000);
        game.set_links_up(false);
        game.world.is_running = [true; 3];
        game.assert_paused_for_ms(8000);
    }
}

#[test]
fn a_receipt_holds_through_restarts_after_its_player_has_gone() {
    for restart in Restart::ALL {
        let mut game = lose_last_frames();
        game.set_links_up(true);
        game.assert_paused_for_ms(2000);
        game.world.players[0].set_link_up(false);
        game.world.start_nodes(0..3, restart);
        game.assert_paused_for_ms(5000);
    }
}

#[test]
fn a_connected_player_stops_a_short_log_during_a_crash_loop() {
    for crashing_node in 0..3 {
        let mut game = lose_last_frames();
        game.set_links_up(true);
        for _ in 0..25 {
            assert!(!game.world.wait_for_leader(500), "crashing_node = {crashing_node}");
            game.world.is_running[crashing_node] = false;
            assert!(!game.world.wait_for_leader(100), "crashing_node = {crashing_node}");
            game.world.start_nodes([crashing_node], Restart::Reboot);
        }
    }
}

#[test]
fn players_who_connect_during_a_partition_of_the_servers_stop_a_short_log() {
    for rtt_ms in [100, 500] {
        let mut game = lose_last_frames();
        game.world.players.iter_mut().for_each(|player| player.set_rtt_ms(rtt_ms));
        game.world.has_peer_link = [false; 3];
        game.world.run_for_ms(3000);
        game.set_links_up(true);
        game.world.run_for_ms(5800);
        game.world.has_peer_link = [true; 3];
        game.assert_paused_for_ms(3000);
    }
}

#[test]
fn a_connected_second_device_stops_three_old_disks() {
    for rtt_ms in [20, 60, 150] {
        let mut game = Match::new(SETTINGS);
        game.set_links_up(false);
        game.world.run_for_ms(100);
        game.copy_disks();
        let index = game.play_new_session(&game.world.get_token(0));
        game.world.players[index].set_rtt_ms(rtt_ms);
        (0..3).for_each(|node| game.restore_disk(node, Restart::Reboot));
        game.set_links_up(true);
        game.assert_paused_for_ms(3000);
        assert!(game.world.players[1].get_confirmed_frame_count() < 100, "player 1 has got other frames");
    }
}

#[test]
fn a_connected_backfilled_player_stops_a_short_log() {
    let mut game = Match::new(SETTINGS);
    let index = game.lose_entries(Restart::Reboot, |game| {
        let token = game.backfill_first_seat();
        game.play_new_session(&token)
    });
    game.world.wipe_node(game.follower);
    game.world.players[index].set_link_up(true);
    game.assert_paused_for_ms(3000);
}

#[test]
fn a_receipt_from_after_a_recovery_that_the_logs_have_lost_stops_them() {
    let mut game = Match::new(SETTINGS.with_seat_count(3));
    game.world.players[1..].iter_mut().for_each(|player| player.set_link_up(false));
    game.world.run_for_ms(100);
    game.lose_entries(Restart::Reboot, |game| {
        game.world.start_nodes(0..3, Restart::Reboot);
        game.assert_resumes(0, 2000, ());
    });
    game.set_links_up(true);
    game.assert_paused_for_ms(23_000);
}

/// The limit of the guarantee: player 0 returns after the short log has gone on without its frames.
#[test]
fn a_receipt_that_comes_after_a_recovery_stops_no_other_player() {
    for false_epoch in [None, Some(1 << 40)] {
        let mut game = Match::new(SETTINGS.with_reconnect_window_ms(60_000));
        game.world.players[1].set_link_up(false);
        game.lose_entries(Restart::Reboot, |game| game.world.run_for_ms(10_000));
        game.world.players[1].set_link_up(true);
        assert!(game.world.wait_for_leader(2000));
        game.world.run_for_ms(1000);
        game.world.players[0].edit_upstream = Box::new(move |message| {
            if let Some((receipt, epoch)) = message.get_receipt().zip(false_epoch) {
                message.set_unrequested_receipt(Receipt { epoch, ..receipt });
            }
        });
        game.set_links_up(true);
        game.world.measure_for_ms(3000);
        assert!(game.world.players[1].stats.confirmed_frame_count > 170, "false_epoch = {false_epoch:?}");
    }
}
