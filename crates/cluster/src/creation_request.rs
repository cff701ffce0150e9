//! The validation of a creation request, and the values by which the registry recognizes its repetition.

use framelog_metadata::Key;
use framelog_protocol::{Creation, MAX_METADATA_BYTES, RoomSettings, SeatSet, ServerAddress};

use crate::{ApiError, MAX_IDEMPOTENCY_KEY_BYTES};

/// These bits are 0 in the idempotency hash of a request without a key.
const KEYLESS_HASH_MASK: u128 = (1 << 56) - 1;

pub(crate) fn hash_idempotency_key(key: &str) -> Result<u128, ApiError> {
    if !(1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()) {
        let message =
            format!("idempotency_key must have 1 to {MAX_IDEMPOTENCY_KEY_BYTES} bytes, but has {}", key.len());
        return Err(ApiError::InvalidRequest { field: "idempotency_key", message });
    }
    Ok(xxhash_rust::xxh3::xxh3_128(key.as_bytes()))
}

/// Returns `None` if the request had no idempotency key.
pub(crate) fn get_key_hash(creation: &Creation) -> Option<u128> {
    Some(creation.idempotency_hash).filter(|hash| hash & KEYLESS_HASH_MASK != 0)
}

/// Hashes what a repeated request must not change. The registry stores the value, so it is part of a stored format.
pub(crate) fn compute_request_digest(creation: &Creation) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(creation).expect("a creation is serializable"))
}

/// Returns `None` if the request had no idempotency key.
pub(crate) fn build_key(creation: &Creation, token_addresses: &[ServerAddress]) -> Option<Key> {
    let (key_hash, request_digest) = (get_key_hash(creation)?, compute_request_digest(creation));
    Some(Key { key_hash, request_digest, token_addresses: token_addresses.to_vec() })
}

/// Returns entry 0 for a request, in a canonical form. `random_hash` stands in for a missing key.
pub(crate) fn validate_creation(
    settings: RoomSettings,
    mut seat_groups: Vec<SeatSet>,
    metadata: String,
    players: Vec<Box<str>>,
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
    crate::players::validate_players(&players, settings.seat_count, metadata.len())?;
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
    Ok(Creation { seat_groups, metadata, players, ..Creation::new(settings, idempotency_hash) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_digest_of_a_request_is_that_of_earlier_builds() {
        let settings = RoomSettings::new(4, 60, 8);
        let creation =
            validate_creation(settings, vec![SeatSet(0b11)], "ranked".into(), Vec::new(), Some("match-1"), 0).unwrap();
        assert_eq!(compute_request_digest(&creation), 3530042047882616145);
    }
}
