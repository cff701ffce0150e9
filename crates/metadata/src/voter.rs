//! A server's log, if it has one: when it is obtained, checkpointed, replaced and deleted.

use framelog_protocol::ServerId;

use crate::checkpoint::{LocalCheckpoint, OpenCheckpoint, has_write_capacity};
use crate::context::Context;
use crate::ids::{Epoch, Position, RunId};
use crate::log::{ElectionState, Entries, Snapshot, StoredLog};
use crate::message::{Chunk, RaftMessage, VoterStatus};
use crate::replica::Replica;
use crate::storage::Record;
use crate::transfer::{Download, Uploads};

/// The one checkpoint that is being written.
enum Task {
    /// Of the replica's own state, so that older batches can go.
    Compaction(LocalCheckpoint),
    /// Of the first state of an epoch.
    EpochStart(LocalCheckpoint, Box<Snapshot>),
    Download(Box<Download>),
}

#[derive(Default)]
pub(crate) struct Voter {
    pub replica: Option<Replica>,
    task: Option<Task>,
    uploads: Uploads,
}

impl Voter {
    pub fn get_status(&self, context: &Context, is_promise: bool) -> VoterStatus {
        let identity = context.get_identity();
        VoterStatus {
            peer: context.get_peer(),
            is_outdated: identity.is_outdated,
            promise: identity.promise,
            view: identity.view.clone(),
            position: self.replica.as_ref().map(Replica::get_last_position),
            is_promise,
        }
    }

    /// Returns whether a snapshot is about to replace the log.
    pub fn is_installing(&self) -> bool {
        matches!(self.task, Some(Task::EpochStart(..) | Task::Download(_)))
    }

    /// Returns whether an audit has found a room that the applied state lacks.
    pub fn has_lost_commits(&self) -> bool {
        self.replica.as_ref().is_some_and(|replica| replica.state.registry.has_lost_commits())
    }

    pub fn has_task(&self) -> bool {
        self.task.is_some()
    }

    pub fn has_immediate_work(&self, context: &Context) -> bool {
        matches!(self.task, Some(Task::EpochStart(..))) && has_write_capacity(context)
    }

    fn get_epoch(&self) -> Option<Epoch> {
        self.replica.as_ref().map(|replica| replica.get_applied_position().epoch)
    }

    pub fn handle_raft_message(&mut self, context: &mut Context, sender_id: ServerId, message: RaftMessage) {
        if message.receiver_run_id != context.get_identity().run_id {
            return;
        }
        match &mut self.replica {
            Some(replica) if replica.get_applied_position().epoch == message.epoch => {
                replica.handle_message(context, sender_id, message);
            }
            _ => self.handle_offer(context, sender_id, Position { epoch: message.epoch, ..Position::default() }),
        }
    }

    pub fn handle_offer(&mut self, context: &mut Context, sender_id: ServerId, position: Position) {
        if self.needs_snapshot(context, position) && !self.is_installing() {
            self.task = Some(Task::Download(Box::new(Download::start(context, sender_id))));
        }
    }

    /// A log that has the snapshot's last entry stays, because its later entries may be acknowledged.
    fn needs_snapshot(&mut self, context: &mut Context, position: Position) -> bool {
        position.epoch >= context.get_identity().promise
            && self.replica.as_mut().is_none_or(|replica| !replica.observe_commit(context, position))
    }

    pub fn handle_chunk_request(&mut self, context: &mut Context, sender_id: ServerId, request: (u64, u32, &[u32])) {
        if let Some(replica) = &self.replica {
            self.uploads.handle_request(context, &replica.state, sender_id, request);
        }
    }

    pub fn handle_chunk(&mut self, context: &mut Context, chunk: Chunk) {
        let Some(Task::Download(download)) = &mut self.task else { return };
        match download.handle_chunk(context, chunk) {
            Ok(None) => {}
            Ok(Some((snapshot, checkpoint))) => self.install_snapshot(context, snapshot, checkpoint),
            Err(error) => {
                tracing::warn!(%error, "a snapshot of the registry cannot be decoded");
                self.task = None;
            }
        }
    }

    /// Makes `snapshot` the log, once it is written.
    pub fn start_epoch(&mut self, context: &mut Context, snapshot: Snapshot) {
        self.task = Some(Task::EpochStart(LocalCheckpoint::start(context, &snapshot), Box::new(snapshot)));
        self.write_checkpoint(context, false);
    }

