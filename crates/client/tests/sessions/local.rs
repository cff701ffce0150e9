//! Sessions without a server.

use framelog_arena::{Arena, ArenaGame, choose_buttons};
use framelog_client::{
    ActionError, DatagramQueue, EndReason, Event, Feature, Phase, ReplaySession, RoomSettings, SeatInput, Session,
    SessionConfig, SessionState,
};

const SETTINGS: RoomSettings = RoomSettings::new(4, 60, 1);

struct LocalGame {
    session: Session,
    game: ArenaGame,
    now_ns: u64,
    frames_per_s: u64,
    /// The frame and the payload of each confirmed command.
    commands: Vec<(u32, Vec<u8>)>,
    events: Vec<Event>,
}

impl LocalGame {
    fn new(settings: RoomSettings) -> Self {
        let config = SessionConfig::default();
        let session = Session::new_local(settings, "ring", config).unwrap();
        let game = ArenaGame::new(Arena::new(settings.seat_count), config.get_slot_count());
        Self { session, game, now_ns: 7_000_000_000, frames_per_s: 60, commands: Vec::new(), events: Vec::new() }
    }

    /// Runs the loop of a live game for `render_count` rendered frames, and returns the new frames of each.
    fn render_frames(&mut self, render_count: usize) -> Vec<u32> {
        let render_frame = |_| {
            for seat in self.session.get_local_seats().iter() {
                self.session.add_local_input(seat, &[choose_buttons(self.game.get_state(), seat, 1)]).unwrap();
            }
            let (report, mut datagrams) = (self.session.advance(self.now_ns / 1000), DatagramQueue::default());
            self.game.handle_requests(&mut self.session, |frame, inputs, _| {
                self.commands.extend(inputs.iter_commands().map(|command| (frame, command.payload.to_vec())));
            });
            self.session.transmit(self.now_ns / 1000, &mut datagrams);
            assert!(datagrams.is_empty() && self.session.poll_lookup().is_none());
            assert_eq!((report.rollback_depth_frames, report.is_frozen), (0, false));
            self.events.extend(std::iter::from_fn(|| self.session.poll_event()));
            self.now_ns += 1_000_000_000 / self.frames_per_s;
            report.new_frame_count
        };
        (0..render_count).map(render_frame).collect()
    }

    #[track_caller]
    fn assert_replay_matches(&self) {
        let mut replay = ReplaySession::new(&self.session.export_replay().unwrap()).unwrap();
        let (mut game, mut commands) = (ArenaGame::new(Arena::new(4), 1), Vec::new());
        replay.advance(replay.get_frame_count());
        game.handle_requests(&mut replay, |frame, inputs, _| {
            commands.extend(inputs.iter_commands().map(|command| (frame, command.payload.to_vec())));
        });
        assert_eq!((game.get_state(), &commands), (self.game.get_state(), &self.commands));
        assert_eq!(replay.get_metadata(), "ring");
    }

    fn get_end_reason(&self) -> Option<EndReason> {
        let Phase::Ended(end) = self.session.get_history()?.get_phase() else { return None };
        Some(end.reason)
    }
}

#[test]
fn six_hundred_rendered_frames_give_six_hundred_steps_and_a_replay() {
    let mut local = LocalGame::new(SETTINGS.with_frame_limit(600));
    assert_eq!(local.render_frames(300), [1; 300]);
    assert_eq!(local.session.get_state(), SessionState::Playing);
    local.assert_replay_matches();
    assert_eq!(local.render_frames(300), [1; 300]);
    assert!(local.session.is_closed());
    local.events.retain(|event| !matches!(event, Event::SeatChanged { .. }));
    assert_eq!(local.events, [Event::Joined, Event::Started, Event::Ended { frame_count: 600 }]);
    assert_eq!((local.render_frames(2), local.get_end_reason()), (vec![0; 2], Some(EndReason::FrameLimit)));
    local.assert_replay_matches();
}

#[test]
fn frames_follow_the_clock_at_any_render_rate() {
    for (tick_hz, frames_per_s) in [(60, 10), (60, 144), (120, 30), (1, 1), (1, 60)] {
        let mut local =
            LocalGame { frames_per_s, ..LocalGame::new(SETTINGS.with_tick_hz(tick_hz).with_frame_limit(9000)) };
        let frame_count: u32 = local.render_frames(10 * frames_per_s as usize + 1).iter().sum();
        assert!(
            frame_count.abs_diff(10 * tick_hz + 1) <= 1,
            "{frame_count} frames at {tick_hz} Hz, {frames_per_s} fps"
        );
    }
}

