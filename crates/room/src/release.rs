//! Ends the waits for the stable prefix that no player's acknowledgement will end. They occur only while a replica lags.

use framelog_protocol::{History, RECONNECT_WINDOW_MS, SeatSet};
use framelog_replication::Replica;

use crate::message::Sender;
use crate::sequencer::get_presence_timeout_us;
use crate::stable_prefix::{get_visible_length, has_stable_claim};

/// An entry waits this long for an acknowledgement. By then every absent seat has expired, and a player who is still
/// heard receives nothing.
pub(crate) const ACKNOWLEDGEMENT_TIMEOUT_US: u64 = RECONNECT_WINDOW_MS as u64 * 1000;
/// A new session waits this long for roommates that are connected but acknowledge nothing.
const SESSION_TIMEOUT_US: u64 = 1_000_000;
/// A session that has superseded the only witness waits this long for the third replica.
const SOLE_WITNESS_TIMEOUT_US: u64 = 100_000;

#[derive(Debug, Default)]
struct Wait {
    since_us: u64,
    /// The stable length that ends the wait.
    length: u32,
}

#[derive(Debug, Default)]
pub(crate) struct Release {
    /// When a witness was last heard, and its seats.
    witness_heard_us: u64,
    witness_seats: SeatSet,
    /// When a witness with other seats was last heard.
    other_witness_heard_us: u64,
    /// The wait of moves and spectators.
    entry_wait: Wait,
    /// The stable length at the latest timeout of `entry_wait`. While it is current, nobody has acknowledged anything since.
    released_length: Option<u32>,
    /// The wait of sessions that have superseded others.
    session_wait: Option<Box<Wait>>,
}

impl Release {
    /// Gives the witnesses time to reach a new leader.
    pub fn handle_takeover(&mut self, now_us: u64) {
        *self = Self { witness_heard_us: now_us, ..Self::default() };
    }

    pub fn discount_stall(&mut self, stall_us: u64) {
        self.witness_heard_us += stall_us;
        self.other_witness_heard_us += stall_us;
        self.entry_wait.since_us += stall_us;
        self.session_wait = None;
    }

    /// Extends the stable prefix if committed entries have waited too long. New frames call it often enough.
    #[inline]
    pub fn advance(&mut self, now_us: u64, replica: &mut Replica) {
        if self.entry_wait.length <= replica.get_stable_length() {
            self.entry_wait = Wait { since_us: now_us, length: replica.get_commit_length() };
        } else if now_us >= self.entry_wait.since_us + ACKNOWLEDGEMENT_TIMEOUT_US || self.is_move_overdue(replica) {
            self.released_length = release_committed_entries(replica).then(|| replica.get_stable_length());
        }
    }

    /// A move does not wait again for players whose timeout has expired. It may already have waited as long for a zone,
    /// and until it completes, the room survives no further failure.
    #[inline]
    fn is_move_overdue(&self, replica: &Replica) -> bool {
        self.released_length == Some(replica.get_stable_length()) && replica.get_awaited_receipt().is_some()
    }

    /// Nor does the closure of the last seat wait again.
    pub fn release_abandoned_room(&self, history: &History, replica: &mut Replica) {
        if self.released_length == Some(replica.get_stable_length())
            && history.get_seats().iter().all(|state| state.is_closed())
        {
            release_committed_entries(replica);
        }
    }

    /// Takes in a message of a seated session. Returns whether it ended that session's wait, by extending the stable prefix.
    #[inline]
    pub fn handle_message(&mut self, now_us: u64, sender: Sender, history: &History, replica: &mut Replica) -> bool {
        let length = history.get_length();
        if get_visible_length(replica, history, sender.seats, sender.session_id) >= length {
            if std::mem::replace(&mut self.witness_seats, sender.seats) != sender.seats {
                self.other_witness_heard_us = self.witness_heard_us;
            }
            self.witness_heard_us = now_us;
            return false;
        }
        self.session_wait.take_if(|wait| wait.length <= replica.get_stable_length());
        let wait = self.session_wait.get_or_insert_with(|| Box::new(Wait { since_us: now_us, length }));
        // The superseded session is refused, so it acknowledges nothing more.
        let ignores_witness = self.witness_seats == sender.seats && now_us >= wait.since_us + SOLE_WITNESS_TIMEOUT_US;
        let heard_us = if ignores_witness { self.other_witness_heard_us } else { self.witness_heard_us };
        let is_alone = now_us >= heard_us + get_presence_timeout_us(history.get_settings());
        (is_alone || now_us >= wait.since_us + SESSION_TIMEOUT_US)
            && has_stable_claim(replica, history, sender.seats)
            && release_committed_entries(replica)
    }
}

/// Makes all committed entries stable, and returns whether that changed anything. Only a leader does: a replica that is
/// cut off may have entries that a recovery has discarded.
pub(crate) fn release_committed_entries(replica: &mut Replica) -> bool {
    replica.is_current_leader() && replica.mark_stable(replica.get_commit_length())
}
