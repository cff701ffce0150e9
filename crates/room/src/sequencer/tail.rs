//! The leader's state after its whole log, committed or not.

use std::ops::Deref;

use arrayvec::ArrayVec;
use framelog_protocol::{Annotation, Entry, History, MAX_FRAME_INPUT_BYTES, ReportAnnotation, Supervision};
use framelog_replication::Replica;

use crate::Host;

const MAX_EVENT_TIME_ERROR_MS: u32 = 20;

/// A history that changes only together with the log. It lacks replication's own entries appended since the takeover.
#[derive(Debug)]
pub(super) struct Tail(History);

impl Tail {
    pub fn new(history: History) -> Self {
        Self(history)
    }

    /// Appends `entry` to the log and the tail. Returns `false` if the log accepts no entry now.
    #[inline]
    pub fn propose(&mut self, replica: &mut Replica, entry: Entry, host: &mut impl Host) -> bool {
        match entry {
            Entry::Frame(_) | Entry::Action { .. } | Entry::BackendCommand { .. } | Entry::Desync(_) => {}
            // The timeline's end is the earlier `Entry::Stopped`.
            Entry::Ended(_) if self.has_all_frames() => {}
            _ => self.log_event_time(replica, 0, host),
        }
        let mut payload = ArrayVec::<u8, { MAX_FRAME_INPUT_BYTES + 16 }>::new();
        entry.encode(&mut payload);
        let is_appended = self.append_payload(replica, &payload, host);
        if is_appended && !matches!(entry, Entry::Frame(_)) {
            tracing::debug!(?entry, frame_count = self.get_frame_count(), "proposed");
        }
        is_appended
    }

    /// Like [`Self::propose`].
    pub fn annotate(&mut self, replica: &mut Replica, annotation: Annotation, host: &mut impl Host) -> bool {
        if let Annotation::FrameTiming(timing) = annotation {
            // The report adds `shift_ms` to its time, which an event since the previous frame has already advanced.
            self.log_event_time(replica, timing.shift_ms, host);
        }
        let mut payload = Vec::new();
        annotation.encode(&mut payload);
        tracing::trace!(?annotation, frame_count = self.get_frame_count(), "proposing");
        self.append_payload(replica, &payload, host)
    }

    /// Like [`Self::propose`].
    pub fn annotate_supervision(
        &mut self,
        replica: &mut Replica,
        supervision: &Supervision,
        host: &mut impl Host,
    ) -> bool {
        if supervision.is_paused() != self.is_paused() || supervision.verdict.is_some() {
            self.log_event_time(replica, 0, host);
        }
        let mut payload = Vec::new();
        supervision.encode(&mut payload);
        self.append_payload(replica, &payload, host)
    }

    /// Does nothing once the log has ended.
    pub fn annotate_report(&mut self, replica: &mut Replica, annotation: &ReportAnnotation, host: &mut impl Host) {
        if !self.has_ended() {
            let mut payload = Vec::new();
            annotation.encode(&mut payload);
            self.append_payload(replica, &payload, host);
        }
    }

    /// Returns the time since the room's creation on the local wall clock, if the log has a report.
    pub fn read_report_time_ms(&self, host: &impl Host) -> Option<u32> {
        let time_ms = host.get_unix_time_ms().saturating_sub(self.get_created_unix_ms()?);
        Some(u32::try_from(time_ms).unwrap_or(u32::MAX))
    }

    /// Logs the time before an entry that the report dates, unless the log already shows it. The entry adds `shift_ms`.
    #[cold]
    fn log_event_time(&mut self, replica: &mut Replica, shift_ms: i32, host: &mut impl Host) {
        if let Some(time_ms) =
            self.read_report_time_ms(host).map(|time_ms| time_ms.saturating_add_signed(shift_ms.saturating_neg()))
            && time_ms.abs_diff(self.get_report_time_ms()) > MAX_EVENT_TIME_ERROR_MS
        {
            self.annotate_report(replica, &ReportAnnotation::Time { time_ms, samples: Vec::new() }, host);
        }
    }

    #[inline(always)]
    fn append_payload(&mut self, replica: &mut Replica, payload: &[u8], host: &mut impl Host) -> bool {
        let is_appended = replica.propose(payload, host).is_ok();
        if is_appended {
            self.0.apply(payload).expect("the sequencer proposes only entries that its history accepts");
        }
        is_appended
    }
}

impl Deref for Tail {
    type Target = History;

    #[inline]
    fn deref(&self) -> &History {
        &self.0
    }
}
