//! One rendered frame of a session: its requests become calls of the script, and its events signals.

use framelog_client::{
    AdvanceReport, Event, FrameInputs, MissedReason, Request, RequestSource, SeatChange, SeatInput, SessionState,
    UdpSession,
};
use godot::global::{bytes_to_var, var_to_bytes};
use godot::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use crate::effects::EffectChange;
use crate::session::FramelogSession;

pub const REQUIRED_CALLBACKS: [&str; 4] = ["_read_input", "_save_state", "_load_state", "_step_frame"];

/// What the script can ask about the frame that it simulates.
pub struct Step {
    pub frame: u32,
    pub missed_reasons: Vec<Option<MissedReason>>,
    pub commands: Array<VarDictionary>,
}

pub struct Match {
    pub session: UdpSession,
    /// The saved states. They are serialized, so that no later step changes a dictionary or an array in them.
    pub slots: Vec<PackedByteArray>,
    pub confirmed_slot: Option<usize>,
    pub step: Option<Step>,
    pub report: AdvanceReport,
    /// The latest tick has simulated a new frame.
    pub is_stepping: bool,
    is_set_up: bool,
}

impl Match {
    pub fn new(mut session: UdpSession) -> Self {
        session.enable_snapshots();
        let slots = vec![PackedByteArray::new(); session.get_config().get_slot_count()];
        let report = AdvanceReport::default();
        Self { session, slots, confirmed_slot: None, step: None, report, is_stepping: false, is_set_up: false }
    }
}

/// Returns each seat's input, which is all zeros if it was missed.
fn convert_inputs(inputs: FrameInputs, input_bytes: usize) -> Array<PackedByteArray> {
    let convert_input = |input| match input {
        SeatInput::Input(bytes) => PackedByteArray::from(bytes),
        SeatInput::Missed(_) => std::iter::repeat_n(0, input_bytes).collect(),
    };
    inputs.iter().map(convert_input).collect()
}

fn describe_step(frame: u32, inputs: FrameInputs) -> Step {
    let missed_reasons =
        inputs.iter().map(|input| if let SeatInput::Missed(reason) = input { Some(reason) } else { None });
    let commands = inputs.iter_commands().map(|command| {
        vdict! { "seat": command.seat.map_or(-1, |seat| seat as i64), "payload": PackedByteArray::from(command.payload) }
    });
    Step { frame, missed_reasons: missed_reasons.collect(), commands: commands.collect() }
}

/// Returns the name and the arguments of the signal for `event`.
fn describe_event(event: Event) -> Option<(&'static str, Vec<Variant>)> {
    Some(match event {
        Event::Joined => ("joined", vec![]),
        Event::Started => ("started", vec![]),
        Event::Interrupted => ("interrupted", vec![]),
        Event::Resumed => ("resumed", vec![]),
        Event::Paused => ("paused", vec![]),
        Event::Unpaused => ("unpaused", vec![]),
        Event::LeaderChanged { address } => ("leader_changed", vec![address.to_string().to_variant()]),
        Event::TransportChanged { transport } => ("transport_changed", vec![transport.to_string().to_variant()]),
        Event::Unreachable { cause } => ("unreachable", vec![cause.to_string().to_variant()]),
        Event::Ended { frame_count } => ("ended", vec![frame_count.to_variant()]),
        Event::Failed(error) => ("failed", vec![error.to_string().to_variant()]),
        Event::Desync { frame, minority_seats } => {
            let seats = PackedInt32Array::from_iter(minority_seats.iter().map(|seat| seat as i32));
            ("desynced", vec![frame.to_variant(), seats.to_variant()])
        }
        Event::SeatChanged { seat, change } => {
            let name = match change {
                SeatChange::Joined => "joined",
                SeatChange::Ready => "ready",
                SeatChange::Dropped => "dropped",
                SeatChange::Returned => "returned",
                SeatChange::CatchingUp => "catching_up",
                SeatChange::CaughtUp => "caught_up",
                SeatChange::Left => "left",
                _ => return None,
            };
            ("seat_changed", vec![(seat as i64).to_variant(), name.to_variant()])
        }
        _ => return None,
    })
}

impl FramelogSession {
    /// The script may call the node's methods meanwhile, but cannot replace its match.
    fn call_script(&mut self, method: &str, arguments: &[Variant]) -> Variant {
        self.is_in_callback = true;
        let result = self.base_mut().call(method, arguments);
        self.is_in_callback = false;
        result
    }

    fn call_optional(&mut self, method: &str, arguments: &[Variant]) -> Option<Variant> {
        let has_method = self.base().has_method(method);
        has_method.then(|| self.call_script(method, arguments))
    }

