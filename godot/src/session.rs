//! The node's properties, methods and signals.

use std::fmt::Display;

use framelog_client::{Feature, MissedReason, RoomSettings, SessionConfig, SessionState, UdpSession};
use godot::classes::node::ProcessMode;
use godot::global::{Error, bytes_to_var};
use godot::prelude::*;

use crate::effects::EffectTracker;
use crate::frame_loop::{Match, REQUIRED_CALLBACKS};

type BoxedError = Box<dyn std::error::Error>;

/// Plays a framelog room. Extend it with `_read_input(seat)`, `_save_state()`, `_load_state(state)` and
/// `_step_frame(frame, inputs)`, and optionally `_set_up_match()`, `_confirm_frame(frame)` and `_compute_checksum(state)`.
#[derive(GodotClass)]
#[class(base = Node, init)]
pub struct FramelogSession {
    /// The deepest rollback. It applies from the next match.
    #[export(range = (0.0, 240.0))]
    #[init(val = SessionConfig::default().prediction_window_frames)]
    prediction_window_frames: u32,
    /// Delays local inputs, and removes as many frames of rollback. It applies from the next match.
    #[export(range = (0.0, 30.0))]
    input_delay_frames: u32,
    /// How long the room may make no progress before `failed`. It applies from the next match.
    #[export]
    #[init(val = SessionConfig::default().pause_timeout_ms)]
    pause_timeout_ms: u32,
    pub(crate) current: Option<Match>,
    pub(crate) effects: EffectTracker<Variant>,
    pub(crate) is_in_callback: bool,
    base: Base<Node>,
}

#[godot_api]
impl INode for FramelogSession {
    /// A script's `_process` would replace an implementation of `process`, but never this.
    fn on_notification(&mut self, notification: godot::classes::notify::NodeNotification) {
        use godot::classes::notify::NodeNotification::{INTERNAL_PROCESS, READY};
        if notification == READY {
            // A player whose scene tree is paused must keep its seat.
            self.base_mut().set_process_mode(ProcessMode::ALWAYS);
            self.base_mut().set_process_internal(true);
        } else if notification == INTERNAL_PROCESS {
            self.run_rendered_frame();
        }
    }
}

fn report_error(result: Result<(), impl Display>) -> Error {
    result.inspect_err(|error| godot_error!("{error}")).map_or(Error::FAILED, |()| Error::OK)
}

impl FramelogSession {
    fn start_match(&mut self, create_session: impl FnOnce(SessionConfig) -> Result<UdpSession, BoxedError>) -> Error {
        if self.is_in_callback {
            return report_error(Err("a match cannot start in a callback or an effect's signal; use call_deferred"));
        }
        if let Some(name) = REQUIRED_CALLBACKS.iter().find(|name| !self.base().has_method(**name)) {
            return report_error(Err(format!("the script of a FramelogSession must have the function {name}")));
        }
        let Self { prediction_window_frames, input_delay_frames, pause_timeout_ms, .. } = *self;
        let config =
            SessionConfig { prediction_window_frames, input_delay_frames, pause_timeout_ms, ..Default::default() };
        report_error(create_session(config).map(|session| {
            self.effects.undo_frames_from(0);
            self.emit_effects();
            self.current = Some(Match::new(session));
        }))
    }

    fn call_session<E: Into<BoxedError>>(&mut self, action: impl FnOnce(&mut UdpSession) -> Result<(), E>) -> Error {
        let current =
            self.current.as_mut().ok_or("there is no match; call join_room or start_local_match first".into());
        report_error(current.and_then(|current| action(&mut current.session).map_err(Into::<BoxedError>::into)))
    }

    /// Returns the default of `T` if there is no match.
    fn read_match<T: Default>(&self, read: impl FnOnce(&Match) -> T) -> T {
        self.current.as_ref().map(read).unwrap_or_default()
    }
}

