//! The opponents.

use anyhow::Result;
use framelog_arena::Bot;
use framelog_client::{SessionConfig, SessionState, UdpSession};

/// Plays a seat until the session closes. Returns the final state hash if the match reached its end.
pub(crate) fn play_match(token: &str) -> Result<Option<u64>> {
    let config = SessionConfig::default();
    let mut session = UdpSession::connect(token, config)?;
    let mut bot = Bot::new(&session, &config, session.get_room_id().0);
    let mut hash = None;
    while !session.is_closed() {
        session.wait_for_tick();
        session
            .advance_with(|session, now_us| bot.play(session, now_us, |_, _, state| hash = Some(state.compute_hash())));
    }
    Ok(hash.filter(|_| session.get_state() == SessionState::Ended))
}
