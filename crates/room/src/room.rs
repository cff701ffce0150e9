//! The state of one replica, and the step that brings it up to date with its log and the time.

mod client_input;
mod contacts;
mod delivery;
mod handover;
mod peer_input;
mod prefetch;
mod witnesses;

use framelog_protocol::{DecodeError, EndReason, Entry, History, MemberId, Replay, RoomId};
use framelog_replication::{Ballot, Log, RecoveryRule, Replica, Role};

use self::handover::HANDOVER_DURATION_US;
pub(crate) use self::handover::PlannedTransfer;
use crate::Host;
use crate::access::start_access_deadlines;
use crate::connection_table::ConnectionTable;
use crate::schedule::{Schedule, ScheduleEstimator};
use crate::seats::Seats;
use crate::sequencer::{Sequencer, SequencerContext};
use crate::spectator_limit::SpectatorLimit;

/// For this long a new or restored replica applies old entries rather than following the match.
const REPLAY_DURATION_US: u64 = 2_000_000;

/// The replica's view of who leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Standing {
    ballot: Ballot,
    role: Role,
    leader: Option<MemberId>,
}

/// The end of the match, as committed here.
#[derive(Clone, Copy, Debug)]
struct Ending {
    length: u32,
    committed_us: u64,
}

/// One replica of one room. Call [`Room::advance`] after handlers that ask for it and at the time that it returns.
pub struct Room {
    replica: Replica,
    /// The state after the committed entries, once there is one.
    committed: Option<History>,
    /// Present while this replica leads.
    sequencer: Option<Box<Sequencer>>,
    schedule: Option<Schedule>,
    seats: Seats,
    connections: ConnectionTable,
    standing: Option<Standing>,
    /// When `committed` last grew.
    commit_us: u64,
    /// When the contacts that the log does not show are next reported.
    next_contact_report_us: u64,
    /// Changes with the leader, the members and the phase.
    status_version: u32,
    /// Until this time some player wants entries from this replica, or an answer.
    players_active_until_us: u64,
    /// When spectators are next served.
    spectator_deadline_us: u64,
    /// When the leader next reports its progress, or a follower may next subscribe to it.
    next_progress_us: u64,
    /// Until this time a follower has spectators.
    subscribed_until_us: u64,
    spectator_limit: SpectatorLimit,
    schedule_estimator: ScheduleEstimator,
    /// Until this time a former leader keeps serving and relaying the players who have not yet switched.
    handover_until_us: u64,
    /// The target of the latest planned transfer.
    successor_id: Option<MemberId>,
    /// The latest leader other than this replica.
    previous_leader: Option<MemberId>,
    ending: Option<Ending>,
    created_us: u64,
    leaderless_since_us: Option<u64>,
    /// The epoch of the latest history check, and when it stops waiting for silent seats.
    history_check: Option<(u64, u64)>,
    /// Why an entry of the log does not decode. Only a faulty peer or disk can put one there.
    corruption: Option<DecodeError>,
}

impl Room {
    pub fn new(now_us: u64, replica: Replica) -> Self {
        Self {
            replica,
            committed: None,
            sequencer: None,
            schedule: None,
            seats: Seats::default(),
            connections: ConnectionTable::default(),
            standing: None,
            commit_us: now_us,
            next_contact_report_us: u64::MAX,
            status_version: 0,
            players_active_until_us: 0,
            spectator_deadline_us: u64::MAX,
            next_progress_us: 0,
            subscribed_until_us: 0,
            spectator_limit: SpectatorLimit::default(),
            schedule_estimator: ScheduleEstimator::default(),
            handover_until_us: 0,
            successor_id: None,
            previous_leader: None,
            ending: None,
            created_us: now_us,
            leaderless_since_us: None,
            history_check: None,
            corruption: None,
        }
    }

    #[inline]
    pub fn get_replica(&self) -> &Replica {
        &self.replica
    }

    /// Gives the log a message, a liveness change or a membership change. Call [`Room::advance`] afterwards.
    #[inline]
    pub fn update_replica<H: Host, T>(
        &mut self,
        now_us: u64,
        host: &mut H,
        update: impl FnOnce(&mut Replica, &mut H) -> T,
    ) -> T {
        let result = update(&mut self.replica, host);
        self.follow_log(now_us, host);
        result
    }

    pub fn into_replica(self) -> Replica {
        self.replica
    }

    /// Returns the state after the committed entries, or `None` while entry 0 is not known to be committed.
    pub fn get_history(&self) -> Option<&History> {
        self.committed.as_ref()
    }

    /// Returns a number that changes whenever the leader, the members or the phase may have.
    #[inline]
    pub fn get_status_version(&self) -> u32 {
        self.status_version
    }

