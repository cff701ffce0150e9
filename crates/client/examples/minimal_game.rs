//! The smallest complete game: each seat's input adds to its score. Usage: `minimal_game TOKEN`.

use framelog_client::{Event, Request, RequestSource, SeatInput, SessionConfig, UdpSession};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let token = std::env::args().nth(1).ok_or("usage: minimal_game TOKEN")?;
    let config = SessionConfig::default();
    let mut session = UdpSession::connect(&token, config).map_err(|error| error.to_string())?;
    let settings = *session.get_settings();

    let mut scores = vec![0u64; settings.seat_count];
    let mut saved_scores = vec![scores.clone(); config.get_slot_count()];
    let mut input = vec![0; settings.input_bytes];
    let mut frame = 0;

    while !session.is_closed() {
        // A real game waits for its next rendered frame here, and reads its controllers.
        session.wait_for_tick();
        input[0] = (frame / 30) as u8;
        for seat in session.get_local_seats().iter() {
            session.add_local_input(seat, &input)?;
        }

        frame = session.advance().frame;
        while let Some(request) = session.poll_request() {
            match request {
                Request::SaveState { slot, .. } => saved_scores[slot].clone_from(&scores),
                Request::LoadState { slot, .. } => scores.clone_from(&saved_scores[slot]),
                Request::AdvanceFrame { inputs, .. } => {
                    for (score, input) in scores.iter_mut().zip(inputs.iter()) {
                        if let SeatInput::Input(bytes) = input {
                            *score += u64::from(bytes[0]);
                        }
                    }
                }
                Request::ReportChecksum { frame, slot } => {
                    let checksum = saved_scores[slot].iter().fold(0u64, |hash, score| hash.rotate_left(7) ^ score);
                    session.report_checksum(frame, checksum);
                }
                _ => {}
            }
        }

        while let Some(event) = session.poll_event() {
            match event {
                Event::Failed(error) => return Err(error.to_string().into()),
                event => println!("{event:?}"),
            }
        }
    }
    println!("final scores: {scores:?}");
    Ok(())
}
