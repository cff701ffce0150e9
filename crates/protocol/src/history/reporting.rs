//! The [`MatchReport`] of a history. Clients keep none, and no snapshot has it.

use super::History;
use crate::report::ReportBuilder;
use crate::{Annotation, DecodeError, MatchReport, Reader, SeatSet, Supervision, Writer};

/// Precedes the optional returning seats in a checkpoint. No supervision starts with it.
const RETURNING_SEATS_TAG: u8 = !Annotation::SUPERVISION_HEADER[0];

impl History {
    /// Like [`Self::from_first_entry`], for a history that keeps a report.
    pub fn from_first_entry_with_report(payload: &[u8]) -> Result<Self, DecodeError> {
        let mut history = Self::from_first_entry(payload)?;
        history.cold.report = Some(Box::new(ReportBuilder::new(&history.cold.creation)));
        Ok(history)
    }

    /// Returns `None` if this history keeps no report, or if its log has none, as before version 0.3.
    pub fn build_report(&self) -> Option<MatchReport> {
        self.cold.report.as_ref()?.build_report(self.frame_count)
    }

    /// Returns `None` if [`Self::build_report`] does.
    pub fn get_created_unix_ms(&self) -> Option<u64> {
        self.cold.report.as_ref()?.get_created_unix_ms()
    }

    /// Estimates the time of the newest entry, from the creation.
    pub fn get_report_time_ms(&self) -> u32 {
        self.cold.report.as_ref().map_or(0, |builder| builder.get_time_ms(&self.cold.creation, self.frame_count))
    }

    /// Writes what [`Self::encode`] omits: the creation's players and namespace, the report, and any supervision.
    pub(crate) fn encode_report(&self, writer: &mut impl Writer) {
        let fields = (&self.cold.creation.players, &self.cold.creation.namespace, &self.cold.report);
        let mut bytes = postcard::to_stdvec(&fields).expect("a report is serializable");
        let returning_seats = self.cold.report.as_ref().map_or(SeatSet::EMPTY, |builder| builder.get_returning_seats());
        if !returning_seats.is_empty() {
            bytes.write_u8(RETURNING_SEATS_TAG);
            bytes.write_varint(returning_seats.0);
        }
        self.get_supervision().inspect(|supervision| supervision.encode(&mut bytes));
        writer.write_prefixed(&bytes);
    }

    /// Reads what [`Self::encode_report`] has written, and then a snapshot.
    pub(crate) fn decode_with_report(reader: &mut Reader) -> Result<Self, DecodeError> {
        let invalid = DecodeError::Invalid("checkpoint: its report");
        let (fields, mut suffix) = postcard::take_from_bytes(reader.read_prefixed()?).map_err(|_| invalid)?;
        let mut history = Self::decode(reader)?;
        (history.cold.creation.players, history.cold.creation.namespace, history.cold.report) = fields;
        if let Some(mut seats_reader) = suffix.strip_prefix(&[RETURNING_SEATS_TAG]).map(Reader::new) {
            history.cold.report.as_mut().ok_or(invalid)?.set_returning_seats(SeatSet(seats_reader.read_varint()?));
            suffix = seats_reader.get_remaining();
        }
        if !suffix.is_empty() {
            history.set_supervision(Supervision::decode(suffix).ok_or(invalid)?);
        }
        let seat_count = history.settings.seat_count;
        let is_valid = history.cold.report.as_ref().is_none_or(|builder| builder.get_seat_count() == seat_count);
        is_valid.then_some(history).ok_or(invalid)
    }
}
