//! Translates a session's traffic into record events.

use std::net::SocketAddr;

use framelog_client::{FrameInputs, Observer};
use framelog_protocol::Upstream;
use framelog_record::{ClientEvent, ClientHandle, Recorder};

use crate::presses::{PressChecker, has_press_bit};
use crate::tampering::Tampering;

/// The recorder, bound to one client and one instant.
pub(crate) struct ClientLog<'a> {
    pub recorder: &'a mut Recorder,
    pub handle: ClientHandle,
    pub now_us: u64,
}

impl ClientLog<'_> {
    #[inline(always)] // See `Recorder::record`.
    pub fn record(&mut self, event: ClientEvent) {
        if tracing::enabled!(tracing::Level::DEBUG) {
            self.trace_event(event);
        }
        self.recorder.record(self.now_us, self.handle, event);
    }

    #[cold]
    fn trace_event(&self, event: ClientEvent) {
        use ClientEvent::*;
        match event {
            InputSampled { .. }
            | FrameSimulated { .. }
            | EntryReceived { .. }
            | FrameReceived { .. }
            | FrameDelivered { .. }
            | StateHashed { .. }
            | PacketSent { .. }
            | PacketReceived { .. } => tracing::trace!("{:?} {event:?}", self.handle),
            _ => tracing::debug!("{:?} {event:?}", self.handle),
        }
    }
}

pub(crate) struct SessionObserver<'a, 'b> {
    pub log: &'a mut ClientLog<'b>,
    pub tampering: Option<&'a mut Tampering>,
    /// With the time on the client's clock.
    pub press_checker: Option<(&'a mut PressChecker, u64)>,
    pub has_sampled_input: bool,
    pub has_restored_snapshot: bool,
}

impl<'a, 'b> SessionObserver<'a, 'b> {
    pub fn new(log: &'a mut ClientLog<'b>, tampering: Option<&'a mut Tampering>) -> Self {
        Self { log, tampering, press_checker: None, has_sampled_input: false, has_restored_snapshot: false }
    }
}

impl Observer for SessionObserver<'_, '_> {
    #[inline]
    fn on_input_sampled(&mut self, frame: u32, _seat: usize, input: &[u8]) {
        self.has_sampled_input = true;
        if let Some((checker, local_us)) = &mut self.press_checker {
            checker.check_sampled_input(*local_us, frame, has_press_bit(input));
        }
        self.log.record(ClientEvent::InputSampled { frame, bytes: input });
    }

    #[inline]
    fn on_frame_received(&mut self, source: SocketAddr, frame: u32, inputs: FrameInputs<'_>) {
        self.log.record(ClientEvent::FrameReceived { frame, inputs: convert_inputs(inputs), source });
    }

    #[inline]
    fn on_entry_received(&mut self, _source: SocketAddr, index: u32, payload: &[u8]) {
        self.log.record(ClientEvent::EntryReceived { index, payload });
    }

    fn on_snapshot_restored(&mut self, frame: u32) {
        self.has_restored_snapshot = true;
        self.log.record(ClientEvent::SnapshotRestored { next_frame: frame });
    }

    fn on_gap_detected(&mut self, _source: SocketAddr, length: u32) {
        self.log.record(ClientEvent::GapDetected { length });
    }

    #[inline]
    fn encode_upstream(&mut self, upstream: &Upstream<'_>, buffer: &mut Vec<u8>) {
        match &mut self.tampering {
            Some(tampering) => tampering.encode_upstream(*upstream, buffer, self.log),
            None => upstream.encode(buffer),
        }
    }

    #[inline]
    fn choose_message_size(&mut self, byte_count: usize) -> usize {
        self.tampering.as_mut().map_or(byte_count, |tampering| tampering.choose_message_size(byte_count))
    }
}

#[inline]
pub(crate) fn convert_inputs(inputs: FrameInputs<'_>) -> framelog_record::FrameInputs<'_> {
    let missed = inputs.get_missed_seats();
    framelog_record::FrameInputs {
        bytes: inputs.get_bytes(),
        late_mask: missed.late.0,
        absent_mask: missed.absent.0,
        left_mask: missed.left.0,
    }
}
