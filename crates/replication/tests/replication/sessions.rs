//! The room layer of the model check: two seats, a session that supersedes another, kicks, leaves, backfills,
//! releases and the end of the match.
//!
//! Who sees which entries, and whose reports count, is decided by the production rules of `framelog_room`.

use framelog_protocol::{
    Creation, End, EndReason, Entry, FrameDelta, History, INITIAL_CHAIN_HASH, LeaseStatus, RoomSettings, SeatSet,
    SessionId,
};
use framelog_replication::{Replica, WitnessReport};
use framelog_room::stable_prefix::{self, SessionReport};

use crate::world::World;

/// The seat of each session. The superseded session 0 keeps running, which is the worst case.
const SESSION_SEATS: [usize; 3] = [0, 1, 0];
pub const SUPERSEDING_SESSION: usize = 2;

fn encode_entry(entry: Entry) -> Vec<u8> {
    let mut payload = Vec::new();
    entry.encode(&mut payload);
    payload
}

fn get_identity(session_index: usize) -> (SeatSet, SessionId) {
    (SeatSet::from_seat(SESSION_SEATS[session_index]), SessionId(session_index as u64))
}

pub fn encode_creation() -> Vec<u8> {
    let settings = RoomSettings::new(2, 60, 1).with_join_timeout_ms(1000).with_frame_limit(100);
    encode_entry(Entry::Created(Creation::new(settings, 0)))
}

pub fn encode_claim(session_index: usize) -> Vec<u8> {
    let (seats, session_id) = get_identity(session_index);
    encode_entry(Entry::Claimed { seats, session_id })
}

pub fn encode_closure(session_index: usize, is_kick: bool) -> Vec<u8> {
    let (seats, _) = get_identity(session_index);
    encode_entry(if is_kick { Entry::Kicked { seats } } else { Entry::Left { seats } })
}

/// Returns the next entry of a backfill of seat 0. The new player has no token until the reopening is stable.
pub fn encode_backfill_step(leader: &Replica) -> Option<Vec<u8>> {
    let get_seat = |length| Some(decode_history(leader, length)?.get_seats()[0]);
    let newest = get_seat(leader.get_log().get_length())?;
    if newest.is_closed() {
        return Some(encode_entry(Entry::Reopened { seats: SeatSet::from_seat(0) }));
    }
    (get_seat(leader.get_stable_length())?.generation == 1).then(|| encode_claim(SUPERSEDING_SESSION))
}

/// Applies the rules by which entries are stable without an acknowledgement.
pub fn extend_stable_prefix(replica: &mut Replica) {
    let history = decode_history(replica, replica.get_commit_length()).expect("the replica has committed entries");
    if stable_prefix::is_stable_without_acknowledgement(&history) {
        replica.mark_stable(history.get_length());
    }
    stable_prefix::skip_prefixes_without_witness(replica, &history);
}

pub fn encode_start() -> Vec<u8> {
    encode_entry(Entry::Started)
}

pub fn encode_frame(input: u8) -> Vec<u8> {
    encode_entry(Entry::Frame(FrameDelta {
        kinds: None,
        changed_seats: SeatSet::from_seat(0),
        changed_inputs: &[input],
    }))
}

pub fn encode_end() -> Vec<u8> {
    encode_entry(Entry::Ended(End {
        reason: EndReason::Requested,
        last_agreed_frame: None,
        reporting_seats: Default::default(),
    }))
}

/// Returns the state after the first `length` entries, or after entry 0.
pub fn decode_history(replica: &Replica, length: u32) -> Option<History> {
    let mut payloads = replica.get_log().get_payloads(0, length.max(1));
    let mut history = History::from_first_entry(payloads.next()?).expect("entry 0 is a creation");
    payloads.for_each(|payload| _ = history.apply(payload).expect("the model proposes only valid entries"));
    Some(history)
}

/// What each session has received and promised, which is also its report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Sessions {
    reports: [WitnessReport; 3],
    /// A bit for each session that receives no entries. It still reports.
    offline_mask: u8,
    /// A bit for each session that has received its own claim.
    seated_mask: u8,
    /// A bit for each session whose lease has expired, and that has received nothing since.
    expired_mask: u8,
}

impl Default for Sessions {
    fn default() -> Self {
        Self {
            reports: [WitnessReport { length: 0, chain_hash: INITIAL_CHAIN_HASH, highest_epoch: 0 }; 3],
            offline_mask: 0,
            seated_mask: 0,
            expired_mask: 0,
        }
    }
}