    /// Returns when the end of the match was committed here.
    pub fn get_ended_us(&self) -> Option<u64> {
        self.ending.map(|ending| ending.committed_us)
    }

    /// Returns since when this replica has known no leader.
    pub fn get_leaderless_since_us(&self) -> Option<u64> {
        self.leaderless_since_us
    }

    /// Returns why the log is unusable, if it is. The replica must then be retired, and is restored from its peers.
    pub fn get_corruption(&self) -> Option<DecodeError> {
        self.corruption
    }

    pub fn get_connection_count(&self) -> usize {
        self.connections.get_count()
    }

    pub fn remove_idle_connections(&mut self, now_us: u64) {
        self.connections.remove_idle(now_us);
    }

    /// Postpones the timeouts that lead to a final refusal by `stall_us`, in which this node could not hear players.
    pub fn discount_stall(&mut self, now_us: u64, stall_us: u64) {
        self.created_us = now_us.min(self.created_us + stall_us);
        self.sequencer.iter_mut().for_each(|sequencer| sequencer.join_deadline_us += stall_us);
        self.leaderless_since_us.iter_mut().for_each(|since_us| *since_us = now_us.min(*since_us + stall_us));
        self.history_check.iter_mut().for_each(|(_, deadline_us)| *deadline_us += stall_us);
        if let Some(ending) = &mut self.ending {
            ending.committed_us = now_us.min(ending.committed_us + stall_us);
            for player in &mut self.seats.players {
                player.access_deadline_us = player.access_deadline_us.max(player.contact.get_deadline_us()) + stall_us;
            }
        }
    }

    /// Returns the replay file, once the end is committed.
    pub fn encode_replay(&self, room_id: RoomId) -> Option<Vec<u8>> {
        let (_, stream) = self.replica.get_log().get_span(0, self.ending?.length, usize::MAX);
        Some(Replay::encode(room_id, stream))
    }

    /// Proposes the end of the match, if this replica leads. Call [`Room::advance`] afterwards.
    pub fn end(&mut self, host: &mut impl Host) {
        if let Some(sequencer) = &mut self.sequencer {
            sequencer.stop(&mut self.replica, EndReason::Requested, host);
        }
    }

    /// Sequences, replicates and delivers what is due, and returns the time of its next deadline.
    pub fn advance(&mut self, now_us: u64, host: &mut impl Host) -> u64 {
        self.follow_log(now_us, host);
        let mut deadline_us = self.consult_witnesses(now_us, host);
        let old_schedule = self.schedule;
        if let Some((sequencer, mut context)) = self.get_sequencer(now_us) {
            deadline_us = sequencer.advance(&mut context, host);
        }
        self.confirm_receipt();
        self.start_planned_transfer(now_us, deadline_us, host);
        self.replica.advance(now_us, host);
        self.follow_log(now_us, host);
        // The replica's own promise, once durable, may have been the last one that a request for witnesses needed.
        if self.replica.get_history_check().is_some() && deadline_us == u64::MAX {
            deadline_us = now_us;
        }
        if self.sequencer.is_some() && (now_us >= self.next_progress_us || self.schedule != old_schedule) {
            self.report_progress(now_us, host);
        }
        if now_us >= self.next_contact_report_us {
            self.report_contacts(now_us, host);
        }
        deadline_us = deadline_us.min(self.deliver(now_us, host)).min(self.next_contact_report_us);
        deadline_us.min(self.replica.get_next_deadline_us().unwrap_or(u64::MAX))
    }

    #[inline]
    fn get_sequencer(&mut self, now_us: u64) -> Option<(&mut Sequencer, SequencerContext<'_>)> {
        let committed_frame_count = self.committed.as_ref().map_or(0, History::get_frame_count);
        let Self { replica, seats, connections, schedule, sequencer, .. } = self;
        Some((
            sequencer.as_mut()?,
            SequencerContext { now_us, replica, seats, connections, schedule, committed_frame_count },
        ))
    }

    /// Applies newly committed entries, and starts or stops sequencing as the replica's role has changed.
    #[inline]
    fn follow_log(&mut self, now_us: u64, host: &mut impl Host) {
        if self.corruption.is_none()
            && let Err(error) = self.try_follow_log(now_us, host)
        {
            (self.corruption, self.sequencer) = (Some(error), None);
            self.status_version += 1;
        }
    }

