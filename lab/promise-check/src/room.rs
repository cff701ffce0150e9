//! One room's workload: its creation, its clients, and API requests for as long as the case runs.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use framelog_client::{ReplaySession, Request, RequestSource};
use serde::Deserialize;

use crate::api::{LoadBalancer, Post};
use crate::client::{Client, SCRIPT_START_FRAME_COUNT};
use crate::record::{
    Behavior, Inputs, RoomRecord, SCRIPTED_SEAT, SEAT_COUNT, TICK_HZ, copy_inputs, get_now_ms, sleep_ms,
};

/// Rooms cycle through these behaviors and match lengths in seconds.
const SCRIPTS: [(Behavior, u32); 8] = [
    (Behavior::Absent { duration_ms: 19_200 }, 28),
    (Behavior::WrongChecksum, 8),
    (Behavior::DuplicateSession, 8),
    (Behavior::Absent { duration_ms: 21_100 }, 28),
    (Behavior::NoChecksums, 8),
    (Behavior::Absent { duration_ms: 19_200 }, 6),
    (Behavior::NeverJoins, 8),
    (Behavior::Normal, 3),
];
const MATCH_TIMEOUT_MS: u64 = 100_000;
const MIN_HARNESS_STALL_MS: u64 = 50;

#[derive(Deserialize)]
struct CreatedRoom {
    room_id: String,
    tokens: Vec<String>,
}

#[derive(Deserialize)]
struct SpectatorToken {
    token: String,
}

pub fn run_room(index: usize, api: &LoadBalancer, are_faults_finished: &AtomicBool) -> Result<RoomRecord> {
    let (behavior, length_s) = SCRIPTS[index % SCRIPTS.len()];
    let frame_limit = length_s * TICK_HZ as u32;
    let mut room = RoomRecord { index, behavior, frame_limit, ..RoomRecord::default() };
    let body = serde_json::json!({
        "seat_count": SEAT_COUNT, "tick_hz": TICK_HZ, "input_bytes": 8, "frame_limit": frame_limit,
        "join_timeout_ms": if behavior == Behavior::NeverJoins { 10_000 } else { 60_000 },
    });
    let creation = Post { idempotency_key: format!("match-{index}"), body: body.to_string() };
    let Some(body) = api.call_with_retries("/v1/rooms", Some(&creation), &mut room.calls) else { return Ok(room) };
    let CreatedRoom { room_id, mut tokens } = serde_json::from_slice(&body)?;
    let room_path = format!("/v1/rooms/{room_id}");
    room.room_ids.insert(room_id);
    let post = Post { idempotency_key: format!("spectator-{index}"), body: String::new() };
    if let Some(body) = api.call_once(&format!("{room_path}/spectator-tokens"), Some(&post), &mut room.calls) {
        tokens.push(serde_json::from_slice::<SpectatorToken>(&body)?.token);
    }

    let match_thread = std::thread::spawn(move || play_match(&tokens, behavior, frame_limit));
    let mut is_last_round = false;
    while !is_last_round {
        sleep_ms(1500);
        is_last_round = match_thread.is_finished() && are_faults_finished.load(Ordering::Relaxed);
        let call_api = if is_last_round { LoadBalancer::call_with_retries } else { LoadBalancer::call_once };
        if let Some(body) = call_api(api, "/v1/rooms", Some(&creation), &mut room.calls) {
            room.room_ids.insert(serde_json::from_slice::<CreatedRoom>(&body)?.room_id);
        }
        let [_, result, replay] = ["", "/result", "/replay"]
            .map(|suffix| call_api(api, &format!("{room_path}{suffix}"), None, &mut room.calls));
        room.is_retained = result.is_some() && replay.is_some();
        if let Some(body) = result {
            room.results.insert(serde_json::from_slice(&body)?);
        }
        room.replays.extend(replay.as_deref().map(decode_replay));
    }
    let RoomRecord { clients, harness_stalls_ms, .. } = match_thread.join().expect("the match thread panicked")?;
    Ok(RoomRecord { clients, harness_stalls_ms, ..room })
}

/// Returns the clients' part of the record. `tokens` has those of the seats, and then those of spectators.
fn play_match(tokens: &[String], behavior: Behavior, frame_limit: u32) -> Result<RoomRecord> {
    let mut clients = Vec::new();
    for (index, token) in tokens.iter().enumerate() {
        let behavior = if index == SCRIPTED_SEAT { behavior } else { Behavior::Normal };
        if behavior != Behavior::NeverJoins {
            clients.push(Client::new(token, (index < SEAT_COUNT).then_some(index), behavior, frame_limit)?);
        }
    }
    let mut is_duplicate_pending = behavior == Behavior::DuplicateSession;
    let mut harness_stalls_ms = Vec::new();
    let mut step_ms = get_now_ms();
    let deadline_ms = step_ms + MATCH_TIMEOUT_MS;
    while step_ms < deadline_ms && !clients.iter().all(Client::is_closed) {
        if is_duplicate_pending && clients[SCRIPTED_SEAT].get_frame_count() >= SCRIPT_START_FRAME_COUNT {
            is_duplicate_pending = false;
            clients.push(Client::new(&tokens[SCRIPTED_SEAT], Some(SCRIPTED_SEAT), Behavior::Normal, frame_limit)?);
        }
        clients.iter_mut().filter(|client| !client.is_closed()).try_for_each(Client::run_step)?;
        sleep_ms(4);
        let previous_step_ms = std::mem::replace(&mut step_ms, get_now_ms());
        if step_ms - previous_step_ms >= MIN_HARNESS_STALL_MS {
            harness_stalls_ms.push(previous_step_ms..step_ms);
        }
    }
    let clients = clients.into_iter().map(Client::into_record).collect();
    Ok(RoomRecord { clients, harness_stalls_ms, ..RoomRecord::default() })
}

fn decode_replay(file: &[u8]) -> Vec<Inputs> {
    let mut frames = Vec::new();
    let Ok(mut replay) = ReplaySession::new(file) else { return frames };
    while !replay.has_ended() {
        replay.advance(1000);
        while let Some(request) = replay.poll_request() {
            if let Request::AdvanceFrame { inputs, .. } = request {
                frames.push(copy_inputs(inputs));
            }
        }
    }
    frames
}
