//! Mutated messages and records must not panic, and the largest valid ones must fit.

use std::net::{Ipv6Addr, SocketAddr};

use framelog_protocol::{Member, Zone};
use framelog_replication::{
    BLOCK_ENTRY_COUNT, Envelope, MAX_FIRST_PAYLOAD_BYTES, MAX_PAYLOAD_BYTES, Replica, Restorer, RoomState,
};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::node::{Node, Slot, TestHost, create_member};
use crate::simulation::Simulation;
use crate::world::Packet;

/// Returns node states in every role and the messages between them, from a failover, a move and a recovery.
/// `has_checkpoints`: the logs start with a checkpoint, and node 3 has a deletion watermark.
fn collect_samples(has_checkpoints: bool) -> (Vec<Node>, Vec<Packet>) {
    let mut simulation = Simulation::new(4, 0);
    if has_checkpoints {
        simulation.play_frames(BLOCK_ENTRY_COUNT as usize + 32);
        (0..3).for_each(|index| simulation.world.flush(index));
        assert!(simulation.get_replica(1).get_log().get_tail_start() > 0);
        simulation.world.expire_other_room(3);
    }
    let (mut nodes, mut packets) = (Vec::new(), Vec::new());
    for time_ms in 0..600 {
        match time_ms {
            30 => simulation.isolate(0),
            120 => simulation.reconnect(0),
            150 => assert!(simulation.world.replace_member(1, 1, 3)),
            250 => simulation.restart(1, 0),
            300 => simulation.isolate(3),
            301 => simulation.cut_power(0),
            _ if time_ms % 16 == 0 => simulation.propose_frame(7),
            _ => {}
        }
        if !simulation.world.packets.is_empty() {
            nodes.extend((0..4).map(|index| simulation.world.get_node(index).clone()));
            packets.extend(simulation.world.packets.iter().cloned());
        }
        simulation.run_for(1);
    }
    (nodes, packets)
}

/// Changes up to two of the first `max_index` bytes, or the length.
fn mutate(bytes: &[u8], max_index: usize, random: &mut SmallRng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..random.random_range(0..3) {
        let index = random.random_range(0..bytes.len().min(max_index));
        match random.random_range(0..6) {
            0 => bytes.truncate(index + 1),
            1 => bytes[index] = random.random(),
            2 => bytes[index] = random.random_range(0..8),
            3 => bytes[index] = bytes[index].wrapping_add(random.random_range(0..5)).wrapping_sub(2),
            4 => drop(bytes.splice(index..=index, [0xff, 0xff, 0xff, 0xff, random.random_range(0x0f..=0x1f)])),
            _ => bytes.push(random.random()),
        }
    }
    bytes
}

#[test]
fn mutated_messages_never_panic_in_any_role() {
    receive_mutated_messages(false, 24);
}

#[test]
fn mutated_checkpoints_and_admissions_never_panic_in_any_role() {
    [24, usize::MAX].into_iter().for_each(|max_index| receive_mutated_messages(true, max_index));
}

fn receive_mutated_messages(has_checkpoints: bool, max_index: usize) {
    let ((nodes, packets), random) = (collect_samples(has_checkpoints), &mut SmallRng::seed_from_u64(1));
    for _ in 0..30_000 {
        let mut node = nodes.choose(random).expect("there are samples").clone();
        for _ in 0..20 {
            let bytes = mutate(&packets.choose(random).expect("there are samples").bytes, max_index, random);
            let sender = create_member(random.random_range(0..4), 1 + u64::from(random.random_bool(0.1)));
            node.now_us += random.random_range(0..30_000);
            node.host.synced_count = node.host.records.len();
            node.receive(&sender, node.host.local.id, &bytes);
            if let Slot::Replica(replica) = &mut node.slot {
                let _ = replica.propose(b"frame", &mut node.host);
                replica.advance(node.now_us, &mut node.host);
                assert!(replica.get_commit_length() <= replica.get_log().get_length());
            }
        }
    }
}

#[test]
fn mutated_records_never_panic() {
    restore_mutated_records(false, 24, 0.2);
}

#[test]
fn mutated_checkpoint_records_never_panic() {
    restore_mutated_records(true, usize::MAX, 0.02);
}

fn restore_mutated_records(has_checkpoints: bool, max_index: usize, probability: f64) {
    let ((nodes, _), random) = (collect_samples(has_checkpoints), &mut SmallRng::seed_from_u64(2));
    let mut error_count = 0;
    for _ in 0..20_000 {
        let mut node = nodes.choose(random).expect("there are samples").clone();
        let mut restorer = Restorer::default();
        for record in &node.host.records {
            let bytes =
                if random.random_bool(probability) { mutate(record, max_index, random) } else { record.to_vec() };
            error_count += u32::from(restorer.apply_record(&bytes).is_err());
        }
        if let Some(framelog_replication::RoomState::Replica(mut replica)) = restorer.finish(0) {
            replica.advance(0, &mut node.host);
            assert!(replica.get_commit_length() <= replica.get_log().get_length());
        }
    }
    assert!(error_count > 1000);
}

#[test]
fn an_entry_with_a_padded_length_prefix_is_rejected() {
    // An entries record from index 1, without a control entry, of the payload [7].
    assert_eq!(Restorer::default().apply_record(&[0, 1, 0, 0x01, 7]), Ok(()));
    assert_eq!(
        Restorer::default().apply_record(&[0, 1, 0, 0x81, 0x00, 7]),
        Err(framelog_protocol::DecodeError::Invalid("entry length prefix"))
    );
}

#[test]
fn the_largest_members_and_payloads_fit_a_message() {
    let address = SocketAddr::from((Ipv6Addr::LOCALHOST, 7000));
    let zone = Zone::from(&"z".repeat(32)).expect("a zone has up to 32 bytes");
    let members = [0, 1, 2, 3].map(|index| Member {
        zone,
        peer_address: address,
        client_address: address.into(),
        ..create_member(index, 1)
    });
    let mut hosts = members.map(TestHost::new);
    let first_payload = [0; MAX_FIRST_PAYLOAD_BYTES];
    let leader = Replica::create(0, [members[0], members[1], members[2]], &first_payload, &mut hosts[0]);
    let mut replicas = [leader.ok(), None, None, None];
    for round in 0..40 {
        let (leader, host) = (replicas[0].as_mut().expect("the room was created"), &mut hosts[0]);
        for byte_count in [1, 396, MAX_PAYLOAD_BYTES] {
            leader.propose(&vec![1; byte_count], host).expect("node 0 leads");
        }
        leader.write_snapshot(usize::MAX, host);
        if round == 10 {
            leader.replace_member(0, members[2].id, members[3], host).expect("entry 0 is committed");
        }
        for sender in 0..4 {
            hosts[sender].synced_count = hosts[sender].records.len();
            if let Some(replica) = &mut replicas[sender] {
                replica.advance(0, &mut hosts[sender]);
            }
            for (recipient_id, bytes) in std::mem::take(&mut hosts[sender].outbox) {
                let index = crate::node::get_node_index(recipient_id);
                let envelope = Envelope { sender: &members[sender], is_for_this_boot: true, bytes: &bytes };
                match &mut replicas[index] {
                    Some(replica) => replica.handle_message(0, envelope, &mut hosts[index]),
                    None => {
                        if let Some(RoomState::Replica(replica)) =
                            Replica::handle_unknown_room(0, envelope, &mut hosts[index])
                        {
                            replicas[index] = Some(*replica);
                        }
                    }
                }
            }
        }
    }
    assert!(replicas[3].as_ref().is_some_and(|replica| replica.is_voter(members[3].id)));
}
