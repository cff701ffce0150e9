//! Tokens, the handshake, channels and the messages inside them.

use std::net::SocketAddr;

use framelog_protocol::*;

const OLD_SECRET: &str = "the old cluster secret";
const NEW_SECRET: &str = "the new cluster secret";
const SETTINGS: RoomSettings = RoomSettings::new(4, 60, 8).with_join_timeout_ms(1000).with_frame_limit(100);

fn build_addresses() -> AddressList {
    (7000..7004).map(|port| SocketAddr::from((std::net::Ipv6Addr::LOCALHOST, port))).collect()
}

fn issue_token(secret: &str) -> Token {
    let grant = Grant::Player { seats: SeatSet::from_seat(1), generation: 0 };
    KeyRing::new([secret]).unwrap().issue_token(RoomId(9), grant, SETTINGS, build_addresses().to_vec())
}

fn collect_bytes(encode: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode(&mut bytes);
    bytes
}

fn open_hello(token: &Token, secrets: &[&str]) -> Result<Hello, OpenError> {
    let datagram = collect_bytes(|buffer| Hello::new(token, SessionId(3), [1; 16]).seal(buffer));
    Hello::open(&KeyRing::new(secrets).unwrap(), &datagram)
}

/// Returns the client's and the server's end.
fn connect(server_nonce: HandshakeNonce) -> (Channel, Channel) {
    let hello = open_hello(&issue_token(OLD_SECRET), &[OLD_SECRET]).unwrap();
    let mut reply =
        collect_bytes(|buffer| hello.seal_reply(&server_nonce, &HelloReply::Welcome(ConnectionId(4)), buffer));
    (hello.open_reply(&mut reply).unwrap().1.unwrap(), hello.create_server_channel(&server_nonce, ConnectionId(4)))
}

fn seal_text(channel: &mut Channel) -> Vec<u8> {
    collect_bytes(|buffer| _ = channel.seal(buffer, |buffer| buffer.extend(b"text")))
}

#[test]
fn a_token_survives_a_text_file() {
    let token = issue_token(OLD_SECRET);
    assert_eq!(format!("\u{feff}{token}\r\n").parse(), Ok(token));
}

#[test]
fn a_room_id_in_place_of_a_token_is_not_taken_for_another_token_version() {
    let error = "5f0c2e7a91b3d468".parse::<Token>().unwrap_err();
    assert!(error.to_string().contains("too short"), "{error}");
}

#[test]
fn a_token_opens_only_its_own_seat_and_room() {
    let token = issue_token(OLD_SECRET);
    let other_seat = Token { grant: Grant::Player { seats: SeatSet::from_seat(2), generation: 0 }, ..token.clone() };
    let other_room = Token { room_id: RoomId(10), ..token };
    assert_eq!(open_hello(&other_seat, &[OLD_SECRET]), Err(OpenError::Forged));
    assert_eq!(open_hello(&other_room, &[OLD_SECRET]), Err(OpenError::Forged));
}

#[test]
fn a_token_is_valid_while_its_secret_is_on_the_ring() {
    let token = issue_token(OLD_SECRET);
    assert_eq!(open_hello(&token, &[NEW_SECRET, OLD_SECRET]).map(|hello| hello.grant), Ok(token.grant));
    assert_eq!(open_hello(&token, &[NEW_SECRET]), Err(OpenError::UnknownKey));
}

#[test]
fn the_largest_reply_is_no_larger_than_a_hello() {
    let hello = Hello::new(&issue_token(OLD_SECRET), SessionId(3), [1; 16]);
    let reply = collect_bytes(|buffer| hello.seal_reply(&[2; 16], &HelloReply::Redirect(build_addresses()), buffer));
    assert!(reply.len() <= HELLO_BYTES, "the reply has {} bytes", reply.len());
}

#[test]
fn a_channel_accepts_reordering_and_rejects_replays() {
    let (mut client, mut server) = connect([2; 16]);
    let datagrams: Vec<Vec<u8>> = (0..200).map(|_| seal_text(&mut client)).collect();
    let mut open = |index: usize| server.open(&mut datagrams[index].clone()).map(|(sequence, _)| sequence);
    assert_eq!([open(5), open(2), open(199), open(100)], [Ok(6), Ok(3), Ok(200), Ok(101)]);
    assert_eq!([open(199), open(100), open(5), open(3)], [Err(OpenError::Replayed); 4]);
}

