//! The interface that a server drives.

use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};

use framelog_marker::DiskProof;
use framelog_protocol::ServerId;

use crate::api::{MemberInfo, MemberState, Request, RequestError, RequestId, Waits};
use crate::context::Context;
use crate::host::{Config, Output, Seeds, Status};
use crate::members::TableVersion;
use crate::operation::Operation;
use crate::recovery::{Mandate, Recovery};
use crate::replica::Replica;
use crate::roles::Roles;
use crate::storage::StoredState;

/// One server's part in the group. Every server has one, whether it votes or not.
///
/// The host calls [`Self::poll`] after any other call that takes `&mut self`, once for many of them if it can, and at
/// [`Self::get_deadline_us`]. All times are microseconds of one monotonic clock.
pub struct Metadata {
    context: Context,
    roles: Roles,
    request_count: u64,
    panic_count: u64,
    malformed_datagram_count: u64,
}

impl Metadata {
    /// `proof` is the disk marker's for [`StoredState::describe_log`].
    pub fn open(now_us: u64, config: Config, mut stored: StoredState, proof: DiskProof) -> Self {
        let log = stored.take_log();
        let context = Context::new(now_us, config, stored, proof);
        let mut metadata =
            Self { context, roles: Roles::default(), request_count: 0, panic_count: 0, malformed_datagram_count: 0 };
        metadata
            .run_contained(now_us, |context, roles| roles.voter.replica = log.map(|log| Replica::new(context, log)));
        metadata
    }

    /// A panic must not end the server's matches. The log may be its cause, so the server goes on as one whose disk has lost it.
    fn run_contained(&mut self, now_us: u64, action: impl FnOnce(&mut Context, &mut Roles)) {
        let (context, roles) = (&mut self.context, &mut self.roles);
        context.advance_clock(now_us);
        if catch_unwind(AssertUnwindSafe(|| action(context, roles))).is_err() {
            tracing::error!("the registry has panicked; this server deletes its log and gets it again");
            self.panic_count += 1;
            (roles.leader, roles.recovery) = (None, Recovery::default());
            context.update_identity(|identity| identity.is_outdated = true);
            roles.voter.delete_log(context);
        }
    }

    /// Nothing is founded or joined before the first call. Call it again whenever the names resolve differently.
    pub fn set_seeds(&mut self, seeds: Seeds) {
        self.roles.founding.set_seeds(seeds);
    }

    pub fn handle_datagram(&mut self, now_us: u64, source: SocketAddr, datagram: &[u8]) {
        match self.context.codec.decode_datagram(datagram) {
            Ok(Some((sender, message))) => {
                self.run_contained(now_us, |context, roles| {
                    roles.handle_message(context, Some(source), sender, message)
                });
            }
            Ok(None) => {}
            Err(_) => self.malformed_datagram_count += 1,
        }
    }

    /// The batches up to `sequence` are durable, and the disk marker has recorded that.
    pub fn handle_synced(&mut self, now_us: u64, sequence: u64) {
        self.run_contained(now_us, |context, roles| {
            context.handle_synced(sequence);
            roles.voter.replica.iter_mut().for_each(|replica| replica.process_ready(context));
        });
    }

