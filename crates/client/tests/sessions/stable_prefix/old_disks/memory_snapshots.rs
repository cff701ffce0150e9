//! A voter that is restored from a memory snapshot, beside one that has heard nothing since the snapshot.

use framelog_protocol::Witness;

use super::*;

/// Returns a match in which the lagging node and player 1 have been cut off for `isolation_ms`.
fn isolate_lagging_node(isolation_ms: u64) -> Match {
    let mut game = Match::new(SETTINGS);
    game.world.has_peer_link[game.lagging] = false;
    game.world.players[1].set_link_up(false);
    game.world.run_for_ms(isolation_ms);
    game
}

#[test]
fn a_connected_player_keeps_a_restored_voter_from_confirming_other_frames() {
    for (isolation_ms, downtime_ms) in [(20, 300), (20, 3000), (500, 300), (500, 3000)] {
        for is_leader_restored in [true, false] {
            // Nodes are deterministic, so a second world has an exact copy.
            let [mut game, mut copy] = [isolation_ms; 2].map(isolate_lagging_node);
            let restored = if is_leader_restored { game.leader } else { game.follower };
            let world = &mut game.world;
            let snapshot_frame_count = world.players[0].get_confirmed_frame_count();
            world.run_for_ms(1000);
            world.is_running = [0, 1, 2].map(|node| node == game.lagging);
            world.players[1].set_link_up(true);
            world.run_for_ms(downtime_ms);

            std::mem::swap(world.get_node(restored), copy.world.get_node(restored));
            world.disks[restored] = copy.world.disks[restored].clone();
            (world.is_running[restored], world.has_peer_link) = (true, [true; 3]);
            world.run_for_ms(3000);
            let (frame_count, case) =
                (world.players[1].get_confirmed_frame_count(), (isolation_ms, downtime_ms, is_leader_restored));
            assert!(frame_count <= snapshot_frame_count + 3, "player 1 has {frame_count} frames for {case:?}");

            world.restart_node(restored);
            world.is_running = [true; 3];
            world.measure_for_ms(3000);
            assert!(world.players[0].stats.confirmed_frame_count > 60, "no resumption for {case:?}");
            world.assert_histories_agree();
        }
    }
}

#[test]
fn a_forged_receipt_stops_no_leader() {
    let mut world = World::start_match();
    world.players[0].edit_upstream = Box::new(|message| {
        message.witness = Some(Witness { nonce: 0, length: u32::MAX, hash: 1 });
        message.receipt_tag = Some(message.acknowledged_length);
    });
    world.measure_for_ms(2000);
    world.players[1].assert_plays_cleanly(120);
}
