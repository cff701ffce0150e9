//! What a replica keeps in its own WAL beside the log. It is not replicated, and so needs no leader.
//!
//! The stored form is a sequence of `u32` varints at fixed indices. Trailing zeros are omitted, and 0 means "none".

use std::array::from_fn;

use arrayvec::ArrayVec;
use framelog_protocol::{MAX_SEAT_COUNT, Reader, Writer};
use framelog_replication::{MAX_NOTES_BYTES, Replica};

use crate::Host;
use crate::checksum_handover::DifferenceSummary;

const CONTACTS_INDEX: usize = 0;
const AGREED_FRAMES_INDEX: usize = 16;
const MILESTONE_AGES_INDEX: usize = 17;
const RECORD_AGE_INDEX: usize = 19;
const DIFFERENCES_INDEX: usize = 24;
/// Earlier releases have stored further values from index 48 on.
const VALUE_COUNT: usize = DIFFERENCES_INDEX + DifferenceSummary::VALUE_COUNT;
const _: () = assert!(CONTACTS_INDEX + MAX_SEAT_COUNT <= AGREED_FRAMES_INDEX);
const _: () = assert!(5 * VALUE_COUNT <= MAX_NOTES_BYTES, "a u32 takes up to 5 bytes");

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct LocalRoomState {
    /// For each seat group, the frame count at the latest contact that the log does not show. A slow room has the
    /// time since that frame in the high bits.
    pub contact_frame_counts: [u32; MAX_SEAT_COUNT],
    /// See [`AgreedFrames`](crate::agreed_frames::AgreedFrames).
    pub agreed_frame_count: u32,
    /// Indexed by [`Milestone`](crate::ages::Milestone).
    pub milestone_ages_ms: [u32; 2],
    /// The highest age that another replica has reported for its record in the archive.
    pub record_age_s: u32,
    pub differences: Option<DifferenceSummary>,
}

impl LocalRoomState {
    pub fn load(replica: &Replica) -> Self {
        Self::decode(replica.get_notes())
    }

    /// Applies `edit` to the state of `replica`, and writes one WAL record if that has changed it.
    pub fn update(replica: &mut Replica, host: &mut impl Host, edit: impl FnOnce(&mut Self)) {
        let old_state = Self::load(replica);
        let mut state = old_state.clone();
        edit(&mut state);
        if state != old_state {
            replica.set_encoded_notes(&state.encode(), host);
        }
    }

    fn encode(&self) -> ArrayVec<u8, MAX_NOTES_BYTES> {
        let mut values = [0; VALUE_COUNT];
        let mut set_values = |index: usize, field: &[u32]| values[index..][..field.len()].copy_from_slice(field);
        set_values(CONTACTS_INDEX, &self.contact_frame_counts);
        set_values(AGREED_FRAMES_INDEX, &[self.agreed_frame_count]);
        set_values(MILESTONE_AGES_INDEX, &self.milestone_ages_ms);
        set_values(RECORD_AGE_INDEX, &[self.record_age_s]);
        self.differences.inspect(|summary| set_values(DIFFERENCES_INDEX, &summary.to_values()));
        let value_count = values.iter().rposition(|value| *value != 0).map_or(0, |index| index + 1);
        let mut bytes = ArrayVec::new();
        values[..value_count].iter().for_each(|value| bytes.write_varint(*value));
        bytes
    }

    fn decode(bytes: &[u8]) -> Self {
        let (mut reader, mut values) = (Reader::new(bytes), [0; VALUE_COUNT]);
        values.iter_mut().zip(std::iter::from_fn(|| reader.read_varint().ok())).for_each(|(value, read)| *value = read);
        Self {
            contact_frame_counts: from_fn(|index| values[CONTACTS_INDEX + index]),
            agreed_frame_count: values[AGREED_FRAMES_INDEX],
            milestone_ages_ms: from_fn(|index| values[MILESTONE_AGES_INDEX + index]),
            record_age_s: values[RECORD_AGE_INDEX],
            differences: DifferenceSummary::from_values(from_fn(|index| values[DIFFERENCES_INDEX + index])),
        }
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::SeatSet;

    use super::*;

    #[test]
    fn each_field_has_its_stored_index() {
        let is_unused = |index: &u8| (20..24).contains(index);
        let bytes = Vec::from_iter((0..64).map(|index| if is_unused(&index) { 0 } else { index + 1 }));
        let expected = LocalRoomState {
            contact_frame_counts: from_fn(|index| index as u32 + 1),
            agreed_frame_count: 17,
            milestone_ages_ms: [18, 19],
            record_age_s: 20,
            differences: Some(DifferenceSummary {
                first_frame: 24,
                differing_seats: SeatSet(26),
                tie_sides: from_fn(|index| (0, SeatSet(27 + index as u16))),
            }),
        };
        assert_eq!(LocalRoomState::decode(&bytes), expected);
        assert_eq!(expected.encode()[..], bytes[..42]);
    }

    #[test]
    fn trailing_zeros_are_omitted_and_accepted() {
        let mut state = LocalRoomState::default();
        assert!(state.encode().is_empty());
        state.contact_frame_counts[1] = 300;
        assert_eq!(state.encode()[..], [0, 0xac, 2]);
        assert_eq!(LocalRoomState::decode(&[0, 0xac, 2, 0, 0]), state);
    }
}
