//! Games with a render loop of their own, at 60 ms RTT. `--nocapture` prints the measurements.

use framelog_client::{
    AdvanceReport, MissedReason, Request, RequestSource, SeatInput, Session, SessionConfig, SessionState, UdpSession,
};
use framelog_runner::{ClusterOptions, LocalCluster};

use crate::delayed_session::DelayedSession;
use crate::support::{PROGRAM, wait_until};

/// Presses and measurements leave out this many frames at each end of the match.
const MARGIN_FRAMES: u32 = 90;

#[derive(Clone, Copy)]
struct Game {
    frames_per_s: u64,
    frame_cost_us: u64,
    /// Called on each rendered frame, with the game's frame.
    choose_delay: fn(&mut Session, u32),
}

const FAST_GAME: Game = Game { frames_per_s: 60, frame_cost_us: 0, choose_delay: |_, _| {} };

#[derive(Debug, Default)]
struct Outcome {
    added_press_count: u32,
    confirmed_press_count: u32,
    missed_count: u32,
    step_count: u32,
    /// Steps with another number of new frames than the previous step.
    changed_step_count: u32,
    max_rollback_frames: u32,
    max_delay_frames: u32,
}

fn play_game(game: Game, seat: usize, token: &str, frame_limit: u32) -> Outcome {
    let mut session = Session::new(token, SessionConfig::default(), [seat as u8; 32], 0).unwrap();
    session.set_press_mask(&[1, 0]).unwrap();
    let mut client = DelayedSession::new(session);
    let measured_frames = MARGIN_FRAMES..frame_limit - MARGIN_FRAMES;
    let (mut outcome, mut report) = (Outcome::default(), AdvanceReport::default());
    while !client.session.is_closed() {
        let is_measured = measured_frames.contains(&report.frame);
        let is_pressed = is_measured && outcome.step_count % 5 == 0;
        client.session.add_local_input(seat, &[is_pressed.into(), report.frame as u8]).unwrap();
        (game.choose_delay)(&mut client.session, report.frame);
        let previous_report = std::mem::replace(&mut report, client.advance(&mut ()));
        while let Some(request) = client.session.poll_request() {
            if let Request::ConfirmFrame { frame, inputs, .. } = request {
                match inputs.get_input(seat) {
                    SeatInput::Input(bytes) => outcome.confirmed_press_count += u32::from(bytes[0]),
                    SeatInput::Missed(_) => outcome.missed_count += u32::from(measured_frames.contains(&frame)),
                }
            }
        }
        if is_measured {
            outcome.added_press_count += u32::from(is_pressed);
            outcome.step_count += 1;
            outcome.changed_step_count += u32::from(report.new_frame_count != previous_report.new_frame_count);
            outcome.max_rollback_frames = outcome.max_rollback_frames.max(report.rollback_depth_frames);
            outcome.max_delay_frames = outcome.max_delay_frames.max(client.session.get_input_delay());
        }
        let busy_us = game.frame_cost_us * u64::from(report.new_frame_count + report.rollback_depth_frames);
        client.run_link_until((client.get_now_us() + busy_us + 1).next_multiple_of(1_000_000 / game.frames_per_s));
    }
    assert_eq!(client.session.get_state(), SessionState::Ended);
    outcome
}

fn create_room(cluster: &LocalCluster, seat_count: usize, frame_limit: u32) -> Vec<String> {
    let request =
        serde_json::json!({"seat_count": seat_count, "tick_hz": 60, "input_bytes": 2, "frame_limit": frame_limit});
    cluster.get_api_client(0).create_room(&serde_json::from_value(request).unwrap(), None).unwrap().tokens
}

/// Plays one match with a seat for each game, and checks that each press was confirmed once.
fn play_match<const COUNT: usize>(games: [Game; COUNT], frame_limit: u32) -> [Outcome; COUNT] {
    let cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let tokens = &create_room(&cluster, COUNT, frame_limit);
    let outcomes = std::thread::scope(|scope| {
        std::array::from_fn(|seat| scope.spawn(move || play_game(games[seat], seat, &tokens[seat], frame_limit)))
            .map(|thread| thread.join().unwrap())
    });
    for (game, outcome) in games.iter().zip(&outcomes) {
        println!("{} fps, {} us per frame: {outcome:?}", game.frames_per_s, game.frame_cost_us);
        assert!(outcome.added_press_count > 0 && outcome.confirmed_press_count == outcome.added_press_count);
    }
    outcomes
}

#[test]
fn presses_arrive_once_at_any_render_rate_while_the_delay_changes() {
    let choose_delay = |session: &mut Session, frame| session.set_input_delay(frame / 60 % 2 * 4).unwrap();
    let outcomes =
        play_match([10, 30, 58, 144].map(|frames_per_s| Game { frames_per_s, choose_delay, ..FAST_GAME }), 330);
    assert!(outcomes.iter().all(|outcome| outcome.max_delay_frames == 4));
}

#[test]
#[ignore = "asserts frame rates in real time for 13 s, which needs idle cores"]
fn slow_devices_keep_their_frame_rate_and_steps_are_even() {
    let slow_game = Game { frame_cost_us: 7000, ..FAST_GAME };
    let choose_delay = |session: &mut Session, _| session.set_automatic_input_delay(1, 10).unwrap();
    let games = [slow_game, Game { choose_delay, ..slow_game }, Game { frames_per_s: 30, ..FAST_GAME }, FAST_GAME];
    let [slow, automatic, half_rate, _] = play_match(games, 600 + 2 * MARGIN_FRAMES);
    assert!(slow.step_count >= 120 && automatic.step_count >= 500);
    assert!(half_rate.changed_step_count <= half_rate.step_count / 20);
}

#[test]
fn leave_returns_before_the_server_confirms_it() {
    let cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let tokens = create_room(&cluster, 2, 900);
    let [mut leaving, mut roommate] =
        [0, 1].map(|seat| UdpSession::connect(&tokens[seat], SessionConfig::default()).unwrap());
    let mut has_left = false;
    wait_until("the roommate sees the seat as left, and the session is closed", || {
        if leaving.advance().confirmed_frame_count > 0 && leaving.get_state() == SessionState::Playing {
            leaving.leave();
            assert!(!leaving.is_closed());
        }
        while leaving.poll_request().is_some() {}
        roommate.advance();
        while let Some(request) = roommate.poll_request() {
            has_left |= matches!(request, Request::ConfirmFrame { inputs, .. } if inputs.get_input(0) == SeatInput::Missed(MissedReason::Left));
        }
        has_left && leaving.is_closed()
    });
}
