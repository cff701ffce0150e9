//! One server against scripted peers, for the races that whole groups rarely reach.

use framelog_marker::DiskProof;
use framelog_protocol::{BootId, ServerId};
use raft::eraftpb::{self, MessageType};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::codec::encode_value;
use crate::configuration::{Configuration, Peer, View};
use crate::datagram::DatagramCodec;
use crate::identity::{Affiliation, Identity};
use crate::ids::{Epoch, Position, RunId};
use crate::log::{LogEntry, SnapshotHeader};
use crate::message::{Chunk, Message, RaftMessage, Sender, VoterStatus};
use crate::registry::{Command, CommandBatch, Registry, get_room_id};
use crate::storage::{Record, Writer};
use crate::*;

const FIRST_NUMBER: u64 = 1 << 60;

fn build_peer(id: u32) -> Peer {
    Peer { server_id: ServerId(id), zone: Default::default(), disk_id: DiskId(id.into()), run_id: RunId(id.into()) }
}

fn build_header(term: u64, index: u64, voter_ids: [u32; 3]) -> SnapshotHeader {
    let position = Position { epoch: Epoch::FIRST, term, index };
    let configuration = Configuration::from_voters(voter_ids.map(build_peer).into());
    SnapshotHeader { position, view: View { position, configuration, sweeps: Vec::new() } }
}

fn build_registry() -> Registry {
    let mut registry = Registry::found(LineageId(FIRST_NUMBER), &[]);
    (1..=3).for_each(|id| registry.members.add_server(ServerId(id), Default::default()));
    registry
}

/// Server 1 of the voters 1, 2 and 3, each of which has the run and the disk of its id.
struct Script {
    metadata: Metadata,
    now_us: u64,
    batches: Vec<Batch>,
    has_hung_disk: bool,
    sent_messages: Vec<Message>,
}

fn open_metadata(batches: &[Batch]) -> Metadata {
    let mut stored = StoredState::default();
    let first_sequence = batches.iter().filter_map(|batch| batch.release_sequence).max().unwrap_or(0);
    for batch in batches.iter().filter(|batch| batch.sequence >= first_sequence) {
        stored.restore_batch(batch.sequence, &batch.bytes).unwrap();
    }
    let config = Config {
        min_log_bytes: 2000,
        founding_delay_us: 0,
        ..Config::new(ServerId(1), Default::default(), BootId(2), 1)
    };
    Metadata::open(0, config, stored, DiskProof { verified_boot_count: 2, ..DiskProof::UNVERIFIED })
}

impl Script {
    fn new() -> Self {
        let (header, mut writer) = (build_header(1, 1, [1, 2, 3]), Writer::new(0, Default::default()));
        writer.write_record(&Record::Identity(Identity {
            disk_id: DiskId(1),
            run_id: RunId(1),
            boot_ids: vec![BootId(1)],
            is_outdated: false,
            affiliation: Affiliation::Active(ClusterId(1)),
            founding_round: 0,
            promise: Epoch::FIRST,
            view: header.view.clone(),
            forgotten_disks: Vec::new(),
            omitted_members: Vec::new(),
            has_reported_rooms: false,
        }));
        writer.write_record(&Record::CheckpointStart(header));
        build_registry().into_chunks().for_each(|chunk| writer.write_record(&Record::CheckpointChunk(chunk)));
        writer.write_record(&Record::CheckpointEnd { replaces_log: true });
        let batches = Vec::from_iter(writer.take_batch(0));
        Self { metadata: open_metadata(&batches), now_us: 0, batches, has_hung_disk: false, sent_messages: Vec::new() }
    }

    fn run_ticks(&mut self, tick_count: u64) {
        let mut codec = DatagramCodec::default();
        for _ in 0..tick_count {
            self.now_us += TICK_US;
            for output in self.metadata.poll(self.now_us) {
                match output {
                    Output::Write(batch) => self.batches.push(batch),
                    Output::Send { datagram, .. } => {
                        self.sent_messages
                            .extend(codec.decode_datagram(&datagram).unwrap().map(|(_, message)| message));
                    }
                    _ => {}
                }
            }
            if !self.has_hung_disk {
                self.metadata.handle_synced(self.now_us, self.batches.last().unwrap().sequence);
            }
        }
    }

