//! The replicated state. Applying an entry is deterministic, and takes a time that does not grow with the number of rooms.

mod adoption;
mod audit;
mod feed;
mod keys;
mod membership;
mod namespaces;
mod paged_map;
mod queries;
mod room_ids;
mod rooms;
mod rows;
#[cfg(test)]
mod tests;

use std::ops::Range;

use framelog_protocol::{BootId, RoomId, ServerId};
use serde::{Deserialize, Serialize};

use self::audit::AuditState;
use self::feed::Feed;
use self::keys::{KeyHash, KeyRow, Keys};
use self::namespaces::Namespaces;
use self::paged_map::PagedMap;
use self::room_ids::RoomIds;
pub(crate) use self::room_ids::{BLOCK_ID_COUNT, BLOCK_LIFETIME_S, get_room_id};
pub(crate) use self::rows::Chunks;
use crate::api::{MemberInfo, MemberState, Request, RequestResult, Response, SweepStage};
use crate::ids::{DiskId, LineageId};
use crate::members::{MemberRow, MemberTable};

/// The first value of the clock, which leaves 34 years for the ages of imported results.
const FIRST_CLOCK_MS: u64 = 1000 << 30;
/// About how many expired rows of each table one entry removes.
const MAX_EXPIRED_ROW_COUNT: usize = 512;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// A request that changes the state.
    Request {
        server_id: ServerId,
        request: Request,
    },
    ReserveIds,
    RegisterMember(MemberInfo),
    /// Does nothing if the server has restarted.
    SetMemberState {
        server_id: ServerId,
        boot_id: BootId,
        state: MemberState,
    },
    ForgetDisk {
        server_id: ServerId,
        disk_id: DiskId,
    },
    AwaitMembers(Vec<MemberRow>),
}

impl Command {
    /// Changes nothing.
    pub const NONE: Self = Self::AwaitMembers(Vec::new());
}

/// The content of a log entry that is no configuration.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CommandBatch {
    /// The leader's time since its previous batch.
    pub elapsed_ms: u32,
    pub commands: Vec<Command>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Answer(RequestResult),
    /// The numbers of the ids.
    Reserved(Range<u64>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Header {
    /// The time for which the group has had a leader. It never runs fast, so nothing expires early.
    clock_ms: u64,
    lineage_id: LineageId,
    lineage_started_at_s: u32,
    ids: RoomIds,
    /// The earlier lineages, each with the end of its feed in the log that has survived.
    ancestors: Vec<(LineageId, u64)>,
    audit_state: AuditState,
    /// The end of the feed at the start of each audit. Lost commits may have had other rooms from there on.
    audit_sequences: Vec<u64>,
    /// The member table's version at the latest failure or departure.
    failure_version: u64,
    /// The lost rooms from this id on are still to be compared with the time of the latest `ExpireResults`.
    purged_lost_room_id: Option<RoomId>,
}

/// A clone is cheap, and serves as a snapshot.
#[derive(Clone, Debug, Default)]
pub(crate) struct Registry {
    header: Header,
    pub members: MemberTable,
    live_rooms: PagedMap<RoomId, Option<KeyHash>>,
    keys: Keys,
    /// In a sweep: the rooms whose keys are bound to other rooms. Afterwards: those of contested keys.
    competing_keys: PagedMap<(KeyHash, RoomId), KeyRow>,
    /// The live rooms that are [`RoomStatus::Uncommitted`](crate::RoomStatus::Uncommitted).
    uncommitted_rooms: PagedMap<RoomId, ()>,
    /// The live rooms that a sweep has adopted from one server's replica without a leader, each with that server.
    single_log_rooms: PagedMap<RoomId, ServerId>,
    feed: Feed,
    /// The time of each loss.
    lost_rooms: PagedMap<RoomId, u32>,
    /// The numbers of the closed ids that could otherwise be registered or adopted again.
    closed_numbers: PagedMap<u64, ()>,
    pub namespaces: Namespaces,
}

/// The number of rows in each table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RegistrySize {
    pub member_count: usize,
    pub live_room_count: usize,
    pub key_count: usize,
    pub ended_room_count: usize,
    pub lost_room_count: usize,
}

