//! Joins from snapshots: 60 Hz games with a 64 KiB state and a 2 ms step, at 60 ms RTT. `--nocapture` prints the times.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Mutex};
use std::thread::{JoinHandle, sleep};
use std::time::Duration;

use framelog_client::{Observer, Request, RequestSource, SeatInput, Session, SessionConfig, SessionState};
use framelog_protocol::{Transfer, extend_chain_hash};
use framelog_runner::{ClusterOptions, LocalCluster, ScenarioClock, StallProbes, get_unix_time_us};
use serde_json::json;

use crate::c_example::{collect_output, compile_example, spawn_example};
use crate::delayed_session::DelayedSession;
use crate::support::{PROGRAM, wait_until};

const STATE_BYTES: usize = 64 << 10;
const STEP_US: u64 = 2000;
const RENDER_INTERVAL_US: u64 = 16_667;
/// A live game has every frame that any other had confirmed 200 ms ago.
const MAX_LIVE_LAG_FRAMES: u32 = 12;
/// A game freezes after about 440 ms without a frame. All servers and games share one machine, which is the cause if
/// probes outside the servers saw it stall for this long during the preceding `STALL_WINDOW_US`.
const MIN_MACHINE_STALL_US: u64 = 250_000;
const STALL_WINDOW_US: u64 = 1_250_000;

struct SharedState {
    clock: ScenarioClock,
    state_hashes: Mutex<BTreeMap<u32, u64>>,
    confirmed_frame_count: AtomicU32,
    /// The next chunk that any player uploads gets a wrong byte.
    is_corruption_due: AtomicBool,
}

impl Default for SharedState {
    fn default() -> Self {
        Self {
            clock: ScenarioClock::new(get_unix_time_us()),
            state_hashes: Mutex::default(),
            confirmed_frame_count: AtomicU32::default(),
            is_corruption_due: AtomicBool::default(),
        }
    }
}

impl Observer for &SharedState {
    fn edit_transfer(&mut self, transfer: &mut [u8]) {
        if matches!(Transfer::decode(transfer), Ok(Transfer::Chunk { .. }))
            && self.is_corruption_due.swap(false, Relaxed)
        {
            transfer[100] ^= 1;
        }
    }
}

#[derive(Clone, Debug, Default)]
struct Measurements {
    snapshot_frame: Option<u32>,
    /// From the launch until the game is live, and a player has a confirmed input.
    join_us: Option<Range<u64>>,
    frozen_times_us: Vec<u64>,
    missed_count: u32,
    compared_state_count: u32,
}

struct Game {
    measurements: Arc<Mutex<Measurements>>,
    thread: JoinHandle<()>,
}

impl Game {
    fn launch(token: &str, shared: &Arc<SharedState>, has_false_snapshots: bool) -> Self {
        let mut session = Session::new(token, SessionConfig::default(), rand::random(), 0).unwrap();
        session.enable_snapshots();
        session.set_catch_up_budget(14_000).unwrap();
        let (shared, measurements) = (shared.clone(), Arc::default());
        let output = Arc::clone(&measurements);
        let thread =
            std::thread::spawn(move || play_game(DelayedSession::new(session), &shared, &output, has_false_snapshots));
        Self { measurements, thread }
    }

    fn wait_until_live(&self) {
        wait_until("the game is live", || {
            self.thread.is_finished() || self.measurements.lock().unwrap().join_us.is_some()
        });
    }

    fn stop_thread(self) -> Measurements {
        let measurements = self.measurements.lock().unwrap().clone();
        drop(self.measurements);
        self.thread.join().unwrap();
        measurements
    }
}

