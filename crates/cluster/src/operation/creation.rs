//! A creation request on the node that received it: validation, forwarding to a coordinator, and the tokens.

use framelog_protocol::{Creation, Grant, LeaderPreference, MAX_METADATA_BYTES, Member, RoomSettings, SeatSet};

use super::{JOIN_TIMEOUT_US, Operation, Outcome, Round, SILENCE_TIMEOUT_US};
use crate::directory::{KEYLESS_HASH_MASK, KeyBinding};
use crate::host::list_token_addresses;
use crate::message::{Context, Reply, Request};
use crate::view::{Shard, View};
use crate::{
    ApiError, ApiResponse, CreatedRoom, FirstServerIds, MAX_IDEMPOTENCY_KEY_BYTES, SeatToken, UnavailableReason,
};

const TIMEOUT_US: u64 = 3_500_000;
/// How long the first coordinator may work, besides its round trips, before a second one is asked. The first may reach
/// the local node and no other.
const SECOND_COORDINATOR_DELAY_US: u64 = 450_000;
/// The request itself, both phases of Paxos, a search, and the creation with its commit.
const COORDINATION_ROUND_TRIP_COUNT: u64 = 6;

pub(super) fn hash_idempotency_key(key: &str) -> Result<u128, ApiError> {
    if !(1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()) {
        let message =
            format!("idempotency_key must have 1 to {MAX_IDEMPOTENCY_KEY_BYTES} bytes, but has {}", key.len());
        return Err(ApiError::InvalidRequest { field: "idempotency_key", message });
    }
    Ok(xxhash_rust::xxh3::xxh3_128(key.as_bytes()))
}

/// Returns entry 0 for a request, in a canonical form. `random_hash` stands in for a missing key.
pub(crate) fn validate_creation(
    settings: RoomSettings,
    mut seat_groups: Vec<SeatSet>,
    metadata: String,
    idempotency_key: Option<&str>,
    random_hash: u128,
) -> Result<Creation, ApiError> {
    let reject = |field, message| Err(ApiError::InvalidRequest { field, message });
    if let Err(error) = settings.validate() {
        return reject(error.field, error.to_string());
    }
    let idempotency_hash = idempotency_key.map_or(Ok(random_hash & !KEYLESS_HASH_MASK), hash_idempotency_key)?;
    if metadata.len() > MAX_METADATA_BYTES {
        let message = format!("metadata must have at most {MAX_METADATA_BYTES} bytes, but has {}", metadata.len());
        return reject("metadata", message);
    }
    let mut grouped_seats = SeatSet::EMPTY;
    for group in &seat_groups {
        if group.is_empty() {
            return reject("seat_groups", "seat_groups contains an empty group".to_owned());
        }
        for seat in group.iter() {
            if seat >= settings.seat_count {
                let message = format!("seat_groups contains seat {seat}, but seat_count is {}", settings.seat_count);
                return reject("seat_groups", message);
            }
            if grouped_seats.contains(seat) {
                return reject("seat_groups", format!("seat_groups contains seat {seat} more than once"));
            }
            grouped_seats.insert(seat);
        }
    }
    seat_groups.extend((0..settings.seat_count).filter(|&seat| !grouped_seats.contains(seat)).map(SeatSet::from_seat));
    seat_groups.sort_unstable_by_key(|group| group.iter().next());
    let (seat_groups, metadata) = (seat_groups.into_iter().collect(), metadata.into());
    Ok(Creation { settings, idempotency_hash, seat_groups, leader_preference: None, metadata })
}

pub(crate) struct CreationRequest {
    pub request_id: u64,
    pub creation: Creation,
    pub leader_preference: Option<LeaderPreference>,
}

