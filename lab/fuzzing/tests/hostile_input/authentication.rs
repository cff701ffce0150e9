//! Only the live holder of a token acts for its seat, and no key and nonce pair repeats.

use std::collections::{BTreeMap, BTreeSet};

use framelog_client::{SessionError, SessionState};
use framelog_cluster::ApiRequest;
use framelog_fuzzing::*;
use framelog_protocol::{Grant, KeyRing, PacketKind, PeerHeader, Receipt, Refusal, SeatSet, Token, Upstream};

use crate::send_each_tick;

fn count_rejections(cluster: &TestCluster) -> u64 {
    let counters = cluster.nodes.iter().flatten().map(|node| node.get_metrics().counters);
    counters.map(|counters| counters.rejected_client_datagram_total + counters.rejected_peer_datagram_total).sum()
}

/// Returns what the nodes receive in the next `duration_us`.
fn capture_traffic(cluster: &mut TestCluster, duration_us: u64) -> Vec<Datagram> {
    cluster.capture = Some(Vec::new());
    cluster.run_for_us(duration_us);
    let is_for_player =
        |datagram: &Datagram| (0..HOSTILE_SEAT).any(|seat| datagram.destination == get_client_address(seat));
    cluster.capture.take().into_iter().flatten().filter(|datagram| !is_for_player(datagram)).collect()
}

#[test]
fn every_replayed_truncated_or_altered_datagram_is_rejected() {
    let mut cluster = TestCluster::start();
    let mut forgeries = Vec::new();
    for datagram in capture_traffic(&mut cluster, 40_000) {
        let original = &datagram.bytes;
        let flip_bit = |bit: usize| {
            original.iter().zip(0..).map(|(byte, index)| byte ^ u8::from(index == bit / 8) << (bit % 8)).collect()
        };
        let variants =
            (0..=original.len()).map(|length| original[..length].to_vec()).chain((0..original.len() * 8).map(flip_bit));
        forgeries.extend(variants.map(|bytes| Datagram {
            source: get_client_address(10),
            destination: datagram.destination,
            bytes,
        }));
    }
    let (forgery_count, earlier_count) = (forgeries.len() as u64, count_rejections(&cluster));
    assert!(forgery_count > 10_000);
    forgeries.into_iter().for_each(|forgery| cluster.send_datagram(forgery));
    cluster.assert_undisturbed(300_000);
    assert_eq!(count_rejections(&cluster) - earlier_count, forgery_count);
    let notices = [PacketKind::VersionMismatch, PacketKind::UnknownConnection, PacketKind::UnknownSecret].map(Some);
    assert!(cluster.inbox.iter().all(|reply| notices.contains(&PacketKind::from_datagram(&reply.bytes))));
}

#[test]
fn an_edited_token_opens_nothing() {
    let mut cluster = TestCluster::start();
    let (own, other_room) = (cluster.tokens[HOSTILE_SEAT].clone(), cluster.create_room().remove(0));
    let foreign_ring = KeyRing::new(["the secret of another cluster"]).unwrap();
    let foreign = foreign_ring.issue_token(own.room_id, own.grant, own.settings, own.addresses.iter().copied());
    let tokens = [
        Token { grant: cluster.tokens[0].grant, ..own.clone() },
        Token { grant: Grant::Player { seats: SeatSet::from_count(3), generation: 0 }, ..own.clone() },
        Token { grant: Grant::Spectator { delay_ms: 0 }, ..own.clone() },
        Token { grant: own.grant, ..cluster.create_spectator_token() },
        Token { room_id: own.room_id, ..other_room },
        Token { key_id: own.key_id, ..foreign.clone() },
        foreign,
    ];
    for (token, node_index) in tokens.iter().flat_map(|token| (0..3).map(move |node_index| (token, node_index))) {
        cluster.send_to_client_port(get_client_address(10), node_index, RawClient::new(token, 1, 1).seal_hello());
    }
    cluster.assert_undisturbed(200_000);
    // Only the token of another cluster gets an answer: one notice from each node.
    let reply_kinds = Vec::from_iter(cluster.inbox.drain(..).map(|reply| PacketKind::from_datagram(&reply.bytes)));
    assert_eq!(reply_kinds, [Some(PacketKind::UnknownSecret); 3]);
    assert!(cluster.connect_client(get_client_address(10), 0, &own, 1).is_connected());
}