/// Plays until the other owner of `output` drops it.
fn play_game(
    mut client: DelayedSession,
    mut shared: &SharedState,
    output: &Arc<Mutex<Measurements>>,
    has_false_snapshots: bool,
) {
    let (mut state, mut result) = (vec![0; STATE_BYTES], Measurements::default());
    let mut slots = vec![Vec::new(); client.session.get_config().get_slot_count()];
    let seat = client.session.get_local_seats().iter().next();
    let mut has_input = seat.is_none();
    let launch_us = shared.clock.get_time_us() - client.get_now_us();
    while Arc::strong_count(output) > 1 {
        let (start_us, mut step_count) = (client.get_now_us(), 0);
        seat.inspect(|seat| client.session.add_local_input(*seat, &[(start_us / 300_000) as u8; 8]).unwrap());
        let report = client.advance(&mut shared);
        while let Some(request) = client.session.poll_request() {
            match request {
                Request::SaveState { slot, .. } => slots[slot].clone_from(&state),
                Request::LoadState { slot, .. } => state.clone_from(&slots[slot]),
                Request::AdvanceFrame { frame, inputs } => {
                    let hash = extend_chain_hash(
                        extend_chain_hash(0, &state),
                        format!("{:?}", Vec::from_iter(inputs.iter())).as_bytes(),
                    );
                    state[frame as usize * 8 % STATE_BYTES..][..8].copy_from_slice(&hash.to_le_bytes());
                    step_count += 1;
                }
                Request::ConfirmFrame { inputs, .. } => {
                    has_input = seat.is_none_or(|seat| matches!(inputs.get_input(seat), SeatInput::Input(_)));
                    result.missed_count += u32::from(!has_input && result.join_us.is_some());
                }
                Request::ReportChecksum { frame, slot } => compare_state(shared, frame + 1, &slots[slot], &mut result),
                Request::SerializeState { frame, slot } => {
                    let mut bytes = slots[slot].clone();
                    bytes[0] ^= u8::from(has_false_snapshots);
                    client.session.supply_snapshot(frame, &bytes).unwrap();
                }
                Request::RestoreSnapshot { frame, state: bytes } => {
                    (state, result.snapshot_frame) = (bytes.to_vec(), Some(frame))
                }
                _ => {}
            }
        }
        if seat.is_none() && report.new_frame_count > 0 {
            compare_state(shared, report.frame, &state, &mut result);
        }
        client.run_link_until(start_us + step_count * STEP_US);
        client.session.report_request_time((client.get_now_us() - start_us) as u32);
        let newest_count = shared.confirmed_frame_count.fetch_max(report.confirmed_frame_count, Relaxed);
        let is_playing = client.session.get_state() == SessionState::Playing;
        if is_playing && has_input && report.confirmed_frame_count + MAX_LIVE_LAG_FRAMES >= newest_count {
            result.join_us.get_or_insert(launch_us..shared.clock.get_time_us());
        }
        result
            .frozen_times_us
            .extend((report.is_frozen && result.join_us.is_some()).then(|| shared.clock.get_time_us()));
        output.lock().unwrap().clone_from(&result);
        client.run_link_until(start_us + RENDER_INTERVAL_US - start_us % RENDER_INTERVAL_US);
    }
}

fn compare_state(shared: &SharedState, frame: u32, state: &[u8], result: &mut Measurements) {
    let hash = extend_chain_hash(0, state);
    let expected = *shared.state_hashes.lock().unwrap().entry(frame).or_insert(hash);
    assert_eq!(hash, expected, "the states at frame {frame} differ");
    result.compared_state_count += 1;
}

/// Returns a cluster, its room's id, and the tokens of the seats and then of a spectator.
fn create_room(seat_count: usize, frame_limit: u32) -> (LocalCluster, String, Vec<String>) {
    let cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let body = json!({"seat_count": seat_count, "tick_hz": 60, "input_bytes": 8, "frame_limit": frame_limit, "features": ["snapshots"]});
    let mut room = cluster.get_api_client(0).create_room(&serde_json::from_value(body).unwrap(), None).unwrap();
    room.tokens.push(cluster.get_api_client(0).create_spectator_token(room.room_id.parse().unwrap(), 0).unwrap());
    (cluster, room.room_id, room.tokens)
}

