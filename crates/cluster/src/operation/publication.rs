//! Tells the owners of a room's shard that the local node holds the room.

use framelog_protocol::RoomId;

use super::{Operation, Outcome, Round};
use crate::message::{Context, Request};
use crate::view::{Owners, View};

const TIMEOUT_US: u64 = 200_000;

pub(crate) struct Publication {
    room_id: RoomId,
    unsent: Option<(Owners, Request)>,
}

impl Publication {
    pub fn new(room_id: RoomId, owners: Owners, request: Request) -> Self {
        Self { room_id, unsent: Some((owners, request)) }
    }
}

impl Operation for Publication {
    fn poll(&mut self, round: &mut Round, context: &mut Context, _view: &View) -> Option<Outcome> {
        if let Some((owners, request)) = self.unsent.take() {
            round.broadcast_request(context, &owners, request);
        }
        let is_acknowledged = round.is_complete();
        (is_acknowledged || round.is_older_than(context, TIMEOUT_US))
            .then_some(Outcome::Published { room_id: self.room_id, is_acknowledged })
    }
}