#[test]
fn a_token_places_inputs_in_its_own_seat_and_room_only() {
    let mut cluster = TestCluster::start();
    let path = (get_client_address(10), cluster.find_leader().unwrap());
    for token in [cluster.create_room().remove(HOSTILE_SEAT), cluster.create_spectator_token()] {
        let mut client = cluster.connect_client(path.0, path.1, &token, 1);
        send_each_tick(&mut cluster, path, &mut client, 30, |client| client.encode_inputs(&[9; INPUT_BYTES]));
        assert_eq!(cluster.players[0].hostile_input, None);
    }
    let mut client = cluster.connect_client(path.0, path.1, &cluster.tokens[HOSTILE_SEAT].clone(), 1);
    send_each_tick(&mut cluster, path, &mut client, 30, |client| client.encode_inputs(&[9; 3 * INPUT_BYTES]));
    assert_eq!(cluster.players[0].hostile_input, Some(vec![9; INPUT_BYTES]));
    cluster.assert_undisturbed(200_000);
}

#[test]
fn the_token_of_an_ended_match_gets_no_frames() {
    let mut cluster = TestCluster::start();
    cluster.call_api(ApiRequest::EndRoom { room_id: cluster.room_id });
    for delay_us in [1_000_000, 70_000_000] {
        cluster.run_for_us(delay_us);
        for (seat, node_index) in
            [0, HOSTILE_SEAT].into_iter().flat_map(|seat| (0..3).map(move |node_index| (seat, node_index)))
        {
            let path = (get_client_address(10), node_index);
            let mut client = cluster.connect_client(path.0, path.1, &cluster.tokens[seat].clone(), 1);
            if client.is_connected() {
                send_each_tick(&mut cluster, path, &mut client, 3, |client| client.encode_inputs(&[9; INPUT_BYTES]));
            }
            assert_eq!((client.refusal, client.history), (Some(Refusal::RoomEnded), None));
        }
    }
}

#[test]
fn the_token_of_an_ended_match_gets_no_frames_after_a_restart() {
    let mut cluster = TestCluster::start();
    cluster.call_api(ApiRequest::EndRoom { room_id: cluster.room_id });
    cluster.run_for_us(1_000_000);
    (0..3).for_each(|index| cluster.start_node(index).unwrap());
    cluster.players = (0..2).map(|seat| Player::new(&cluster.tokens[seat], 50 + seat as u8, cluster.now_us)).collect();
    cluster.run_until(|cluster| cluster.players.iter().all(|player| player.session.is_closed()));
    for player in &cluster.players {
        assert_eq!(player.session.get_state(), SessionState::Failed(SessionError::Refused(Refusal::RoomEnded)));
        assert_eq!(player.confirmed_frame_count, 0);
    }
}

#[test]
fn a_return_counts_from_its_hello_but_replayed_hellos_hold_no_seat() {
    // The first hello comes at 19 s, and the later ones repeat its sequence.
    for (has_ended, silence_us) in [(false, 38_500_000), (false, 39_500_000), (true, 38_500_000), (true, 39_500_000)] {
        let mut cluster = TestCluster::start();
        let (path, token) = ((get_client_address(10), cluster.find_leader().unwrap()), cluster.tokens[1].clone());
        cluster.players.pop();
        let start_us = cluster.now_us;
        cluster.run_for_us(19_000_000);
        if has_ended {
            cluster.call_api(ApiRequest::EndRoom { room_id: cluster.room_id });
        }
        let mut client = cluster.connect_client(path.0, path.1, &token, 1);
        while cluster.now_us < start_us + silence_us {
            cluster.run_for_us(100_000);
            client = cluster.connect_client(path.0, path.1, &token, 1);
        }
        send_each_tick(&mut cluster, path, &mut client, 5, |client| {
            encode_upstream(&Upstream { path_response: client.path_challenge, ..client.build_request() })
        });
        assert_eq!(client.history.is_some(), silence_us < 39_500_000);
        assert_eq!(
            client.history.is_none() && client.refusal.is_some(),
            silence_us == 39_500_000,
            "has_ended = {has_ended}, silence_us = {silence_us}"
        );
    }
}

