//! Targets for single packets, and for a client whose server sends anything.

use framelog_protocol::{
    Channel, ConnectionId, DatagramQueue, Downstream, Entry, EntrySpan, Grant, Hello, HelloReply, INITIAL_CHAIN_HASH,
    MAX_MESSAGE_BYTES, PeerHeader, PeerOpener, ReplicaList, ReplicaRole, RoomId, SeatSet, SessionId, StreamBuffer,
    Timing, Token, Upstream, Writer, extend_chain_hash, split_entries,
};

use super::cluster::build_upstream_messages;
use super::files::build_replay_corpus;
use super::script::{read_steps, write_step};
use crate::test_cluster::{SETTINGS, create_key_ring};
use crate::{INPUT_BYTES, Player, RawClient, TestCluster, encode_upstream, get_client_address};

pub(super) fn create_token() -> Token {
    let grant = Grant::Player { seats: SeatSet::from_seat(0), generation: 0 };
    create_key_ring().issue_token(RoomId(1), grant, SETTINGS, (10..13).map(|index| get_client_address(index).into()))
}

fn encode_downstream(message: &Downstream) -> Vec<u8> {
    let mut bytes = Vec::new();
    message.encode(&mut bytes);
    bytes
}

/// Every decoder accepts or rejects the bytes, and what it accepts encodes to an equal message.
pub fn fuzz_packet(input: &[u8]) {
    if let Ok(message) = Upstream::decode(input) {
        assert_eq!(Upstream::decode(&encode_upstream(&message)), Ok(message));
        if let Some(runs) = message.inputs {
            let mut run_count = 0;
            _ = runs.decode(INPUT_BYTES, |_| run_count += 1);
            assert!(run_count <= runs.bytes.len());
        }
    }
    if let Ok(message) = Downstream::decode_any_form(input, 0, &mut StreamBuffer::new()) {
        assert_eq!(Downstream::decode(&encode_downstream(&message)), Ok(message));
    }
    if let Ok(entry) = Entry::decode(input) {
        let mut payload = Vec::new();
        entry.encode(&mut payload);
        assert_eq!(Entry::decode(&payload), Ok(entry));
    }
    let key_ring = create_key_ring();
    _ = Hello::open(&key_ring, input);
    assert!(Hello::new(&create_token(), SessionId(1), [1; 16]).open_reply(&mut input.to_vec()).is_err());
    if let Ok(header) = PeerHeader::decode(input)
        && let Ok(mut opener) = PeerOpener::new(&key_ring, &header)
    {
        _ = opener.open(&header, &mut input.to_vec());
    }
}

pub fn build_packet_corpus() -> Vec<Vec<u8>> {
    let mut cluster = TestCluster::start();
    cluster.capture = Some(Vec::new());
    cluster.run_for_us(20_000);
    let mut corpus: Vec<_> = cluster.capture.into_iter().flatten().map(|datagram| datagram.bytes).collect();
    corpus.push(RawClient::new(&cluster.tokens[0], 1, 1).seal_hello());
    corpus.extend(split_entries(&build_replay_corpus()[0]).flatten().map(Vec::from));
    corpus.extend(build_upstream_messages());
    corpus.extend(build_downstream_messages());
    corpus
}

/// Returns the messages of a leader that streams a whole match, one entry each.
fn build_downstream_messages() -> Vec<Vec<u8>> {
    let stream = build_replay_corpus().swap_remove(0);
    let encode_message = |(payload, index): (&[u8], u32)| {
        let mut stream = Vec::new();
        stream.write_prefixed(payload);
        let arrival_room_time_us = (i64::from(index) - 6) * 16_000;
        encode_downstream(&Downstream {
            role: ReplicaRole::Leader,
            is_seated: true,
            term: 1,
            timing: Some(Timing {
                echoed_sequence: index as u16 + 1,
                schedule_id: 1,
                arrival_room_time_us,
                hold_time_us: 0,
            }),
            checksum_acknowledgement: (index % 4 == 1).then_some(index),
            replicas: (index == 0).then(|| ReplicaList { version: 1, addresses: create_token().addresses }),
            path_challenge: (index == 9).then_some(7),
            entries: Some(EntrySpan { first_index: index, backlog_count: 0, end_hash: 0, stream: &stream }),
            ..Downstream::default()
        })
    };
    split_entries(&stream).flatten().zip(0..).map(encode_message).collect()
}

/// The client library survives any authentic messages, and still hands the game its frames in order.
pub fn fuzz_server_messages(input: &[u8]) {
    let (token, key_ring) = (create_token(), create_key_ring());
    let (mut player, mut queue, mut now_us) = (Player::new(&token, 0, 0), DatagramQueue::default(), 0);
    let mut channels: [Option<Channel>; 3] = Default::default();
    // The chain hash after each entry sent so far.
    let mut hashes = vec![INITIAL_CHAIN_HASH];
    for step in read_steps(input, MAX_MESSAGE_BYTES) {
        player.advance(now_us, &mut queue);
        for (address, datagram) in queue.iter() {
            let index = token.addresses.iter().position(|other| other.get_primary() == address);
            if let (Some(index), Ok(hello)) = (index, Hello::open(&key_ring, datagram)) {
                let (mut reply, connection_id) = (Vec::new(), ConnectionId(index as u32));
                hello.seal_reply(&[0; 16], &HelloReply::Welcome(connection_id), &mut reply);
                channels[index] = Some(hello.create_server_channel(&[0; 16], connection_id));
                player.session.handle_datagram(now_us, address, &mut reply);
            }
        }
        queue.clear();
        let index = step.get_selector() % channels.len();
        if let Some(channel) = &mut channels[index] {
            let mut datagram = Vec::new();
            channel.seal(&mut datagram, |buffer| buffer.extend(fill_in_hash(step.message, &mut hashes)));
            player.session.handle_datagram(now_us, token.addresses[index].get_primary(), &mut datagram);
        }
        now_us += step.get_delay_us();
    }
}

/// Returns `message` with the correct chain hash, if it has a span that continues `hashes`.
fn fill_in_hash(message: &[u8], hashes: &mut Vec<u64>) -> Vec<u8> {
    let Ok(mut downstream) = Downstream::decode(message) else { return message.into() };
    if let Some(span) = downstream.entries.as_mut().filter(|span| (span.first_index as usize) < hashes.len()) {
        hashes.truncate(span.first_index as usize + 1);
        split_entries(span.stream)
            .flatten()
            .for_each(|payload| hashes.push(extend_chain_hash(hashes[hashes.len() - 1], payload)));
        span.end_hash = hashes[hashes.len() - 1] as u32;
    }
    encode_downstream(&downstream)
}

pub fn build_server_message_corpus() -> Vec<Vec<u8>> {
    let mut input = Vec::new();
    build_downstream_messages().iter().for_each(|message| write_step(&mut input, 0, 16_000, message));
    vec![input]
}
