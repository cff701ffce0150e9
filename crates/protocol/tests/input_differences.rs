//! Inputs coded as byte differences, in frames and in upstream messages.

use arrayvec::ArrayVec;
use framelog_protocol::{
    Creation, Entry, FrameDelta, History, InputRuns, InputRunsWriter, RoomSettings, SeatSet, extend_chain_hash,
};

fn encode_entry(entry: &Entry) -> Vec<u8> {
    let mut payload = Vec::new();
    entry.encode(&mut payload);
    payload
}

fn start_history(seat_count: usize, input_bytes: usize) -> History {
    let creation = Creation::new(RoomSettings::new(seat_count, 60, input_bytes), 0);
    let mut history = History::from_first_entry(&encode_entry(&Entry::Created(creation))).unwrap();
    history.apply(&encode_entry(&Entry::Started)).unwrap();
    history
}

fn encode_frame(changed_seats: SeatSet, changed_inputs: &[u8]) -> Vec<u8> {
    encode_entry(&Entry::Frame(FrameDelta { kinds: None, changed_seats, changed_inputs }))
}

/// Returns 200 inputs, each of which differs from the one before in any number of bytes.
fn generate_inputs(byte_count: usize) -> Vec<Vec<u8>> {
    let (mut input, mut hash) = (vec![0; byte_count], 0);
    let mut generate_input = |step: usize| {
        for _ in 0..[0, 1, 2, byte_count, 8 * byte_count][step % 5] {
            hash = extend_chain_hash(hash, b"input");
            input[(hash >> 8) as usize % byte_count] = hash as u8;
        }
        input.clone()
    };
    (0..200).map(&mut generate_input).collect()
}

#[test]
fn frames_reproduce_their_inputs_and_never_grow() {
    for (seat_count, input_bytes) in [(1, 3), (4, 8), (3, 9), (16, 64), (8, 128)] {
        let (mut history, mut shortened_count) = (start_history(seat_count, input_bytes), 0);
        for inputs in generate_inputs(seat_count * input_bytes) {
            let (mut changed_seats, mut changed_inputs) = (SeatSet::EMPTY, ArrayVec::new());
            for (seat, input) in inputs.chunks(input_bytes).enumerate() {
                if input != history.get_latest_input(seat) {
                    changed_seats.insert(seat);
                    changed_inputs.try_extend_from_slice(input).unwrap();
                }
            }
            history.compress_inputs(changed_seats, &mut changed_inputs);
            assert!(changed_inputs.len() <= changed_seats.len() * input_bytes);
            shortened_count += usize::from(changed_inputs.len() < changed_seats.len() * input_bytes);
            history.apply(&encode_frame(changed_seats, &changed_inputs)).unwrap();
            assert_eq!(history.get_latest_inputs(), inputs);
        }
        assert!((30..=120).contains(&shortened_count), "{shortened_count} frames hold differences");
    }
}

#[test]
fn malformed_difference_leaves_the_history_unchanged() {
    let mut history = start_history(2, 4);
    // Truncated, a mask bit beyond the input, and a trailing byte.
    for changed_inputs in [&[1, 7, 3, 7][..], &[1, 7, 16, 7], &[1, 7, 1, 7, 7]] {
        assert!(history.apply(&encode_frame(SeatSet(3), changed_inputs)).is_err());
        assert_eq!(history, start_history(2, 4));
    }
}

#[test]
fn every_prefix_of_input_runs_decodes_to_a_prefix_of_the_inputs() {
    for input_bytes in [1, 2, 8, 9, 64] {
        let inputs = generate_inputs(input_bytes).into_iter().take(60).enumerate();
        let inputs: Vec<_> = inputs.map(|(frame, input)| (frame % 7 != 0).then_some(input)).collect();
        let mut writer = InputRunsWriter::default();
        assert!(inputs.iter().all(|input| writer.push(input.as_deref(), usize::MAX)));
        let bytes = writer.get_runs().unwrap().bytes;
        assert!(input_bytes < 8 || bytes.len() < 40 * input_bytes, "the runs take {} bytes", bytes.len());
        for byte_count in 0..=bytes.len() {
            let mut decoded = Vec::new();
            _ = InputRuns { first_frame: 0, bytes: &bytes[..byte_count] }.decode(input_bytes, |run| {
                decoded.extend(std::iter::repeat_n(run.input.map(<[u8]>::to_vec), run.frame_count as usize));
            });
            assert_eq!(decoded, inputs[..if byte_count == bytes.len() { inputs.len() } else { decoded.len() }]);
        }
    }
    let without_base = InputRuns { first_frame: 0, bytes: &[0x42, 1, 7] };
    assert!(without_base.decode(8, |run| panic!("{run:?} has no previous input")).is_err());
}
