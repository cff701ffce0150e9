//! A node's end of the channel to its server's [`RegistryDriver`](super::RegistryDriver).

use std::net::SocketAddr;
use std::sync::Arc;

use framelog_metadata::{
    Destination, LineageId, MemberInfo, Request, RequestResult, Seeds, Status, SweepStage, TableVersion, Waits,
};
use framelog_protocol::{RoomId, ServerId};
use rustc_hash::FxHashMap;

use super::survey::Survey;
use crate::message::Context;

/// While this many commands wait for the driver, further datagrams are dropped.
const MAX_QUEUED_COUNT: usize = 8192;

/// A command that gets exactly one [`RegistryEvent::Result`].
#[derive(Clone, Debug)]
pub enum RegistryCall {
    /// Without `deadline_us` it is repeated until it is answered, behind all others.
    Request {
        request: Request,
        deadline_us: Option<u64>,
    },
    Forget(ServerId),
    Recover {
        lost_server_ids: Vec<ServerId>,
        discards_logs: bool,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DrainState {
    #[default]
    Needed,
    /// Servers that stay have all that the node held.
    HandedOver,
    /// The node exits without that.
    Stopping,
}

/// From a node to the driver.
#[derive(Clone, Debug)]
pub enum RegistryCommand {
    Call {
        call_id: u64,
        call: RegistryCall,
    },
    Datagram {
        source: SocketAddr,
        datagram: Vec<u8>,
    },
    SetSeeds(Seeds),
    AnswerSurvey {
        version: TableVersion,
        waits: Waits,
    },
    ReportFull,
    StartDrain,
    SetDrainState(DrainState),
    /// The registry has answered all of this node's requests of `stage`.
    FinishSweep {
        lineage_id: LineageId,
        stage: SweepStage,
    },
}

/// From the driver to a node.
#[derive(Clone, Debug)]
pub enum RegistryEvent {
    Result {
        call_id: u64,
        result: RequestResult,
    },
    /// Only thread 0 gets it. Every thread gets the variants below.
    Send {
        destination: Destination,
        datagram: Vec<u8>,
    },
    Status(Arc<Status>),
    /// The server's copy of the member table, ordered by id.
    Members(Arc<[MemberInfo]>),
    SurveyRequested(TableVersion),
    /// No thread is needed any more, and the registry has listed the server as left, if it could.
    MayExit,
    SweepRequested(LineageId),
    ResultsExpired,
}

/// The receiver of a call's result.
#[derive(Clone, Debug)]
pub(crate) enum Requester {
    Operation(u64),
    /// Nothing depends on the result.
    None,
    ResultCheck,
    Loss(RoomId),
    /// With the sweep that awaits the result, if one does.
    Sweep(Option<LineageId>),
    ClosedRoom(RoomId),
    UnregisteredRoom(RoomId),
}

#[derive(Default)]
pub(crate) struct RegistryLink {
    commands: Vec<RegistryCommand>,
    requesters: FxHashMap<u64, Requester>,
    call_count: u64,
    pub(super) status: Option<Arc<Status>>,
    pub(super) members: Arc<[MemberInfo]>,
    pub members_changed_us: u64,
    pub(super) survey: Survey,
    drain_state: DrainState,
    pub may_exit: bool,
}

#[allow(dead_code)]
impl RegistryLink {
    pub fn send_command(&mut self, command: RegistryCommand) {
        if self.commands.len() < MAX_QUEUED_COUNT || !matches!(command, RegistryCommand::Datagram { .. }) {
            self.commands.push(command);
        }
    }

    pub fn set_drain_state(&mut self, state: DrainState) {
        if std::mem::replace(&mut self.drain_state, state) != state {
            self.send_command(RegistryCommand::SetDrainState(state));
        }
    }

    pub fn take_commands(&mut self) -> Vec<RegistryCommand> {
        std::mem::take(&mut self.commands)
    }

    pub(super) fn take_requester(&mut self, call_id: u64) -> Option<Requester> {
        self.requesters.remove(&call_id)
    }

    /// Returns `None` until the driver has started. Its counters are up to a second old.
    pub fn get_status(&self) -> Option<&Status> {
        self.status.as_deref()
    }

    /// Iterates over the server's copy of the member table, which it has even while the group is down.
    pub fn iter_members(&self) -> impl Iterator<Item = &MemberInfo> + Clone {
        self.members.iter()
    }

    pub fn get_member(&self, server_id: ServerId) -> Option<&MemberInfo> {
        Some(&self.members[self.members.binary_search_by_key(&server_id, |member| member.server_id).ok()?])
    }
}

#[allow(dead_code)]
impl Context<'_> {
    /// Returns the call's id. `State::handle_registry_result` gets the result.
    pub fn submit_registry_call(&mut self, requester: Requester, call: RegistryCall) -> u64 {
        let link = &mut self.outbox.registry;
        link.call_count += 1;
        link.requesters.insert(link.call_count, requester);
        link.send_command(RegistryCommand::Call { call_id: link.call_count, call });
        link.call_count
    }

    pub fn submit_registry_request(&mut self, requester: Requester, request: Request, deadline_us: Option<u64>) -> u64 {
        self.submit_registry_call(requester, RegistryCall::Request { request, deadline_us })
    }
}
