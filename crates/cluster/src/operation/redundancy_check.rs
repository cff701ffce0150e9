//! Reads the members of one batch of another node's live rooms, for a starting node that cannot rely on that node's word.

use framelog_protocol::{Member, MemberId, RoomId};

use super::{Operation, Outcome, Round};
use crate::message::{Batch, Context, Reply, Request};
use crate::room_listing::{MAX_BATCH_ROOM_COUNT, RoomBatch, RoomBatchRequest};
use crate::view::{View, count_zones};
use crate::{NodeState, RoomInfo, get_room_cost};

const REPLY_TIMEOUT_US: u64 = 500_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RedundancyStatus {
    /// The node has no further room.
    Complete,
    /// The node has further rooms, or did not answer.
    Incomplete,
    /// The room has two replicas in one zone, and none in the local one.
    MissingZone(RoomId),
    /// The room has a leader, and a voter that has stopped.
    MissingCopy(RoomId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RedundancyReport {
    pub member_id: MemberId,
    /// The rooms up to this one have passed. The next check continues after it, so that new rooms cannot prevent an end.
    pub last_room_id: Option<RoomId>,
    pub status: RedundancyStatus,
}

pub(crate) struct RedundancyCheck {
    member: Member,
    last_room_id: Option<RoomId>,
    spare_cost: u32,
    batch: Option<RoomBatch>,
}

impl RedundancyCheck {
    pub fn new(member: Member, last_room_id: Option<RoomId>, spare_cost: u32) -> Self {
        Self { member, last_room_id, spare_cost, batch: None }
    }

    fn find_defect(&self, room: &RoomInfo, local: &Member, view: &View) -> Option<RedundancyStatus> {
        let has_stopped = |voter: &Member| {
            let entry = view.get_entry(voter.id.node_id);
            entry.is_none_or(|entry| entry.member.id != voter.id || entry.state == NodeState::Down)
        };
        let is_voter = room.replicas.iter().any(|voter| voter.id == self.member.id);
        let lacks_zone = count_zones(&room.replicas) < 3
            && room.replicas.iter().all(|voter| voter.zone != local.zone)
            && get_room_cost(&room.settings) <= self.spare_cost;
        if !is_voter || room.leader.is_none() || room.has_ended() || view.alive_server_count < 3 {
            None
        } else if lacks_zone {
            Some(RedundancyStatus::MissingZone(room.room_id))
        } else {
            room.replicas.iter().any(has_stopped).then_some(RedundancyStatus::MissingCopy(room.room_id))
        }
    }

    /// Returns `None` if it has sent further requests.
    fn evaluate_replies(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Option<RedundancyStatus> {
        let Some(batch) = self.batch.take() else {
            let Some(Reply::Scanned { batch: Batch::Rooms(batch), .. }) = round.calls[0].reply.take() else {
                return Some(RedundancyStatus::Incomplete);
            };
            round.restart(context.now_us);
            for &(room_id, _) in &batch.rooms {
                round.send_request(context, self.member, Request::DescribeRoom { room_id, should_end: false });
            }
            self.batch = Some(batch);
            return round.calls.is_empty().then_some(RedundancyStatus::Complete);
        };
        for (call, (room_id, _)) in round.calls.iter().zip(batch.rooms) {
            let defect = match &call.reply {
                None => Some(RedundancyStatus::Incomplete),
                Some(Reply::Room { info, .. }) => self.find_defect(info, &context.local, view),
                Some(_) => None,
            };
            if defect.is_some() {
                return defect;
            }
            self.last_room_id = Some(room_id);
        }
        Some(if batch.has_more { RedundancyStatus::Incomplete } else { RedundancyStatus::Complete })
    }
}

impl Operation for RedundancyCheck {
    fn poll(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Option<Outcome> {
        if round.calls.is_empty() {
            let (previous_room_id, max_count) = (self.last_room_id, MAX_BATCH_ROOM_COUNT);
            let request = RoomBatchRequest { previous_room_id, max_count, includes_ended: false };
            round.send_request(context, self.member, Request::ListRooms(request));
        }
        if !round.is_settled(context, REPLY_TIMEOUT_US) {
            return None;
        }
        let status = self.evaluate_replies(round, context, view)?;
        let (member_id, last_room_id) = (self.member.id, self.last_room_id);
        Some(Outcome::RedundancyChecked(RedundancyReport { member_id, last_room_id, status }))
    }
}
