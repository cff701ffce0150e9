//! Completing a prefix after a checkpoint from the leader, a restart or a failed read.
//!
//! A repair goes backward from the checkpoint, whose chain hash it trusts. Each step takes one run from the local files
//! or else from a current or former member, and that run's first hash verifies the next. The newest entries, which
//! returning players need, so come first, and nothing about the progress has to be stored.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

use framelog_file_queue::{Cost, FileTask, Priority};
use framelog_protocol::{Member, NodeId, Reader, RoomId};
use framelog_replication::{EntryRun, Fragment, PrefixStatus, Reassembly};

use super::files::{FileId, SYNC_COUNT, may_have_discarded_writes};
use super::message::{HistoryMessage, Request};
use super::retired::OFFER_LIFETIME_US;
use super::{BULK_RUN_BYTES, Environment, MAX_FETCHED_RUN_BYTES, PrefixUpdate, StepOutcome};

/// The steps in progress. It bounds what all other nodes together have in flight to this one's socket.
const MAX_STEP_COUNT: usize = 4;
/// A request is repeated after a round trip and this long without an answer, and after this long without the next fragment.
const REQUEST_TIMEOUT_US: u64 = 100_000;
const FRAGMENT_TIMEOUT_US: u64 = 20_000;
/// The unanswered requests after which a source is given up. A suspected one gets one.
const MAX_REQUEST_COUNT: u8 = 8;
/// Fetched runs are synchronized in batches of this size, about 8 ms of a cloud volume's bandwidth.
const SYNC_INTERVAL_BYTES: usize = 1 << 20;
/// The longest supported round trip. A longer one comes from a queue, which larger runs would lengthen.
const MAX_ROUND_TRIP_US: u64 = 250_000;

/// The former members that have retired files of a room, each with the expiry of its offer.
type Offers = BTreeMap<RoomId, BTreeMap<NodeId, (Member, u64)>>;

/// The repair of one prefix.
struct Repair {
    id: FileId,
    /// The nodes that were given up, each with whether it has refused the run that is needed now.
    failed_sources: Vec<(NodeId, bool)>,
    unsynced_bytes: usize,
    /// The size of the next run to fetch.
    run_bytes: usize,
}

struct Fetch {
    source: Member,
    /// The length at which the run ends, and the chain hash there.
    end: (u32, u64),
    reassembly: Reassembly,
    unanswered_count: u8,
    start_us: u64,
    deadline_us: u64,
}

impl Fetch {
    fn get_round_trip_us(&self, environment: &Environment) -> u64 {
        let peer = environment.host.get_detector().get_peer(self.source.id);
        peer.map_or(0, |peer| peer.round_trip_us.min(MAX_ROUND_TRIP_US))
    }
}

/// Returns the size of the run after one of `run_bytes` that took `duration_us`. Runs grow while the round trip limits
/// the rate, and shrink if the link or the source does.
fn compute_next_run_bytes(run_bytes: usize, duration_us: u64, round_trip_us: u64) -> usize {
    match duration_us / round_trip_us.max(1) {
        ..3 => (run_bytes * 2).min(MAX_FETCHED_RUN_BYTES),
        3..6 => run_bytes,
        6.. => (run_bytes / 2).max(BULK_RUN_BYTES),
    }
}

enum Step {
    Reading(FileTask<io::Result<EntryRun>>),
    Fetching(Box<Fetch>),
    Writing(FileTask<io::Result<EntryRun>>),
    /// The repair waits for its next turn.
    Finished,
    /// The repair is over. If the prefix is still incomplete, the room's next inspection starts another.
    Stopped,
}

#[derive(Default)]
pub(super) struct PrefixRepair {
    /// The ids in `waiting` and `steps`.
    ids: BTreeSet<FileId>,
    waiting: VecDeque<Repair>,
    steps: Vec<(Repair, Step)>,
    offers: Offers,
}

impl PrefixRepair {
    pub fn add_offer(&mut self, room_id: RoomId, sender: &Member, environment: &Environment) {
        let expiry_us = environment.now_us + OFFER_LIFETIME_US;
        self.offers.entry(room_id).or_default().insert(sender.id.node_id, (*sender, expiry_us));
        self.inspect_room(room_id, environment);
    }

    pub fn remove_expired_offers(&mut self, now_us: u64) {
        self.offers.retain(|_, offers| {
            offers.retain(|_, (_, expiry_us)| now_us < *expiry_us);
            !offers.is_empty()
        });
    }