/// Returns for how long the machine was stalled.
fn check_joins(play_duration: Duration, absences_ms: &[u64], max_live_ms: u64) -> Duration {
    let ((_cluster, _, tokens), shared) = (create_room(4, 100_000), Arc::<SharedState>::default());
    let probes = StallProbes::start(shared.clock, &std::env::temp_dir()).unwrap();
    let mut roommates: Vec<_> = tokens[..4].iter().map(|token| Game::launch(token, &shared, false)).collect();
    roommates.iter().for_each(Game::wait_until_live);
    sleep(play_duration);
    let min_frame_count = (play_duration.as_micros() as u64 / RENDER_INTERVAL_US) as u32;
    wait_until("the frames of play_duration are confirmed", || {
        shared.confirmed_frame_count.load(Relaxed) >= min_frame_count
    });
    roommates.pop().unwrap().stop_thread();
    let mut joins_us = Vec::new();
    for &absence_ms in absences_ms {
        sleep(Duration::from_millis(absence_ms));
        let frame_count = shared.confirmed_frame_count.load(Relaxed);
        let joiners = [&tokens[3], &tokens[4]].map(|token| Game::launch(token, &shared, false));
        joiners.iter().for_each(Game::wait_until_live);
        for (joiner, role) in joiners.map(Game::stop_thread).into_iter().zip(["player", "spectator"]) {
            println!("{role} launched at frame {frame_count}: {joiner:?}");
            assert!(joiner.snapshot_frame > Some(frame_count.saturating_sub(240)) && joiner.compared_state_count > 0);
            joins_us.push(joiner.join_us.unwrap());
        }
    }
    let roommates: Vec<_> = roommates.into_iter().map(Game::stop_thread).collect();
    println!("roommates: {roommates:?}");

    let stalls = probes.finish().unwrap();
    println!("{stalls:?}");
    for join_us in joins_us {
        let stall_us =
            Some(stalls.sum_overlap_us(join_us.clone())).filter(|stall_us| *stall_us >= MIN_MACHINE_STALL_US);
        let live_ms = (join_us.end - join_us.start - stall_us.unwrap_or(0)) / 1000;
        assert!(live_ms <= max_live_ms, "the join at {join_us:?} µs took {live_ms} ms apart from the machine's stalls");
    }
    for &frozen_us in roommates.iter().flat_map(|roommate| &roommate.frozen_times_us) {
        let stall_us = stalls.sum_overlap_us(frozen_us.saturating_sub(STALL_WINDOW_US)..frozen_us);
        assert!(
            stall_us >= MIN_MACHINE_STALL_US,
            "a game froze at {frozen_us} µs, after machine stalls of {stall_us} µs"
        );
    }
    Duration::from_micros(stalls.sum_overlap_us(0..u64::MAX))
}

/// The host may be busy. The client's tests assert the 1.5 s on virtual time.
#[test]
fn relaunched_player_and_spectator_join_from_a_snapshot() {
    check_joins(Duration::from_millis(2200), &[300], 3000);
}

#[test]
#[ignore = "takes ten minutes"]
fn ten_minutes_into_a_match_both_are_live_within_1500_ms() {
    let absences_ms = [18_000, 5000, 300, 700, 1100, 1500, 1900, 2300, 2700, 3100];
    let stall_duration = check_joins(Duration::from_secs(600), &absences_ms, 1500);
    assert!(stall_duration < Duration::from_secs(120), "machine stalls of {stall_duration:?} would hide freezes");
}

#[test]
fn false_digest_and_false_bytes_are_rejected_after_a_failover() {
    let ((mut cluster, room_id, tokens), shared) = (create_room(4, 100_000), Arc::<SharedState>::default());
    let players = [0, 1, 2, 3].map(|seat| Game::launch(&tokens[seat], &shared, seat == 0));
    wait_until("a digest is committed", || shared.confirmed_frame_count.load(Relaxed) > 150);
    shared.is_corruption_due.store(true, Relaxed);
    let room = serde_json::to_value(cluster.get_api_client(0).inspect_room(&room_id).unwrap()).unwrap();
    let spectator = Game::launch(&tokens[4], &shared, false);
    wait_until("a false chunk is sent", || !shared.is_corruption_due.load(Relaxed));
    cluster.kill_server(room["leader"]["server_id"].as_u64().unwrap() as usize);
    spectator.wait_until_live();
    let result = spectator.stop_thread();
    println!("{result:?}, roommates: {:?}", players.map(Game::stop_thread));
    assert!(result.snapshot_frame.is_some() && result.compared_state_count > 0);
}

#[test]
fn relaunched_c_client_restores_a_snapshot_and_agrees() {
    let directory = tempfile::tempdir().unwrap();
    let program = directory.path().join("large_state");
    compile_example(&program);
    let (cluster, room_id, tokens) = create_room(2, 270);
    let [first, killed] = [0, 1].map(|seat| spawn_example(&program, &[&tokens[seat]]));
    wait_until("a digest is committed", || cluster.get_api_client(0).inspect_room(&room_id).unwrap().frame_count > 140);
    drop(killed);
    let [relaunched, first] = [spawn_example(&program, &[&tokens[1]]), first].map(collect_output);
    assert!(
        relaunched.starts_with("snapshot at frame 120\n") && first.contains("predicted seats 2\n"),
        "{relaunched}{first}"
    );
    assert_eq!(relaunched.lines().last(), first.lines().last());
}
