//! Witnesses of a recovery from two servers whose reports prove less than a current client's.

use framelog_protocol::INITIAL_CHAIN_HASH;

use super::*;

#[test]
fn a_running_voter_stands_in_for_clients_without_leases() {
    for (stopped_node, restarted_node) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        for lag_ms in [0, 500] {
            let mut game = Match::new(SETTINGS);
            game.remove_receipts_and_leases();
            let world = &mut game.world;
            world.has_peer_link[3 - stopped_node - restarted_node] = false;
            world.run_for_ms(lag_ms);
            (world.is_running[stopped_node], world.has_peer_link) = (false, [true; 3]);
            world.restart_node(restarted_node);
            world.measure_for_ms(3000);
            let frame_count = world.players[0].stats.confirmed_frame_count;
            assert!(frame_count > 60, "{frame_count} frames for {:?}", (stopped_node, restarted_node, lag_ms));
        }
    }
}

#[test]
fn clients_without_leases_do_not_discard_a_released_result() {
    let mut game = Match::new(SETTINGS);
    game.remove_receipts_and_leases();
    game.set_links_up(false);
    game.stop_lagging_node();
    while super::super::end_room(&mut game.world).is_none() {}
    game.recover_with_all_players();
    game.assert_paused();
}

#[test]
#[should_panic(expected = "the room continued from a log that lacks served entries")]
fn known_issue_a_player_who_denies_its_acknowledgements_does_not_discard_reported_frames() {
    let mut game = Match::new(SETTINGS);
    game.world.players[1].set_link_up(false);
    game.stop_lagging_node();
    game.world.run_for_ms(2000);
    assert!(game.inspect_room().is_some_and(|info| info.frame_count > 180));
    game.world.players[0].edit_upstream = Box::new(|message| {
        message.witness.iter_mut().for_each(|witness| (witness.length, witness.hash) = (0, INITIAL_CHAIN_HASH));
        message.receipt_tag = None;
    });
    game.recover_with_all_players();
    game.assert_paused();
}

#[test]
#[should_panic(expected = "the room continued from a log that lacks served entries")]
fn known_issue_a_player_whose_clock_has_stopped_does_not_discard_a_released_result() {
    let mut game = Match::new(SETTINGS);
    game.set_links_up(false);
    game.world.players[0].execution = Execution::Suspended;
    game.stop_lagging_node();
    while super::super::end_room(&mut game.world).is_none() {}
    game.world.players[0].execution = Execution::Running;
    game.world.restart_node(game.lagging);
    game.recover_with_all_players();
    game.assert_paused();
}
