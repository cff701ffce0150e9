//! One run of the game on a client: a session, the arena and a source of random inputs.

use std::net::SocketAddr;
use std::ops::Range;

use framelog_arena::Arena;
use framelog_client::{
    Checkpoint, DatagramQueue, Event, Feature, Refusal, SeatInput, Session, SessionConfig, SessionError, SessionState,
};
use framelog_record::{ClientEvent, RefusalReason};
use framelog_scenario::{IP_UDP_HEADER_BYTES, InputModel, RandomStream};
use rand::RngCore;

use crate::Progress;
use crate::analog_stick::AnalogStick;
use crate::backend::CommandSource;
use crate::game::Game;
use crate::network::Datagram;
use crate::observer::{ClientLog, SessionObserver, convert_inputs};
use crate::presses::{PressChecker, PressCounts, has_press_bit, set_press_bit};
use crate::tampering::Tampering;

/// Of a press in one iteration of the game loop, and of a second one in the same iteration.
const PRESS_PROBABILITY: f64 = 0.3;

/// What an app keeps on disk across a restart.
#[derive(Clone, Debug)]
pub(crate) struct SavedGame {
    checkpoint: Checkpoint,
    state: Arena,
}

impl SavedGame {
    pub fn get_frame(&self) -> u32 {
        self.checkpoint.get_frame()
    }
}

/// How a match ended for one client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Ended { knockout_count: u32 },
    Refused(RefusalReason),
    Aborted,
    Quit,
}

/// What is needed to start an app.
#[derive(Clone, Debug)]
pub(crate) struct AppConfig {
    pub token: String,
    pub session_config: SessionConfig,
    /// Makes the input delay automatic, from 0 up to that of `session_config`.
    pub rollback_budget_frames: Option<u32>,
    pub is_light: bool,
    pub has_presses: bool,
    pub min_snapshot_bytes: usize,
    pub commands_per_s: f64,
    pub input_changes_per_s: f64,
    pub input_model: InputModel,
    /// Keeps a copy of the last confirmed state, which `save_game` needs. A room with snapshots uses those instead.
    pub is_saving_enabled: bool,
}

#[derive(Debug)]
pub(crate) struct App {
    session: Session,
    game: Game,
    /// The frames whose saved states the next tick may use.
    saved_frames: Range<u32>,
    seat: Option<usize>,
    input: Box<[u8]>,
    input_stream: RandomStream,
    change_probability: f64,
    analog_stick: Option<AnalogStick>,
    press_checker: Option<Box<PressChecker>>,
    commands: Option<Box<CommandSource>>,
    confirmed_state: Option<Box<Arena>>,
    knockout_count: u32,
    /// The session's state and leader when its events were last polled.
    polled_status: Option<(SessionState, Option<SocketAddr>)>,
    pub outcome: Option<Outcome>,
}

impl App {
    pub fn new(
        config: &AppConfig,
        saved_game: Option<&SavedGame>,
        input_stream: RandomStream,
        mut session_stream: RandomStream,
        local_us: u64,
    ) -> Self {
        let mut random_seed = [0; 32];
        session_stream.fill_bytes(&mut random_seed);
        let session = match saved_game {
            Some(saved) => {
                Session::resume(&config.token, &saved.checkpoint, config.session_config, random_seed, local_us)
            }
            None => Session::new(&config.token, config.session_config, random_seed, local_us),
        };
        let mut session = session.expect("the room has parsed the token, and the scenario limits the session config");
        if let Some(budget_frames) = config.rollback_budget_frames {
            let max_delay_frames = config.session_config.input_delay_frames;
            let result =
                session.set_input_delay(0).and(session.set_automatic_input_delay(budget_frames, max_delay_frames));
            result.expect("the scenario limits the rollback budget and the input delay");
        }
        session.enable_snapshots();
        if config.is_light {
            session.skip_predictions();
        }
        let settings = *session.get_settings();
        if config.has_presses {
            let mut mask = vec![0; settings.input_bytes];
            set_press_bit(&mut mask, true);
            session.set_press_mask(&mask).expect("the mask size comes from the session");
        }
        if settings.features.contains(Feature::ReadySignal) {
            session.set_ready();
        }
        let state = saved_game.map_or_else(|| Arena::new(settings.seat_count), |saved| saved.state.clone());
        let mut app = Self {
            seat: session.get_local_seats().iter().next(),
            session,
            input: vec![0; settings.input_bytes].into(),
            input_stream,
            change_probability: config.input_changes_per_s / f64::from(settings.tick_hz),
            analog_stick: (config.input_model == InputModel::AnalogStick).then(AnalogStick::default),
            press_checker: config.has_presses.then(|| Box::new(PressChecker::new(settings.get_frame_time_us(1)))),
            commands: CommandSource::new(local_us, config.commands_per_s, session_stream.derive("commands", 0))
                .map(Box::new),
            confirmed_state: (config.is_saving_enabled && !settings.features.contains(Feature::Snapshots))
                .then(|| Box::new(state.clone())),
            knockout_count: state.count_knockouts(),
            game: Game::new(state, config),
            saved_frames: 0..0,
            polled_status: None,
            outcome: None,
        };
        app.update_input(true);
        app
    }

