//! The compact form of a leader's live span.

use framelog_protocol::{Downstream, EntrySpan, ReplicaRole, StreamBuffer, Timing, Writer, extend_chain_hash};

const TIMING: Timing =
    Timing { echoed_sequence: 1000, schedule_id: 0, arrival_room_time_us: 96_000_000, hold_time_us: 2560 };

fn build_message(stream: &[u8]) -> Downstream<'_> {
    let entries = Some(EntrySpan { first_index: 500, backlog_count: 0, end_hash: 5, stream });
    let (role, receipt_tag) = (ReplicaRole::Leader, Some(6));
    Downstream { role, is_seated: true, term: 1, entries, receipt_tag, ..Downstream::default() }
}

/// Asserts that a client whose latest datagram is `sent_sequence` restores `message`, and returns the encoded size.
fn measure_round_trip(message: &Downstream, sent_sequence: u16) -> usize {
    let mut bytes = Vec::new();
    message.encode_shortest_form(&mut bytes);
    assert_eq!(Downstream::decode_any_form(&bytes, sent_sequence, &mut StreamBuffer::new()).as_ref(), Ok(message));
    bytes.len()
}

#[test]
fn a_frame_with_at_most_one_changed_seat_takes_one_byte_beside_its_input() {
    let cases: [(&[u8], usize); 5] =
        [(&[1, 1], 1), (&[1; 32], 2), (&[3, 65, 1, 7], 3), (&[3, 13, 7, 7], 4), (&[1, 1, 2, 5, 7, 1, 1], 4)];
    for (stream, expected_bytes) in cases {
        assert_eq!(measure_round_trip(&build_message(stream), 0), 11 + expected_bytes, "{stream:?}");
    }
}

#[test]
fn each_field_is_restored_in_the_shortest_form_that_holds_it() {
    let base = build_message(&[1, 1]);
    let with_timing = |timing| Downstream { timing: Some(timing), ..base.clone() };
    for (message, expected_bytes) in [
        (with_timing(TIMING), 18),
        (with_timing(Timing { schedule_id: 3, ..TIMING }), 20),
        (with_timing(Timing { hold_time_us: 32_512, ..TIMING }), 18),
        (with_timing(Timing { hold_time_us: 32_768, ..TIMING }), 22),
        (Downstream { term: 31, checksum_acknowledgement: Some(400), upstream_loss_mask: 1, ..base.clone() }, 16),
        (Downstream { term: 32, ..base.clone() }, 18),
        (Downstream { epoch: 1, ..base.clone() }, 19),
        (Downstream { receipt_tag: None, ..base.clone() }, 9),
    ] {
        assert_eq!(measure_round_trip(&message, 1003), expected_bytes, "{message:?}");
    }
    for (echoed_sequence, sent_sequence) in [(1000, 1000), (1000, 1511), (65_530, 4)] {
        assert_eq!(measure_round_trip(&with_timing(Timing { echoed_sequence, ..TIMING }), sent_sequence), 18);
    }
}

#[test]
fn any_entries_are_restored_and_grow_by_at_most_one_byte() {
    let mut hash = 0;
    let mut draw_below = |limit: usize| {
        hash = extend_chain_hash(hash, b"entry");
        hash as usize % limit
    };
    for _ in 0..5000 {
        let mut stream = Vec::new();
        for _ in 0..draw_below(7) {
            let byte_count = [0, 1, 1, 2, 9, 16, 17, 127, 128][draw_below(9)];
            let payload: Vec<u8> = (0..byte_count).map(|_| [1, 1, 5, 65, 13, 0xd1, 0xe0][draw_below(7)]).collect();
            stream.write_prefixed(&payload);
        }
        assert!(measure_round_trip(&build_message(&stream), 0) <= 12 + stream.len(), "{stream:?}");
    }
}

#[test]
fn codes_that_expand_beyond_a_message_are_rejected() {
    let mut bytes = Vec::new();
    build_message(&[]).encode_shortest_form(&mut bytes);
    bytes.extend([0xdf; 40]);
    assert!(Downstream::decode_any_form(&bytes, 0, &mut StreamBuffer::new()).is_err());
}
