//! A Rust client for the game in `example/`, with the same rules and checksums. Usage: `rust_player TOKEN`.
//!
//! It runs to each coin and stops just before it. Its roommates predict that it runs on, so they cancel a sound.

use framelog_client::{Event, FrameInputs, Request, RequestSource, SeatInput, SessionConfig, UdpSession};

const FIELD_SIZE: [i64; 2] = [640, 360];
const SPEED: i64 = 4;
const REACH: i64 = 24;

/// The coin's position, and then each seat's position and score.
type State = Vec<i64>;

fn step_frame(state: &mut State, frame: i64, inputs: FrameInputs) {
    for (seat, input) in inputs.iter().enumerate() {
        let (index, buttons) =
            (2 + 3 * seat, if let SeatInput::Input(bytes) = input { i64::from(bytes[0]) } else { 0 });
        for axis in 0..2 {
            let direction = (buttons >> (2 * axis + 1) & 1) - (buttons >> (2 * axis) & 1);
            state[index + axis] = (state[index + axis] + SPEED * direction).clamp(0, FIELD_SIZE[axis]);
        }
        if (0..2).all(|axis| (state[index + axis] - state[axis]).abs() < REACH) {
            state[index + 2] += 1;
            (state[0], state[1]) = (40 + frame * 197 % 560, 60 + frame * 89 % 260);
        }
    }
}

fn compute_checksum(state: &State) -> u64 {
    state.iter().fold(0, |checksum, value| (checksum * 31 + value) % 1_000_000_007) as u64
}

fn choose_buttons(state: &State, seat: usize) -> u8 {
    let offsets = [0, 1].map(|axis| state[axis] - state[2 + 3 * seat + axis]);
    let is_near = offsets.iter().all(|offset| offset.abs() < REACH + 2 * SPEED);
    let get_bits = |offset: i64| u8::from(offset <= -SPEED) | u8::from(offset >= SPEED) << 1;
    if is_near { 0 } else { get_bits(offsets[0]) | get_bits(offsets[1]) << 2 }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let token = std::env::args().nth(1).ok_or("usage: rust_player TOKEN")?;
    let config = SessionConfig::default();
    let mut session = UdpSession::connect(&token, config)?;
    let seats = (0..session.get_settings().seat_count as i64).flat_map(|seat| [40 + 150 * seat % 600, 320, 0]);
    let mut state: State = [320, 120].into_iter().chain(seats).collect();
    let mut saved_states = vec![state.clone(); config.get_slot_count()];
    let mut input = vec![0; session.get_settings().input_bytes];
    while !session.is_closed() {
        session.wait_for_tick();
        for seat in session.get_local_seats().iter() {
            input[0] = choose_buttons(&state, seat);
            session.add_local_input(seat, &input)?;
        }
        session.advance();
        while let Some(request) = session.poll_request() {
            match request {
                Request::SaveState { slot, .. } => saved_states[slot].clone_from(&state),
                Request::LoadState { slot, .. } => state.clone_from(&saved_states[slot]),
                Request::AdvanceFrame { frame, inputs } => step_frame(&mut state, frame.into(), inputs),
                Request::ReportChecksum { frame, slot } => {
                    session.report_checksum(frame, compute_checksum(&saved_states[slot]))
                }
                _ => {}
            }
        }
        while let Some(event) = session.poll_event() {
            match event {
                Event::Ended { frame_count } => println!("ended {frame_count} {}", compute_checksum(&state)),
                Event::Failed(error) => return Err(error.into()),
                event => println!("{event:?}"),
            }
        }
    }
    Ok(())
}