    #[inline]
    fn try_follow_log(&mut self, now_us: u64, host: &mut impl Host) -> Result<(), DecodeError> {
        let truncated_length = self.replica.take_truncated_length();
        if self
            .committed
            .take_if(|history| truncated_length.is_some_and(|length| length < history.get_length()))
            .is_some()
        {
            (self.ending, self.spectator_limit) = (None, SpectatorLimit::default());
        }
        if self.committed.as_ref().map_or(0, History::get_length) < self.replica.get_commit_length()
            && self.apply_committed_entries(now_us)?
        {
            self.restore_contacts(now_us);
        }
        let leader = self.replica.get_leader().map(|leader| leader.id);
        let standing = Standing { ballot: self.replica.get_ballot(), role: self.replica.get_role(), leader };
        if self.standing != Some(standing) {
            self.handle_standing_change(now_us, standing, host)?;
        }
        Ok(())
    }

    /// Returns whether the entries included the log's newest recovery.
    #[inline]
    fn apply_committed_entries(&mut self, now_us: u64) -> Result<bool, DecodeError> {
        let mut has_recovered = false;
        let is_replay = std::mem::replace(&mut self.commit_us, now_us) < self.created_us + REPLAY_DURATION_US;
        let log = self.replica.get_log();
        let history = match &mut self.committed {
            Some(history) => history,
            absent => {
                self.status_version += 1;
                absent.insert(decode_history(log, None, 1)?)
            }
        };
        for payload in log.get_payloads(history.get_length(), self.replica.get_commit_length()) {
            match history.apply(payload)? {
                Entry::Frame(_) => continue,
                Entry::Internal => {
                    self.status_version += 1;
                    // A new member needs the schedule before it can take over without a rebase.
                    self.next_progress_us = 0;
                    has_recovered |= self
                        .replica
                        .get_last_recovery()
                        .is_some_and(|recovery| recovery.length == history.get_length());
                }
                Entry::Started => self.spectator_limit.started_length = Some(history.get_length()),
                Entry::Ended(_) => {
                    self.status_version += 1;
                    self.ending = Some(Ending { length: history.get_length(), committed_us: now_us });
                    start_access_deadlines(now_us, is_replay, history, log, &mut self.seats);
                }
                _ => {}
            }
        }
        Ok(has_recovered)
    }

    fn handle_standing_change(
        &mut self,
        now_us: u64,
        standing: Standing,
        host: &mut impl Host,
    ) -> Result<(), DecodeError> {
        tracing::debug!(?standing, commit_length = self.replica.get_commit_length(), "standing changed");
        let previous_standing = self.standing.replace(standing);
        let is_first_standing = previous_standing.is_none();
        // While there was another leader, that one recorded who was heard.
        if previous_standing.is_some_and(|previous| previous.role == Role::Follower) {
            self.seats.players.iter_mut().for_each(|player| player.has_unrecorded_contact = false);
        }
        self.status_version += 1;
        self.leaderless_since_us =
            if standing.leader.is_some() { None } else { self.leaderless_since_us.or(Some(now_us)) };
        if self
            .sequencer
            .take_if(|sequencer| standing.role != Role::Leader || sequencer.ballot != standing.ballot)
            .is_some()
        {
            self.handover_until_us = now_us + HANDOVER_DURATION_US;
        }
        if standing.role != Role::Leader {
            self.previous_leader = standing.leader.or(self.previous_leader);
        } else if self.sequencer.is_none() {
            if !is_first_standing {
                self.count_takeover(host);
            }
            let log = self.replica.get_log();
            let tail = decode_history(log, self.committed.clone(), log.get_length())?;
            let Self { replica, seats, connections, schedule, .. } = self;
            let mut context =
                SequencerContext { now_us, replica, seats, connections, schedule, committed_frame_count: 0 };
            self.sequencer = Some(Box::new(Sequencer::new(&mut context, tail, self.created_us)));
            self.next_progress_us = 0;
            self.notify_players(now_us);
        }
        Ok(())
    }

    fn count_takeover(&mut self, host: &mut impl Host) {
        let is_failover = self.previous_leader.take().is_some_and(|leader| host.is_suspected(leader));
        let recovery =
            self.replica.get_last_recovery().filter(|recovery| recovery.length > self.replica.get_commit_length());
        let rule = recovery.map(|recovery| recovery.rule);
        let counters = host.get_counters();
        counters.takeover_total += 1;
        counters.failover_total += u64::from(is_failover);
        counters.recovery_by_all_replicas_total += u64::from(rule == Some(RecoveryRule::AllNodes));
        counters.recovery_by_witnesses_total += u64::from(rule == Some(RecoveryRule::Witnesses));
    }
}

/// Returns the state after the first `length` entries of `log`, continuing from `prefix` if there is one.
fn decode_history(log: &Log, prefix: Option<History>, length: u32) -> Result<History, DecodeError> {
    let mut payloads = log.get_payloads(prefix.as_ref().map_or(0, History::get_length), length);
    let mut history = prefix.map_or_else(|| History::from_first_entry(payloads.next().unwrap_or_default()), Ok)?;
    for payload in payloads {
        history.apply(payload)?;
    }
    Ok(history)
}