#[godot_api]
impl FramelogSession {
    /// The session holds its seats, or may watch.
    #[signal]
    fn joined();
    /// Frames follow.
    #[signal]
    fn started();
    /// The first leader, or a failover.
    #[signal]
    fn leader_changed(address: GString);
    /// No server has answered for 750 ms. The session reconnects by itself.
    #[signal]
    fn interrupted();
    /// A server has answered again.
    #[signal]
    fn resumed();
    /// The backend has paused the match. The node must keep processing.
    #[signal]
    fn paused();
    /// The match continues in about 200 ms.
    #[signal]
    fn unpaused();
    /// The session now uses `UDP` or `WebSocket`.
    #[signal]
    fn transport_changed(transport: GString);
    /// No server has answered the join for 2 s. The session keeps trying.
    #[signal]
    fn unreachable(message: GString);
    /// `change` is `joined`, `ready`, `dropped`, `returned`, `catching_up`, `caught_up` or `left`.
    #[signal]
    fn seat_changed(seat: i64, change: GString);
    /// The players' checksums first differ at `frame`.
    #[signal]
    fn desynced(frame: i64, minority_seats: PackedInt32Array);
    /// All frames are confirmed, and the game's state is final.
    #[signal]
    fn ended(frame_count: i64);
    /// The session is over.
    #[signal]
    fn failed(message: GString);
    /// An effect of `add_effect` begins, possibly on a prediction. Exactly one of the next two signals follows with its `id`.
    #[signal]
    fn effect_started(id: i64, effect_name: GString, data: Variant);
    /// The effect's frame is final.
    #[signal]
    fn effect_confirmed(id: i64, effect_name: GString, data: Variant);
    /// The effect was mispredicted, or the session has ended before its frame was confirmed.
    #[signal]
    fn effect_cancelled(id: i64, effect_name: GString, data: Variant);

    /// Starts joining a room, without blocking. It replaces any earlier match.
    #[func]
    fn join_room(&mut self, token: String) -> Error {
        self.start_match(|config| Ok(UdpSession::connect(&token, config)?))
    }

    /// Starts a match of all seats without a server. `features` has names of the room API, such as `commands`.
    #[func]
    fn start_local_match(
        &mut self,
        seat_count: u32,
        tick_hz: u32,
        input_bytes: u32,
        features: PackedStringArray,
        metadata: String,
    ) -> Error {
        self.start_match(|config| {
            let features: Result<Vec<Feature>, _> =
                features.as_slice().iter().map(|name| name.to_string().parse()).collect();
            let settings = RoomSettings::new(seat_count as usize, tick_hz, input_bytes as usize);
            Ok(UdpSession::new_local(settings.with_features(features?.into()), &metadata, config)?)
        })
    }

    /// Gives up the local seats for good. Keep the node in the tree until `is_closed`.
    #[func]
    fn leave_room(&mut self) {
        self.current.iter_mut().for_each(|current| current.session.leave());
    }

    /// Declares an effect of the frame that `_step_frame` simulates. A repeated simulation with the same `effect_name`
    /// does not start it again, so put what tells two effects of one frame apart into the name.
    #[func]
    fn add_effect(&mut self, effect_name: String, data: Variant) {
        match self.current.as_ref().and_then(|current| current.step.as_ref()) {
            Some(step) => self.effects.add_effect(step.frame, effect_name, data),
            None => godot_error!("add_effect({effect_name:?}) was called outside _step_frame"),
        }
    }

    /// In `_step_frame`: returns `late`, `absent` or `left` if the input of `seat` is missed, and otherwise an empty string.
    #[func]
    fn get_missed_reason(&self, seat: u32) -> GString {
        match self.read_match(|current| *current.step.as_ref()?.missed_reasons.get(seat as usize)?) {
            Some(MissedReason::Late) => "late",
            Some(MissedReason::Absent) => "absent",
            Some(MissedReason::Left) => "left",
            None => "",
        }
        .into()
    }

    /// In `_step_frame`: returns the frame's commands, each with a `seat`, which is -1 for the backend, and a `payload`.
    #[func]
    fn get_commands(&self) -> Array<VarDictionary> {
        self.read_match(|current| current.step.as_ref().map(|step| step.commands.clone())).unwrap_or_default()
    }

    /// Returns the state after the latest confirmed frame, or null before the first.
    #[func]
    fn get_confirmed_state(&self) -> Variant {
        self.read_match(|current| current.confirmed_slot.map(|slot| bytes_to_var(&current.slots[slot])))
            .unwrap_or_default()
    }

    /// Returns how far to draw the game from its previous state to its current one, from 0 to 1.
    #[func]
    fn get_interpolation_factor(&self) -> f32 {
        let current = self.current.as_ref().filter(|current| current.is_stepping && !current.session.is_closed());
        current.map_or(1.0, |current| current.session.get_tick_phase())
    }

