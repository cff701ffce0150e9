//! Commands, outcomes and seat generations in a history and in its snapshot.

use framelog_protocol::*;

fn encode_entry(entry: &Entry) -> Vec<u8> {
    let mut payload = Vec::new();
    entry.encode(&mut payload);
    payload
}

#[test]
fn snapshot_equals_the_history_after_any_entries_and_a_refused_entry_changes_nothing() {
    let settings = RoomSettings::new(2, 2, 1).with_features(FeatureSet::ALL).with_reconnect_window_ms(5000);
    let creation = Creation { metadata: "dojo".into(), ..Creation::new(settings, 0) };
    let mut history = History::from_first_entry(&encode_entry(&Entry::Created(creation))).unwrap();
    let mut accepted_counts = [0; 10];
    for step in 0..3000u64 {
        let random = extend_chain_hash(0, &step.to_le_bytes());
        let (seat, payload) = ((random >> 32) as u8 % 2, &[7; MAX_COMMAND_BYTES][..(random >> 40) as usize % 513]);
        let seats = SeatSet::from_seat(seat.into());
        let sequence = history.get_command_count(seats) ^ (random >> 63) as u32;
        let entries = [
            Entry::Started,
            Entry::Frame(FrameDelta { kinds: None, changed_seats: SeatSet::EMPTY, changed_inputs: &[] }),
            Entry::Claimed { seats, session_id: SessionId(step) },
            Entry::Kicked { seats },
            Entry::Reopened { seats },
            Entry::BackendCommand { id: step / 4, payload },
            Entry::Action { seats, action: Action::Ready },
            Entry::Action { seats, action: Action::Command { seat, sequence, payload } },
            Entry::Action { seats, action: Action::Outcome { frame: 3, text: "draw" } },
            Entry::Action { seats, action: Action::Stats(SeatStats { rtt_ms: 300, loss_percent: 4 }) },
        ];
        let (index, previous) = (random as usize % entries.len(), history.clone());
        match history.apply(&encode_entry(&entries[index])) {
            Ok(entry) => assert_eq!(entry, entries[index]),
            Err(_) => assert_eq!(history, previous),
        }
        accepted_counts[index] += history.get_length() - previous.get_length();
        let mut snapshot = Vec::new();
        history.encode(&mut snapshot);
        assert_eq!(History::decode(&mut Reader::new(&snapshot)).as_ref(), Ok(&history));
    }
    assert!(accepted_counts[1..].iter().all(|count| *count > 10), "{accepted_counts:?}");
}

#[test]
fn token_with_an_edited_generation_authenticates_nothing() {
    let (key_ring, seats) = (KeyRing::new([[7; 32]]).unwrap(), SeatSet(1));
    let (grant, address) =
        (Grant::Player { seats, generation: 1 }, std::net::SocketAddr::from(([192, 0, 2, 1], 7000)).into());
    let token = key_ring.issue_token(RoomId(1), grant, RoomSettings::new(2, 60, 1), [address]);
    assert_eq!(token.to_string().parse(), Ok(token.clone()));
    for generation in 0..3 {
        let (token, mut datagram) = (Token { grant: Grant::Player { seats, generation }, ..token.clone() }, Vec::new());
        Hello::new(&token, SessionId(1), [0; 16]).seal(&mut datagram);
        assert_eq!(Hello::open(&key_ring, &datagram).is_ok(), generation == 1);
    }
}

#[test]
fn settings_skip_unknown_fields_and_keep_unknown_features() {
    let (settings, mut bytes) = (RoomSettings::new(2, 60, 1).with_features(FeatureSet(0x40)), Vec::new());
    settings.encode(&mut bytes);
    let length_index = bytes.len() - 5;
    bytes[length_index] += 2;
    // The default of `frames_per_datagram`, which is otherwise omitted, and then an unknown field.
    bytes.extend([1, 9]);
    assert_eq!(RoomSettings::decode(&mut Reader::new(&bytes)), Ok(settings));
}