impl Registry {
    pub fn get_lineage_id(&self) -> LineageId {
        self.header.lineage_id
    }

    pub fn get_failure_version(&self) -> u64 {
        self.header.failure_version
    }

    pub fn get_min_ended_at_s(&self) -> u32 {
        self.feed.header.min_ended_at_s
    }

    pub fn get_size(&self) -> RegistrySize {
        RegistrySize {
            member_count: self.members.len(),
            live_room_count: self.live_rooms.len(),
            key_count: self.keys.rows.len(),
            ended_room_count: self.feed.sequences.len(),
            lost_room_count: self.lost_rooms.len(),
        }
    }

    fn get_clock_s(&self) -> u32 {
        ((FIRST_CLOCK_MS + self.header.clock_ms) / 1000) as u32
    }

    /// Returns whether further batches would remove rows, even without commands.
    pub fn has_expired_rows(&self) -> bool {
        let clock_s = self.get_clock_s();
        self.keys.has_expired_rows(clock_s)
            || self.feed.has_expired_rows(clock_s)
            || self.header.purged_lost_room_id.is_some()
    }

    /// Returns the outcome of each command.
    pub fn apply_batch(&mut self, batch: CommandBatch) -> Vec<Outcome> {
        self.header.clock_ms += u64::from(batch.elapsed_ms);
        self.remove_expired_rows();
        batch.commands.into_iter().map(|command| self.apply_command(command)).collect()
    }

    fn apply_command(&mut self, command: Command) -> Outcome {
        match command {
            Command::Request { server_id, request } => {
                return Outcome::Answer(self.apply_in_namespace(server_id, &request));
            }
            Command::ReserveIds => return Outcome::Reserved(self.header.ids.reserve_block(self.get_clock_s())),
            Command::RegisterMember(info) => self.register_member(info),
            Command::SetMemberState { server_id, boot_id, state } => self.set_member_state(server_id, boot_id, state),
            Command::ForgetDisk { server_id, disk_id } => self.forget_disk(server_id, disk_id),
            Command::AwaitMembers(rows) => self.await_members(&rows),
        }
        Outcome::Answer(Ok(Response::Done))
    }

    fn apply_request(&mut self, server_id: ServerId, request: Request) -> RequestResult {
        match request {
            _ if self.audit_report(&request) => {}
            Request::RegisterRoom { room_id, key } => return self.register_room(room_id, key.as_ref()),
            Request::EndRoom { room_id, retention } => self.report_end(room_id, retention),
            Request::DiscardRoom { room_id, retention } => self.discard_room(room_id, retention),
            Request::CloseRoomId { room_id } => return Ok(self.close_unregistered_id(room_id)),
            Request::WithdrawRoom { room_id } => return Ok(self.withdraw_room(room_id)),
            Request::MarkRoomLost { room_id, searched_status, retention_s } => {
                return Ok(Response::Room(self.mark_room_lost(room_id, searched_status, retention_s)));
            }
            Request::ReviveRoom { room_id, key } => return Ok(Response::Room(self.revive_room(room_id, key.as_ref()))),
            Request::ExpireResults { min_age_s } => self.expire_results(min_age_s),
            Request::ExpectServers(servers) => self.expect_servers(&servers),
            Request::AdoptRoom(room) => self.adopt_reported_room(server_id, room),
            Request::ConfirmServers(server_ids) => self.confirm_servers(server_id, &server_ids),
            Request::AdoptLostRoom(room) => self.adopt_lost_room(&room),
            Request::AdoptUncommittedRoom(room) => self.adopt_uncommitted_room(&room),
            Request::FinishSweep { lineage_id, .. } if lineage_id != self.get_lineage_id() => {}
            Request::FinishSweep { stage: SweepStage::Keys, .. } => self.finish_key_stage(server_id),
            Request::FinishSweep { stage: SweepStage::Results, .. } => self.finish_sweep(server_id),
            Request::BeginCreation { .. }
            | Request::GetRoom { .. }
            | Request::GetRooms { .. }
            | Request::ListRooms { .. }
            | Request::ReadFeed { .. }
            | Request::InNamespace { .. }
            | Request::Leave => unreachable!("the leader does not log {request:?}"),
        }
        Ok(Response::Done)
    }
}
