//! The arena as a WebAssembly module with one game per instance. It knows nothing of sessions: the demo page performs
//! the browser client's requests on it, as a studio's page would on its own game.
#![allow(unsafe_code, reason = "exporting a function needs `unsafe(no_mangle)`; there is no unsafe block")]

use std::cell::RefCell;

use framelog_arena::{Arena, FIGHTER_HALF_WIDTH, FIGHTER_HEIGHT, PLATFORMS};
use framelog_client::{FrameInputs, MissedSeats, SeatSet};

struct Game {
    state: Arena,
    slots: Vec<Arena>,
    /// One byte of buttons for each seat.
    inputs: Vec<u8>,
    /// The text that `arena_describe` last returned.
    description: String,
}

thread_local! {
    static GAME: RefCell<Game> =
        RefCell::new(Game { state: Arena::new(1), slots: Vec::new(), inputs: Vec::new(), description: String::new() });
}

/// Starts a match, and returns where the caller writes each frame's inputs.
#[unsafe(no_mangle)]
pub extern "C" fn arena_reset(seat_count: usize, slot_count: usize) -> *mut u8 {
    GAME.with_borrow_mut(|game| {
        game.state = Arena::new(seat_count);
        game.slots = vec![game.state.clone(); slot_count];
        game.inputs = vec![0; seat_count];
        game.inputs.as_mut_ptr()
    })
}

#[unsafe(no_mangle)]
pub extern "C" fn arena_save(slot: usize) {
    GAME.with_borrow_mut(|game| game.slots[slot].clone_from(&game.state));
}

#[unsafe(no_mangle)]
pub extern "C" fn arena_load(slot: usize) {
    GAME.with_borrow_mut(|game| game.state.clone_from(&game.slots[slot]));
}

#[unsafe(no_mangle)]
pub extern "C" fn arena_advance(late_seats: u16, absent_seats: u16, left_seats: u16) {
    let missed = MissedSeats { late: SeatSet(late_seats), absent: SeatSet(absent_seats), left: SeatSet(left_seats) };
    GAME.with_borrow_mut(|game| game.state.advance(FrameInputs::new(&game.inputs, 1, missed)));
}

#[unsafe(no_mangle)]
pub extern "C" fn arena_compute_hash(slot: usize) -> u64 {
    GAME.with_borrow(|game| game.slots[slot].compute_hash())
}

/// Returns NUL-terminated JSON that describes the state in `slot`, or the current state if there is no such slot.
#[unsafe(no_mangle)]
pub extern "C" fn arena_describe(slot: usize) -> *const u8 {
    GAME.with_borrow_mut(|game| {
        let fighters = game.slots.get(slot).unwrap_or(&game.state).get_fighters().iter().map(|fighter| {
            serde_json::json!({
                "x": fighter.x,
                "y": fighter.y,
                "damage": fighter.damage,
                "knockoutCount": fighter.knockout_count,
                "fallCount": fighter.fall_count,
                "isFacingLeft": fighter.is_facing_left,
                "isAttacking": fighter.attack_frames > 10,
                "isStunned": fighter.stun_frames > 0,
                "isProtected": fighter.protection_frames > 0,
                "hasLeft": fighter.has_left,
            })
        });
        let scene = serde_json::json!({
            "fighterHalfWidth": FIGHTER_HALF_WIDTH,
            "fighterHeight": FIGHTER_HEIGHT,
            "platforms": PLATFORMS.map(|platform| [platform.left, platform.right, platform.y]),
            "fighters": fighters.collect::<Vec<_>>(),
        });
        game.description = format!("{scene}\0");
        game.description.as_ptr()
    })
}