#[test]
fn a_replay_of_the_hello_that_joined_holds_no_seat() {
    let mut cluster = TestCluster::start();
    let (path, token) = ((get_client_address(10), cluster.find_leader().unwrap()), cluster.tokens[1].clone());
    cluster.players.pop();
    let mut client = cluster.connect_client(path.0, path.1, &token, 1);
    send_each_tick(&mut cluster, path, &mut client, 5, |client| encode_upstream(&client.build_request()));
    for _ in 0..41 {
        cluster.send_to_client_port(path.0, path.1, client.seal_hello());
        cluster.run_for_us(500_000);
    }
    send_each_tick(&mut cluster, path, &mut client, 5, |client| encode_upstream(&client.build_request()));
    assert_eq!(client.refusal, Some(Refusal::SeatExpired));
}

#[test]
fn an_app_that_dies_between_receiving_the_end_and_simulating_it_may_relaunch() {
    let mut cluster = TestCluster::start();
    let (path, token) = ((get_client_address(10), cluster.find_leader().unwrap()), cluster.tokens[1].clone());
    cluster.players.pop();
    cluster.call_api(ApiRequest::EndRoom { room_id: cluster.room_id });
    for session_id in [1, 2] {
        let mut client = cluster.connect_client(path.0, path.1, &token, session_id);
        send_each_tick(&mut cluster, path, &mut client, 10, |client| {
            encode_upstream(&Upstream { path_response: client.path_challenge, ..client.build_request() })
        });
        assert!(client.history.is_some_and(|history| history.has_ended()), "session {session_id}");
    }
}

#[test]
fn clients_get_no_entry_after_the_end() {
    let mut cluster = TestCluster::start();
    let path = (get_client_address(10), cluster.find_leader().unwrap());
    let token = cluster.create_spectator_token();
    cluster.call_api(ApiRequest::EndRoom { room_id: cluster.room_id });
    cluster.run_for_us(1_000_000);
    let mut client = cluster.connect_client(path.0, path.1, &token, 1);
    send_each_tick(&mut cluster, path, &mut client, 30, |client| {
        encode_upstream(&Upstream { path_response: client.path_challenge, ..client.build_request() })
    });
    let (room_id, history) = (cluster.room_id, client.history.unwrap());
    assert_eq!(history.get_end_hash(), Some(history.get_hash()));
    assert!(
        cluster.get_node(path.1).get_room(room_id).unwrap().get_replica().get_commit_length() > history.get_length()
    );
}

#[test]
fn the_delayed_first_message_of_a_dead_app_does_not_supersede_its_relaunch() {
    for node_index in 0..3 {
        let mut cluster = TestCluster::start();
        let (address, token) = (get_client_address(10), cluster.tokens[0].clone());
        let mut dead_app = cluster.connect_client(address, node_index, &token, 1);
        let message = encode_upstream(&Upstream { wants_relay: true, ..dead_app.build_request() });
        cluster.players[0] = Player::new(&token, 50, cluster.now_us);
        cluster.run_for_us(1_500_000);
        cluster.send_to_client_port(address, node_index, dead_app.seal_message(&message));
        cluster.assert_undisturbed(500_000);
    }
}

#[test]
fn a_replay_of_an_earlier_session_does_not_take_the_seat_back() {
    let mut cluster = TestCluster::start();
    cluster.players[0] = Player::new(&cluster.tokens[0], 50, cluster.now_us);
    let mut recording = capture_traffic(&mut cluster, 500_000);
    recording.retain(|datagram| datagram.source == get_client_address(0));
    cluster.players[0] = Player::new(&cluster.tokens[0], 51, cluster.now_us);
    // The second replay meets nodes that have forgotten the connection, and with it its replay window.
    for delay_us in [1_000_000, 32_000_000] {
        cluster.run_for_us(delay_us);
        for datagram in &recording {
            cluster.send_datagram(Datagram { source: get_client_address(10), ..datagram.clone() });
            cluster.run_for_us(1);
        }
        cluster.assert_undisturbed(300_000);
        let handshake_kinds = [PacketKind::HelloReply, PacketKind::UnknownConnection].map(Some);
        assert!(cluster.inbox.iter().all(|reply| handshake_kinds.contains(&PacketKind::from_datagram(&reply.bytes))));
    }
}