impl CreationRequest {
    fn issue_tokens(&self, context: &Context, view: &View, binding: &KeyBinding) -> Result<ApiResponse, ApiError> {
        if binding.creation != self.creation {
            return Err(ApiError::IdempotencyConflict);
        }
        let (room_id, settings) = (binding.room_id, self.creation.settings);
        let members = view.get_entries().iter().map(|entry| &*entry.member);
        let addresses = &list_token_addresses(&binding.client_addresses, members);
        let tokens = self.creation.seat_groups.iter().map(|&seats| SeatToken {
            seats,
            token: context.host.issue_token(room_id, Grant::Player { seats, generation: 0 }, &settings, addresses),
        });
        Ok(ApiResponse::Created(CreatedRoom { room_id, settings, tokens: tokens.collect() }))
    }

    /// Asks the shard's owners one at a time, so that concurrent retries normally meet at one coordinator.
    fn ask_coordinator(&self, round: &mut Round, context: &mut Context, view: &View) -> Result<(), UnavailableReason> {
        if round.is_older_than(context, TIMEOUT_US) {
            return Err(UnavailableReason::Timeout);
        }
        let delay_us = SECOND_COORDINATOR_DELAY_US + COORDINATION_ROUND_TRIP_COUNT * context.round_trip_us;
        let is_first_overdue = round.calls.len() == 1 && round.is_older_than(context, delay_us);
        // A coordinator is silent until its own first round trip has succeeded.
        if is_first_overdue || round.is_settled(context, SILENCE_TIMEOUT_US + context.round_trip_us) {
            let owners = view.get_owners(Shard::from_idempotency_hash(self.creation.idempotency_hash));
            if owners.len() < 2 {
                let may_join = !view.is_settled && !round.is_older_than(context, JOIN_TIMEOUT_US);
                return if may_join { Ok(()) } else { Err(UnavailableReason::TooFewServers) };
            }
            let untried = owners.iter().filter(|owner| round.calls.iter().all(|call| call.target.id != owner.id));
            // A node that keeps crashing comes back with a new boot id each time.
            let has_restarted =
                |owner: &Member| round.calls.iter().any(|call| call.target.id.node_id == owner.id.node_id);
            if let Some(owner) = untried.min_by_key(|owner| (has_restarted(owner), context.host.is_suspected(owner.id)))
            {
                round.send_request(
                    context,
                    *owner,
                    Request::Coordinate(self.creation.clone(), self.leader_preference, owner.id.boot_id),
                );
            }
        }
        Ok(())
    }
}

/// A lack of capacity is the verdict of two owners. Any other refusal may be the coordinator's own fault, so it takes two.
fn find_final_refusal(round: &Round) -> Option<UnavailableReason> {
    let reasons = || {
        round
            .iter_replies()
            .filter_map(|(_, reply)| if let Reply::Refused(reason) = reply { Some(*reason) } else { None })
    };
    reasons().find(|reason| *reason == UnavailableReason::AtCapacity).or_else(|| reasons().nth(1))
}

fn name_failed_servers(view: &View, reason: UnavailableReason) -> UnavailableReason {
    let overdue_ids = view.list_overdue_servers();
    if reason != UnavailableReason::UnreachableServer || overdue_ids.is_empty() {
        return reason;
    }
    let server_ids = FirstServerIds::new(&overdue_ids);
    UnavailableReason::FailedServers { server_count: overdue_ids.len() as u16, server_ids }
}

impl Operation for CreationRequest {
    fn poll(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Option<Outcome> {
        let binding = round.iter_replies().find_map(|(_, reply)| match reply {
            Reply::Bound(binding) => Some(binding),
            _ => None,
        });
        let answer = binding.map(|binding| self.issue_tokens(context, view, binding));
        let answer = answer.or_else(|| Some(Err(name_failed_servers(view, find_final_refusal(round)?).into())));
        let result = answer.or_else(|| Some(Err(self.ask_coordinator(round, context, view).err()?.into())))?;
        Some(Outcome::Response { request_id: self.request_id, response: result.unwrap_or_else(ApiResponse::Error) })
    }
}
