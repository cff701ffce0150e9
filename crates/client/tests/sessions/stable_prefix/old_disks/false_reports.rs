//! Witnesses of a recovery from two servers whose reports prove less than a current client's.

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
