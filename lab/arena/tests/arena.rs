//! The rules of the arena and its state hash.

use framelog_arena::{Arena, BUTTON_ATTACK, BUTTON_LEFT, BUTTON_RIGHT, choose_buttons};
use framelog_client::{FrameInputs, MissedReason, MissedSeats, SeatInput};

fn advance_frames(arena: &mut Arena, buttons: &[u8], frame_count: u32) {
    (0..frame_count).for_each(|_| arena.advance(FrameInputs::new(buttons, 1, MissedSeats::default())));
}

#[test]
fn simultaneous_attacks_both_hit() {
    let mut arena = Arena::new(2);
    advance_frames(&mut arena, &[0, 0], 100);
    while arena.get_fighters()[1].x - arena.get_fighters()[0].x > 1400 {
        advance_frames(&mut arena, &[BUTTON_RIGHT, BUTTON_LEFT], 1);
    }
    advance_frames(&mut arena, &[BUTTON_ATTACK; 2], 6);
    assert!(arena.get_fighters().iter().all(|fighter| fighter.damage > 0));
}

#[test]
fn running_off_the_floor_is_a_knockout_that_nobody_scores() {
    let mut arena = Arena::new(2);
    advance_frames(&mut arena, &[BUTTON_LEFT, 0], 100);
    assert_eq!(arena.count_knockouts(), 1);
    assert!(arena.get_fighters().iter().all(|fighter| fighter.knockout_count == 0));
}

#[test]
fn bots_knock_each_other_out_within_20_s_at_any_seat_count() {
    for seat_count in 2..=16 {
        let mut arena = Arena::new(seat_count);
        for _ in 0..1200 {
            let buttons: Vec<u8> = (0..seat_count).map(|seat| choose_buttons(&arena, seat, 5)).collect();
            advance_frames(&mut arena, &buttons, 1);
        }
        assert!(arena.get_fighters().iter().any(|fighter| fighter.knockout_count > 0), "{seat_count} seats");
    }
}

#[test]
fn every_input_bit_and_missed_marker_affects_the_hash() {
    let compute_hash = |inputs: [SeatInput; 2]| {
        let mut arena = Arena::new(2);
        arena.advance_with(inputs);
        arena.compute_hash()
    };
    let zeros = SeatInput::Input(&[0; 128]);
    let mut hashes = vec![compute_hash([zeros; 2]), compute_hash([zeros, SeatInput::Missed(MissedReason::Late)])];
    for bit in 0..128 * 8 {
        let mut bytes = [0; 128];
        bytes[bit / 8] = 1 << (bit % 8);
        hashes
            .extend([compute_hash([SeatInput::Input(&bytes), zeros]), compute_hash([zeros, SeatInput::Input(&bytes)])]);
    }
    let hash_count = hashes.len();
    hashes.sort_unstable();
    hashes.dedup();
    assert_eq!(hashes.len(), hash_count);
}