    fn deliver_message(&mut self, id: u32, message: Message) {
        let sender =
            Sender { cluster_id: Some(ClusterId(1)), server_id: ServerId(id), disk_id: DiskId(id.into()), boot_id: 1 };
        self.sent_messages.clear();
        for datagram in DatagramCodec::default().encode_message(sender, &message) {
            self.metadata.handle_datagram(self.now_us, "10.0.0.1:1".parse().unwrap(), &datagram);
        }
        self.run_ticks(2);
    }

    /// Returns whether the server has answered without a rejection.
    fn deliver_raft_message(&mut self, id: u32, message: eraftpb::Message) -> bool {
        let message = eraftpb::Message { from: id.into(), to: 1, ..message };
        self.deliver_message(id, Message::Raft(RaftMessage::from_raft(Epoch::FIRST, &message).unwrap()));
        self.sent_messages.iter().any(|sent| {
            let Message::Raft(sent) = sent else { return false };
            sent.clone().into_raft().is_some_and(|sent| !sent.reject && sent.msg_type != MessageType::MsgRequestPreVote)
        })
    }

    fn request_vote(&mut self, id: u32, term: u64) -> bool {
        self.deliver_raft_message(
            id,
            eraftpb::Message {
                msg_type: MessageType::MsgRequestVote,
                term,
                log_term: term,
                index: 99,
                ..Default::default()
            },
        )
    }

    /// Appends, after entry `index`, an entry of term 2 that registers a room. Only entry 1 is committed.
    fn append_entry(&mut self, index: u64) -> bool {
        let request = Request::RegisterRoom { room_id: get_room_id(FIRST_NUMBER + index), key: None };
        let commands = vec![Command::ReserveIds, Command::Request { server_id: ServerId(2), request }];
        let entry = LogEntry {
            term: 2,
            is_configuration: false,
            payload: encode_value(&CommandBatch { elapsed_ms: 0, commands }),
        };
        let (msg_type, entries) = (MessageType::MsgAppend, vec![entry.into_raft(index + 1)].into());
        self.deliver_raft_message(
            2,
            eraftpb::Message { msg_type, term: 2, log_term: index.min(2), index, entries, ..Default::default() },
        )
    }

    fn find_status(&self) -> Option<VoterStatus> {
        self.sent_messages
            .iter()
            .find_map(|sent| if let Message::Status(status) = sent { Some(status.clone()) } else { None })
    }

    fn inquire_status(&mut self) -> VoterStatus {
        self.deliver_message(2, Message::Inquiry);
        self.find_status().unwrap()
    }

    fn request_promise(&mut self) {
        self.deliver_message(
            3,
            Message::Prepare {
                epoch: Epoch::FIRST.draw_successor(&mut SmallRng::seed_from_u64(1)),
                forgotten_disks: Vec::new(),
            },
        );
    }

    /// Offers a snapshot, and calls `action` before its chunks arrive.
    fn transfer_snapshot(&mut self, header: SnapshotHeader, action: impl FnOnce(&mut Self)) {
        self.deliver_message(2, Message::Offer(header.position));
        let get_id = |sent: &Message| {
            if let Message::RequestChunks { transfer_id, .. } = sent { Some(*transfer_id) } else { None }
        };
        let transfer_id = self.sent_messages.iter().find_map(get_id).unwrap();
        action(self);
        for (index, bytes) in (0..).zip([encode_value(&header), build_registry().into_chunks().next().unwrap()]) {
            self.deliver_message(
                2,
                Message::Chunk(Chunk { transfer_id, position: header.position, index, is_last: index == 1, bytes }),
            );
        }
    }

