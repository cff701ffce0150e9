//! A computer player that uses only the public client API.

use framelog_client::{AdvanceReport, FrameInputs, Session, SessionConfig};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    ATTACK_REACH, Arena, ArenaGame, BUTTON_ATTACK, BUTTON_DOWN, BUTTON_JUMP, BUTTON_LEFT, BUTTON_RIGHT, FIGHTER_HEIGHT,
    PLATFORMS,
};

/// A bot holds its buttons for this many frames, which is about a person's reaction time.
const DECISION_INTERVAL_FRAMES: u32 = 6;
/// A bot this close to an end of the floor runs back to the centre.
const EDGE_MARGIN: i16 = 500;

/// Returns the buttons with which `seat` chases and attacks the nearest opponent. `seed` varies its decisions.
pub fn choose_buttons(arena: &Arena, seat: usize, seed: u64) -> u8 {
    let fighters = arena.get_fighters();
    let fighter = &fighters[seat];
    if !(arena.get_frame() + seat as u32).is_multiple_of(DECISION_INTERVAL_FRAMES) {
        return fighter.buttons;
    }
    let random = xxh3_64_with_seed(&arena.get_frame().to_le_bytes(), seed ^ seat as u64);
    let press_if = |is_pressed: bool, button: u8| if is_pressed { button & !fighter.buttons } else { 0 };
    let run_toward = |x: i16| if x < fighter.x { BUTTON_LEFT } else { BUTTON_RIGHT };

    if fighter.x.abs() > PLATFORMS[0].right - EDGE_MARGIN {
        return run_toward(0) | press_if(fighter.velocity_y < 0 && fighter.y < FIGHTER_HEIGHT, BUTTON_JUMP);
    }
    let opponents = fighters.iter().enumerate().filter(|(index, other)| *index != seat && !other.has_left);
    let nearest = opponents.min_by_key(|(_, other)| (other.x - fighter.x).abs() + (other.y - fighter.y).abs());
    let Some((_, target)) = nearest.filter(|_| !random.is_multiple_of(8)) else {
        return 0;
    };
    let height_difference = target.y - fighter.y;
    let is_in_reach = (target.x - fighter.x).abs() < ATTACK_REACH && height_difference.abs() < FIGHTER_HEIGHT;
    run_toward(target.x)
        | press_if(is_in_reach && random >> 8 & 1 == 0, BUTTON_ATTACK)
        | press_if(height_difference > FIGHTER_HEIGHT && random >> 16 & 3 == 0, BUTTON_JUMP)
        | press_if(height_difference < -FIGHTER_HEIGHT, BUTTON_DOWN)
}

/// Plays all local seats of a session.
#[derive(Clone, Debug)]
pub struct Bot {
    game: ArenaGame,
    input: Box<[u8]>,
    seed: u64,
}

impl Bot {
    /// Creates a bot for a `session` that starts at frame 0 and was created with `config`.
    pub fn new(session: &Session, config: &SessionConfig, seed: u64) -> Self {
        let settings = session.get_settings();
        let game = ArenaGame::new(Arena::new(settings.seat_count), config.get_slot_count());
        Self { game, input: vec![0; settings.input_bytes].into(), seed }
    }

    pub fn get_state(&self) -> &Arena {
        self.game.get_state()
    }

    /// Chooses inputs, advances `session` and performs its requests. The caller moves the datagrams.
    pub fn play(
        &mut self,
        session: &mut Session,
        now_us: u64,
        on_confirmed: impl FnMut(u32, FrameInputs<'_>, &Arena),
    ) -> AdvanceReport {
        for seat in session.get_local_seats().iter() {
            self.input[0] = choose_buttons(self.game.get_state(), seat, self.seed);
            session.add_local_input(seat, &self.input).expect("the seat and the input size come from the session");
        }
        let report = session.advance(now_us);
        self.game.handle_requests(session, on_confirmed);
        report
    }
}