impl Sessions {
    /// Replaces the set of sessions that receive no entries.
    pub fn set_offline_mask(&mut self, offline_mask: u8) {
        self.offline_mask = offline_mask;
    }

    /// Lets 20 s pass without an acknowledgement. A superseding session that lacks its claim may have started since.
    pub fn expire_leases(&mut self) {
        self.expired_mask |= self.seated_mask | ((1 << SUPERSEDING_SESSION) - 1);
    }

    /// Returns a seated session for which `replica` has entries, and their end.
    pub fn find_delivery(&self, replica: &Replica) -> Option<(usize, u32)> {
        (0..SESSION_SEATS.len()).find_map(|index| {
            let (report, (seats, session_id)) = (self.reports[index], get_identity(index));
            let can_receive = self.offline_mask >> index & 1 == 0
                && replica.get_committed_epoch() >= report.highest_epoch
                && replica.get_commit_length() > report.length;
            let history = can_receive.then(|| decode_history(replica, replica.get_commit_length()))??;
            let length = stable_prefix::get_visible_length(replica, &history, seats, session_id);
            let is_seated = history.get_group_state(seats)?.session_id == Some(session_id)
                || length > replica.get_stable_length()
                || (history.has_ended() && history.get_refusal(seats, 0, session_id).is_none());
            let length = limit_to_end(replica, length);
            (is_seated && length > report.length).then_some((index, length))
        })
    }

    pub fn deliver(&mut self, world: &mut World, node: usize) {
        let replica = world.find_replica(node).expect("the step is enabled").clone();
        let (index, length) = self.find_delivery(&replica).expect("the step is enabled");
        let (log, epoch, report) = (replica.get_log(), replica.get_committed_epoch(), &mut self.reports[index]);
        let is_extension = log.get_hash(report.length) == Some(report.chain_hash);
        world.checker.require(is_extension, "a replica served a history that differs from a session's");
        world.checker.observe(&replica, length);
        *report =
            WitnessReport { length, chain_hash: log.get_hash(length).expect("it is committed"), highest_epoch: epoch };
        let has_claim = log.get_payloads(0, length).any(|payload| payload == encode_claim(index));
        self.seated_mask |= u8::from(has_claim) << index;
        // A renewal takes a second of contact, by when a replica without a majority has stopped serving new entries.
        let is_caught_up =
            |other: usize| world.find_replica(other).is_none_or(|other| other.get_commit_length() <= length);
        if (0..world.get_node_count()).all(is_caught_up) {
            self.expired_mask &= !(1 << index);
        }
        world.call(node, |replica, _, _| stable_prefix::handle_acknowledgement(replica, epoch, length));
    }

    /// Has the sessions that `replica` asks promise its epoch. Returns their reports, if they suffice.
    fn collect_reports(&mut self, replica: &Replica) -> Option<Vec<WitnessReport>> {
        let (epoch, history) = (replica.get_witness_request()?, decode_history(replica, replica.get_commit_length())?);
        stable_prefix::select_reports(replica.get_log(), &history, |_, session_id| {
            let report = &mut self.reports[session_id.0 as usize];
            report.highest_epoch = report.highest_epoch.max(epoch);
            let lease_status = match [self.expired_mask, self.seated_mask].map(|mask| mask >> session_id.0 & 1 == 1) {
                [true, _] => LeaseStatus::Expired,
                [false, false] => LeaseStatus::Initial,
                [false, true] => LeaseStatus::Current,
            };
            Some(SessionReport { report: *report, lease_status })
        })
    }

    /// Returns whether reporting to `replica` would change anything.
    pub fn has_reports(&self, replica: &Replica) -> bool {
        let mut sessions = *self;
        let is_match = |report: &WitnessReport| replica.get_log().get_hash(report.length) == Some(report.chain_hash);
        sessions.collect_reports(replica).is_some_and(|reports| reports.iter().all(is_match)) || sessions != *self
    }

    pub fn submit_reports(&mut self, world: &mut World, node: usize) {
        world.call(node, |replica, now_us, host| {
            let reports = self.collect_reports(replica)?;
            Some(replica.submit_witness_reports(now_us, replica.get_witness_request()?, &reports, host))
        });
    }
}

/// Clients get no entry after the end.
fn limit_to_end(replica: &Replica, length: u32) -> u32 {
    replica.get_log().get_payloads(0, length).position(Entry::is_end).map_or(length, |index| index as u32 + 1)
}