    pub fn inspect_room(&mut self, room_id: RoomId, environment: &Environment) {
        let log = environment.find_replica(room_id).map(|replica| replica.get_log());
        let log = log.filter(|log| log.get_prefix_status() != PrefixStatus::Complete);
        if let Some(id) = log.and_then(|log| FileId::from_log(room_id, log)).filter(|id| !self.ids.contains(id)) {
            self.ids.insert(id);
            self.waiting.push_back(Repair {
                id,
                failed_sources: Vec::new(),
                unsynced_bytes: 0,
                run_bytes: BULK_RUN_BYTES,
            });
        }
    }

    #[inline]
    pub fn advance(&mut self, environment: &mut Environment) {
        if self.ids.is_empty() {
            return;
        }
        for (mut repair, step) in std::mem::take(&mut self.steps) {
            match repair.advance(step, &self.offers, environment) {
                Step::Finished => self.waiting.push_back(repair),
                Step::Stopped => _ = self.ids.remove(&repair.id),
                step => self.steps.push((repair, step)),
            }
        }
        while self.steps.len() < MAX_STEP_COUNT
            && let Some(repair) = self.waiting.pop_front()
        {
            match repair.start_read(environment) {
                Some(step) => self.steps.push((repair, step)),
                None => _ = self.ids.remove(&repair.id),
            }
        }
    }

    pub fn handle_response(
        &mut self,
        room_id: RoomId,
        sender: &Member,
        end: u32,
        fragment: Option<Fragment>,
        environment: &mut Environment,
    ) {
        for (repair, step) in self.steps.iter_mut().filter(|(repair, _)| repair.id.room_id == room_id) {
            let Step::Fetching(fetch) = step else { continue };
            if (fetch.source.id.node_id, fetch.end.0) != (sender.id.node_id, end) {
                continue;
            }
            (fetch.unanswered_count, fetch.deadline_us) = (0, environment.now_us + FRAGMENT_TIMEOUT_US);
            let Some(fragment) = fragment else {
                repair.failed_sources.push((sender.id.node_id, true));
                *step = repair.start_fetch(&self.offers, environment);
                continue;
            };
            if let Some(bytes) = fetch.reassembly.add_fragment(fragment) {
                let duration_us = environment.now_us - fetch.start_us;
                repair.run_bytes =
                    compute_next_run_bytes(repair.run_bytes, duration_us, fetch.get_round_trip_us(environment));
                *step = repair.start_write(fetch.end, bytes, environment);
            }
        }
    }

    pub fn get_next_deadline_us(&self) -> Option<u64> {
        let get_deadline_us =
            |step: &Step| if let Step::Fetching(fetch) = step { Some(fetch.deadline_us) } else { None };
        self.steps.iter().filter_map(|(_, step)| get_deadline_us(step)).min()
    }
}

impl Repair {
    fn advance(&mut self, step: Step, offers: &Offers, environment: &mut Environment) -> Step {
        match step {
            _ if environment.find_log(self.id).is_none() => Step::Stopped,
            Step::Reading(mut task) => match task.take_result() {
                None => Step::Reading(task),
                Some(Ok(run)) => self.finish_step(&run, environment),
                Some(Err(_)) => self.start_fetch(offers, environment),
            },
            Step::Writing(mut task) => match task.take_result() {
                None => Step::Writing(task),
                Some(Ok(run)) => self.finish_step(&run, environment),
                Some(Err(error)) => {
                    if may_have_discarded_writes(&error) {
                        environment.report_damage(self.id, &error);
                    } else {
                        tracing::warn!(room = %self.id.room_id, %error, "cannot store fetched entries in a history file");
                        environment.counters.error_total += 1;
                    }
                    environment.host.report_prefix_step(self.id.room_id, StepOutcome::WriteFailed);
                    Step::Stopped
                }
            },
            Step::Fetching(fetch) if fetch.deadline_us <= environment.now_us => {
                let is_suspected = environment.host.get_detector().is_suspected(fetch.source.id);
                if fetch.unanswered_count < if is_suspected { 1 } else { MAX_REQUEST_COUNT } {
                    return self.send_request(fetch, environment);
                }
                self.failed_sources.push((fetch.source.id.node_id, false));
                self.run_bytes = BULK_RUN_BYTES;
                self.start_fetch(offers, environment)
            }
            step => step,
        }
    }

    /// Returns `None` if the prefix is complete or discarded.
    fn start_read(&self, environment: &mut Environment) -> Option<Step> {
        let log = environment.find_log(self.id).filter(|log| log.get_prefix_status() != PrefixStatus::Complete)?;
        let (files, end) = (environment.get_files(self.id), log.get_verified_start());
        // The page cache may hold bytes that an earlier process, or a failed sync, has not brought to the disk.
        let is_first = end.0 == log.get_tail_start();
        let cost = Cost { byte_count: BULK_RUN_BYTES, sync_count: if is_first { SYNC_COUNT } else { 0 } };
        Some(Step::Reading(environment.host.get_file_queue().submit(Priority::Background, cost, move |file_system| {
            if is_first {
                files.sync(file_system)?;
            }
            let run = files.read_blocks_before(file_system, end, BULK_RUN_BYTES)?;
            if run.get_start() == 0 && !is_first {
                files.sync(file_system)?;
            }
            Ok(run)
        })))
    }

