//! Runs servers on virtual time, with a lossy network and slow disks. A server's id is its index.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Instant;

use framelog_metadata::{
    Config, Destination, MAX_DATAGRAM_BYTES, Metadata, Output, Request, RequestId, RequestResult, Seeds, Status,
};
use framelog_protocol::{BootId, ServerId, Zone};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::server::{Disk, Server};

pub const MS: u64 = 1000;
pub const SECOND: u64 = 1_000_000;
pub const REQUEST_TIMEOUT_US: u64 = 4 * SECOND;

enum Event {
    Datagram { sender: usize, datagram: Vec<u8> },
    Synced { boot_id: BootId, batch_count: usize },
    Wake,
}

/// A request of one boot.
pub type Ticket = (usize, BootId, RequestId);

pub struct Harness {
    pub now_us: u64,
    pub servers: Vec<Server>,
    pub random: SmallRng,
    pub latency_us: std::ops::Range<u64>,
    /// Added to the latency of the datagrams from and to each of these servers.
    pub extra_latencies_us: BTreeMap<usize, u64>,
    pub loss_ratio: f64,
    pub duplicate_ratio: f64,
    /// The senders and receivers between which nothing passes.
    pub cut_links: BTreeSet<(usize, usize)>,
    /// Each with the time at which it came.
    pub results: BTreeMap<Ticket, (u64, RequestResult)>,
    pub sent_count: u64,
    pub sweep_count: u64,
    /// The latest datagrams, if this has capacity for any.
    pub captured_datagrams: Vec<Vec<u8>>,
    pub allows_panics: bool,
    events: BTreeMap<(u64, u64), (usize, Event)>,
    event_count: u64,
}

pub fn get_address(index: usize) -> SocketAddr {
    (Ipv4Addr::from(0x0a00_0000 + index as u32), 7901).into()
}

pub fn get_zone(index: usize) -> Zone {
    Zone::from(["zone-a", "zone-b", "zone-c"][index % 3]).unwrap()
}

pub fn get_id(index: usize) -> ServerId {
    ServerId(index as u32)
}

pub fn list_seeds(indices: impl IntoIterator<Item = usize>) -> Seeds {
    Seeds { addresses: indices.into_iter().map(get_address).collect(), has_unresolved_name: false }
}

impl Harness {
    /// Returns stopped servers in three zones, whose seeds are the first three.
    pub fn new(server_count: usize, seed: u64) -> Self {
        let mut harness = Self {
            now_us: 0,
            servers: Vec::new(),
            random: SmallRng::seed_from_u64(seed),
            latency_us: 200..600,
            extra_latencies_us: BTreeMap::new(),
            loss_ratio: 0.0,
            duplicate_ratio: 0.0,
            cut_links: BTreeSet::new(),
            results: BTreeMap::new(),
            sent_count: 0,
            sweep_count: 0,
            captured_datagrams: Vec::new(),
            allows_panics: false,
            events: BTreeMap::new(),
            event_count: 0,
        };
        (0..server_count).for_each(|_| _ = harness.add_server());
        harness
    }

    pub fn start_cluster(server_count: usize, seed: u64) -> Self {
        let mut harness = Self::new(server_count, seed);
        harness.start_servers(0..server_count);
        harness.wait_until_ready(10 * SECOND);
        harness
    }

    pub fn add_server(&mut self) -> usize {
        let index = self.servers.len();
        self.servers
            .push(Server::new(Config::new(get_id(index), get_zone(index), BootId::UNKNOWN, 0), list_seeds(0..3)));
        index
    }

    pub fn start_servers(&mut self, indices: impl IntoIterator<Item = usize>) {
        for index in indices {
            self.servers[index].start_process(self.now_us, BootId(self.random.random()));
            self.schedule_wake(index, self.now_us);
        }
    }

    /// Any prefix of the unsynced batches survives.
    pub fn kill_servers(&mut self, indices: impl IntoIterator<Item = usize>) {
        for index in indices {
            let server = &mut self.servers[index];
            let Some(process) = server.process.take() else { continue };
            assert!(
                self.allows_panics || process.metadata.get_status().panic_count == 0,
                "server {index} has panicked"
            );
            let surviving_count = self.random.random_range(0..=process.unsynced_batches.len());
            process
                .unsynced_batches
                .into_iter()
                .take(surviving_count)
                .for_each(|batch| server.disk.append_batch(batch));
            server.paused_until_us = 0;
        }
    }

    /// Stops the servers, and deletes their markers.
    pub fn cut_power(&mut self, indices: impl IntoIterator<Item = usize>) {
        for index in indices {
            self.kill_servers([index]);
            self.servers[index].disk = self.servers[index].disk.without_marker();
        }
    }

