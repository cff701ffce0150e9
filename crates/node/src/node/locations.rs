//! What to tell clients that ask for a room of which this node has no replica.

mod forwarding;

use framelog_cluster::{Cluster, RoomLocation};
use framelog_protocol::{AddressList, HelloReply, Refusal, RoomId};
use rustc_hash::FxHashMap;

use self::forwarding::PendingHellos;

const LOCATION_LIFETIME_US: u64 = 2_000_000;
/// How long an unsuccessful search is remembered after the latest hello. It bridges the relaunch of an app.
const SEARCH_LIFETIME_US: u64 = 120_000_000;
/// The limit of each map.
const MAX_ROOM_COUNT: usize = 8192;

#[derive(Debug)]
struct Search {
    /// Counted in maintenance cycles, so that a stall or a clock jump adds nothing.
    duration_s: u32,
    expiry_us: u64,
}

#[derive(Debug, Default)]
pub(super) struct RoomLocations {
    /// The reply for each located room, with its expiry. A client's retry finds it here.
    replies: FxHashMap<RoomId, (HelloReply, u64)>,
    searches: FxHashMap<RoomId, Search>,
    pub pending_hellos: PendingHellos,
}

impl RoomLocations {
    /// Returns the reply to a hello, and starts a search unless the room was located recently.
    pub fn reply_or_start_search(&mut self, now_us: u64, room_id: RoomId, cluster: &mut Cluster) -> HelloReply {
        if let Some((reply, _)) = self.replies.get(&room_id) {
            return reply.clone();
        }
        cluster.locate_room(room_id);
        let duration_s = self.searches.remove(&room_id).map_or(0, |search| search.duration_s);
        if self.searches.len() < MAX_ROOM_COUNT {
            self.searches.insert(room_id, Search { duration_s, expiry_us: now_us + SEARCH_LIFETIME_US });
        }
        match duration_s.saturating_sub(1) {
            0 => HelloReply::Redirect(AddressList::default()),
            unavailable_s => HelloReply::NotFound { unavailable_s },
        }
    }

    #[inline]
    pub fn collect(&mut self, now_us: u64, cluster: &mut Cluster) {
        while let Some((room_id, location)) = cluster.poll_room_location() {
            let reply = match location {
                RoomLocation::Nodes(addresses) => HelloReply::Redirect(addresses.into_iter().collect()),
                RoomLocation::Archived => HelloReply::Refused(Refusal::RoomEnded),
                RoomLocation::Lost => HelloReply::Refused(Refusal::RoomLost),
            };
            self.searches.remove(&room_id);
            if self.replies.len() < MAX_ROOM_COUNT {
                self.replies.insert(room_id, (reply, now_us + LOCATION_LIFETIME_US));
            }
        }
    }

    /// Call it once a second.
    pub fn finish_cycle(&mut self, now_us: u64) {
        self.replies.retain(|_, (_, expiry_us)| now_us < *expiry_us);
        self.searches.retain(|_, search| now_us < search.expiry_us);
        self.searches.values_mut().for_each(|search| search.duration_s += 1);
    }
}
