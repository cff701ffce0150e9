//! Decoding a room's log, and the replay file.

use framelog_protocol::*;

const SETTINGS: RoomSettings = RoomSettings::new(2, 60, 2).with_join_timeout_ms(1000).with_frame_limit(100);
const SEAT_0: SeatSet = SeatSet(1);
const END: Entry =
    Entry::Ended(End { reason: EndReason::Requested, last_agreed_frame: Some(0), reporting_seats: SeatSet(1) });

fn encode_entry(entry: &Entry) -> Vec<u8> {
    let mut payload = Vec::new();
    entry.encode(&mut payload);
    assert_eq!(Entry::decode(&payload).as_ref(), Ok(entry));
    payload
}

fn encode_stream(entries: &[Entry]) -> Vec<u8> {
    let mut stream = Vec::new();
    stream.write_prefixed(&encode_entry(&Entry::Created(Creation::new(SETTINGS, 7))));
    entries.iter().for_each(|entry| stream.write_prefixed(&encode_entry(entry)));
    stream
}

fn build_history(entries: &[Entry]) -> History {
    let mut history =
        History::from_first_entry_with_report(&encode_entry(&Entry::Created(Creation::new(SETTINGS, 7)))).unwrap();
    entries.iter().for_each(|entry| _ = history.apply(&encode_entry(entry)).unwrap());
    history
}

fn build_frame(first_kind: Option<SlotKind>, changed_seats: u16, changed_inputs: &[u8]) -> Entry<'_> {
    let kinds = first_kind.map(|kind| {
        let mut kinds = SlotKinds::default();
        kinds.set(0, kind);
        kinds
    });
    Entry::Frame(FrameDelta { kinds, changed_seats: SeatSet(changed_seats), changed_inputs })
}

fn build_claim(session: u64) -> Entry<'static> {
    Entry::Claimed { seats: SEAT_0, session_id: SessionId(session) }
}

#[test]
fn a_missed_slot_differs_from_an_input_of_zeros() {
    let zeros = build_history(&[Entry::Started, build_frame(None, 0, &[])]);
    let missed = build_history(&[Entry::Started, build_frame(Some(SlotKind::Late), 0, &[])]);
    assert_eq!(zeros.get_slot(0), Slot::Input(&[0, 0]));
    assert_eq!(missed.get_slot(0), Slot::Missed(MissReason::Late));
    assert_ne!(zeros.get_hash(), missed.get_hash());
}

#[test]
fn an_unchanged_input_survives_missed_frames() {
    let mut entries = vec![Entry::Started, build_frame(None, 0b11, &[1, 2, 3, 4])];
    entries.extend([build_frame(Some(SlotKind::Absent), 0, &[]), build_frame(None, 0b10, &[5, 6])]);
    assert_eq!(build_history(&entries).get_seats()[0].absent_frame_count, 2);
    entries.push(build_frame(Some(SlotKind::Input), 0, &[]));
    let history = build_history(&entries);
    assert_eq!([history.get_slot(0), history.get_slot(1)], [Slot::Input(&[1, 2]), Slot::Input(&[5, 6])]);
    assert_eq!((history.get_frame_count(), history.get_seats()[0].absent_frame_count), (4, 0));
}

#[test]
fn an_invalid_entry_leaves_the_history_unchanged() {
    let cases = [
        (vec![], build_frame(None, 0, &[])),
        (vec![Entry::Started], Entry::Started),
        (vec![Entry::Started], build_frame(None, 0b100, &[1, 2])),
        (vec![Entry::Started], build_frame(None, 0b1, &[1])),
        (vec![Entry::Started, END], build_frame(None, 0, &[])),
        (vec![Entry::Expired { seats: SEAT_0 }], build_claim(1)),
        (vec![], Entry::Left { seats: SeatSet(0b11) }),
    ];
    for (prefix, entry) in cases {
        let mut history = build_history(&prefix);
        assert!(history.apply(&encode_entry(&entry)).is_err(), "{entry:?} after {prefix:?}");
        assert_eq!(history, build_history(&prefix));
    }
}

#[test]
fn a_superseded_session_stays_refused() {
    let history = build_history(&[build_claim(1), build_claim(2)]);
    let refusals = [1, 2, 3].map(|session| history.get_refusal(SEAT_0, 0, SessionId(session)));
    assert_eq!(refusals, [Some(Refusal::Superseded), None, None]);
}

#[test]
fn the_claim_limit_refuses_new_sessions_only() {
    let claims: Vec<Entry> = (1..=u64::from(MAX_CLAIM_COUNT)).map(build_claim).collect();
    let history = build_history(&claims);
    assert_eq!(history.get_refusal(SEAT_0, 0, SessionId(MAX_CLAIM_COUNT.into())), None);
    assert_eq!(history.get_refusal(SEAT_0, 0, SessionId(0)), Some(Refusal::TooManySessions));
}

#[test]
fn a_replay_detects_every_changed_byte_and_a_missing_end() {
    let entries = [build_claim(1), Entry::Started, Entry::Internal, build_frame(None, 0b1, &[9, 9]), END];
    let file = Replay::encode(RoomId(5), &encode_stream(&entries));
    let replay = Replay::decode(&file).unwrap();
    assert_eq!((replay.room_id, replay.history), (RoomId(5), build_history(&entries)));
    for index in 0..file.len() {
        let mut corrupt = file.clone();
        corrupt[index] ^= 1;
        assert!(Replay::decode(&corrupt).is_err() && Replay::decode(&file[..index]).is_err(), "byte {index}");
    }
    assert!(Replay::decode(&Replay::encode(RoomId(5), &encode_stream(&entries[..4]))).is_err());
}

#[test]
fn settings_name_the_field_that_is_out_of_range() {
    let get_field = |settings: RoomSettings| settings.validate().err().map(|error| error.field);
    assert_eq!(get_field(SETTINGS.with_seat_count(8).with_input_bytes(128)), None);
    assert_eq!(get_field(SETTINGS.with_seat_count(9).with_input_bytes(128)), Some("input_bytes"));
    assert_eq!(get_field(SETTINGS.with_seat_count(0)), Some("seat_count"));
    assert_eq!(get_field(SETTINGS.with_tick_hz(121)), Some("tick_hz"));
}

#[test]
fn settings_encode_max_wait_only_if_it_differs_from_the_default() {
    let settings = RoomSettings::new(16, 60, 8).with_join_timeout_ms(100).with_frame_limit(9);
    for (max_wait_ms, expected_bytes) in [(200, &[16, 60, 8, 100, 9][..]), (75, &[48, 60, 8, 100, 9, 75])] {
        let (settings, mut bytes) = (settings.with_max_wait_ms(max_wait_ms), Vec::new());
        settings.encode(&mut bytes);
        assert_eq!(bytes, expected_bytes);
        assert_eq!(RoomSettings::decode(&mut framelog_protocol::Reader::new(&bytes)), Ok(settings));
    }
}
