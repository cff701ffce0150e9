//! A page of the room listing: the nodes' rooms, merged by room id.

use std::collections::BTreeMap;

use framelog_protocol::RoomId;

use super::scan::{KeyedEntries, PageBuilder};
use crate::feed_cursor::RunId;
use crate::message::{Batch, Request};
use crate::room_listing::{PhaseEvidence, RoomBatchRequest};
use crate::view::View;
use crate::{ApiResponse, RoomPage, RoomPhase};

/// The entries that the nodes together are asked for, for each room of the page: twice its three copies.
const ENTRIES_PER_ROOM: usize = 6;
const MIN_BATCH_ROOM_COUNT: usize = 8;

pub(crate) struct RoomPageBuilder {
    first_request: RoomBatchRequest,
    phase: Option<RoomPhase>,
    limit: usize,
    /// The last room that each node has sent.
    received_room_ids: BTreeMap<RunId, RoomId>,
    rooms: Vec<(RoomId, Option<RoomPhase>)>,
    /// The room whose entries are being merged.
    pending_room: Option<(RoomId, PhaseEvidence)>,
    last_room_id: Option<RoomId>,
}

impl RoomPageBuilder {
    pub fn new(previous_room_id: Option<RoomId>, phase: Option<RoomPhase>, limit: usize, view: &View) -> Self {
        let max_count = (ENTRIES_PER_ROOM * limit / view.iter_alive().len().max(1)).max(MIN_BATCH_ROOM_COUNT);
        let includes_ended = phase.is_none_or(|phase| phase == RoomPhase::Ended);
        Self {
            first_request: RoomBatchRequest { previous_room_id, max_count, includes_ended },
            phase,
            limit,
            received_room_ids: BTreeMap::new(),
            rooms: Vec::new(),
            pending_room: None,
            last_room_id: previous_room_id,
        }
    }

    fn finish_pending_room(&mut self) {
        let Some((room_id, evidence)) = self.pending_room.take() else { return };
        self.last_room_id = Some(room_id);
        if !evidence.is_current || self.phase.is_none_or(|phase| phase == evidence.phase) {
            self.rooms.push((room_id, evidence.is_current.then_some(evidence.phase)));
        }
    }
}

impl PageBuilder for RoomPageBuilder {
    type Entry = (RoomId, PhaseEvidence);

    fn build_request(&mut self, run_id: RunId) -> Request {
        let previous_room_id = self.received_room_ids.get(&run_id).copied().or(self.first_request.previous_room_id);
        Request::ListRooms(RoomBatchRequest { previous_room_id, ..self.first_request })
    }

    fn accept_batch(&mut self, run_id: RunId, _sent_us: u64, batch: Batch) -> Option<KeyedEntries<Self::Entry>> {
        let Batch::Rooms(batch) = batch else { return None };
        self.received_room_ids.extend(batch.rooms.last().map(|(room_id, _)| (run_id, *room_id)));
        let entries = batch.rooms.into_iter().map(|(room_id, evidence)| (room_id.0, (room_id, evidence)));
        Some((entries.collect(), batch.has_more))
    }

    fn push_entry(&mut self, _run_id: RunId, entry: Self::Entry) -> bool {
        if self.pending_room.is_some_and(|(room_id, _)| room_id != entry.0) {
            self.finish_pending_room();
        }
        if self.rooms.len() == self.limit {
            return false;
        }
        self.pending_room = self.pending_room.max(Some(entry));
        true
    }

    fn build_response(&mut self, has_more: bool, is_exhaustive: bool) -> ApiResponse {
        self.finish_pending_room();
        let (rooms, last_room_id) = (std::mem::take(&mut self.rooms), self.last_room_id.filter(|_| has_more));
        ApiResponse::Rooms(RoomPage { rooms, last_room_id, is_complete: is_exhaustive })
    }
}