    fn install_snapshot(&mut self, context: &mut Context, snapshot: Snapshot, checkpoint: OpenCheckpoint) {
        self.task = None;
        let position = snapshot.header.position;
        if snapshot.header.view.overlooks(context.get_view()) || !self.needs_snapshot(context, position) {
            return;
        }
        let previous =
            self.replica.as_ref().filter(|_| self.get_epoch() == Some(position.epoch)).map(Replica::get_election_state);
        let previous = previous.filter(|previous| previous.term >= position.term);
        let (term, vote) =
            previous.map_or((position.term, raft::INVALID_ID), |previous| (previous.term, previous.vote));
        let election_state = ElectionState { term, vote, commit_index: position.index };
        checkpoint.finish(context, true);
        context.writer.write_record(&Record::ElectionState(election_state));
        context.update_identity(|identity| identity.promise = position.epoch);
        let entries = Entries { first_index: position.index + 1, ..Entries::default() };
        self.replica = Some(Replica::new(context, StoredLog { snapshot, election_state, entries }));
    }

    /// Deleting the log ends the run, because it forgets votes and acknowledgements.
    pub fn delete_log(&mut self, context: &mut Context) {
        *self = Self::default();
        let run_id = RunId::draw(&mut context.random);
        context.update_identity(|identity| identity.run_id = run_id);
        Self::write_empty_checkpoint(context);
    }

    fn write_empty_checkpoint(context: &mut Context) {
        context.writer.write_record(&Record::DeleteLog);
        let start_sequence = context.write_base_records();
        context.writer.release_batches(start_sequence, 0);
    }

    /// Follows the latest view, which may come from any server.
    pub fn follow_view(&mut self, context: &mut Context) {
        let Some(replica) = &mut self.replica else { return };
        if context.get_view().is_later_than(replica.get_view()) {
            // The removed voters may be gone before the others have learnt that their removal is committed.
            replica.observe_commit(context, context.get_view().position);
        }
        let (view, peer) = (context.get_view(), context.get_peer());
        // A recovery may have made the log, and its configuration, later than any committed one.
        let is_superseded = !replica.get_view().is_later_than(view);
        let is_void = if is_superseded {
            !view.configuration.has_peer_on(peer.server_id)
        } else {
            replica.get_view().overlooks(view)
        };
        if is_void {
            self.delete_log(context);
        } else if context.get_identity().is_outdated && replica.get_configuration().voters.contains(&peer) {
            context.update_identity(|identity| identity.is_outdated = false);
        }
    }

    pub fn run_tick(&mut self, context: &mut Context) {
        self.uploads.remove_idle_uploads(context.now_us);
        if let Some(replica) = &mut self.replica {
            replica.run_tick(context);
        }
        let stored_bytes = context.writer.stored_bytes;
        if self.task.is_none()
            && stored_bytes.later_bytes > context.config.min_log_bytes.max(stored_bytes.checkpoint_bytes)
        {
            let Some(replica) = &self.replica else { return Self::write_empty_checkpoint(context) };
            self.task = Some(Task::Compaction(LocalCheckpoint::start(context, &replica.state)));
            context.writer.write_record(&Record::ElectionState(replica.get_election_state()));
            context.writer.write_record(&Record::Entries(replica.copy_unapplied_entries()));
        }
    }

    /// A compaction advances only with a tick. A snapshot for which the group waits is written as fast as the disk allows.
    pub fn write_checkpoint(&mut self, context: &mut Context, has_ticked: bool) {
        match self.task.take() {
            Some(Task::Compaction(mut local)) if has_ticked => match local.write_step(context) {
                true => local.checkpoint.finish(context, false),
                false => self.task = Some(Task::Compaction(local)),
            },
            Some(Task::EpochStart(mut local, snapshot)) => match local.write_step(context) {
                true => self.install_snapshot(context, *snapshot, local.checkpoint),
                false => self.task = Some(Task::EpochStart(local, snapshot)),
            },
            Some(Task::Download(download)) if download.has_timed_out(context) => {}
            Some(Task::Download(mut download)) => {
                download.request_chunks(context);
                self.task = Some(Task::Download(download));
            }
            task => self.task = task,
        }
    }
}
