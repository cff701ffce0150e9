//! Answers to other nodes' requests, in the roles of adviser, directory owner, first leader and holder.

use arrayvec::ArrayVec;
use framelog_protocol::{EndReason, RoomId};
use rand::Rng;

use crate::load::{NodeLoad, STANDARD_ROOM_COST};
use crate::lost_rooms::iter_related_ids;
use crate::message::{Caller, Context, Reply, Request};
use crate::state::State;
use crate::{NodeState, RoomInfo};

/// The time in which holders publish their rooms to a new owner, after the last change of the member list.
const PUBLICATION_DELAY_US: u64 = 500_000;

impl State {
    /// Returns the reply, unless it is sent later.
    pub fn serve_request(&mut self, context: &mut Context, caller: Caller, request: Request) -> Option<Reply> {
        Some(match request {
            Request::SuggestPlacement(cost) => {
                let salt = self.rng.next_u64();
                let placement = self.create_planner(context.host).suggest_placement(cost, salt);
                placement.map(Box::new).map_or_else(Reply::Refused, Reply::Suggested)
            }
            Request::CreateRoom(order) => return self.create_room(context, caller, *order),
            Request::AbandonRoom(room_id) => {
                self.new_rooms.abandon_room(context, room_id);
                return None;
            }
            Request::FindHolders(room_id) => self.find_holders(room_id),
            Request::DescribeRoom { room_id, should_end } => self.describe_room(context, room_id, should_end),
            Request::ReadReplay { room_id, offset } => {
                return self.read_replay_piece(context, caller, room_id, offset);
            }
            Request::ControlRoom(room_id, control) => {
                let result = context.host.control_room(room_id, &control);
                let describe_room = || Some(Box::new(RoomInfo::new(room_id, context.host.get_room(room_id)?)));
                Reply::Controlled(result.map(|frame| Some((frame?, describe_room()?))))
            }
            Request::ReadEntries { room_id, indices, delay_ms } => {
                let entries = context.host.read_visible_entries(room_id, indices, delay_ms);
                entries.map_or(Reply::UnknownRoom, |(visible_length, stream)| Reply::Entries { visible_length, stream })
            }
            Request::DescribeNode { drain_request } => {
                match drain_request {
                    // A retransmission would drain the run that an undrain has started.
                    Some((boot_id, _)) if boot_id != self.local.id.boot_id => return None,
                    Some((_, is_draining)) => self.server_link.drain_request = Some(is_draining),
                    None => {}
                }
                let server_report = self.server_link.report.clone();
                let planner = self.create_planner(context.host);
                Reply::Node {
                    capacity: crate::NodeCapacity::new(planner.local_load, planner.admission_share),
                    server_report,
                }
            }
            Request::GetLoad => {
                let planner = self.create_planner(context.host);
                let is_accepting_rooms = planner.local_load.can_lead(STANDARD_ROOM_COST, planner.admission_share);
                Reply::Load(NodeLoad { is_accepting_rooms, ..planner.local_load })
            }
            Request::DescribeRooms(kind, room_ids) => Reply::Batch(self.describe_rooms(context, kind, &room_ids)),
        })
    }

    fn find_holders(&self, room_id: RoomId) -> Reply {
        let view = self.membership.get_view();
        let record_ids = std::iter::once(room_id).chain(iter_related_ids(room_id));
        let mut listed_ids = Vec::from_iter(record_ids.flat_map(|id| self.directory.find_holders(self.now_us, id)));
        // The reply may not have space for all.
        listed_ids.sort_by_key(|node_id| view.get_entry(*node_id).is_none_or(|entry| entry.state == NodeState::Down));
        let mut node_ids = ArrayVec::new();
        for node_id in listed_ids {
            if !node_ids.contains(&node_id) && !node_ids.is_full() {
                node_ids.push(node_id);
            }
        }
        Reply::Holders {
            node_ids,
            is_settled: view.is_settled && self.now_us >= self.view_changed_us + PUBLICATION_DELAY_US,
            view_fingerprint: view.fingerprint,
            alive_node_count: view.iter_alive().len() as u32,
        }
    }

    fn describe_room(&mut self, context: &mut Context, room_id: RoomId, should_end: bool) -> Reply {
        if self.changed_rooms.remove(&room_id) {
            self.synchronize_room(context, room_id);
        }
        // A replica can outlive its result.
        if self.archive.has_expired(room_id) {
            return Reply::UnknownRoom;
        }
        // After a restart, the WAL may hold an earlier state of a room than the archive does.
        if let Some(reply) =
            self.describe_archived_room(context, room_id).or_else(|| self.describe_lost_room(context, room_id))
        {
            return reply;
        }
        let Some(room) = context.host.get_room(room_id) else {
            return if context.host.has_replica(room_id) { Reply::Unreadable } else { Reply::UnknownRoom };
        };
        let (is_current, mut info) = (room.is_current, RoomInfo::new(room_id, room));
        if should_end && !info.has_ended() && info.leader == Some(self.local.id) {
            context.host.end_room(room_id, EndReason::Requested);
        }
        info.replicas.truncate(crate::directory::MAX_HOLDER_COUNT);
        Reply::Room { info: Box::new(info), replay_size: None, is_current, has_hung_disk: false }
    }
}
