//! The binary form of a [`History`], with which a client continues without the entries before it.

use super::{History, Phase, SeatState, SeatStatus};
use crate::{Creation, DecodeError, Entry, Reader, SeatSet, SessionId, SlotKind, Writer};

impl History {
    pub fn encode(&self, writer: &mut impl Writer) {
        self.cold.creation.encode_with_suffix(&[], "", writer);
        writer.write_varint(self.length);
        writer.write_u64(self.hash);
        writer.write_varint(self.frame_count);
        writer.write_bytes(&self.inputs);
        for (seat, state) in self.seats.iter().enumerate() {
            writer.write_bytes(&[self.kinds.get(seat) as u8, state.status as u8, state.claim_count]);
            writer.write_bool(state.session_id.is_some());
            state.session_id.inspect(|session_id| writer.write_u64(session_id.0));
            writer.write_varint(state.absent_frame_count);
        }
        writer.write_varint(self.cold.superseded_sessions.len() as u64);
        for (seats, session_id) in &self.cold.superseded_sessions {
            writer.write_u16(seats.0);
            writer.write_u64(session_id.0);
        }
        // The phase and the desync are stored as the entries that set them.
        let phase_entry = match self.phase {
            Phase::Waiting => Entry::Internal,
            Phase::Running => self.stop_reason.map_or(Entry::Started, Entry::Stopped),
            Phase::Ended(end) => Entry::Ended(end),
        };
        for entry in [phase_entry, self.cold.desync.map_or(Entry::Internal, Entry::Desync)] {
            let mut payload = Vec::new();
            entry.encode(&mut payload);
            writer.write_prefixed(&payload);
        }
        self.cold.end_hash.inspect(|end_hash| writer.write_u64(*end_hash));
        self.encode_activity(writer);
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        const KINDS: [SlotKind; 4] = [SlotKind::Input, SlotKind::Late, SlotKind::Absent, SlotKind::Left];
        const STATUSES: [SeatStatus; 5] =
            [SeatStatus::Unclaimed, SeatStatus::Claimed, SeatStatus::Left, SeatStatus::Expired, SeatStatus::Kicked];
        let invalid = DecodeError::Invalid("history snapshot");

        let creation = Creation::decode(reader)?;
        let settings = creation.settings;
        let mut history = Self {
            length: reader.read_varint()?,
            hash: reader.read_u64()?,
            frame_count: Some(reader.read_varint()?).filter(|count| *count <= settings.frame_limit).ok_or(invalid)?,
            inputs: reader.read_bytes(settings.seat_count * settings.input_bytes)?.into(),
            seats: Default::default(),
            ..Self::from_creation(creation, 0)
        };
        for seat in 0..settings.seat_count {
            let [kind, status, claim_count] = reader.read_array()?;
            history.kinds.set(seat, *KINDS.get(usize::from(kind)).ok_or(invalid)?);
            history.seats.push(SeatState {
                status: *STATUSES.get(usize::from(status)).ok_or(invalid)?,
                claim_count,
                session_id: if reader.read_bool()? { Some(SessionId(reader.read_u64()?)) } else { None },
                absent_frame_count: reader.read_varint::<u32>()?.min(history.frame_count),
                ..SeatState::default()
            });
        }
        for _ in 0..reader.read_varint::<u16>()? {
            history.cold.superseded_sessions.push((SeatSet(reader.read_u16()?), SessionId(reader.read_u64()?)));
        }
        for _ in 0..2 {
            match Entry::decode(reader.read_prefixed()?)? {
                Entry::Internal => {}
                Entry::Started => history.phase = Phase::Running,
                Entry::Stopped(reason) => (history.phase, history.stop_reason) = (Phase::Running, Some(reason)),
                Entry::Ended(end) => history.phase = Phase::Ended(end),
                Entry::Desync(desync) => history.cold.desync = Some(desync),
                _ => return Err(invalid),
            }
        }
        if history.has_ended() {
            history.cold.end_hash = Some(reader.read_u64()?);
        }
        history.decode_activity(reader)?;
        Ok(history)
    }
}