    /// Asks the best source that has not failed. Draining nodes come first and take turns, because their drains time out
    /// without progress. Then comes a live follower, which spares the leader, and a suspected node last.
    fn start_fetch(&self, offers: &Offers, environment: &mut Environment) -> Step {
        let room_id = self.id.room_id;
        let (Some(log), Some(replica)) = (environment.find_log(self.id), environment.find_replica(room_id)) else {
            return Step::Stopped;
        };
        let (detector, end) = (environment.host.get_detector(), log.get_verified_start());
        let get_sources = || {
            let former_members = offers.get(&room_id).into_iter().flatten().map(|(_, (member, _))| member);
            let sources = replica.get_contacts().chain(former_members);
            sources.filter(|member| member.id.node_id != environment.host.get_local_id().node_id)
        };
        let source = get_sources()
            .filter(|member| self.failed_sources.iter().all(|(node_id, _)| *node_id != member.id.node_id))
            .min_by_key(|member| {
                let is_draining = detector.get_peer(member.id).is_some_and(|peer| peer.condition.is_draining);
                let rank = if is_draining {
                    end.1 ^ member.id.boot_id.0
                } else {
                    (replica.get_leader() == Some(member)).into()
                };
                (detector.is_suspected(member.id), !is_draining, rank)
            })
            .copied();
        let is_refused_by_all = get_sources().all(|member| self.failed_sources.contains(&(member.id.node_id, true)));
        if is_refused_by_all && log.is_prefix_pending() {
            tracing::error!(room = %room_id, length = end.0, "no replica has the entries just before this length");
        }
        environment.host.update_prefix(room_id, PrefixUpdate::Missing { is_refused_by_all });
        let Some(source) = source else { return Step::Stopped };
        let start_us = environment.now_us;
        let fetch =
            Fetch { source, end, reassembly: Reassembly::default(), unanswered_count: 0, start_us, deadline_us: 0 };
        self.send_request(Box::new(fetch), environment)
    }

    fn send_request(&self, mut fetch: Box<Fetch>, environment: &mut Environment) -> Step {
        let request = Request {
            end: fetch.end.0,
            end_hash: fetch.end.1,
            receipt: fetch.reassembly.get_receipt(),
            run_bytes: self.run_bytes,
        };
        HistoryMessage::Request(request).send(self.id.room_id, &fetch.source, environment.host);
        fetch.unanswered_count += 1;
        fetch.deadline_us = environment.now_us + fetch.get_round_trip_us(environment) + REQUEST_TIMEOUT_US;
        Step::Fetching(fetch)
    }

    fn start_write(&mut self, end: (u32, u64), bytes: Vec<u8>, environment: &mut Environment) -> Step {
        if environment.find_log(self.id).is_none() {
            return Step::Stopped;
        }
        environment.counters.fetched_byte_total += bytes.len() as u64;
        self.unsynced_bytes += bytes.len();
        let is_sync_due = self.unsynced_bytes >= SYNC_INTERVAL_BYTES;
        self.unsynced_bytes %= SYNC_INTERVAL_BYTES;
        let cost = Cost { byte_count: bytes.len(), sync_count: if is_sync_due { SYNC_COUNT } else { 0 } };
        let files = environment.get_files(self.id);
        Step::Writing(environment.host.get_file_queue().submit(Priority::Background, cost, move |file_system| {
            let run = EntryRun::decode(&mut Reader::new(&bytes)).map_err(io::Error::other)?;
            if (run.get_end(), run.get_end_hash()) != end || run.get_stream().is_empty() {
                return Err(io::Error::other("a peer's entries do not lead to the checkpoint's chain hash"));
            }
            files.write_run(file_system, &run, is_sync_due || run.get_start() == 0)?;
            Ok(run)
        }))
    }

    fn finish_step(&mut self, run: &EntryRun, environment: &mut Environment) -> Step {
        self.failed_sources.iter_mut().for_each(|(_, has_refused)| *has_refused = false);
        environment.host.update_prefix(self.id.room_id, PrefixUpdate::Verified(run));
        environment.host.report_prefix_step(self.id.room_id, StepOutcome::Stored { missing_count: run.get_start() });
        Step::Finished
    }
}
