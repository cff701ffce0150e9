//! Runs a server's [`Metadata`] for all of its nodes. No I/O.

use std::sync::Arc;

use framelog_marker::DiskProof;
use framelog_metadata::{
    Batch, Config, LineageId, Metadata, Output, Request, RequestId, Status, StoredState, TICK_US, TableVersion,
};
use rustc_hash::FxHashMap;

use super::survey::SurveyBarrier;
use super::sweep::SweepBarrier;
use super::{DrainState, RegistryCall, RegistryCommand, RegistryEvent};

/// How often a status is sent in which only the counters have changed.
const COUNTER_INTERVAL_US: u64 = 1_000_000;

/// A server without a vote that cannot tell the registry of its exit for this long is later listed as lost, like one that
/// has failed. One that has had a vote during its drain tries again.
const LEAVE_TIMEOUT_US: u64 = 2_000_000;

/// What the host is to carry out after [`RegistryDriver::poll`].
#[derive(Debug, Default)]
pub struct RegistryOutput {
    /// Each with the index of its thread.
    pub events: Vec<(u16, RegistryEvent)>,
    /// For [`RegistryWal::sync_batches`](super::RegistryWal::sync_batches).
    pub batches: Vec<Batch>,
}

/// The host calls [`Self::poll`] after any other calls, and at [`Self::get_deadline_us`]. Its clock is that of the nodes.
pub struct RegistryDriver {
    metadata: Metadata,
    thread_count: u16,
    /// The thread index and the call id of each unanswered call.
    callers: FxHashMap<RequestId, (u16, u64)>,
    sweep: Option<SweepBarrier>,
    /// The events for the next poll that [`Metadata`] has not caused.
    queued_events: Vec<(u16, RegistryEvent)>,
    survey: SurveyBarrier,
    drain_states: Vec<DrainState>,
    leave_request_id: Option<RequestId>,
    /// What the nodes were last sent.
    status: Option<Arc<Status>>,
    member_version: Option<(TableVersion, usize)>,
    next_status_us: u64,
    /// The latest poll came too early for a status.
    is_status_stale: bool,
    next_counters_us: u64,
}

impl RegistryDriver {
    /// `proof` is the disk marker's for [`StoredState::describe_log`]. The boot id in `config` is that of thread 0.
    pub fn new(now_us: u64, config: Config, thread_count: u16, stored: StoredState, proof: DiskProof) -> Self {
        Self {
            metadata: Metadata::open(now_us, config, stored, proof),
            thread_count,
            callers: FxHashMap::default(),
            sweep: None,
            queued_events: Vec::new(),
            survey: SurveyBarrier::new(thread_count),
            drain_states: vec![DrainState::Needed; thread_count.into()],
            leave_request_id: None,
            status: None,
            member_version: None,
            next_status_us: 0,
            is_status_stale: false,
            next_counters_us: 0,
        }
    }

    pub fn get_status(&self) -> Status {
        self.metadata.get_status()
    }

    /// Returns the latest sweep to which this boot was asked to report. Each new member is asked once.
    pub fn get_swept_lineage_id(&self) -> Option<LineageId> {
        self.sweep.as_ref().map(|sweep| sweep.lineage_id)
    }

    pub fn handle_command(&mut self, now_us: u64, thread_index: u16, command: RegistryCommand) {
        match command {
            RegistryCommand::Call { call_id, call } => {
                let request_id = match call {
                    RegistryCall::Request { request, deadline_us } => {
                        self.metadata.submit_request(request, deadline_us)
                    }
                    RegistryCall::Forget(server_id) => self.metadata.forget_server(server_id),
                    RegistryCall::Recover { lost_server_ids, discards_logs } => {
                        self.metadata.recover_group(&lost_server_ids, discards_logs)
                    }
                };
                self.callers.insert(request_id, (thread_index, call_id));
            }
            RegistryCommand::Datagram { source, datagram } => self.metadata.handle_datagram(now_us, source, &datagram),
            RegistryCommand::SetSeeds(seeds) => self.metadata.set_seeds(seeds),
            RegistryCommand::AnswerSurvey { version, waits } => {
                if let Some(waits) = self.survey.record_answer(thread_index, version, waits) {
                    self.metadata.answer_survey(version, waits);
                }
            }
            RegistryCommand::ReportFull => {
                if self.survey.record_full_thread(thread_index) {
                    self.metadata.set_full();
                }
            }
            RegistryCommand::StartDrain => self.metadata.start_drain(),
            RegistryCommand::SetDrainState(state) => {
                self.drain_states[usize::from(thread_index)] = state;
                self.advance_drain(now_us);
            }
            RegistryCommand::FinishSweep { lineage_id, stage } => {
                let sweep = self.sweep.as_mut().filter(|sweep| sweep.lineage_id == lineage_id);
                if let Some(request) = sweep.and_then(|sweep| sweep.record_stage(thread_index, stage)) {
                    self.metadata.submit_request(request, None);
                }
            }
        }
    }

