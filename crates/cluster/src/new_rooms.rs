//! The first leader's part of a creation: it starts the log, reports the commit of entry 0, and ends a room that is
//! not going to be registered.

use std::collections::{BTreeSet, VecDeque};

use framelog_metadata::Request;
use framelog_protocol::{Creation, EndReason, RoomId, ServerAddress};
use rustc_hash::FxHashMap;

use crate::UnavailableReason;
use crate::host::{list_client_addresses, list_token_addresses};
use crate::load::get_room_cost;
use crate::message::{Caller, Context, Reply, RoomOrder};
use crate::registry::Requester;
use crate::state::State;

/// How long a first leader recognizes a repeated order. It exceeds the life of a creation request.
const ORDER_LIFETIME_US: u64 = 5_000_000;

enum Progress {
    /// Without a `caller`, the room is ended once it commits.
    Uncommitted {
        cost: u32,
        caller: Option<Caller>,
    },
    Committed {
        token_addresses: Vec<ServerAddress>,
    },
    Abandoned,
}

fn is_unclaimed(context: &Context, room_id: RoomId) -> bool {
    context.host.get_room(room_id).is_some_and(|room| !room.has_players() && !room.history.has_ended())
}

/// The orders of the last seconds.
#[derive(Default)]
pub(crate) struct NewRooms {
    rooms: FxHashMap<RoomId, Progress>,
    expiries: VecDeque<(u64, RoomId)>,
    uncommitted_cost: u32,
    /// The rooms whose ids the registry has closed, and whose ends are not committed yet.
    discarded_room_ids: BTreeSet<RoomId>,
}

impl NewRooms {
    pub fn get_uncommitted_cost(&self) -> u32 {
        self.uncommitted_cost
    }

    fn insert_room(&mut self, now_us: u64, room_id: RoomId, progress: Progress) {
        self.rooms.insert(room_id, progress);
        self.expiries.push_back((now_us + ORDER_LIFETIME_US, room_id));
    }

    pub fn remove_expired(&mut self, now_us: u64) {
        for (_, room_id) in self.expiries.drain(..self.expiries.partition_point(|(expiry_us, _)| *expiry_us <= now_us))
        {
            if let Some(Progress::Uncommitted { cost, .. }) = self.rooms.remove(&room_id) {
                self.uncommitted_cost -= cost;
            }
        }
    }

    /// Ends a room whose id the registry has closed, if the local node leads it.
    pub fn discard_room(&mut self, context: &mut Context, room_id: RoomId) {
        if is_unclaimed(context, room_id) {
            self.discarded_room_ids.insert(room_id);
            context.host.end_room(room_id, EndReason::Discarded);
        }
    }

    pub fn is_discarding(&self, room_id: RoomId) -> bool {
        self.discarded_room_ids.contains(&room_id)
    }

    pub fn abandon_room(&mut self, context: &mut Context, room_id: RoomId) {
        match self.rooms.get_mut(&room_id) {
            Some(Progress::Uncommitted { caller, .. }) => *caller = None,
            Some(Progress::Abandoned) => {}
            Some(progress) => {
                *progress = Progress::Abandoned;
                // A sweep may have given the room to a repeated request, so only the registry can allow its end.
                let request = Request::WithdrawRoom { room_id };
                context.submit_registry_request(Requester::UnregisteredRoom(room_id), request, None);
            }
            // The order may still arrive.
            None => self.insert_room(context.now_us, room_id, Progress::Abandoned),
        }
    }
}

impl State {
    /// Returns the reply, unless it is sent once entry 0 is committed.
    pub fn create_room(&mut self, context: &mut Context, caller: Caller, order: RoomOrder) -> Option<Reply> {
        let RoomOrder { room_id, creation, leader_preference, namespace, leader_boot_id, members, is_reserve_released } =
            order;
        let creation = Creation { leader_preference: leader_preference.map(Box::new), namespace, ..creation };
        // The caller tries another placement after this refusal.
        let stale_refusal = Some(Reply::Refused(UnavailableReason::Timeout));
        match self.new_rooms.rooms.get(&room_id) {
            Some(Progress::Uncommitted { .. }) => return Some(Reply::InProgress),
            Some(Progress::Committed { token_addresses }) => {
                return Some(Reply::Created { token_addresses: token_addresses.clone() });
            }
            Some(Progress::Abandoned) => return stale_refusal,
            None => {}
        }
        // An earlier boot may have started this id with other members.
        if leader_boot_id != self.local.id.boot_id
            || members.is_some_and(|members| members[0].id != self.local.id)
            || context.host.has_replica(room_id)
            || creation.settings.validate().is_err()
            || !creation.has_valid_seat_groups()
        {
            return stale_refusal;
        }
        let (cost, load) = (get_room_cost(&creation.settings), self.get_load(context.host));
        let admission_share = if is_reserve_released { 1.0 } else { self.get_admission_share(context.host) };
        if !load.can_lead(cost, admission_share) {
            // The advisers have not yet heard that this node takes no rooms, and will suggest another.
            return if load.is_accepting_rooms {
                Some(Reply::Refused(UnavailableReason::AtCapacity))
            } else {
                stale_refusal
            };
        }
        let Some(members) = members.or_else(|| self.create_planner(context.host).place_led_room(cost, room_id.0))
        else {
            return stale_refusal;
        };
        self.new_rooms.insert_room(context.now_us, room_id, Progress::Uncommitted { cost, caller: Some(caller) });
        self.new_rooms.uncommitted_cost += cost;
        self.created_room_total += 1;
        context.host.create_room(room_id, members, &creation);
        let load = self.get_load(context.host);
        self.copysets.report_load(context, load);
        None
    }

    /// Call it when the local replica has changed.
    pub fn complete_creation(&mut self, context: &mut Context, room_id: RoomId) {
        if self.new_rooms.is_discarding(room_id) && !is_unclaimed(context, room_id) {
            self.new_rooms.discarded_room_ids.remove(&room_id);
        }
        let Some(&Progress::Uncommitted { cost, caller }) = self.new_rooms.rooms.get(&room_id) else { return };
        let Some(room) = context.host.get_room(room_id) else { return };
        let mut addresses = list_client_addresses(&room.replicas, room.leader);
        addresses.truncate(3);
        let replicas = room.replicas;
        addresses.extend(self.create_planner(context.host).choose_fallback_address(room_id, &replicas));
        let token_addresses = list_token_addresses(&addresses, &replicas);
        self.new_rooms.uncommitted_cost -= cost;
        self.new_rooms.rooms.insert(room_id, Progress::Committed { token_addresses: token_addresses.clone() });
        match caller {
            Some(caller) => context.send_reply(caller, Reply::Created { token_addresses }),
            None => self.new_rooms.abandon_room(context, room_id),
        }
    }
}
