//! What a [`History`] keeps of commands, outcomes and seat statistics, and which of them it accepts next.
//!
//! Duplicates and rates are judged by the log alone, so every leader gives the same answer.

use std::collections::VecDeque;

use super::{History, SeatStatus};
use crate::{Action, DecodeError, Feature, Reader, SeatSet, SeatStats, SnapshotDigest, Writer, extend_chain_hash};

/// The command bytes of one token, or of the backend, for each second of frames.
pub const COMMAND_BYTES_PER_S: u64 = 1024;
pub const COMMAND_BURST_BYTES: u64 = 4096;
/// A shorter command counts as this long.
pub const MIN_CHARGED_COMMAND_BYTES: u64 = 128;
/// A repetition of an older backend command is not recognized.
pub const REMEMBERED_BACKEND_COMMAND_COUNT: usize = 256;
const MIN_STATS_INTERVAL_US: u64 = 1_000_000;

/// What a player's game reports as the result of the match.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Outcome {
    /// The confirmed frame that decided the match.
    pub frame: u32,
    pub text: String,
}

/// A token bucket on room time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct CommandBudget {
    full_room_time_us: u64,
}

impl CommandBudget {
    /// Returns the budget after a command of `byte_count` bytes, or `None` if it does not cover that.
    fn subtract_command(self, room_time_us: u64, byte_count: usize) -> Option<Self> {
        let convert_to_us = |byte_count: u64| byte_count * 1_000_000 / COMMAND_BYTES_PER_S;
        let cost_us = convert_to_us(MIN_CHARGED_COMMAND_BYTES.max(byte_count as u64));
        let full_room_time_us = self.full_room_time_us.max(room_time_us).saturating_add(cost_us);
        (full_room_time_us <= room_time_us + convert_to_us(COMMAND_BURST_BYTES)).then_some(Self { full_room_time_us })
    }
}

/// The frames of the latest command of a token's seats, and of the latest one from an earlier generation. A snapshot lacks
/// them, so a decoded history takes the next frame for each that can be it.
#[derive(Clone, Copy, Debug, Default, Eq)]
struct CommandFrames {
    latest: Option<u32>,
    former: Option<u32>,
}