    /// All threads exit together, because thread 0 carries the group's datagrams for the others.
    fn advance_drain(&mut self, now_us: u64) {
        if self.leave_request_id.is_some() || self.drain_states.contains(&DrainState::Needed) {
            return;
        }
        if self.drain_states.contains(&DrainState::Stopping) {
            self.queued_events.extend((0..self.thread_count).map(|index| (index, RegistryEvent::MayExit)));
        } else {
            self.leave_request_id = Some(self.metadata.submit_request(Request::Leave, Some(now_us + LEAVE_TIMEOUT_US)));
        }
    }

    fn must_repeat_leave(&self) -> bool {
        let status = self.get_status();
        status.needs_leave_confirmation && !status.is_disk_forgotten
    }

    /// For a harness that restarts one thread of a server. A real server restarts as a whole.
    pub fn handle_thread_restart(&mut self, thread_index: u16) {
        self.callers.retain(|_, (index, _)| *index != thread_index);
        (self.status, self.member_version) = (None, None);
        let sweep = self.sweep.as_ref().filter(|sweep| !sweep.is_finished(thread_index));
        self.queued_events.extend(sweep.map(|sweep| (thread_index, RegistryEvent::SweepRequested(sweep.lineage_id))));
    }

    /// The batches up to `sequence` are durable, and the disk marker has recorded that.
    pub fn handle_synced(&mut self, now_us: u64, sequence: u64) {
        self.metadata.handle_synced(now_us, sequence);
    }

    pub fn get_deadline_us(&self) -> u64 {
        self.metadata.get_deadline_us().min(if self.is_status_stale { self.next_status_us + TICK_US } else { u64::MAX })
    }

    /// Appends to `output`.
    pub fn poll(&mut self, now_us: u64, output: &mut RegistryOutput) {
        let results = Vec::from_iter(self.metadata.poll(now_us));
        self.publish_state(now_us, output);
        output.events.append(&mut self.queued_events);
        for result in results {
            match result {
                Output::Send { destination, datagram } => {
                    output.events.push((0, RegistryEvent::Send { destination, datagram }))
                }
                Output::Write(batch) => output.batches.push(batch),
                Output::Response { request_id, result: Err(_) }
                    if Some(request_id) == self.leave_request_id && self.must_repeat_leave() =>
                {
                    self.leave_request_id = None;
                    self.advance_drain(now_us);
                }
                Output::Response { request_id, result } if Some(request_id) == self.leave_request_id => {
                    if let Err(error) = result {
                        tracing::warn!(%error, "the registry may list this server as lost, and not as drained");
                    }
                    // The nodes need the status that shows the confirmation.
                    self.next_status_us = 0;
                    self.publish_state(now_us, output);
                    self.broadcast_event(RegistryEvent::MayExit, output);
                }
                Output::Response { request_id, result } => {
                    if let Some((thread_index, call_id)) = self.callers.remove(&request_id) {
                        output.events.push((thread_index, RegistryEvent::Result { call_id, result }));
                    }
                }
                Output::SweepRequested(lineage_id) => {
                    self.sweep = Some(SweepBarrier::new(lineage_id, self.thread_count));
                    self.broadcast_event(RegistryEvent::SweepRequested(lineage_id), output)
                }
                Output::SurveyRequested(version) => {
                    self.broadcast_event(RegistryEvent::SurveyRequested(version), output)
                }
                Output::ResultsExpired => self.broadcast_event(RegistryEvent::ResultsExpired, output),
            }
        }
    }

    fn broadcast_event(&self, event: RegistryEvent, output: &mut RegistryOutput) {
        output.events.extend((0..self.thread_count).zip(std::iter::repeat_n(event, self.thread_count.into())));
    }

    /// Sends the nodes the member table and the status, if they have changed.
    fn publish_state(&mut self, now_us: u64, output: &mut RegistryOutput) {
        let member_version = Some(self.metadata.get_member_version());
        if std::mem::replace(&mut self.member_version, member_version) != member_version {
            self.broadcast_event(RegistryEvent::Members(self.metadata.iter_members().collect()), output);
        }
        // Until the server has joined, its nodes can reach no other.
        self.is_status_stale =
            now_us < self.next_status_us && self.status.as_ref().is_some_and(|status| status.cluster_id.is_some());
        if self.is_status_stale {
            return;
        }
        self.next_status_us = now_us + TICK_US / 2;
        let status = self.metadata.get_status();
        let is_news = self.status.as_deref().is_none_or(|previous| {
            let Status { registry_size, malformed_datagram_count, .. } = *previous;
            *previous != Status { registry_size, malformed_datagram_count, ..status.clone() }
                || *previous != status && now_us >= self.next_counters_us
        });
        if is_news {
            self.next_counters_us = now_us + COUNTER_INTERVAL_US;
            let status = self.status.insert(Arc::new(status)).clone();
            self.broadcast_event(RegistryEvent::Status(status), output);
        }
    }
}
