//! Connects each room's [`Backend`](crate::backend::Backend) to the room API, and starts the clients of its backfills.

use framelog_cluster::ApiResponse;
use framelog_record::Role;
use framelog_scenario::Quit;

use super::{INTRUSION_DURATION_US, Population};
use crate::PopulationIo;
use crate::room::parse_token;

/// Set in the ids of the backends' requests.
pub(super) const BACKEND_REQUEST_FLAG: u64 = 1 << 31;

impl Population {
    pub(super) fn handle_backend_response(
        &mut self,
        now_us: u64,
        room_index: u32,
        request_id: u64,
        response: ApiResponse,
    ) {
        let (room, recorder) = (&mut self.rooms[room_index as usize], &mut self.context.recorder);
        let Some(backend) = &mut room.backend else { return };
        let backfill = backend.handle_response(now_us, request_id, response, |event| {
            recorder.record_backend_event(now_us, room.handle, event)
        });
        room.backfill = room.backfill.take().or(backfill);
    }

    pub(super) fn advance_backend(&mut self, room_index: u32, io: &mut impl PopulationIo) {
        let (now_us, room, recorder) = (self.now_us, &mut self.rooms[room_index as usize], &mut self.context.recorder);
        let Some(backend) = &mut room.backend else { return };
        while let request_id = self.next_request_id | BACKEND_REQUEST_FLAG
            && let Some(request) = backend
                .poll_request(now_us, request_id, |event| recorder.record_backend_event(now_us, room.handle, event))
        {
            self.next_request_id += 1;
            room.request_ids.push(request_id);
            self.request_room_indices.insert(request_id, room_index);
            io.send_api_request(request_id, request);
        }
        if let Some((seat, token)) = room.backfill.take().filter(|_| room.knockout_count.is_none()) {
            let replaced_token = room.find_token(seat).expect("a backend starts after the room's creation").clone();
            self.start_other_device(room_index, seat, Role::Backfill { seat }, &parse_token(&token), None, io);
            self.context.progress.backfill_count += 1;
            let quit = Quit { time_us: now_us + INTRUSION_DURATION_US, is_silent: true };
            self.start_other_device(room_index, seat, Role::Replaced { seat }, &replaced_token, Some(quit), io);
        }
    }
}