    pub fn restart_with_disk(&mut self, index: usize, disk: Disk) {
        self.kill_servers([index]);
        self.servers[index].disk = disk;
        self.start_servers([index]);
    }

    pub fn list_running(&self) -> Vec<usize> {
        (0..self.servers.len()).filter(|index| self.servers[*index].process.is_some()).collect()
    }

    pub fn get_metadata(&self, index: usize) -> &Metadata {
        &self.servers[index].process.as_ref().expect("the server is running").metadata
    }

    pub fn get_status(&self, index: usize) -> Status {
        self.get_metadata(index).get_status()
    }

    pub fn find_leader(&self) -> usize {
        let is_leader = |index: &usize| self.get_status(*index).leader_id == Some(get_id(*index));
        self.list_running().into_iter().find(is_leader).expect("the group has a leader")
    }

    pub fn list_voters(&self) -> Vec<usize> {
        self.get_status(self.find_leader()).voter_ids.iter().map(|id| id.0 as usize).collect()
    }

    /// Calls `action`, and polls the server in the same instant.
    pub fn call_server<T>(&mut self, index: usize, action: impl FnOnce(&mut Metadata) -> T) -> T {
        self.schedule_wake(index, self.now_us);
        action(&mut self.servers[index].process.as_mut().expect("the server is running").metadata)
    }

    pub fn start_call(&mut self, index: usize, action: impl FnOnce(&mut Metadata) -> RequestId) -> Ticket {
        (index, self.servers[index].config.boot_id, self.call_server(index, action))
    }

    pub fn submit_request(&mut self, index: usize, request: Request) -> Ticket {
        let deadline_us = Some(self.now_us + REQUEST_TIMEOUT_US);
        self.start_call(index, |metadata| metadata.submit_request(request, deadline_us))
    }

    #[track_caller]
    pub fn wait_for_result(&mut self, ticket: Ticket) -> RequestResult {
        self.wait_until(40 * SECOND, |harness| harness.results.contains_key(&ticket));
        self.results.remove(&ticket).expect("it has come").1
    }

    #[track_caller]
    pub fn run_request(&mut self, index: usize, request: Request) -> RequestResult {
        let ticket = self.submit_request(index, request);
        self.wait_for_result(ticket)
    }

    #[track_caller]
    pub fn run_call(&mut self, index: usize, action: impl FnOnce(&mut Metadata) -> RequestId) -> RequestResult {
        let ticket = self.start_call(index, action);
        self.wait_for_result(ticket)
    }

    /// Returns the time that it took.
    #[track_caller]
    pub fn wait_until(&mut self, timeout_us: u64, condition: impl Fn(&Self) -> bool) -> u64 {
        let started_us = self.now_us;
        while !condition(self) {
            assert!(
                self.now_us < started_us + timeout_us,
                "timeout after {timeout_us} µs:\n{}",
                self.describe_servers()
            );
            self.run_for((self.now_us - started_us).clamp(100 * MS, 2 * SECOND) / 100);
        }
        self.now_us - started_us
    }

    pub fn is_every_server_ready(&self) -> bool {
        self.list_running().into_iter().all(|index| self.get_status(index).is_ready)
    }

    #[track_caller]
    pub fn wait_until_ready(&mut self, timeout_us: u64) -> u64 {
        self.wait_until(timeout_us, Self::is_every_server_ready)
    }

    pub fn describe_servers(&self) -> String {
        self.list_running()
            .into_iter()
            .take(20)
            .map(|index| format!("{index}: {:?}\n", self.get_status(index)))
            .collect()
    }