    /// Servers 2 and 3 answer as new runs on `disk_id`, or on their listed disks. Their promises have `promised_index`.
    fn answer_recovery(&mut self, disk_id: Option<DiskId>, promised_index: u64) {
        let build_status = |id: u32, promise, index, is_promise| {
            let peer = Peer {
                run_id: RunId(9 + u64::from(id)),
                disk_id: disk_id.unwrap_or(DiskId(id.into())),
                ..build_peer(id)
            };
            let position = disk_id.is_none().then_some(Position { epoch: Epoch::FIRST, term: 2, index });
            Message::Status(VoterStatus {
                peer,
                is_outdated: false,
                promise,
                view: View::default(),
                position,
                is_promise,
            })
        };
        self.run_ticks(50);
        (2..=3).for_each(|id| self.deliver_message(id, build_status(id, Epoch::FIRST, 2, false)));
        let promise = self.inquire_status().promise;
        assert!(promise > Epoch::FIRST);
        (2..=3).for_each(|id| self.deliver_message(id, build_status(id, promise, promised_index, true)));
    }
}

#[test]
fn a_promise_is_durable_before_it_is_sent_and_ends_the_earlier_epoch() {
    let mut script = Script::new();
    assert!(script.request_vote(2, 2) && script.append_entry(1));
    script.has_hung_disk = true;
    script.request_promise();
    assert!(script.find_status().is_none());
    script.has_hung_disk = false;
    script.run_ticks(2);
    assert!(script.find_status().unwrap().is_promise);
    for _ in 0..2 {
        script.run_ticks(50);
        assert!(!script.append_entry(2) && !script.request_vote(3, 9));
        (script.metadata, script.now_us) = (open_metadata(&script.batches), 0);
    }
}

#[test]
fn a_coordinator_starts_no_epoch_if_a_promise_shows_a_better_log() {
    for (promised_index, expected_epoch_number) in [(2, 2), (3, 1)] {
        let mut script = Script::new();
        script.append_entry(1);
        script.answer_recovery(None, promised_index);
        assert_eq!(script.inquire_status().position.unwrap().epoch.number, expected_epoch_number);
    }
}

#[test]
fn uncommitted_entries_enter_a_recovery_but_no_sweep() {
    for (disk_id, expected_room_count) in [(None, 1), (Some(DiskId(7)), 0)] {
        let mut script = Script::new();
        script.append_entry(1);
        script.answer_recovery(disk_id, 2);
        assert_eq!(script.inquire_status().position.unwrap().epoch.number, 2);
        assert_eq!(script.metadata.get_status().registry_size.unwrap().live_room_count, expected_room_count);
    }
}

#[test]
fn a_snapshot_keeps_the_vote() {
    let mut script = Script::new();
    assert!(script.request_vote(2, 5));
    script.transfer_snapshot(build_header(2, 9, [1, 2, 3]), |_| {});
    assert_eq!(script.inquire_status().position.unwrap().index, 9);
    assert!(!script.request_vote(3, 5) && script.request_vote(3, 6));
}

#[test]
fn a_snapshot_is_dropped_if_an_append_or_a_promise_overtakes_it() {
    let mut script = Script::new();
    script.transfer_snapshot(build_header(2, 2, [1, 2, 3]), |script| {
        assert!(script.append_entry(1) && script.append_entry(2))
    });
    assert_eq!(script.inquire_status().position.unwrap().index, 3);
    script.transfer_snapshot(build_header(2, 9, [1, 2, 3]), Script::request_promise);
    let status = script.inquire_status();
    assert_eq!((status.position.unwrap().index, status.promise.number), (3, 2));
}

#[test]
fn a_checkpoint_keeps_the_unapplied_entries() {
    let mut script = Script::new();
    assert!((1..100).all(|index| script.append_entry(index)));
    assert!(script.batches.iter().any(|batch| batch.release_sequence.is_some()));
    (script.metadata, script.now_us) = (open_metadata(&script.batches), 0);
    assert_eq!(script.inquire_status().position.unwrap().index, 100);
}

#[test]
fn a_removed_voter_deletes_its_log_and_ends_its_run() {
    let mut script = Script::new();
    script.deliver_message(2, Message::Hint { view: build_header(2, 9, [2, 3, 4]).view, leader: None });
    let status = script.inquire_status();
    assert!(status.position.is_none() && status.peer.run_id != RunId(1));
}
