//! What all roles of a server share: its identity, its writes and its messages.

use std::collections::VecDeque;

use framelog_marker::DiskProof;
use framelog_protocol::ServerId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::configuration::{Peer, View};
use crate::datagram::DatagramCodec;
use crate::host::{Config, Destination, Output};
use crate::identity::{Affiliation, ForgottenDisk, Identity};
use crate::ids::{DiskId, Epoch, RunId};
use crate::members::MemberTable;
use crate::message::{Message, Sender};
use crate::storage::{Record, StoredState, Writer};
use crate::timing::{REPORT_INTERVAL_US, RETRY_INTERVAL_PER_SERVER_US};

const MAX_BOOT_COUNT: usize = 32;
/// Beyond this many messages that wait for a sync, further ones are dropped.
const MAX_HELD_MESSAGE_COUNT: usize = 4096;

pub(crate) struct Context {
    /// The host's time, less all but a second of each pause, in which nobody could be heard.
    pub now_us: u64,
    pub host_now_us: u64,
    pub config: Config,
    identity: Identity,
    /// A later view that overlooks the server's own. Its group either starts a higher epoch, or turns out to be lost.
    competing_view: Option<View>,
    /// The local copy of the member table.
    pub members: MemberTable,
    /// The leader has found this boot ready.
    pub is_ready: bool,
    /// The size of the cluster according to greetings. The member table grows only with a leader.
    pub greeted_server_count: usize,
    /// The server gives up no leadership before this time, so that a fault of all links does not leave the group without one.
    pub next_resignation_us: u64,
    pub random: SmallRng,
    pub writer: Writer,
    pub codec: DatagramCodec,
    pub outputs: Vec<Output>,
    /// The messages to this server itself.
    pub local_messages: VecDeque<Message>,
    /// Each waits for the batch with its sequence.
    held_messages: VecDeque<(u64, Destination, Message)>,
}

impl Context {
    /// The run goes on only if the disk's previous boot is verified.
    pub fn new(host_now_us: u64, config: Config, stored: StoredState, proof: DiskProof) -> Self {
        let mut random = SmallRng::seed_from_u64(config.random_seed);
        let identity = stored.identity.unwrap_or_else(|| Identity {
            disk_id: DiskId::draw(&mut random),
            run_id: RunId::default(),
            boot_ids: Vec::new(),
            is_outdated: false,
            affiliation: Affiliation::Empty,
            founding_round: 0,
            promise: Epoch::default(),
            view: View::default(),
            forgotten_disks: Vec::new(),
            omitted_members: Vec::new(),
            has_reported_rooms: false,
        });
        let (boot_id, new_run_id) = (config.boot_id, RunId::draw(&mut random));
        let mut context = Self {
            now_us: REPORT_INTERVAL_US,
            host_now_us,
            config,
            identity,
            competing_view: None,
            members: stored.members,
            is_ready: false,
            greeted_server_count: 0,
            next_resignation_us: 0,
            random,
            writer: Writer::new(stored.last_sequence, stored.stored_bytes),
            codec: DatagramCodec::default(),
            outputs: Vec::new(),
            local_messages: VecDeque::new(),
            held_messages: VecDeque::new(),
        };
        context.update_identity(|identity| {
            if proof.verified_boot_count < 2 || identity.boot_ids.is_empty() {
                identity.run_id = new_run_id;
                // The voters name disks, so nothing shows whether the run on a diverged disk's copy has voted.
                identity.is_outdated |= proof.is_outdated || proof.is_diverged;
            }
            identity.boot_ids.push(boot_id);
            identity.boot_ids.drain(..identity.boot_ids.len().saturating_sub(MAX_BOOT_COUNT));
        });
        context
    }

    pub fn advance_clock(&mut self, host_now_us: u64) {
        self.now_us += host_now_us.saturating_sub(self.host_now_us).min(REPORT_INTERVAL_US);
        self.host_now_us = self.host_now_us.max(host_now_us);
    }

    pub fn get_identity(&self) -> &Identity {
        &self.identity
    }

    pub fn get_view(&self) -> &View {
        &self.identity.view
    }

    pub fn update_identity(&mut self, change: impl FnOnce(&mut Identity)) {
        change(&mut self.identity);
        self.writer.write_record(&Record::Identity(self.identity.clone()));
    }

    /// Repeats the records that every server has, and returns the sequence of their batch.
    pub fn write_base_records(&mut self) -> u64 {
        self.update_identity(|_| {});
        self.write_member_table();
        self.writer.get_written_sequence()
    }

    pub fn write_member_table(&mut self) {
        self.writer
            .write_record(&Record::MemberTable(self.members.table_id, self.members.iter_rows().copied().collect()));
    }

