//! Plants a violation of each rule in a correct record.

use super::check_record;
use crate::api::get_server_ip;
use crate::record::*;

const FRAME_COUNT: u32 = 600;

/// Returns the record of one match, in which seat 0 misses every input from `first_missed_frame` on.
fn create_record(first_missed_frame: u32) -> Record {
    let get_input = |frame: u32, seat: usize| vec![frame as u8, seat as u8];
    let create_client = |seat| {
        let mut client =
            ClientRecord { seat: Some(seat), joined_ms: Some(0), outcome: Outcome::Ended, ..Default::default() };
        let mut state = 0;
        for frame in 0..FRAME_COUNT {
            let get_slot =
                |seat| if seat == 0 && frame >= first_missed_frame { Err(0) } else { Ok(get_input(frame, seat)) };
            let (inputs, sent_us) = ((0..SEAT_COUNT).map(get_slot).collect(), u64::from(frame) * 1_000_000 / TICK_HZ);
            state = advance_state(state, &inputs);
            client.sent_inputs.insert(frame, (sent_us, get_input(frame, seat)));
            client.receipts.insert(frame, (sent_us + 20_000, get_server_ip(1)));
            client.entries.insert((frame, vec![1]));
            client.frames.push(ConfirmedFrame { frame, inputs, state });
        }
        ClientRecord { last_frame_checksum: Some(state), ..client }
    };
    let clients: Vec<_> = (0..SEAT_COUNT).map(create_client).collect();
    let create_call = |(path, status): (&str, u16)| ApiCall {
        path: path.into(),
        status: Some(status),
        is_server_healthy: true,
        ..Default::default()
    };
    let result = MatchResult {
        last_frame: Some(FRAME_COUNT - 1),
        last_agreed_frame: Some(FRAME_COUNT - 1),
        checksum_agreement: "agreed".into(),
        ..Default::default()
    };
    let room = RoomRecord {
        frame_limit: FRAME_COUNT,
        room_ids: ["a".into()].into(),
        results: [result].into(),
        replays: [clients[0].frames.iter().map(|confirmed| confirmed.inputs.clone()).collect()].into(),
        is_retained: true,
        calls: [("/v1/rooms", 201), ("/result", 409), ("/result", 200), ("/result", 200)].map(create_call).into(),
        clients,
        ..Default::default()
    };
    let feed = FeedRecord { results: [("a".into(), room.results.clone())].into(), ..Default::default() };
    Record { rooms: vec![room], feed, ..Default::default() }
}

fn assert_violation(promise: &str, expected_text: &str, plant: impl FnOnce(&mut RoomRecord, &mut FaultRecord)) {
    let mut record = create_record(FRAME_COUNT);
    plant(&mut record.rooms[0], &mut record.faults);
    let violations = check_record(&record).violations;
    let is_found = violations.iter().any(|violation| violation.0 == promise && violation.1.contains(expected_text));
    assert!(is_found, "expected {promise} with {expected_text:?}, got {violations:?}");
}

fn delay_receipts(room: &mut RoomRecord, delay_ms: u64) {
    room.clients[0].receipts.range_mut(300..).for_each(|(_, receipt)| receipt.0 += delay_ms * 1000);
}

fn add_edited_result(room: &mut RoomRecord, edit: impl FnOnce(&mut MatchResult)) {
    let mut result = room.results.first().unwrap().clone();
    edit(&mut result);
    room.results.insert(result);
}

#[test]
fn a_correct_record_passes_with_and_without_a_pause() {
    let mut record = create_record(FRAME_COUNT);
    assert_eq!(check_record(&record).violations, []);
    delay_receipts(&mut record.rooms[0], 2000);
    record.faults.pauses_us.push(5_000_000..5_010_000);
    assert_eq!(check_record(&record).violations, []);
}

#[test]
fn an_input_and_a_cut_in_the_same_millisecond_are_ordered() {
    // Frame 61 is sampled at 1,016,666 µs, and is the only frame that is sampled and received in this isolation.
    let create_isolation = |start_us| (get_server_ip(1), start_us..1_040_000);
    assert_violation("P2", "frame 61", |_, faults| faults.isolations_us.push(create_isolation(1_016_666)));
    let mut record = create_record(FRAME_COUNT);
    record.faults.isolations_us.push(create_isolation(1_016_667));
    assert_eq!(check_record(&record).violations, []);
}

