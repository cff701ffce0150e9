//! A match's report in checkpoints and snapshots, and its limits.

use framelog_protocol::*;

fn create_creation() -> Creation {
    let players = ["ann", "bob \n\u{202e}"].map(Box::from).into();
    Creation { players, namespace: "ranked".into(), ..Creation::new(RoomSettings::new(2, 60, 1), 7) }
}

fn encode_entry(entry: &Entry) -> Vec<u8> {
    let mut payload = Vec::new();
    entry.encode(&mut payload);
    payload
}

fn encode_annotation(annotation: &ReportAnnotation) -> Vec<u8> {
    let mut payload = Vec::new();
    annotation.encode(&mut payload);
    assert_eq!(ReportAnnotation::decode(&payload).as_ref(), Some(annotation));
    assert_eq!(Entry::decode(&payload), Ok(Entry::Internal));
    payload
}

/// Returns a log in which seat 0 is absent for 3 frames and late for 2, `flap_count` times, before seat 1 is absent once.
fn build_log(flap_count: usize) -> Vec<Vec<u8>> {
    let mut payloads = vec![
        encode_entry(&Entry::Created(create_creation())),
        encode_annotation(&ReportAnnotation::Created { unix_ms: 1_800_000_000_000, leader_id: ServerId(9) }),
    ];
    let claims = [1, 2].map(|bits| Entry::Claimed { seats: SeatSet(bits), session_id: SessionId(1) });
    payloads.extend(claims.iter().chain([&Entry::Started]).map(encode_entry));
    let flap = [(0, SlotKind::Absent, 3), (0, SlotKind::Late, 2), (0, SlotKind::Input, 5)];
    for (seat, kind, frame_count) in flap.repeat(flap_count).into_iter().chain([(1, SlotKind::Absent, 1)]) {
        let mut kinds = SlotKinds::default();
        kinds.set(seat, kind);
        for index in 0..frame_count {
            let kinds = (index == 0).then_some(kinds);
            payloads.push(encode_entry(&Entry::Frame(FrameDelta {
                kinds,
                changed_seats: SeatSet(0),
                changed_inputs: &[],
            })));
        }
    }
    let samples = vec![(SeatSet(1), LinkSample { wait_ms: 40, ..LinkSample::default() })];
    payloads.push(encode_annotation(&ReportAnnotation::Time { time_ms: 5000, samples }));
    payloads
}

fn encode_stream(payloads: &[Vec<u8>]) -> Vec<u8> {
    let mut stream = Vec::new();
    payloads.iter().for_each(|payload| stream.write_prefixed(payload));
    stream
}

fn decode_log(payloads: &[Vec<u8>]) -> History {
    let mut history = History::from_first_entry_with_report(&payloads[0]).unwrap();
    payloads[1..].iter().for_each(|payload| _ = history.apply(payload).unwrap());
    history
}

#[test]
fn checkpoint_at_any_length_keeps_the_report_and_the_players() {
    let payloads = build_log(3);
    let expected = decode_log(&payloads).build_report().unwrap();
    let seat = &expected.seats[0];
    assert_eq!((seat.frame_count, seat.absent_input_count, seat.late_input_count), (31, 9, 6));
    assert_eq!((seat.reconnect_count, seat.link.wait_ms), (3, 40));
    for length in 1..payloads.len() {
        let first = HistoryCheckpoint::extend(None, &encode_stream(&payloads[..length])).unwrap();
        let second = HistoryCheckpoint::extend(Some(&first), &encode_stream(&payloads[length..])).unwrap();
        let HistoryCheckpoint { history, started_length } = HistoryCheckpoint::decode(&second).unwrap();
        assert_eq!((history.get_creation(), started_length), (&create_creation(), Some(5)));
        assert_eq!(history.build_report().as_ref(), Some(&expected));
    }
}

#[test]
fn first_claim_after_a_return_is_no_further_reconnect_whatever_the_checkpoint() {
    let mut payloads = build_log(0);
    let mut kinds = SlotKinds::default();
    kinds.set(1, SlotKind::Late);
    let frame = FrameDelta { kinds: Some(kinds), changed_seats: SeatSet(0), changed_inputs: &[] };
    payloads.push(encode_entry(&Entry::Frame(frame)));
    payloads.push(Vec::new());
    Supervision::default().toggle_pause(2).encode(payloads.last_mut().unwrap());
    for reconnect_count in [1, 2] {
        let session_id = SessionId(1 + u64::from(reconnect_count));
        payloads.push(encode_entry(&Entry::Claimed { seats: SeatSet(2), session_id }));
        for length in 1..payloads.len() {
            let first = HistoryCheckpoint::extend(None, &encode_stream(&payloads[..length])).unwrap();
            let second = HistoryCheckpoint::extend(Some(&first), &encode_stream(&payloads[length..])).unwrap();
            let history = HistoryCheckpoint::decode(&second).unwrap().history;
            assert_eq!(history.build_report().unwrap().seats[1].reconnect_count, reconnect_count, "length = {length}");
            assert!(history.is_paused());
        }
    }
}

#[test]
fn snapshot_and_settings_are_those_of_a_client_that_skips_the_players() {
    let payloads = build_log(1);
    let mut snapshot = Vec::new();
    decode_log(&payloads).encode(&mut snapshot);
    let mut expected_prefix = Vec::new();
    Creation { players: Vec::new(), namespace: "".into(), ..create_creation() }.encode(&mut expected_prefix);
    assert!(snapshot.starts_with(&expected_prefix));
    assert_eq!(RoomSettings::decode(&mut Reader::new(&payloads[0][1..])), Ok(create_creation().settings));
}

#[test]
fn flapping_player_displaces_no_event_of_another() {
    let report = decode_log(&build_log(500)).build_report().unwrap();
    assert_eq!((report.seats[0].reconnect_count, report.timeline.len(), report.omitted_event_count), (500, 28, 977));
    let expected = EventKind::Seat { seats: SeatSet(2), change: SeatChange::Disconnected };
    assert_eq!(report.timeline.last().unwrap().kind, expected);
}

#[test]
fn log_of_an_earlier_release_has_no_report() {
    let mut payloads = build_log(1);
    payloads.remove(1);
    assert_eq!(decode_log(&payloads).build_report(), None);
}

#[test]
fn supervision_is_in_checkpoints_and_not_in_snapshots() {
    let verdict = Verdict { outcome: Outcome { frame: 3, text: "ann wins".into() }, source: VerdictSource::Referee };
    for verdict in [None, Some(verdict)] {
        let supervision = Supervision { has_referee: true, verdict, ..Supervision::default().toggle_pause(11) };
        let (mut payload, mut stream) = (Vec::new(), Vec::new());
        supervision.encode(&mut payload);
        assert_eq!(Entry::decode(&payload), Ok(Entry::Internal));
        build_log(1).iter().chain([&payload]).for_each(|payload| stream.write_prefixed(payload));
        let checkpoint = HistoryCheckpoint::extend(None, &stream).unwrap();
        let history = HistoryCheckpoint::decode(&checkpoint).unwrap().history;
        assert_eq!((history.get_supervision(), history.is_paused()), (Some(&supervision), true));
        assert_eq!(history.get_verdict(), supervision.verdict.as_ref());

        let mut snapshot = Vec::new();
        history.encode(&mut snapshot);
        assert_eq!(History::decode(&mut Reader::new(&snapshot)).unwrap().get_supervision(), None);
    }
}