    /// Marks the set bits of `mask` as presses: each that `_read_input` returns is in exactly one confirmed frame.
    #[func]
    fn set_press_mask(&mut self, mask: PackedByteArray) -> Error {
        self.call_session(|session| session.set_press_mask(mask.as_slice()))
    }

    /// Lets the session choose the least input delay at which about 99% of rollbacks are within the budget.
    #[func]
    fn set_automatic_input_delay(&mut self, rollback_budget_frames: u32, max_delay_frames: u32) -> Error {
        self.call_session(|session| session.set_automatic_input_delay(rollback_budget_frames, max_delay_frames))
    }

    /// Tells a room with the `ready_signal` feature that the game can play.
    #[func]
    fn set_ready(&mut self) {
        self.current.iter_mut().for_each(|current| current.session.set_ready());
    }

    /// Queues a command of a local `seat` for exactly one confirmed frame.
    #[func]
    fn send_command(&mut self, seat: u32, payload: PackedByteArray) -> Error {
        self.call_session(|session| session.send_command(seat as usize, payload.as_slice()))
    }

    /// Reports that the confirmed `frame` has decided the match.
    #[func]
    fn submit_outcome(&mut self, frame: u32, outcome: String) -> Error {
        self.call_session(|session| session.submit_outcome(frame, &outcome))
    }

    /// Stops or continues the clock of a local match.
    #[func]
    fn set_paused(&mut self, is_paused: bool) -> Error {
        self.call_session(|session| session.set_paused(is_paused))
    }

    /// Returns the replay file of a local match's frames so far.
    #[func]
    fn export_replay(&mut self) -> PackedByteArray {
        let mut file = PackedByteArray::new();
        self.call_session(|session| session.export_replay().map(|bytes| file = bytes.into()));
        file
    }

    /// Returns the file for `framelog desync diff` after `desynced`, or no bytes while the game has not reached that frame.
    /// Its states are in the format of `var_to_bytes`.
    #[func]
    fn create_desync_dump(&self) -> PackedByteArray {
        self.read_match(|current| current.session.create_desync_dump().map(|dump| dump.to_bytes()))
            .unwrap_or_default()
            .into()
    }

    /// Returns the room's metadata, which arrives before `_set_up_match`.
    #[func]
    fn get_room_metadata(&self) -> GString {
        self.read_match(|current| current.session.get_metadata().unwrap_or_default().into())
    }

    /// Returns the number of seats of the room.
    #[func]
    fn get_seat_count(&self) -> u32 {
        self.read_match(|current| current.session.get_settings().seat_count as u32)
    }

    /// Returns the size of one seat's input.
    #[func]
    fn get_input_bytes(&self) -> u32 {
        self.read_match(|current| current.session.get_settings().input_bytes as u32)
    }

    /// Returns the seats that this session plays; none for a spectator.
    #[func]
    fn get_local_seats(&self) -> PackedInt32Array {
        self.read_match(|current| current.session.get_local_seats().iter().map(|seat| seat as i32).collect())
    }

    /// Returns the number of frames simulated, predictions included.
    #[func]
    fn get_frame(&self) -> u32 {
        self.read_match(|current| current.report.frame)
    }

    /// Returns the smoothed round-trip time, or 0 before it is known.
    #[func]
    fn get_rtt_ms(&self) -> f32 {
        self.read_match(|current| current.session.get_network_stats().rtt_us.unwrap_or(0) as f32 / 1000.0)
    }

    /// Returns `none`, `joining`, `waiting`, `catching_up`, `playing`, `interrupted`, `ended`, `left` or `failed`.
    #[func]
    fn get_session_state(&self) -> GString {
        match self.read_match(|current| Some(current.session.get_state())) {
            None => "none",
            Some(SessionState::Joining) => "joining",
            Some(SessionState::Waiting) => "waiting",
            Some(SessionState::CatchingUp) => "catching_up",
            Some(SessionState::Playing) => "playing",
            Some(SessionState::Interrupted) => "interrupted",
            Some(SessionState::Ended) => "ended",
            Some(SessionState::Left) => "left",
            Some(SessionState::Failed(_)) => "failed",
        }
        .into()
    }

    /// Returns whether the session has nothing more to send, so that the node can be freed.
    #[func]
    fn is_closed(&self) -> bool {
        self.current.as_ref().is_none_or(|current| current.session.is_closed())
    }
}