    /// Returns `None` if there is no match.
    pub(crate) fn run_rendered_frame(&mut self) -> Option<()> {
        if !self.current.as_ref()?.session.is_closed() {
            self.read_inputs()?;
            let current = self.current.as_mut()?;
            current.report = current.session.advance();
            if current.report.tick_count > 0 {
                current.is_stepping = current.report.new_frame_count > 0;
            }
            self.set_up_match()?;
            while self.perform_request().is_some() {}
        }
        self.emit_effects();
        while let Some(event) = self.current.as_mut()?.session.poll_event() {
            if let Some((signal, arguments)) = describe_event(event) {
                self.base_mut().emit_signal(signal, &arguments);
            }
        }
        Some(())
    }

    /// The state at frame 0 may depend on the room's metadata, which precedes every request.
    fn set_up_match(&mut self) -> Option<()> {
        let current = self.current.as_mut()?;
        if current.session.get_metadata().is_some() && !std::mem::replace(&mut current.is_set_up, true) {
            self.call_optional("_set_up_match", &[]);
        }
        Some(())
    }

    fn read_inputs(&mut self) -> Option<()> {
        self.set_up_match()?;
        let current = self.current.as_ref()?;
        if !current.is_set_up {
            return Some(());
        }
        for seat in current.session.get_local_seats().iter() {
            let input = self.call_script("_read_input", &[(seat as i64).to_variant()]);
            let session = &mut self.current.as_mut()?.session;
            match input.try_to::<PackedByteArray>() {
                Ok(bytes) => session
                    .add_local_input(seat, bytes.as_slice())
                    .unwrap_or_else(|error| godot_error!("_read_input({seat}): {error}")),
                Err(_) => godot_error!("_read_input({seat}) must return a PackedByteArray, but returned {input}"),
            }
        }
        Some(())
    }

    /// Returns `None` if no request is left.
    fn perform_request(&mut self) -> Option<()> {
        let current = self.current.as_mut()?;
        let input_bytes = current.session.get_settings().input_bytes;
        match current.session.poll_request()? {
            Request::SaveState { slot, .. } => {
                let state = self.call_script("_save_state", &[]);
                self.current.as_mut()?.slots[slot] = var_to_bytes(&state);
            }
            Request::LoadState { frame, slot } => {
                let state = bytes_to_var(&current.slots[slot]);
                self.effects.undo_frames_from(frame);
                self.call_script("_load_state", &[state]);
            }
            Request::RestoreSnapshot { state, .. } => {
                let state = bytes_to_var(&state.into());
                self.call_script("_load_state", &[state]);
            }
            Request::AdvanceFrame { frame, inputs } => {
                let arguments = [frame.to_variant(), convert_inputs(inputs, input_bytes).to_variant()];
                current.step = Some(describe_step(frame, inputs));
                self.call_script("_step_frame", &arguments);
                self.current.as_mut()?.step = None;
            }
            Request::ConfirmFrame { frame, slot, .. } => {
                current.confirmed_slot = Some(slot);
                self.call_optional("_confirm_frame", &[frame.to_variant()]);
            }
            Request::ReportChecksum { frame, slot } => {
                let bytes = current.slots[slot].clone();
                let checksum = self.compute_checksum(&bytes);
                let session = &mut self.current.as_mut()?.session;
                session.report_checksum(frame, checksum);
                // A state that is too large only has no dump.
                _ = session.retain_state(frame, bytes.as_slice());
            }
            Request::SerializeState { frame, slot } => current
                .session
                .supply_snapshot(frame, current.slots[slot].as_slice())
                .unwrap_or_else(|error| godot_error!("the state at frame {frame} is no snapshot: {error}")),
            _ => {}
        }
        Some(())
    }

    fn compute_checksum(&mut self, state: &PackedByteArray) -> u64 {
        if !self.base().has_method("_compute_checksum") {
            return xxh3_64(state.as_slice());
        }
        let checksum = self.call_script("_compute_checksum", &[bytes_to_var(state)]);
        let checksum = checksum.try_to::<i64>().unwrap_or_else(|_| {
            godot_error!("_compute_checksum must return an int, but returned {checksum}");
            xxh3_64(state.as_slice()).cast_signed()
        });
        checksum.cast_unsigned()
    }

    /// Emits the changes of the latest requests. The unconfirmed effects of a closed or replaced session are cancelled.
    pub(crate) fn emit_effects(&mut self) {
        let Some(Match { session, report, .. }) = &self.current else { return };
        if session.is_closed() {
            self.effects.undo_frames_from(report.confirmed_frame_count);
        }
        let max_age_frames = session.get_config().prediction_window_frames.max(session.get_settings().tick_hz);
        let min_start_frame = match session.get_state() {
            SessionState::CatchingUp => u32::MAX,
            _ => report.frame.saturating_sub(max_age_frames),
        };
        for (change, effect) in self.effects.take_changes(report.confirmed_frame_count, min_start_frame) {
            let signal = match change {
                EffectChange::Started => "effect_started",
                EffectChange::Confirmed => "effect_confirmed",
                EffectChange::Cancelled => "effect_cancelled",
            };
            self.is_in_callback = true;
            self.base_mut().emit_signal(signal, &[effect.id.to_variant(), effect.name.to_variant(), effect.data]);
            self.is_in_callback = false;
        }
    }
}
