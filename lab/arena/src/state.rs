//! The state of a match and its transition function.

use framelog_client::{FrameInputs, MissedReason, SeatInput, SeatSet};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Fighter;

/// The state of a match at one frame.
#[derive(Debug, PartialEq, Eq)]
pub struct Arena {
    frame: u32,
    /// A hash of all inputs so far, so that bytes without a meaning in the game also affect the state hash.
    input_hash: u64,
    fighters: Box<[Fighter]>,
}

impl Clone for Arena {
    fn clone(&self) -> Self {
        Self { fighters: self.fighters.clone(), ..*self }
    }

    /// Reuses the allocation, so that saving and loading a state allocate nothing.
    #[inline]
    fn clone_from(&mut self, source: &Self) {
        self.frame = source.frame;
        self.input_hash = source.input_hash;
        self.fighters.clone_from(&source.fighters);
    }
}

impl Arena {
    /// Returns the state at frame 0.
    pub fn new(seat_count: usize) -> Self {
        let mut fighters: Box<[Fighter]> = vec![Fighter::default(); seat_count].into();
        for (seat, fighter) in fighters.iter_mut().enumerate() {
            fighter.spawn(seat, seat_count);
        }
        Self { frame: 0, input_hash: 0, fighters }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let header = self.frame.to_le_bytes().into_iter().chain(self.input_hash.to_le_bytes());
        header.chain(self.fighters.iter().flat_map(|fighter| fighter.to_bytes())).collect()
    }

    /// Reads the result of [`Self::to_bytes`], and ignores any bytes after it.
    pub fn from_bytes(bytes: &[u8], seat_count: usize) -> Option<Self> {
        let (frame, bytes) = bytes.split_first_chunk()?;
        let (input_hash, bytes) = bytes.split_first_chunk()?;
        let fighters = bytes.as_chunks().0.get(..seat_count)?.iter().map(Fighter::from_bytes).collect();
        Some(Self { frame: u32::from_le_bytes(*frame), input_hash: u64::from_le_bytes(*input_hash), fighters })
    }

    /// Returns the number of frames applied so far.
    pub fn get_frame(&self) -> u32 {
        self.frame
    }

    pub fn get_fighters(&self) -> &[Fighter] {
        &self.fighters
    }

    /// Returns how often any fighter was knocked out.
    pub fn count_knockouts(&self) -> u32 {
        self.fighters.iter().map(|fighter| u32::from(fighter.fall_count)).sum()
    }

    pub fn compute_hash(&self) -> u64 {
        let seed = self.input_hash ^ u64::from(self.frame);
        self.fighters.iter().fold(seed, |hash, fighter| xxh3_64_with_seed(&fighter.to_bytes(), hash))
    }

    /// Applies one frame of inputs.
    pub fn advance(&mut self, inputs: FrameInputs<'_>) {
        self.advance_with(inputs.iter());
    }

    /// Applies one frame, given one input for each seat in order.
    pub fn advance_with<'a>(&mut self, inputs: impl IntoIterator<Item = SeatInput<'a>>) {
        let mut striking_seats = SeatSet::EMPTY;
        for (seat, (fighter, input)) in self.fighters.iter_mut().zip(inputs).enumerate() {
            let (buttons, hashed_bytes) = match input {
                SeatInput::Input(bytes) => (bytes.first().copied().unwrap_or(0), bytes),
                SeatInput::Missed(MissedReason::Late) => (fighter.buttons, &[][..]),
                SeatInput::Missed(MissedReason::Absent | MissedReason::Left) => (0, &[][..]),
            };
            self.input_hash = xxh3_64_with_seed(hashed_bytes, self.input_hash);
            fighter.has_left = input == SeatInput::Missed(MissedReason::Left);
            if !fighter.has_left {
                fighter.advance(buttons);
            }
            if fighter.is_striking() {
                striking_seats.insert(seat);
            }
        }
        // Strikes are collected before any is applied, so simultaneous attacks both hit, whatever the seat order.
        for seat in striking_seats.iter() {
            self.apply_strike(seat);
        }
        self.apply_knockouts();
        self.frame += 1;
    }

    fn apply_strike(&mut self, attacker_seat: usize) {
        let attacker = self.fighters[attacker_seat];
        for (seat, target) in self.fighters.iter_mut().enumerate() {
            if seat != attacker_seat && attacker.can_hit(target) {
                target.take_hit(attacker_seat, attacker.is_facing_left);
            }
        }
    }

    fn apply_knockouts(&mut self) {
        let seat_count = self.fighters.len();
        for seat in 0..seat_count {
            if !self.fighters[seat].is_out_of_bounds() {
                continue;
            }
            if let Some(attacker_seat) = self.fighters[seat].last_attacker {
                self.fighters[usize::from(attacker_seat)].knockout_count += 1;
            }
            self.fighters[seat].fall_count += 1;
            self.fighters[seat].spawn(seat, seat_count);
        }
    }
}