#[test]
fn a_channel_rejects_any_changed_bit_and_then_accepts_the_original() {
    let (mut client, mut server) = connect([2; 16]);
    let mut datagram = seal_text(&mut client);
    for bit in 0..datagram.len() * 8 {
        let mut changed = datagram.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert!(server.open(&mut changed).is_err(), "bit {bit}");
    }
    assert!(connect([3; 16]).1.open(&mut datagram).is_err());
    assert_eq!(server.open(&mut datagram), Ok((1, b"text".as_slice())));
}

#[test]
fn input_runs_reproduce_inputs_and_skips() {
    let inputs: Vec<Option<[u8; 2]>> =
        (0..300u16).map(|index| (index % 100 > 4).then_some((index / 150).to_le_bytes())).collect();
    let mut writer = InputRunsWriter::default();
    writer.reset(70_000);
    assert!(inputs.iter().all(|input| writer.push(input.as_ref().map(|input| input.as_slice()), 40)));
    let mut decoded = Vec::new();
    let result = writer.get_runs().unwrap().decode(2, |run| {
        assert_eq!(run.first_frame, 70_000 + decoded.len() as u32);
        decoded.extend(std::iter::repeat_n(run.input.map(|input| [input[0], input[1]]), run.frame_count as usize));
    });
    assert_eq!((result, decoded), (Ok(()), inputs));
}

#[test]
fn the_largest_upstream_header_is_within_its_limit() {
    let upstream = Upstream {
        wants_relay: true,
        acknowledged_length: u32::MAX,
        path_response: Some(1),
        prefix_report: Some(PrefixReport { nonce: 2, length: u32::MAX, hash: 3 }),
        receipt_tag: Some(6),
        receipt_epoch: u64::MAX,
        checksums: Some(ChecksumBatch {
            first_frame: u32::MAX,
            skipped_mask: u64::MAX,
            checksums: &[[4; 4]; 50],
            high_halves: Some(&[[7; 4]; 40]),
            is_final: true,
        }),
        inputs: Some(InputRuns { first_frame: u32::MAX, bytes: &[5; 200] }),
        ..Upstream::default()
    };
    let message = collect_bytes(|buffer| upstream.encode(buffer));
    let variable_bytes = 200 + upstream.checksums.unwrap().count_variable_bytes();
    assert!(message.len() - variable_bytes <= Upstream::MAX_FIXED_BYTES, "the message has {} bytes", message.len());
    assert_eq!(Upstream::decode(&message), Ok(upstream));
}

#[test]
fn a_full_downstream_message_fits_one_datagram() {
    for replicas in [None, Some(ReplicaList { version: 1, addresses: build_addresses() })] {
        let mut downstream = Downstream {
            epoch: u64::MAX,
            term: u32::MAX,
            timing: Some(Timing {
                echoed_sequence: 1,
                schedule_id: 2,
                arrival_room_time_us: i64::MIN,
                hold_time_us: 1 << 39,
            }),
            checksum_acknowledgement: Some(u32::MAX),
            replicas,
            path_challenge: Some(3),
            receipt_tag: Some(6),
            refusal: Some(Refusal::RoomEnded),
            frames_per_datagram: Some(128),
            declines_copies: true,
            ..Downstream::default()
        };
        let stream = vec![0; downstream.get_stream_capacity()];
        downstream.entries =
            Some(EntrySpan { first_index: u32::MAX, backlog_count: u32::MAX, end_hash: 5, stream: &stream });
        let message = collect_bytes(|buffer| downstream.encode(buffer));
        assert!(message.len() <= MAX_MESSAGE_BYTES, "the message has {} bytes", message.len());
        assert!(downstream.replicas.is_some() || stream.len() > MAX_FRAME_INPUT_BYTES + 16);
        assert_eq!(Downstream::decode(&message), Ok(downstream));
    }
}

