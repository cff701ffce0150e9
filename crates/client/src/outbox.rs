//! The actions that the log does not show yet. They are repeated until it does, so no acknowledgement is needed.

use std::collections::VecDeque;

use framelog_protocol::{Action, History, Outcome, SeatSet, SeatStats, SnapshotDigest};

pub const MAX_PENDING_COMMAND_COUNT: usize = 64;
/// The largest outcome and the largest command fit together, and so does the message that relays them.
const MAX_ACTION_BYTES: usize = 800;
const STATS_INTERVAL_US: u64 = 2_000_000;

#[derive(Debug, Default)]
pub(crate) struct Outbox {
    /// The number of commands that were queued before the game was ready.
    ready_command_count: Option<u32>,
    has_caught_up: bool,
    /// The digest of the newest snapshot.
    digest: Option<SnapshotDigest>,
    outcome: Option<Outcome>,
    /// Each command's seat and payload.
    commands: VecDeque<(u8, Box<[u8]>)>,
    /// The sequence of the first of `commands`.
    logged_command_count: u32,
    /// When the latest actions were sent, unless a command has been queued since.
    sent_us: Option<u64>,
    next_stats_us: u64,
}

impl Outbox {
    pub fn set_ready(&mut self) {
        self.ready_command_count.get_or_insert(self.logged_command_count + self.commands.len() as u32);
    }

    pub fn set_caught_up(&mut self) {
        self.has_caught_up = true;
    }

    pub fn set_digest(&mut self, digest: SnapshotDigest) {
        self.digest = Some(digest);
    }

    /// Returns false if the session already has another outcome.
    pub fn set_outcome(&mut self, outcome: Outcome) -> bool {
        *self.outcome.get_or_insert_with(|| outcome.clone()) == outcome
    }

    pub fn get_command_count(&self) -> usize {
        self.commands.len()
    }

    pub fn push_command(&mut self, seat: u8, payload: &[u8]) {
        self.commands.push_back((seat, payload.into()));
        self.sent_us = None;
    }

    /// Forgets the commands in `history`, in which this session holds `seats`.
    pub fn remove_logged_commands(&mut self, history: &History, seats: SeatSet) {
        let new_count = history.get_command_count(seats).saturating_sub(self.logged_command_count);
        self.commands.drain(..self.commands.len().min(new_count as usize));
        self.logged_command_count += new_count;
    }

    pub fn get_outcome_action(&self) -> Option<Action<'_>> {
        self.outcome.as_ref().map(|Outcome { frame, text }| Action::Outcome { frame: *frame, text })
    }

    /// Returns the encoded actions that are due and that `history` would accept next. They are due again after
    /// `repeat_interval_us`.
    pub fn poll_actions(
        &mut self,
        now_us: u64,
        repeat_interval_us: u64,
        (history, seats): (&History, SeatSet),
        stats: Option<SeatStats>,
    ) -> Vec<u8> {
        let mut bytes = Vec::new();
        if self.sent_us.is_some_and(|sent_us| now_us < sent_us + repeat_interval_us) {
            return bytes;
        }
        let is_acceptable = |action: &Action| history.can_accept_action(seats, action);
        let stats = stats.filter(|stats| now_us >= self.next_stats_us && history.get_seat_stats(seats) != Some(*stats));
        if stats.is_some() {
            self.next_stats_us = now_us + STATS_INTERVAL_US;
        }
        let actions = [
            stats.map(Action::Stats),
            self.get_outcome_action(),
            self.digest.map(Action::Digest),
            self.has_caught_up.then_some(Action::CaughtUp),
        ];
        actions.into_iter().flatten().filter(is_acceptable).for_each(|action| action.encode(&mut bytes));
        let (mut sent_command_count, mut is_over_budget) = (self.logged_command_count, false);
        for (sequence, (seat, payload)) in (self.logged_command_count..).zip(&self.commands) {
            let (action, start) = (Action::Command { seat: *seat, sequence, payload }, bytes.len());
            action.encode(&mut bytes);
            is_over_budget = sequence == self.logged_command_count && !is_acceptable(&action);
            if bytes.len() > MAX_ACTION_BYTES || is_over_budget {
                bytes.truncate(start);
                break;
            }
            sent_command_count += 1;
        }
        // The signal can start the match, so it follows the earlier commands that the budget lets into frame 0.
        let is_frame_full = is_over_budget || history.has_former_player_commands(seats);
        if self.ready_command_count.is_some_and(|count| count <= sent_command_count || is_frame_full)
            && is_acceptable(&Action::Ready)
        {
            Action::Ready.encode(&mut bytes);
        }
        if !bytes.is_empty() {
            self.sent_us = Some(now_us);
        }
        bytes
    }
}