    fn update_input(&mut self, has_change: bool) {
        let Some(seat) = self.seat else { return };
        match &mut self.analog_stick {
            Some(stick) => stick.update_input(&mut self.input, has_change, &mut self.input_stream),
            None if has_change => self.input_stream.fill_bytes(&mut self.input),
            None => return,
        }
        self.submit_input(seat, false);
    }

    fn submit_input(&mut self, seat: usize, is_pressed: bool) {
        if self.press_checker.is_some() {
            set_press_bit(&mut self.input, is_pressed);
        }
        self.session.add_local_input(seat, &self.input).expect("the seat and the input size come from the session");
    }

    /// Adds up to two presses once the previous ones are confirmed or have expired.
    fn generate_presses(&mut self, local_us: u64, counts: &mut PressCounts) {
        let (Some(checker), Some(seat)) = (&mut self.press_checker, self.seat) else { return };
        checker.expire_presses(local_us, counts);
        if checker.is_idle() && self.input_stream.draw_bool(PRESS_PROBABILITY) {
            let press_count = 1 + usize::from(self.input_stream.draw_bool(PRESS_PROBABILITY));
            (0..press_count).for_each(|_| checker.add_press(local_us));
            (0..press_count).for_each(|_| self.submit_input(seat, true));
        }
    }

    /// Prefetches what `run_game_loop` or else `handle_datagram` uses at `depth` pointers from the app.
    #[inline]
    pub fn prefetch(&self, is_tick: bool, depth: usize) {
        match (is_tick, depth) {
            (false, 1 | 2) => self.session.prefetch_for_datagram(depth),
            (true, 1 | 2) => {
                self.session.prefetch_for_tick(depth);
                self.game.prefetch(self.saved_frames.clone(), depth);
                framelog_protocol::prefetch(&*self.input);
            }
            _ => {}
        }
    }

    #[inline]
    pub fn handle_datagram(&mut self, local_us: u64, datagram: Datagram, log: &mut ClientLog) {
        let Datagram { source, payload, enqueued_us } = datagram;
        let delay_us = u32::try_from(log.now_us.saturating_sub(enqueued_us)).unwrap_or(u32::MAX);
        log.record(ClientEvent::PacketReceived { wire_bytes: (payload.len() + IP_UDP_HEADER_BYTES) as u32, delay_us });
        self.session.handle_datagram_observed(local_us, source, payload, &mut SessionObserver::new(log, None));
        // Join latency is measured at the datagram, not at the next tick.
        self.handle_events(log);
    }

