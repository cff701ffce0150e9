//! `framelog replay` on files that the test encodes.

use std::process::{Command, Output};

use framelog_protocol::{
    Creation, Desync, End, EndReason, Entry, FrameDelta, Replay, RoomId, RoomSettings, SeatSet, SlotKind, SlotKinds,
    Writer, split_entries,
};

/// Returns a two-frame match in which seat 1 is late for frame 1.
fn encode_replay() -> Vec<u8> {
    encode_replay_with_desync(None)
}

fn encode_replay_with_desync(desync: Option<Desync>) -> Vec<u8> {
    let settings = RoomSettings::new(2, 60, 1).with_join_timeout_ms(1000).with_frame_limit(2);
    let mut kinds = SlotKinds::default();
    kinds.set(1, SlotKind::Late);
    let entries = [
        Entry::Created(Creation::new(settings, 0)),
        Entry::Started,
        Entry::Frame(FrameDelta { kinds: None, changed_seats: SeatSet::from_count(2), changed_inputs: &[0xab, 2] }),
        Entry::Frame(FrameDelta { kinds: Some(kinds), changed_seats: SeatSet::EMPTY, changed_inputs: &[] }),
    ];
    let end = End { reason: EndReason::FrameLimit, last_agreed_frame: Some(1), reporting_seats: SeatSet(3) };
    let mut stream = Vec::new();
    for entry in entries.into_iter().chain(desync.map(Entry::Desync)).chain([Entry::Ended(end)]) {
        let mut payload = Vec::new();
        entry.encode(&mut payload);
        stream.write_prefixed(&payload);
    }
    Replay::encode(RoomId(7), &stream)
}

fn run_replay(arguments: &[&str], file: &[u8]) -> Output {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("match.replay");
    std::fs::write(&path, file).unwrap();
    Command::new(env!("CARGO_BIN_EXE_framelog")).arg("replay").args(arguments).arg(path).output().unwrap()
}

#[test]
fn inspect_and_frames_print_the_match() {
    let summary: serde_json::Value =
        serde_json::from_slice(&run_replay(&["inspect", "--arena"], &encode_replay()).stdout).unwrap();
    assert_eq!((&summary["frame_count"], &summary["seats"][1]["late_frame_count"]), (&2.into(), &1.into()));
    assert_eq!(summary["arena"]["knockout_counts"], serde_json::json!([0, 0]));
    assert_eq!(
        String::from_utf8(run_replay(&["frames"], &encode_replay()).stdout).unwrap(),
        "{\"frame\":0,\"inputs\":[\"ab\",\"02\"]}\n{\"frame\":1,\"inputs\":[\"ab\",{\"missed\":\"late\"}]}\n"
    );
}

#[test]
fn verify_rejects_a_damaged_file_and_another_history() {
    let mut file = encode_replay();
    let hash = format!("{:016x}", Replay::decode(&file).unwrap().history.get_hash());
    assert_eq!(run_replay(&["verify", "--history-hash", &hash], &file).status.code(), Some(0));
    assert_eq!(run_replay(&["verify", "--history-hash", "1234"], &file).status.code(), Some(1));
    file[30] ^= 1;
    let output = run_replay(&["verify"], &file);
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8(output.stderr).unwrap().contains("corrupt or truncated"));
}

#[test]
fn inspect_prints_no_agreed_frame_for_a_match_with_a_desync() {
    for (desync, expected) in [(None, Some(1)), (Some(Desync { frame: 0, minority: SeatSet(3) }), None)] {
        let output = run_replay(&["inspect"], &encode_replay_with_desync(desync));
        let summary: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(summary["last_agreed_checksum_frame"].as_u64(), expected);
    }
}

#[test]
fn a_partial_replay_is_printed_but_not_verified() {
    let complete_file = encode_replay();
    let mut payloads = Vec::from_iter(split_entries(Replay::decode(&complete_file).unwrap().stream));
    let mut stream = Vec::new();
    payloads.drain(..3).for_each(|payload| stream.write_prefixed(payload.unwrap()));
    let file = Replay::encode(RoomId(7), &stream);
    let summary: serde_json::Value = serde_json::from_slice(&run_replay(&["inspect"], &file).stdout).unwrap();
    assert_eq!((&summary["is_partial"], &summary["frame_count"]), (&true.into(), &1.into()));
    assert!(summary["end_reason"].is_null());
    assert_eq!(run_replay(&["frames"], &file).stdout, b"{\"frame\":0,\"inputs\":[\"ab\",\"02\"]}\n");
    let output = run_replay(&["verify"], &file);
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8(output.stderr).unwrap().contains("it is partial"));
}