    /// `view` must be committed.
    pub fn observe_view(&mut self, view: &View) {
        if !view.is_later_than(self.get_view()) {
            return;
        }
        if !view.overlooks(self.get_view()) {
            self.store_view(view.clone());
        } else if self.competing_view.as_ref().is_none_or(|rival| view.is_later_than(rival)) {
            let voter_ids = Vec::from_iter(view.configuration.iter_voters().map(|voter| voter.server_id.0));
            tracing::error!(
                ?voter_ids,
                "former voters have rebuilt the registry without the current ones; ignoring it"
            );
            self.competing_view = Some(view.clone());
        }
    }

    fn store_view(&mut self, view: View) {
        self.competing_view.take_if(|rival| !rival.is_later_than(&view) || !rival.overlooks(&view));
        self.update_identity(|identity| {
            identity.promise = identity.promise.max(view.position.epoch);
            identity.has_reported_rooms &= identity.view.sweeps == view.sweeps;
            identity.view = view;
        });
    }

    pub fn get_competing_epoch(&self) -> Option<Epoch> {
        self.competing_view.as_ref().map(|view| view.position.epoch)
    }

    /// The server's own voters must have lost their logs.
    pub fn accept_competing_view(&mut self) {
        self.competing_view.take().into_iter().for_each(|view| self.store_view(view));
    }

    pub fn forget_disks(&mut self, disks: impl IntoIterator<Item = ForgottenDisk>) {
        for (server_id, disk_id) in disks {
            if !self.identity.is_forgotten(server_id, disk_id) {
                tracing::warn!(server_id = server_id.0, %disk_id, "an operator has forgotten a server's disk");
                self.update_identity(|identity| identity.forgotten_disks.push((server_id, disk_id)));
            }
        }
    }

    pub fn is_own_disk_forgotten(&self) -> bool {
        self.identity.is_forgotten(self.config.server_id, self.identity.disk_id)
    }

    pub fn get_peer(&self) -> Peer {
        let Identity { disk_id, run_id, .. } = self.identity;
        Peer { server_id: self.config.server_id, zone: self.config.zone, disk_id, run_id }
    }

    pub fn get_sender(&self) -> Sender {
        let (Config { server_id, boot_id, .. }, identity) = (self.config.clone(), &self.identity);
        Sender { cluster_id: identity.get_cluster_id(), server_id, disk_id: identity.disk_id, boot_id: boot_id.0 }
    }

    pub fn estimate_server_count(&self) -> usize {
        if self.is_ready { self.members.len() } else { self.members.len().max(self.greeted_server_count) }
    }

    /// Returns the shortest interval for a message that all servers may be repeating to the same receiver.
    pub fn get_min_retry_interval_us(&self) -> u64 {
        self.estimate_server_count() as u64 * RETRY_INTERVAL_PER_SERVER_US
    }

    /// Returns whether the servers' regular reports alone are as many as a leader should get. None is then hurried.
    pub fn is_cluster_large(&self) -> bool {
        self.get_min_retry_interval_us() >= REPORT_INTERVAL_US
    }

    /// Returns a time between a half and one and a half times `interval_us` from now.
    pub fn draw_deadline_us(&mut self, interval_us: u64) -> u64 {
        self.now_us + interval_us / 2 + self.random.random_range(0..=interval_us)
    }

    pub fn send_message(&mut self, server_id: ServerId, message: Message) {
        self.send_to_destination(Destination::Server(server_id), message);
    }

    fn send_to_destination(&mut self, destination: Destination, message: Message) {
        if destination == Destination::Server(self.config.server_id) {
            return self.local_messages.push_back(message);
        }
        let datagrams = self.codec.encode_message(self.get_sender(), &message);
        self.outputs.extend(datagrams.into_iter().map(|datagram| Output::Send { destination, datagram }));
    }

    /// Sends `message` once every earlier record is durable.
    pub fn send_when_synced(&mut self, destination: Destination, message: Message) {
        let sequence = self.writer.get_written_sequence();
        if self.writer.is_synced(sequence) {
            self.send_to_destination(destination, message);
        } else if self.held_messages.len() < MAX_HELD_MESSAGE_COUNT {
            self.held_messages.push_back((sequence, destination, message));
        }
    }

    pub fn handle_synced(&mut self, sequence: u64) {
        self.writer.handle_synced(self.now_us, sequence);
        let synced_count = self.held_messages.partition_point(|(sequence, ..)| self.writer.is_synced(*sequence));
        let mut messages = Vec::from_iter(self.held_messages.drain(..synced_count)).into_iter().peekable();
        while let Some((_, destination, message)) = messages.next() {
            if !matches!((&message, messages.peek()), (Message::Raft(raft), Some((.., Message::Raft(next)))) if next.supersedes(raft))
            {
                self.send_to_destination(destination, message);
            }
        }
    }
}