#[test]
fn a_channel_recovers_long_sequence_numbers_and_rejects_an_old_datagram_with_the_same_low_bits() {
    let (mut client, mut server) = connect([2; 16]);
    let first_datagram = seal_text(&mut client);
    for sequence in 2..=70_000 {
        let mut datagram = seal_text(&mut client);
        if sequence % 8000 == 0 {
            assert_eq!(server.open(&mut datagram), Ok((sequence, b"text".as_slice())));
            assert!(server.open(&mut first_datagram.clone()).is_err());
        }
    }
}

#[test]
fn a_steady_upstream_message_takes_four_bytes_unless_a_position_does_not_fit() {
    for (acknowledged_length, first_frame, expected_size) in [
        (500, 500, 4),
        (1_048_575, 1_048_560, 4),
        (500, 477, 4),
        (500, 476, 5),
        (500, 400, 5),
        (40_000, 36_000, 6),
        (1_048_576, 1_048_560, 10),
        (500, 600, 10),
    ] {
        let expected = Upstream {
            wants_entries: true,
            is_playing: true,
            acknowledged_length,
            loss_run_length: 7,
            wait_tolerance_2ms: 9,
            unchanged_frame_count: 31,
            inputs: Some(InputRuns { first_frame, bytes: &[] }),
            ..Upstream::default()
        };
        let message = collect_bytes(|buffer| Upstream { omits_link_state: true, ..expected }.encode(buffer));
        let mut decoded = Upstream::decode(&message).unwrap();
        decoded.restore_link_state(if expected_size < 10 { expected.get_link_state() } else { LinkState::default() });
        assert_eq!((decoded, message.len()), (expected, expected_size));
    }
}

#[test]
fn a_steady_downstream_message_has_seven_bytes_beside_its_entries() {
    for (term, backlog_count, expected_bytes) in [(63, 0, 9), (64, 0, 12), (1, 1, 12)] {
        let entries = Some(EntrySpan { first_index: 500, backlog_count, end_hash: 5, stream: &[1, 1] });
        let expected =
            Downstream { role: ReplicaRole::Leader, is_seated: true, term, entries, ..Downstream::default() };
        let message = collect_bytes(|buffer| expected.encode(buffer));
        assert_eq!((Downstream::decode(&message), message.len()), (Ok(expected), expected_bytes));
    }
}

#[test]
fn a_receipt_adds_four_bytes_to_a_steady_downstream_message() {
    for (term, backlog_count, expected_bytes) in [(0, 0, 18), (1, 0, 13), (15, 0, 13), (16, 0, 18), (1, 1, 18)] {
        let entries = Some(EntrySpan { first_index: 500, backlog_count, end_hash: 5, stream: &[1, 1] });
        let (role, receipt_tag) = (ReplicaRole::Leader, Some(6));
        let expected = Downstream { role, is_seated: true, term, entries, receipt_tag, ..Downstream::default() };
        let message = collect_bytes(|buffer| expected.encode(buffer));
        assert_eq!((Downstream::decode(&message), message.len()), (Ok(expected), expected_bytes));
    }
}

#[test]
fn optional_fields_of_a_later_version_are_skipped() {
    let add_field = |message: Vec<u8>| {
        let mut reader = Reader::new(&message);
        let flags: u64 = reader.read_varint().unwrap();
        [&collect_bytes(|buffer| buffer.write_varint(flags | 1 << 31 | 1 << 60)), reader.read_remaining(), b"field"]
            .concat()
    };
    let entries = Some(EntrySpan { first_index: 500, backlog_count: 0, end_hash: 5, stream: &[1, 1] });
    let downstream = Downstream { entries, ..Downstream::default() };
    let message = add_field(collect_bytes(|buffer| downstream.encode(buffer)));
    assert_eq!(Downstream::decode(&message), Ok(downstream));
    let upstream = Upstream { inputs: Some(InputRuns { first_frame: 4, bytes: &[3, 7] }), ..Upstream::default() };
    assert_eq!(Upstream::decode(&add_field(collect_bytes(|buffer| upstream.encode(buffer)))), Ok(upstream));
}