    pub fn run_for(&mut self, duration_us: u64) {
        let end_us = self.now_us + duration_us;
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end_us) {
            let ((time_us, _), (index, event)) = entry.remove_entry();
            self.now_us = time_us;
            self.handle_event(index, event);
        }
        self.now_us = end_us;
    }

    fn schedule_event(&mut self, time_us: u64, index: usize, event: Event) {
        self.event_count += 1;
        self.events.insert((time_us, self.event_count), (index, event));
    }

    fn schedule_wake(&mut self, index: usize, time_us: u64) {
        let process = self.servers[index].process.as_mut().expect("the server is running");
        if process.wake_us == 0 || time_us + 1 < process.wake_us {
            process.wake_us = time_us + 1;
            self.schedule_event(time_us + 1, index, Event::Wake);
        }
    }

    fn handle_event(&mut self, index: usize, event: Event) {
        let (now_us, server) = (self.now_us, &mut self.servers[index]);
        let Some(process) = &mut server.process else { return };
        if now_us < server.paused_until_us {
            let resume_us = server.paused_until_us;
            return self.schedule_event(resume_us, index, event);
        }
        let started = Instant::now();
        match event {
            Event::Datagram { sender, datagram } => {
                server.datagram_count += 1;
                process.metadata.handle_datagram(now_us, get_address(sender), &datagram);
            }
            Event::Synced { boot_id, batch_count } if boot_id == server.config.boot_id => {
                process.unsynced_batches.drain(..batch_count).for_each(|batch| server.disk.append_batch(batch));
                process.is_syncing = false;
                process.metadata.handle_synced(now_us, server.disk.batches.back().expect("one was appended").0);
            }
            Event::Wake if (1..=now_us).contains(&process.wake_us) => process.wake_us = 0,
            Event::Synced { .. } | Event::Wake => return,
        }
        let outputs = Vec::from_iter(process.metadata.poll(now_us));
        let deadline_us = process.metadata.get_deadline_us();
        server.busy_time += started.elapsed();
        self.schedule_wake(index, deadline_us);
        outputs.into_iter().for_each(|output| self.handle_output(index, output));

        let server = &mut self.servers[index];
        let process = server.process.as_mut().expect("the server is running");
        if !process.is_syncing && !process.unsynced_batches.is_empty() {
            process.is_syncing = true;
            let event = Event::Synced { boot_id: server.config.boot_id, batch_count: process.unsynced_batches.len() };
            let sync_us = server.sync_us;
            self.schedule_event(now_us + sync_us, index, event);
        }
    }

    fn handle_output(&mut self, index: usize, output: Output) {
        let server = &mut self.servers[index];
        let process = server.process.as_mut().expect("the server is running");
        match output {
            Output::Send { destination, datagram } => return self.send_datagram(index, destination, datagram),
            Output::Write(batch) => return process.unsynced_batches.push_back(batch),
            Output::SurveyRequested(version) => return process.metadata.answer_survey(version, server.waits.clone()),
            Output::ResultsExpired => return server.expiry_notice_count += 1,
            Output::SweepRequested(lineage_id) => {
                let requests = server.rooms.values().cloned().map(Request::AdoptRoom);
                let requests = requests.chain(
                    (!server.former_servers.is_empty()).then(|| Request::ExpectServers(server.former_servers.clone())),
                );
                process.sweep = Some((
                    lineage_id,
                    requests.map(|request| process.metadata.submit_request(request, None)).collect(),
                ));
                self.sweep_count += 1;
            }
            Output::Response { request_id, result } => {
                if !process.sweep.as_mut().is_some_and(|(_, request_ids)| request_ids.remove(&request_id)) {
                    self.results.insert((index, server.config.boot_id, request_id), (self.now_us, result));
                }
            }
        }
        if let Some((lineage_id, _)) = process.sweep.take_if(|(_, request_ids)| request_ids.is_empty()) {
            process.metadata.submit_request(Request::FinishSweep { lineage_id, stage: server.last_sweep_stage }, None);
        }
    }

    fn send_datagram(&mut self, sender: usize, destination: Destination, datagram: Vec<u8>) {
        assert!(datagram.len() <= MAX_DATAGRAM_BYTES);
        let receiver = match destination {
            Destination::Server(server_id) => server_id.0 as usize,
            Destination::Address(SocketAddr::V4(address)) => address.ip().to_bits().wrapping_sub(0x0a00_0000) as usize,
            Destination::Address(_) => usize::MAX,
        };
        self.sent_count += 1;
        self.servers[sender].datagram_count += 1;
        self.servers[sender].sent_bytes += datagram.len() as u64;
        if self.captured_datagrams.len() < self.captured_datagrams.capacity() {
            self.captured_datagrams.push(datagram.clone());
        }
        let is_reachable = self.servers.get(receiver).is_some_and(|server| server.side == self.servers[sender].side);
        if !is_reachable || self.cut_links.contains(&(sender, receiver)) || self.random.random_bool(self.loss_ratio) {
            return;
        }
        if self.random.random_bool(self.duplicate_ratio) {
            let time_us = self.now_us + self.random.random_range(0..3 * SECOND);
            self.schedule_event(time_us, receiver, Event::Datagram { sender, datagram: datagram.clone() });
        }
        let extra_us: u64 = [sender, receiver].iter().filter_map(|index| self.extra_latencies_us.get(index)).sum();
        let time_us = self.now_us + extra_us + self.random.random_range(self.latency_us.clone());
        self.schedule_event(time_us, receiver, Event::Datagram { sender, datagram });
    }
}