    /// Runs one iteration of the game loop, and appends its datagrams to `datagrams`.
    #[inline]
    pub fn run_game_loop(
        &mut self,
        local_us: u64,
        tampering: Option<&mut Tampering>,
        datagrams: &mut DatagramQueue,
        progress: &mut Progress,
        log: &mut ClientLog,
    ) {
        self.generate_presses(local_us, &mut progress.presses);
        if let Some(payload) = self.commands.as_mut().and_then(|source| source.poll_command(local_us))
            && let Some(seat) = self.seat
            && self.session.send_command(seat, &payload).is_ok()
        {
            log.record(ClientEvent::CommandSent { payload: &payload });
        }
        let mut observer = SessionObserver::new(log, tampering);
        observer.press_checker = self.press_checker.as_deref_mut().map(|checker| (checker, local_us));
        let report = self.session.advance_observed(local_us, &mut observer);
        self.game.handle_requests(&mut self.session, |frame, inputs, state| {
            for command in inputs.iter_commands() {
                observer.log.record(ClientEvent::CommandDelivered { seat: command.seat, payload: command.payload });
                progress.delivered_command_count += 1;
            }
            observer.log.record(ClientEvent::FrameDelivered { frame, inputs: convert_inputs(inputs) });
            progress.delivered_frame_count += 1;
            if let (Some((checker, _)), Some(seat)) = (&mut observer.press_checker, self.seat) {
                let is_pressed = matches!(inputs.get_input(seat), SeatInput::Input(input) if has_press_bit(input));
                checker.handle_confirmed_frame(frame, is_pressed, &mut progress.presses);
            }
            let Some(state) = state else { return };
            observer.log.record(ClientEvent::StateHashed { frame, hash: state.compute_hash() });
            self.knockout_count = state.count_knockouts();
            if let Some(confirmed_state) = &mut self.confirmed_state {
                confirmed_state.as_mut().clone_from(state);
            }
        });
        if observer.has_restored_snapshot {
            progress.restored_snapshot_counts[usize::from(self.seat.is_none())] += 1;
            self.knockout_count = self.game.count_knockouts();
        }
        if report.confirmed_frame_count == self.session.get_settings().frame_limit {
            // The session refuses it for a spectator, after the end, and in a room without outcomes.
            _ = self.session.submit_outcome(report.confirmed_frame_count - 1, &self.knockout_count.to_string());
        }
        self.saved_frames = report.confirmed_frame_count..report.frame + 2;
        let mut rollback_depth = report.rollback_depth_frames;
        for frame in report.frame - report.new_frame_count..report.frame {
            let (rollback_depth, confirmed_frame_count) =
                (std::mem::take(&mut rollback_depth), report.confirmed_frame_count);
            observer.log.record(ClientEvent::FrameSimulated { frame, rollback_depth, confirmed_frame_count });
        }
        self.session.transmit_observed(local_us, datagrams, &mut observer);
        if observer.has_sampled_input {
            let has_change = self.input_stream.draw_bool(self.change_probability);
            self.update_input(has_change);
        }
        self.handle_events(log);
    }

    #[inline]
    fn handle_events(&mut self, log: &mut ClientLog) {
        if let Game::Light { .. } = self.game {
            // Each recorded event changes one of these, and polling reads cold state for the others.
            let status = Some((self.session.get_state(), self.session.get_network_stats().leader));
            if std::mem::replace(&mut self.polled_status, status) == status {
                return;
            }
        }
        while let Some(event) = self.session.poll_event() {
            let (client_event, outcome) = match event {
                _ if self.outcome.is_some() => continue,
                Event::Joined => (ClientEvent::Joined { seat: self.seat }, None),
                Event::LeaderChanged { address } => (ClientEvent::LeaderChanged { address }, None),
                Event::Ended { frame_count } => (
                    ClientEvent::MatchEnded { frame_count },
                    Some(Outcome::Ended { knockout_count: self.knockout_count }),
                ),
                // A lost room ends the match for all its clients, like a timeout.
                Event::Failed(SessionError::Refused(refusal)) if refusal != Refusal::RoomLost => {
                    let reason = match refusal {
                        Refusal::SeatExpired => RefusalReason::SeatExpired,
                        Refusal::SeatLeft => RefusalReason::SeatLeft,
                        Refusal::Superseded => RefusalReason::Superseded,
                        Refusal::Kicked | Refusal::Replaced => RefusalReason::Kicked,
                        _ => RefusalReason::Other,
                    };
                    (ClientEvent::Refused { reason }, Some(Outcome::Refused(reason)))
                }
                Event::Failed(error) => {
                    tracing::debug!(%error, "a session failed");
                    (ClientEvent::Aborted, Some(Outcome::Aborted))
                }
                _ => continue,
            };
            log.record(client_event);
            self.outcome = outcome;
        }
    }

    pub fn leave(&mut self) {
        self.session.leave();
        self.outcome = Some(Outcome::Quit);
    }

    pub fn save_game(&self) -> Option<SavedGame> {
        let state = self.confirmed_state.as_deref()?.clone();
        Some(SavedGame { checkpoint: self.session.create_checkpoint(), state })
    }

    #[inline]
    pub fn get_session(&self) -> &Session {
        &self.session
    }

    pub fn get_next_deadline_us(&self) -> u64 {
        self.session.get_next_deadline_us()
    }

    #[inline]
    pub fn is_closed(&self) -> bool {
        self.session.is_closed()
    }
}