#[test]
fn replayed_peer_traffic_does_not_disturb_a_restarted_node() {
    let mut cluster = TestCluster::start();
    let leader_index = cluster.find_leader().unwrap();
    cluster.nodes[leader_index] = None;
    let recording = capture_traffic(&mut cluster, 500_000);
    (0..3).for_each(|index| cluster.start_node(index).unwrap());
    let frame_count = cluster.players[0].confirmed_frame_count;
    // The recovery waits for the seat that nobody has claimed.
    cluster.run_for_us(20_000_000);
    cluster.run_until(|cluster| cluster.players[0].confirmed_frame_count > frame_count + 120);
    recording.into_iter().for_each(|datagram| cluster.send_datagram(datagram));
    cluster.assert_undisturbed(1_000_000);
}

/// A peer key follows from the link id, and a client key from the server nonce. Both are in the clear, as is the
/// sequence number that makes the nonce.
#[test]
fn no_key_and_nonce_pair_repeats_across_failover_restart_and_an_old_disk() {
    let mut cluster = TestCluster::start();
    let (old_disks, hello) = (cluster.disks.clone(), RawClient::new(&cluster.tokens[HOSTILE_SEAT], 1, 1).seal_hello());
    cluster.capture = Some(Vec::new());
    for round in 0..6 {
        let leader_index = cluster.find_leader().unwrap();
        cluster.nodes[leader_index] = None;
        cluster.run_for_us(300_000);
        if round % 2 == 0 {
            cluster.disks[leader_index].clone_from(&old_disks[leader_index]);
        }
        cluster.start_node(leader_index).unwrap();
        cluster.run_for_us(3_000_000);
        (0..3).for_each(|node_index| cluster.send_to_client_port(get_client_address(10), node_index, hello.clone()));
    }
    cluster.assert_undisturbed(300_000);

    let (mut peer_nonces, mut replies, mut client_nonces) = (BTreeSet::new(), BTreeMap::new(), BTreeSet::new());
    // For each server and client, the server nonces that a client's sequence numbers have not yet restarted for.
    let mut welcome_counts = BTreeMap::new();
    for datagram in cluster.capture.take().unwrap() {
        let Datagram { source, destination, ref bytes } = datagram;
        if datagram.get_peer_index().is_some() {
            let header = PeerHeader::decode(bytes).unwrap();
            assert!(peer_nonces.insert((header.link_id, header.sequence)), "{header:?} was used twice");
            continue;
        }
        match PacketKind::from_datagram(bytes).unwrap() {
            PacketKind::HelloReply => match replies.insert(bytes[1..17].to_vec(), bytes.clone()) {
                Some(earlier) => assert_eq!(earlier, *bytes, "one server nonce sealed two replies"),
                None => *welcome_counts.entry((source, destination)).or_insert(0) += 1,
            },
            PacketKind::Upstream => {
                assert!(client_nonces.insert((destination, bytes[..6].to_vec())), "an upstream nonce repeats")
            }
            PacketKind::Downstream if bytes[..2] == [PacketKind::Downstream as u8, 1] => {
                let welcome_count = welcome_counts.entry((source, destination)).or_insert(0);
                *welcome_count -= 1;
                assert!(*welcome_count >= 0, "downstream sequence numbers restarted without a new key");
            }
            _ => {}
        }
    }
    assert!(replies.len() >= 12 && peer_nonces.len() > 5_000 && client_nonces.len() > 2_000);
}

/// Leaves two restarted nodes, which have no proof that their disks are complete. Returns the index of the node that stays down.
fn lose_majority(cluster: &mut TestCluster) -> usize {
    cluster.nodes[2] = None;
    (0..2).for_each(|index| cluster.start_node(index).unwrap());
    2
}