#[test]
fn game_that_sleeps_until_each_deadline_steps_once_for_each() {
    let mut local = LocalGame::new(SETTINGS);
    local.render_frames(1);
    for _ in 0..100 {
        local.now_ns = local.session.get_next_deadline_us() * 1000;
        assert_eq!(local.render_frames(1), [1]);
    }
}

#[test]
fn tick_phase_makes_the_drawn_position_even() {
    let mut local = LocalGame { frames_per_s: 144, ..LocalGame::new(SETTINGS) };
    for render in 0..500 {
        local.render_frames(1);
        let position = local.game.get_state().get_frame() as f32 + local.session.get_tick_phase();
        assert!((position - 1.0 - render as f32 * 60.0 / 144.0).abs() < 0.11, "render={render}, position={position}");
    }
}

#[test]
fn pause_and_suspension_stop_the_clock() {
    let mut local = LocalGame::new(SETTINGS);
    local.render_frames(10);
    local.session.set_paused(true).unwrap();
    assert_eq!(local.render_frames(5000), [0; 5000]);
    local.session.set_paused(false).unwrap();
    assert_eq!(local.render_frames(10), [1; 10]);
    local.now_ns += 3_600_000_000_000;
    assert!(local.render_frames(1)[0] <= 16);
    assert!(!local.events.contains(&Event::Interrupted));
    local.assert_replay_matches();
}

#[test]
fn ready_signal_commands_and_outcome_work_as_in_a_live_room() {
    let features = [Feature::Commands, Feature::ReadySignal, Feature::Outcomes, Feature::SeatStats];
    let mut local = LocalGame::new(SETTINGS.with_features(features.into()));
    local.session.send_command(1, b"pick").unwrap();
    assert_eq!((local.render_frames(30), local.session.get_state()), (vec![0; 30], SessionState::Waiting));
    local.session.set_ready();
    assert_eq!(local.render_frames(10), [1; 10]);
    (0..20).for_each(|index| local.session.send_command(3, &[index; 512]).unwrap());
    local.render_frames(600);
    assert_eq!(local.commands[..2], [(0, b"pick".to_vec()), (10, vec![0; 512])]);
    assert!(local.commands[1..].iter().map(|(_, payload)| payload[0]).eq(0..20));
    local.session.submit_outcome(600, "seat 3").unwrap();
    local.render_frames(1);
    assert_eq!((local.session.get_state(), local.get_end_reason()), (SessionState::Ended, Some(EndReason::Completed)));
    local.assert_replay_matches();
}

#[test]
fn input_delay_and_presses_apply() {
    let config = SessionConfig { input_delay_frames: 3, ..Default::default() };
    let mut session = Session::new_local(SETTINGS, "", config).unwrap();
    let (mut game, mut press_renders) = (ArenaGame::new(Arena::new(4), config.get_slot_count()), Vec::new());
    session.set_press_mask(&[1]).unwrap();
    for render in 0..20 {
        if render == 5 {
            session.add_local_input(0, &[1]).unwrap();
        }
        session.advance(render * 16_667);
        game.handle_requests(&mut session, |_, inputs, _| {
            press_renders.extend((inputs.get_input(0) == SeatInput::Input(&[1])).then_some(render));
        });
    }
    assert_eq!(press_renders, [8]);
}

#[test]
fn leave_ends_the_match_at_once() {
    for render_count in [0, 10] {
        let mut local = LocalGame::new(SETTINGS);
        local.render_frames(render_count);
        local.session.leave();
        assert!(local.session.is_closed());
        assert_eq!(local.get_end_reason(), Some(EndReason::Abandoned));
        local.assert_replay_matches();
    }
}

#[test]
fn invalid_use_names_its_cause() {
    let describe_error =
        |settings, metadata: &str| Session::new_local(settings, metadata, Default::default()).unwrap_err().to_string();
    assert_eq!(describe_error(SETTINGS.with_seat_count(17), ""), "seat_count must be between 1 and 16, but is 17");
    assert!(describe_error(SETTINGS, &"a".repeat(100_000)).contains("metadata"));
    let live_session = &mut framelog_testkit::World::start_match().players.remove(0).session;
    assert_eq!(live_session.set_paused(true), Err(ActionError::NotLocalSession));
    assert_eq!(live_session.export_replay(), Err(ActionError::NotLocalSession));
}
