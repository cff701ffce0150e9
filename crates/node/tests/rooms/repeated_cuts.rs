//! The reconnect window while leadership keeps changing.

use framelog_client::SeatSet;
use framelog_testkit::World;

/// Returns how long after its last datagram player 0 is shown as expired, while each node in turn hears no peer for
/// `cut_ms` of every 400.
fn measure_expiry_ms_under_cuts(phase_ms: u64, cut_ms: u64) -> u64 {
    let mut world = World::start_match();
    world.run_for_ms(phase_ms);
    world.players[0].set_link_up(false);
    let has_expired = |world: &World| {
        let history = world.players[1].session.get_history().unwrap();
        history.get_group_state(SeatSet(1)).unwrap().is_closed()
    };
    let expiry_ms = (0..30_000).find(|elapsed_ms| {
        let (time_ms, mut blocked_links) = (phase_ms + elapsed_ms, [[false; 3]; 3]);
        blocked_links.iter_mut().for_each(|links| links[(time_ms / 400 % 3) as usize] = time_ms % 400 < cut_ms);
        world.is_peer_link_blocked = blocked_links;
        world.run_for_ms(1);
        has_expired(&world)
    });
    expiry_ms.expect("the seat has not expired")
}

fn assert_seat_expires_in_time(cut_ms: u64) {
    for phase_ms in [0, 130, 270, 410, 550, 690, 830, 1010] {
        let expiry_ms = measure_expiry_ms_under_cuts(phase_ms, cut_ms);
        assert!((20_000..21_000).contains(&expiry_ms), "expired after {expiry_ms} ms, with phase_ms = {phase_ms}");
    }
}

#[test]
fn quick_failovers_do_not_add_up_to_a_longer_window() {
    [150, 250].into_iter().for_each(assert_seat_expires_in_time);
}

#[test]
#[should_panic(expected = "expired after 21")]
fn known_issue_cuts_of_100_ms_do_not_extend_the_window() {
    assert_seat_expires_in_time(100);
}
