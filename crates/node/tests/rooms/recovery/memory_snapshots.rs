//! A voter that is restored from a memory snapshot, beside one that has heard nothing since the snapshot.

use framelog_client::Checkpoint;
use framelog_protocol::PrefixReport;

use super::*;

/// Returns a match that has recovered from a restart of `restart_count` nodes, while the others were stopped.
fn start_recovered_match(restart_count: usize, restart: Restart) -> Match {
    let mut world = World::start_match();
    world.is_running = [0, 1, 2].map(|node| node < restart_count);
    world.start_nodes(0..restart_count, restart);
    world.measure_for_ms(3000);
    assert!(world.players[0].stats.confirmed_frame_count > 60, "no recovery for restart_count = {restart_count}");
    world.is_running = [true; 3];
    Match::from_world(world)
}

/// Cuts off the lagging node and player 1 for `isolation_ms`.
fn isolate_lagging_node(mut game: Match, isolation_ms: u64) -> Match {
    game.world.has_peer_link[game.lagging] = false;
    game.world.players[1].set_link_up(false);
    game.world.run_for_ms(isolation_ms);
    game
}

/// If player 0 `is_relaunched`, its receipt is from a stored checkpoint.
fn assert_restored_voter_confirms_no_frame(start_match: impl Fn() -> Match, is_relaunched: bool) {
    for (isolation_ms, downtime_ms) in [(20, 300), (20, 3000), (500, 300), (500, 3000)] {
        for is_leader_restored in [true, false] {
            // Nodes are deterministic, so a second world has an exact copy.
            let [mut game, mut copy] = [(); 2].map(|()| isolate_lagging_node(start_match(), isolation_ms));
            let restored = if is_leader_restored { game.leader } else { game.follower };
            let world = &mut game.world;
            let snapshot_frame_count = world.players[0].get_confirmed_frame_count();
            world.run_for_ms(1000);
            world.is_running = [0, 1, 2].map(|node| node == game.lagging);
            if is_relaunched {
                let checkpoint = Checkpoint::from_bytes(&world.players[0].session.create_checkpoint().to_bytes());
                let saved = Some((checkpoint.unwrap(), world.players[0].confirmed_state.clone()));
                world.players[0] = Player::new(2, &world.get_token(0), SessionConfig::default(), saved, world.now_us);
                world.run_for_ms(1000);
            }
            world.players[1].set_link_up(true);
            world.run_for_ms(downtime_ms);

            std::mem::swap(world.get_node(restored), copy.world.get_node(restored));
            world.disks[restored] = copy.world.disks[restored].clone();
            (world.is_running[restored], world.has_peer_link) = (true, [true; 3]);
            world.run_for_ms(3000);
            let (frame_count, case) =
                (world.players[1].get_confirmed_frame_count(), (isolation_ms, downtime_ms, is_leader_restored));
            assert!(frame_count <= snapshot_frame_count + 3, "player 1 has {frame_count} frames for {case:?}");

            // A server that has been restored from a memory snapshot deletes its marker.
            world.start_nodes([restored], Restart::Reboot);
            world.is_running = [true; 3];
            world.measure_for_ms(3000);
            assert!(world.players[0].stats.confirmed_frame_count > 60, "no resumption for {case:?}");
            world.assert_histories_agree();
        }
    }
}

#[test]
fn a_connected_player_keeps_a_restored_voter_from_confirming_other_frames() {
    assert_restored_voter_confirms_no_frame(|| Match::new(SETTINGS), false);
}

#[test]
fn a_connected_player_stops_a_restored_voter_in_a_match_that_has_recovered() {
    for (restart_count, restart) in [(2, Restart::Process), (3, Restart::Process), (3, Restart::Reboot)] {
        assert_restored_voter_confirms_no_frame(|| start_recovered_match(restart_count, restart), false);
    }
}

#[test]
fn a_relaunched_app_stops_a_restored_voter_in_a_match_that_has_recovered() {
    assert_restored_voter_confirms_no_frame(|| start_recovered_match(3, Restart::Reboot), true);
}

#[test]
fn a_forged_receipt_stops_no_leader() {
    let mut world = World::start_match();
    world.players[0].edit_upstream = Box::new(|message| {
        message.prefix_report = Some(PrefixReport { nonce: 0, length: u32::MAX, hash: 1 });
        message.receipt_tag = Some(message.acknowledged_length);
    });
    world.measure_for_ms(2000);
    world.players[1].assert_plays_cleanly(120);
}