#[test]
fn planted_history_violations_are_found() {
    assert_violation("P1", "entry 7", |room, _| room.clients[1].entries.extend([(7, vec![2])]));
    assert_violation("P1", "frame 7", |room, _| room.clients[1].frames[7].inputs[0] = Err(0));
    assert_violation("P2", "isolated", |_, faults| faults.isolations_us.push((get_server_ip(1), 1_000_000..1_100_000)));
    assert_violation("P3", "frame 7", |room, _| room.clients[0].frames[7].inputs[0] = Ok(vec![6, 0]));
    assert_violation("P4", "expected 7", |room, _| room.clients[0].frames.swap(7, 8));
    assert_violation("P8", "no majority", |_, faults| faults.pauses_us.push(1_000_000..1_100_000));
    assert_violation("P11", "replay", |room, _| room.replays.extend([Vec::new()]));
    assert_violation("P12", "frame 7", |room, _| room.clients[0].frames[7].state ^= 1);
    assert_violation("P21", "after 599", |room, _| room.clients[0].frames.truncate(599));
    assert_violation("P29", "31 frames", |room, _| room.clients[0].max_prediction_frames = 31);
}

#[test]
fn planted_seat_and_progress_violations_are_found() {
    assert_violation("P5", "SeatExpired", |room, _| {
        (room.clients[0].absence_ms, room.clients[0].outcome) = (Some(0..20_000), Outcome::SeatExpired);
    });
    assert_violation("P7", "Ended", |room, _| room.clients[0].absence_ms = Some(0..21_000));
    assert_violation("P9", "stalled", |room, _| delay_receipts(room, 290));
    assert_violation("P15", "Running", |room, _| room.clients[0].outcome = Outcome::Running);
    assert_violation("P16", "of frames", |room, _| {
        room.clients[0].receipts.values_mut().for_each(|receipt| receipt.0 += receipt.0 / 20);
    });
    assert_violation("P18", "all players missed 30", |room, _| *room = create_record(570).rooms.remove(0));
    assert_violation("P18", "seat 0 missed", |room, _| *room = create_record(500).rooms.remove(0));
    assert_violation("P19", "Ended", |room, _| room.clients[0].behavior = Behavior::DuplicateSession);
    assert_violation("P20", "no admission", |room, _| room.clients[0].joined_ms = None);
    assert_violation("P22", "missed", |room, _| {
        *room = create_record(60).rooms.remove(0);
        room.clients[0].absence_ms = Some(1000..2000);
    });
    assert_violation("P23", "stalled", |room, faults| {
        delay_receipts(room, 3400);
        faults.pauses_us.push(5_000_000..5_010_000);
    });
}

#[test]
fn planted_api_violations_are_found() {
    assert_violation("P20", "one room", |room, _| room.room_ids.extend(["b".into()]));
    assert_violation("P21", "running", |room, _| room.calls[3].status = Some(409));
    assert_violation("P21", "last_frame", |room, _| add_edited_result(room, |result| result.last_frame = Some(7)));
    assert_violation("P30", "not named", |room, _| room.clients[0].last_frame_checksum = None);
    assert_violation("P30", "not named", |room, _| room.clients[0].last_frame_checksum = Some(1));
    assert_violation("P30", "inconsistent", |room, _| add_edited_result(room, |result| result.silent_seats.push(0)));
    assert_violation("P30", "wrongly", |room, _| add_edited_result(room, |result| result.differing_seats.push(0)));
    assert_violation("P30", "not compared", |room, _| {
        add_edited_result(room, |result| {
            (result.last_agreed_frame, result.checksum_agreement) = (None, "unreported".into());
        })
    });
    assert_violation("P31", "404", |room, _| room.calls[1].status = Some(404));
    assert_violation("P31", "not served", |room, _| room.is_retained = false);
    assert_violation("P31", "changed", |room, _| add_edited_result(room, |result| result.history_hash.push('0')));
    assert_violation("P35", "503", |room, _| room.calls[0].status = Some(503));
    assert_violation("P35", "1001", |room, _| room.calls[0].time_ms = 0..1001);
    assert_violation("api", "500", |room, _| room.calls[1].status = Some(500));
    assert_violation("api", "5001", |room, _| room.calls[1].time_ms = 0..5001);
    assert_violation("operations", "exited", |_, faults| faults.server_errors.push("server 1 exited".into()));
}

#[test]
fn planted_feed_violations_are_found() {
    let plants: [fn(&mut FeedRecord); 4] = [
        |feed| feed.results.clear(),
        |feed| feed.results.values_mut().for_each(|results| _ = results.insert(MatchResult::default())),
        |feed| feed.has_gap = true,
        |feed| _ = feed.lost_room_ids.insert("a".into()),
    ];
    for plant in plants {
        let mut record = create_record(FRAME_COUNT);
        plant(&mut record.feed);
        assert_eq!(Vec::from_iter(check_record(&record).violations.iter().map(|violation| violation.0)), ["feed"]);
    }
}
