//! Witnesses of a recovery from two servers whose reports prove less than a current client's.

use framelog_protocol::INITIAL_CHAIN_HASH;

use super::*;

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
