//! What the game tells the room besides inputs: readiness, commands and the outcome.

use framelog_protocol::{
    Feature, History, MAX_COMMAND_BYTES, MAX_OUTCOME_BYTES, Outcome, SeatSet, SeatStats, SeatStatus,
};

use super::{Lifecycle, Session};
use crate::{ConfigError, MAX_PENDING_COMMAND_COUNT};

/// Why a session does not take a command, an outcome, a snapshot, a prediction or a setting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum ActionError {
    #[error("the room was created without \"{}\" in its features", .0.get_name())]
    FeatureDisabled(Feature),
    #[error("the session holds no seat, or its match is over")]
    NotPlaying,
    #[error("seat {seat} is not one of this session's seats")]
    NotLocalSeat { seat: usize },
    #[error("{field} must have at most {maximum} bytes, but has {byte_count}")]
    TooLarge { field: &'static str, byte_count: usize, maximum: usize },
    #[error("{MAX_PENDING_COMMAND_COUNT} commands are waiting to be confirmed, which is the limit")]
    QueueFull,
    #[error("frame {frame} is not confirmed")]
    UnconfirmedFrame { frame: u32 },
    #[error("the session has already submitted another outcome")]
    OutcomeChanged,
    #[error("no SerializeState request for frame {frame} awaits an answer")]
    UnrequestedSnapshot { frame: u32 },
    #[error("the request that was polled last asks for no prediction for seat {seat}")]
    UnrequestedPrediction { seat: usize },
    #[error("input must have input_bytes = {input_bytes} bytes, but has {byte_count}")]
    WrongInputSize { byte_count: usize, input_bytes: usize },
    #[error("the save interval must be set before the first SaveState request")]
    StateAlreadySaved,
    #[error("only a local session can pause or export its replay")]
    NotLocalSession,
    #[error(transparent)]
    OutOfRange(#[from] ConfigError),
}

impl Session {
    /// Returns the `metadata` of the room's creation, once the log's first entry has arrived.
    pub fn get_metadata(&self) -> Option<&str> {
        Some(&self.get_history()?.get_creation().metadata)
    }

    /// Returns the latest report of the player who holds `seat`, in a room with [`Feature::SeatStats`].
    pub fn get_seat_stats(&self, seat: usize) -> Option<SeatStats> {
        let history = self.get_history()?;
        history.get_seats().get(seat).filter(|state| state.status == SeatStatus::Claimed)?;
        history.get_seat_stats(SeatSet::from_seat(seat))
    }

    /// Tells the room that the game can play. A room with [`Feature::ReadySignal`] waits for this until its join timeout.
    pub fn set_ready(&mut self) {
        self.outbox.get_or_insert_default().set_ready();
    }

    /// Queues a command of a local `seat`. Unless the session or the match ends first, one confirmed frame carries it,
    /// after this session's earlier commands.
    pub fn send_command(&mut self, seat: usize, payload: &[u8]) -> Result<(), ActionError> {
        self.check_action(Feature::Commands, "payload", payload.len(), MAX_COMMAND_BYTES)?;
        if self.log.has_all_frames() {
            return Err(ActionError::NotPlaying);
        }
        if !self.get_local_seats().contains(seat) {
            return Err(ActionError::NotLocalSeat { seat });
        }
        if self.get_pending_command_count() == MAX_PENDING_COMMAND_COUNT {
            return Err(ActionError::QueueFull);
        }
        self.outbox.get_or_insert_default().push_command(seat as u8, payload);
        Ok(())
    }

    /// Returns how many of this session's commands the room is not known to have.
    pub fn get_pending_command_count(&self) -> usize {
        self.outbox.as_ref().map_or(0, |outbox| outbox.get_command_count())
    }

    /// Reports that the confirmed `frame` decided the match. The match ends once more than half of the players have.
    pub fn submit_outcome(&mut self, frame: u32, outcome: &str) -> Result<(), ActionError> {
        self.check_action(Feature::Outcomes, "outcome", outcome.len(), MAX_OUTCOME_BYTES)?;
        if frame >= self.rollback.get_confirmed_frame_count() {
            return Err(ActionError::UnconfirmedFrame { frame });
        }
        let is_new = !self.has_outcome();
        let is_set = self.outbox.get_or_insert_default().set_outcome(Outcome { frame, text: outcome.to_owned() });
        if is_new && self.log.has_all_frames() {
            self.next_round_us = self.now_us;
        }
        is_set.then_some(()).ok_or(ActionError::OutcomeChanged)
    }

    fn check_action(
        &self,
        feature: Feature,
        field: &'static str,
        byte_count: usize,
        maximum: usize,
    ) -> Result<(), ActionError> {
        if !self.settings.features.contains(feature) {
            Err(ActionError::FeatureDisabled(feature))
        } else if byte_count > maximum {
            Err(ActionError::TooLarge { field, byte_count, maximum })
        } else if self.is_spectator() || self.lifecycle != Lifecycle::Active || self.log.has_ended() {
            Err(ActionError::NotPlaying)
        } else {
            Ok(())
        }
    }

    /// Returns whether the room still needs a message of a session that leaves: its departure, its outcome, or its
    /// checksum of the last frame.
    pub(super) fn is_departure_pending(&self) -> bool {
        let has_pending_report = || self.has_unlogged_outcome() || self.has_last_checksum();
        !self.is_spectator() && (!self.log.has_all_frames() || (has_pending_report() && !self.log.has_ended()))
    }

    /// Returns whether the game has reported the checksum of the newest received frame.
    pub(super) fn has_last_checksum(&self) -> bool {
        self.log.get_frame_count().checked_sub(1).is_some_and(|frame| self.checksums.has_checksum(frame))
    }

    fn has_outcome(&self) -> bool {
        self.outbox.as_ref().is_some_and(|outbox| outbox.get_outcome_action().is_some())
    }

    pub(super) fn has_unlogged_outcome(&self) -> bool {
        self.has_outcome()
            && self.get_history().is_some_and(|history| history.get_outcome(self.get_local_seats()).is_none())
    }

    /// Returns whether the game has supplied all that the leader awaits after the last frame.
    #[cfg(feature = "udp")]
    pub(crate) fn has_final_report(&self) -> bool {
        self.lifecycle == Lifecycle::Active
            && self.rollback.has_all_checksums()
            && (self.has_outcome() || !self.settings.features.contains(Feature::Outcomes))
    }

    /// Returns no bytes if the game has submitted no outcome.
    pub(super) fn encode_outcome(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.outbox
            .iter()
            .filter_map(|outbox| outbox.get_outcome_action())
            .for_each(|action| action.encode(&mut bytes));
        bytes
    }

    /// Returns the encoded actions that are due at `now_us`.
    #[inline]
    pub(super) fn poll_actions(&mut self, now_us: u64) -> Vec<u8> {
        /// Before the start no round trip is measured.
        const DEFAULT_RTT_US: u64 = 100_000;
        const REPEAT_MARGIN_US: u64 = 30_000;
        if self.outbox.is_none() && !self.settings.features.contains(Feature::SeatStats) {
            return Vec::new();
        }
        if self.log.has_all_frames() || matches!(self.lifecycle, Lifecycle::Leaving { .. }) {
            // No outcome counts after a departure or the final checksum that ends the match. So each of those messages
            // carries it, even before the session's claim arrives.
            return self.encode_outcome();
        }
        let (seats, session_id) = (self.get_local_seats(), self.connections.get_session_id());
        let is_holder = |history: &&History| {
            history.get_group_state(seats).is_some_and(|state| state.session_id == Some(session_id))
        };
        let Some(history) = self.log.get_history().filter(is_holder) else { return Vec::new() };
        let repeat_interval_us = self.link_quality.get_rtt_us().unwrap_or(DEFAULT_RTT_US) + REPEAT_MARGIN_US;
        let outbox = self.outbox.get_or_insert_default();
        outbox.remove_logged_commands(history, seats);
        outbox.poll_actions(now_us, repeat_interval_us, (history, seats), self.link_quality.get_stats())
    }
}