/// Two histories of one log are equal, also if one was decoded.
impl PartialEq for CommandFrames {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct PlayerActivity {
    /// The commands of the session that holds the seats.
    command_count: u32,
    command_budget: CommandBudget,
    command_frames: CommandFrames,
    next_stats_room_time_us: u64,
    stats: Option<SeatStats>,
    outcome: Option<Outcome>,
    digest: Option<SnapshotDigest>,
    has_caught_up: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BackendCommandRecord {
    id: u64,
    payload_hash: u32,
    /// The frame that carries the command.
    pub frame: u32,
}

impl BackendCommandRecord {
    pub fn has_payload(&self, payload: &[u8]) -> bool {
        self.payload_hash == extend_chain_hash(0, payload) as u32
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Activity {
    /// Indexed like `Creation::seat_groups`.
    players: Vec<PlayerActivity>,
    backend_budget: CommandBudget,
    backend_commands: VecDeque<BackendCommandRecord>,
}

impl History {
    fn get_room_time_us(&self) -> u64 {
        self.settings.get_frame_time_us(self.frame_count)
    }

    fn find_group_index(&self, seats: SeatSet) -> Option<usize> {
        self.cold.creation.seat_groups.iter().position(|group| !seats.is_empty() && seats.is_subset(*group))
    }

    /// Returns the seats of the token that holds `seat`.
    pub fn find_seat_group(&self, seat: usize) -> Option<SeatSet> {
        self.cold.creation.seat_groups.iter().copied().find(|group| group.contains(seat))
    }

    fn find_player(&self, seats: SeatSet) -> Option<&PlayerActivity> {
        self.cold.activity.as_ref()?.players.get(self.find_group_index(seats)?)
    }

    fn get_or_insert_activity(&mut self) -> &mut Activity {
        let group_count = self.cold.creation.seat_groups.len();
        let create_activity = || Activity { players: vec![Default::default(); group_count], ..Activity::default() };
        self.cold.activity.get_or_insert_with(|| Box::new(create_activity()))
    }

    /// Returns the number of commands of the session that holds `seats`.
    pub fn get_command_count(&self, seats: SeatSet) -> u32 {
        self.find_player(seats).map_or(0, |player| player.command_count)
    }

    pub fn get_outcome(&self, seats: SeatSet) -> Option<&Outcome> {
        self.find_player(seats)?.outcome.as_ref()
    }

    /// Like [`Self::get_outcome`], but `None` after a kick.
    pub fn get_counted_outcome(&self, seats: SeatSet) -> Option<&Outcome> {
        let is_kicked = || {
            self.get_group_state(seats).is_some_and(|state| state.status == SeatStatus::Kicked)
                || self.get_supervision().is_some_and(|state| seats.is_subset(state.late_kicked_seats))
        };
        self.get_outcome(seats).filter(|_| !is_kicked())
    }

    /// Returns the latest report of the session that holds `seats`.
    pub fn get_seat_stats(&self, seats: SeatSet) -> Option<SeatStats> {
        self.find_player(seats)?.stats
    }

    /// Returns whether the session that holds `seats` does not play yet. Only a room with snapshots logs that.
    pub fn is_catching_up(&self, seats: SeatSet) -> bool {
        self.settings.features.contains(Feature::Snapshots)
            && self.find_player(seats).is_some_and(|player| !player.has_caught_up)
    }

    pub fn find_backend_command(&self, id: u64) -> Option<BackendCommandRecord> {
        self.cold.activity.as_ref()?.backend_commands.iter().copied().find(|record| record.id == id)
    }

    /// Returns whether the next frame has a command of the backend.
    pub fn has_pending_backend_command(&self) -> bool {
        let record = self.cold.activity.as_ref().and_then(|activity| activity.backend_commands.back());
        record.is_some_and(|record| record.frame == self.frame_count)
    }

    /// Returns whether the outcomes end the match: all tokens with open seats have submitted one, or more than half of
    /// those and of all tokens. A departure thus gives no minority the end against a remaining player.
    #[inline]
    pub fn has_outcome_majority(&self) -> bool {
        if !self.settings.features.contains(Feature::Outcomes) {
            return false;
        }
        let (mut open_count, mut open_outcome_count, mut outcome_count) = (0, 0, 0);
        for &seats in &self.cold.creation.seat_groups {
            let Some(state) = self.get_group_state(seats) else { continue };
            let has_outcome = self.get_counted_outcome(seats).is_some();
            open_count += usize::from(!state.is_closed());
            open_outcome_count += usize::from(has_outcome && !state.is_closed());
            outcome_count += usize::from(has_outcome);
        }
        2 * open_outcome_count > open_count
            && (open_outcome_count == open_count || 2 * outcome_count > self.cold.creation.seat_groups.len())
    }

    /// Returns whether the next frame has a command from an earlier generation of `seats`. That frame is still the
    /// former player's: the leader marks the seats as left in it, and logs no command of the new player before it.
    #[inline]
    pub fn has_former_player_commands(&self, seats: SeatSet) -> bool {
        self.settings.features.contains(Feature::Backfill)
            && self.find_player(seats).is_some_and(|player| player.command_frames.former == Some(self.frame_count))
    }

    fn can_accept_command(&self, budget: Option<CommandBudget>, payload: &[u8]) -> bool {
        self.settings.features.contains(Feature::Commands)
            && !self.has_all_frames()
            && budget.unwrap_or_default().subtract_command(self.get_room_time_us(), payload.len()).is_some()
    }

    pub fn can_accept_backend_command(&self, id: u64, payload: &[u8]) -> bool {
        let budget = self.cold.activity.as_ref().map(|activity| activity.backend_budget);
        self.find_backend_command(id).is_none() && self.can_accept_command(budget, payload)
    }

    /// Returns whether the next entry may be `action` of the session that holds `seats`.
    pub fn can_accept_action(&self, seats: SeatSet, action: &Action) -> bool {
        let is_group = self.cold.creation.seat_groups.contains(&seats) && !self.has_ended();
        let Some(state) = self.get_group_state(seats).filter(|state| is_group && state.status == SeatStatus::Claimed)
        else {
            return false;
        };
        let (player, features) = (self.find_player(seats), self.settings.features);
        match *action {
            Action::Ready => !state.is_ready,
            Action::Command { seat, sequence, payload } => {
                seats.contains(seat.into())
                    && sequence == self.get_command_count(seats)
                    && self.can_accept_command(player.map(|player| player.command_budget), payload)
            }
            Action::Outcome { frame, .. } => {
                features.contains(Feature::Outcomes) && frame < self.frame_count && self.get_outcome(seats).is_none()
            }
            Action::Digest(SnapshotDigest { frame, .. }) => {
                let previous_frame = player.and_then(|player| player.digest).map_or(0, |digest| digest.frame);
                features.contains(Feature::Snapshots)
                    && previous_frame < frame
                    && frame <= self.frame_count
                    && frame.is_multiple_of(self.settings.get_snapshot_interval_frames())
            }
            Action::CaughtUp => self.is_catching_up(seats),
            Action::Stats(_) => {
                features.contains(Feature::SeatStats)
                    && player.is_none_or(|player| player.next_stats_room_time_us <= self.get_room_time_us())
            }
        }
    }

    pub(super) fn apply_action(&mut self, seats: SeatSet, action: &Action) -> Result<(), DecodeError> {
        let index = self.find_group_index(seats).filter(|_| self.can_accept_action(seats, action));
        let (index, room_time_us) = (index.ok_or(DecodeError::Invalid("action"))?, self.get_room_time_us());
        let next_frame = self.frame_count;
        let player = &mut self.get_or_insert_activity().players[index];
        match *action {
            Action::Ready => seats.iter().for_each(|seat| self.seats[seat].is_ready = true),
            Action::Command { payload, .. } => {
                player.command_count = player.command_count.wrapping_add(1);
                player.command_frames.latest = Some(next_frame);
                let budget = player.command_budget.subtract_command(room_time_us, payload.len());
                player.command_budget = budget.expect("the budget of an accepted command covers it");
            }
            Action::Outcome { frame, text } => player.outcome = Some(Outcome { frame, text: text.to_owned() }),
            Action::Digest(digest) => player.digest = Some(digest),
            Action::CaughtUp => player.has_caught_up = true,
            Action::Stats(stats) => {
                (player.stats, player.next_stats_room_time_us) = (Some(stats), room_time_us + MIN_STATS_INTERVAL_US);
            }
        }
        Ok(())
    }

    pub(super) fn apply_backend_command(&mut self, id: u64, payload: &[u8]) -> Result<(), DecodeError> {
        if !self.can_accept_backend_command(id, payload) {
            return Err(DecodeError::Invalid("backend command"));
        }
        let (frame, room_time_us) = (self.frame_count, self.get_room_time_us());
        let activity = self.get_or_insert_activity();
        let budget = activity.backend_budget.subtract_command(room_time_us, payload.len());
        activity.backend_budget = budget.expect("the budget of an accepted command covers it");
        if activity.backend_commands.len() >= REMEMBERED_BACKEND_COMMAND_COUNT {
            activity.backend_commands.pop_front();
        }
        let payload_hash = extend_chain_hash(0, payload) as u32;
        activity.backend_commands.push_back(BackendCommandRecord { id, payload_hash, frame });
        Ok(())
    }

    /// Forgets what belongs to the previous session of `seats`. The budgets stay, and so does the same player's outcome.
    pub(super) fn reset_activity(&mut self, seats: SeatSet, is_same_player: bool) {
        if let Some(index) =
            self.find_group_index(seats).filter(|_| self.settings.features.contains(Feature::Snapshots))
        {
            self.get_or_insert_activity().players[index].has_caught_up = self.frame_count == 0;
        }
        if let Some((index, activity)) = self.find_group_index(seats).zip(self.cold.activity.as_mut()) {
            let player = &mut activity.players[index];
            (player.command_count, player.stats) = (0, None);
            if !is_same_player {
                (player.outcome, player.command_frames.former) = (None, player.command_frames.latest);
                self.cold.supervision.iter_mut().for_each(|state| state.late_kicked_seats.0 &= !seats.0);
            }
        }
    }

    /// Writes the end of a snapshot, which version 1 lacks. It is empty while the room has used no optional feature.
    pub(super) fn encode_activity(&self, writer: &mut impl Writer) {
        if self.cold.activity.is_some() || self.seats.iter().any(|state| state.generation > 0) {
            self.seats.iter().for_each(|state| writer.write_bytes(&[state.generation, state.is_ready.into()]));
        }
        let Some(activity) = &self.cold.activity else { return };
        for player in &activity.players {
            writer.write_varint(player.command_count);
            writer.write_varint(player.command_budget.full_room_time_us);
            writer.write_varint(player.next_stats_room_time_us);
            let outcome =
                player.outcome.as_ref().map(|Outcome { frame, text }| Action::Outcome { frame: *frame, text });
            let mut actions = Vec::new();
            player.stats.map(Action::Stats).into_iter().chain(outcome).for_each(|action| action.encode(&mut actions));
            let snapshot_actions =
                [player.digest.map(Action::Digest), player.has_caught_up.then_some(Action::CaughtUp)];
            snapshot_actions.into_iter().flatten().for_each(|action| action.encode(&mut actions));
            writer.write_prefixed(&actions);
        }
        writer.write_varint(activity.backend_budget.full_room_time_us);
        for record in &activity.backend_commands {
            writer.write_u64(record.id);
            writer.write_u32(record.payload_hash);
            writer.write_varint(record.frame);
        }
    }

    pub(super) fn decode_activity(&mut self, reader: &mut Reader) -> Result<(), DecodeError> {
        if reader.is_empty() {
            return Ok(());
        }
        for state in &mut self.seats {
            (state.generation, state.is_ready) = (reader.read_u8()?, reader.read_bool()?);
        }
        if reader.is_empty() {
            return Ok(());
        }
        let activity = self.get_or_insert_activity();
        for player in &mut activity.players {
            player.command_count = reader.read_varint()?;
            player.command_budget.full_room_time_us = reader.read_varint()?;
            player.next_stats_room_time_us = reader.read_varint()?;
            for action in Action::decode_all(reader.read_prefixed()?) {
                match action {
                    Action::Stats(stats) => player.stats = Some(stats),
                    Action::Digest(digest) => player.digest = Some(digest),
                    Action::CaughtUp => player.has_caught_up = true,
                    Action::Outcome { frame, text } => player.outcome = Some(Outcome { frame, text: text.to_owned() }),
                    Action::Ready | Action::Command { .. } => return Err(DecodeError::Invalid("history snapshot")),
                }
            }
        }
        activity.backend_budget.full_room_time_us = reader.read_varint()?;
        while !reader.is_empty() {
            let (id, payload_hash, frame) = (reader.read_u64()?, reader.read_u32()?, reader.read_varint()?);
            activity.backend_commands.push_back(BackendCommandRecord { id, payload_hash, frame });
        }
        self.estimate_command_frames();
        Ok(())
    }

    /// Sets [`CommandFrames`] from the budgets, which are not full while a command waits for its frame.
    fn estimate_command_frames(&mut self) {
        let (frame, room_time_us, cold) = (self.frame_count, self.get_room_time_us(), &mut *self.cold);
        let players = cold.activity.iter_mut().flat_map(|activity| &mut activity.players);
        for (player, seats) in players.zip(&cold.creation.seat_groups) {
            let latest = (player.command_budget.full_room_time_us > room_time_us).then_some(frame);
            let is_backfilled = seats.iter().any(|seat| self.seats[seat].generation > 0);
            let former = latest.filter(|_| is_backfilled && player.command_count == 0);
            player.command_frames = CommandFrames { latest, former };
        }
    }
}