    pub fn poll(&mut self, now_us: u64) -> impl Iterator<Item = Output> + '_ {
        self.run_contained(now_us, |context, roles| {
            for message in std::mem::take(&mut context.local_messages) {
                roles.handle_message(context, None, context.get_sender(), message);
            }
            roles.poll(context);
        });
        let batch = self.context.writer.take_batch(self.context.now_us);
        batch.map(Output::Write).into_iter().chain(self.context.outputs.drain(..))
    }

    /// Valid after [`Self::poll`]. For a voter it is at most [`crate::TICK_US`] later.
    pub fn get_deadline_us(&self) -> u64 {
        let (context, roles) = (&self.context, &self.roles);
        let batch_us = roles.leader.as_ref().and_then(|leader| leader.get_deadline_us());
        let has_work = !context.local_messages.is_empty() || roles.voter.has_immediate_work(context);
        let deadline_us =
            if has_work { 0 } else { roles.get_tick_deadline_us(context).min(batch_us.unwrap_or(u64::MAX)) };
        context.host_now_us + deadline_us.saturating_sub(context.now_us)
    }

    fn allocate_request_id(&mut self) -> RequestId {
        self.request_count += 1;
        RequestId(self.request_count)
    }

    /// Repeats `request` through any change of leader. Without a deadline it goes on until it is answered, behind all others.
    pub fn submit_request(&mut self, request: Request, deadline_us: Option<u64>) -> RequestId {
        let request_id = self.allocate_request_id();
        match request.check_limits() {
            Ok(()) => self.roles.client.requests.add_request(request_id, request, deadline_us),
            Err(error) => self.context.outputs.push(Output::Response { request_id, result: Err(error) }),
        }
        request_id
    }

    /// Declares the server's disk destroyed. It is refused if a reachable server hears it within 2 s, and is otherwise answered with
    /// [`crate::Response::Forgotten`]. A group that lacked only that server's answer then recovers by itself.
    pub fn forget_server(&mut self, server_id: ServerId) -> RequestId {
        self.start_operation(&[server_id], Mandate::None)
    }

    /// Forgets `lost_server_ids`, and is answered with [`crate::Response::Done`] once the group has a leader. A server without a
    /// cluster has the other seeds found one. With `discards_logs` the registry is rebuilt from the rooms alone.
    pub fn recover_group(&mut self, lost_server_ids: &[ServerId], discards_logs: bool) -> RequestId {
        self.start_operation(lost_server_ids, if discards_logs { Mandate::DiscardLogs } else { Mandate::Recover })
    }

    fn start_operation(&mut self, server_ids: &[ServerId], mandate: Mandate) -> RequestId {
        let request_id = self.allocate_request_id();
        if self.roles.operation.is_some() {
            self.context.outputs.push(Output::Response { request_id, result: Err(RequestError::OperationInProgress) });
        } else {
            self.roles.operation = Some(Operation::new(&self.context, request_id, server_ids, mandate));
        }
        request_id
    }

    /// `version` is that of the [`Output::SurveyRequested`] at which the host began to look at its rooms.
    pub fn answer_survey(&mut self, version: TableVersion, waits: Waits) {
        self.roles.client.answer_survey(version, waits);
    }

    /// The rooms that lack this server's zone do not fit here, so [`Waits::zones`] no longer holds it back.
    pub fn set_full(&mut self) {
        self.roles.client.is_full = true;
    }

    /// Moves the leadership and the vote away. See [`Status::is_vote_released`].
    pub fn start_drain(&mut self) {
        self.roles.client.is_draining = true;
    }

    /// Iterates over this server's copy of the member table, which it has even while the group is down.
    pub fn iter_members(&self) -> impl Iterator<Item = MemberInfo> {
        let identity = self.context.get_identity();
        self.context.members.iter_rows().map(|row| match identity.is_forgotten(row.info.server_id, row.info.disk_id) {
            true => MemberInfo { state: MemberState::Forgotten, ..row.info },
            false => row.info,
        })
    }

    /// Changes whenever [`Self::iter_members`] does.
    pub fn get_member_version(&self) -> (TableVersion, usize) {
        (self.context.members.get_version(), self.context.get_identity().forgotten_disks.len())
    }

    pub fn get_status(&self) -> Status {
        let (context, roles) = (&self.context, &self.roles);
        let voter_ids = context.get_view().configuration.iter_voters().map(|voter| voter.server_id);
        Status {
            cluster_id: context.get_identity().get_cluster_id(),
            disk_id: context.get_identity().disk_id,
            leader_id: roles.client.find_leader(context).map(|leader| leader.server_id),
            voter_ids: std::collections::BTreeSet::from_iter(voter_ids).into_iter().collect(),
            has_majority_zone: context.get_view().configuration.has_majority_zone(),
            epoch_number: context.get_view().position.epoch.number,
            lineage_id: context.get_identity().get_lineage_id(),
            is_ready: context.is_ready,
            readiness_obstacle: roles.client.readiness_obstacle.clone(),
            is_vote_released: roles.client.is_vote_released(context),
            needs_leave_confirmation: roles.client.needs_leave_confirmation(context),
            is_disk_forgotten: context.is_own_disk_forgotten(),
            registry_size: roles.voter.replica.as_ref().map(|replica| replica.state.registry.get_size()),
            panic_count: self.panic_count,
            malformed_datagram_count: self.malformed_datagram_count,
        }
    }
}