#[test]
fn a_lying_player_can_neither_start_nor_prevent_a_recovery() {
    let mut cluster = TestCluster::start();
    let (address, token) = (get_client_address(10), cluster.tokens[HOSTILE_SEAT].clone());
    let path = (address, cluster.find_leader().unwrap());
    let mut player = cluster.connect_client(path.0, path.1, &token, 1);
    send_each_tick(&mut cluster, path, &mut player, 10, |client| client.encode_inputs(&[9; INPUT_BYTES]));
    let history = player.history.unwrap();
    // The node that stays down falls behind, so it cannot lead the recovery when it returns.
    cluster.nodes[2] = None;
    cluster.run_for_us(500_000);
    let absent_index = lose_majority(&mut cluster);
    let mut clients = [0, 1].map(|node_index| cluster.connect_client(address, node_index, &token, 1));
    for (index, node_index) in [0, 1].repeat(200).into_iter().enumerate() {
        // The first reports confirm the log, and the later ones claim a longer one.
        let length = history.get_length() + if index < 200 { 0 } else { 1000 };
        let mut lie = Upstream { acknowledged_length: length, ..Upstream::default() };
        lie.set_unrequested_receipt(Receipt { length, hash: history.get_hash(), tag: index as u32, epoch: u64::MAX });
        send_each_tick(&mut cluster, (address, node_index), &mut clients[node_index], 1, |_| encode_upstream(&lie));
    }
    assert!(cluster.find_leader().is_none());
    cluster.start_node(absent_index).unwrap();
    let frame_count = cluster.players[0].confirmed_frame_count;
    cluster.run_for_us(3_000_000);
    assert!(cluster.players[0].confirmed_frame_count > frame_count + 60);
}

#[test]
fn false_acknowledgements_withhold_no_frame_from_spectators() {
    let mut cluster = TestCluster::start();
    let (player_token, spectator_token) = (cluster.tokens[0].clone(), cluster.create_spectator_token());
    let leader_index = cluster.find_leader().unwrap();
    let (player_path, spectator_path) =
        ((get_client_address(10), leader_index), (get_client_address(11), (leader_index + 1) % 3));
    cluster.players.push(Player::new(&cluster.tokens[HOSTILE_SEAT], HOSTILE_SEAT as u8, cluster.now_us));
    cluster.run_for_us(100_000);
    cluster.players.clear();
    cluster.nodes[(leader_index + 2) % 3] = None;
    let mut player = cluster.connect_client(player_path.0, player_path.1, &player_token, 1);
    let mut spectator = cluster.connect_client(spectator_path.0, spectator_path.1, &spectator_token, 1);
    for acknowledged_length in [0, u32::MAX] {
        let message = Upstream { wants_entries: true, acknowledged_length, ..Upstream::default() };
        send_each_tick(&mut cluster, player_path, &mut player, 60, |_| encode_upstream(&message));
        let room_id = cluster.room_id;
        let commit_length = cluster.get_node(leader_index).get_room(room_id).unwrap().get_replica().get_commit_length();
        send_each_tick(&mut cluster, spectator_path, &mut spectator, 30, |client| {
            encode_upstream(&client.build_request())
        });
        assert!(spectator.history.as_ref().unwrap().get_length() >= commit_length, "{acknowledged_length}");
    }
}

#[test]
fn peers_that_closed_their_links_during_a_long_pause_hear_each_other_again() {
    let mut cluster = TestCluster::start();
    let paused_node = cluster.nodes[0].take();
    cluster.run_for_us(100_000_000);
    cluster.nodes[0] = paused_node;
    cluster.run_for_us(5_000_000);
    cluster.nodes[1] = None;
    cluster.run_for_us(1_000_000);
    cluster.assert_undisturbed(500_000);
}

#[test]
fn replayed_peer_traffic_does_not_create_a_forgotten_room_again() {
    let mut cluster = TestCluster::start();
    cluster.capture = Some(Vec::new());
    let room_ids: Vec<_> = (0..6).map(|_| cluster.create_room()[0].room_id).collect();
    let recording = cluster.capture.take().unwrap();
    cluster.players.clear();
    // The others then forget the replay windows of its links, and later the tombstones of the rooms.
    cluster.start_node(0).unwrap();
    cluster.run_for_us(33 * 60_000_000);
    recording.into_iter().for_each(|datagram| {
        cluster.send_datagram(datagram);
        cluster.run_for_us(1);
    });
    cluster.run_for_us(100_000);
    assert!(
        cluster.nodes.iter().flatten().all(|node| room_ids.iter().all(|&room_id| node.get_room(room_id).is_none()))
    );
}
