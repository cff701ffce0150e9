//! One simulated machine and the server process on it.

mod lifecycle;
mod link;
mod registry_thread;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use framelog_cluster::ClusterConfig;
use framelog_marker::HostMemory;
use framelog_node::{Exit as NodeExit, HistoryConfig};
use framelog_protocol::KeyRing;
use framelog_wal::DEFAULT_SEGMENT_BYTES;

pub(crate) use self::link::ServerLink;
use self::registry_thread::RegistryThread;
use crate::address::{Owner, find_node_socket};
use crate::clock::Clock;
use crate::coverage::Coverage;
use crate::cpu::Throttle;
use crate::invariants::Invariants;
use crate::network::{Datagram, Envelope, Message, Network};
use crate::node_thread::{HalfTurn, Machine, NodeFiles, NodeThread};
use crate::pauses::Pauses;
use crate::trace::set_trace_context;
use crate::usage::ServerUsage;
use crate::wal_writer::WalWriter;

/// What all servers of a run have in common, besides the scenario's `infrastructure`.
#[derive(Clone, Debug)]
pub(crate) struct ServerSettings {
    /// A server uses one for each of its starts, and the last one from then on.
    pub key_rings: Vec<KeyRing>,
    pub seed_server_count: usize,
    /// The same at the first start of a run. A founding needs every seed, so it excludes the spares.
    pub founding_seed_count: usize,
    /// The server whose client address is the bootstrap address. No scale-in of a seed removes it.
    pub bootstrap_server: Option<usize>,
    /// The servers advertise both address families, and most players have only one.
    pub is_dual_stack: bool,
    pub room_capacity: u32,
    pub replay_retention_s: u32,
    pub has_colocated_players: bool,
    pub segment_bytes: usize,
    pub flush_threshold_bytes: usize,
    pub socket_buffer_bytes: usize,
    /// A lower bound on the time between the turns of a node, which makes each turn handle more input.
    pub min_turn_interval_us: u64,
    /// The share of datagrams between servers that arrive twice.
    pub duplicate_probability: f64,
    /// See [`framelog_node::Node::force_dense_path`].
    pub forced_dense_path: Option<bool>,
    /// Whether to measure the real time spent in each server.
    pub measures_host_time: bool,
}

impl ServerSettings {
    /// Returns the settings of a production server in a cluster that starts with `server_count` servers.
    pub fn new(server_count: usize) -> Self {
        Self {
            key_rings: vec![KeyRing::new(["the secret of a simulated cluster"]).expect("the secret is long enough")],
            seed_server_count: server_count.min(3),
            founding_seed_count: server_count.min(3),
            bootstrap_server: None,
            is_dual_stack: false,
            room_capacity: ClusterConfig::default().room_capacity,
            replay_retention_s: ClusterConfig::default().replay_retention_s,
            has_colocated_players: false,
            segment_bytes: DEFAULT_SEGMENT_BYTES,
            flush_threshold_bytes: HistoryConfig::DEFAULT_FLUSH_THRESHOLD_BYTES,
            socket_buffer_bytes: 8 << 20,
            min_turn_interval_us: 0,
            duplicate_probability: 0.0,
            forced_dense_path: None,
            measures_host_time: false,
        }
    }
}

/// Why a process ended by itself.
#[derive(Clone, Debug)]
pub(crate) struct Exit {
    pub time_us: u64,
    pub reason: String,
}

#[derive(Clone, Copy, Debug)]
struct Pause {
    start_us: u64,
    freezes_clock: bool,
}

#[derive(Clone, Copy, Debug)]
enum Event {
    HalfTurn { thread_index: usize },
    Sync,
    Registry,
}

pub(crate) struct Server {
    pub index: usize,
    /// Empty while the process is down.
    pub threads: Vec<NodeThread>,
    wal_writer: Option<WalWriter>,
    pub registry: Option<RegistryThread>,
    /// The server sends no datagram of the metadata group, except the greetings by which an empty disk joins.
    pub is_group_stopped: bool,
    /// The files of each thread while the process is down.
    pub files: Vec<NodeFiles>,
    pub exit: Option<Exit>,
    /// The server was added to a running cluster, or given an empty disk.
    pub has_had_empty_disk: bool,
    /// The server whose client addresses the next process advertises by mistake.
    pub advertised_server: Option<usize>,
    pub usage: ServerUsage,
    /// The counters of the processes that have ended.
    coverage: Coverage,
    pub settings: Arc<ServerSettings>,
    pub link: ServerLink,
    /// One element for each thread.
    pub thread_pauses: Vec<Pauses>,
    clock: Clock,
    drift_ppm: f64,
    snapshots: BTreeMap<usize, Vec<NodeFiles>>,
    pause: Option<Pause>,
    is_powered_off: bool,
    /// It outlasts a process, but not a power loss.
    host_memory: HostMemory,
    is_draining: bool,
    drain_start_us: u64,
    start_count: usize,
    /// The wall clock's reading at virtual time 0.
    wall_clock_origin_us: u64,
    throttle: Throttle,
    /// No thread starts a turn before this time.
    runnable_us: u64,
    next_request_id: u64,
    next_event_us: u64,
}

impl Server {
    pub fn get_next_event_us(&self, network: &Network) -> u64 {
        self.next_event_us.min(self.link.endpoint.get_next_arrival_us(network))
    }

    /// Returns whether a load balancer would send API requests here.
    pub fn is_serving(&self) -> bool {
        !self.threads.is_empty() && !self.is_draining
    }

    /// Returns whether `/readyz` would succeed.
    pub fn is_ready(&mut self) -> bool {
        self.is_serving() && self.threads.iter_mut().all(|thread| thread.node.check_readiness().is_ok())
    }

    /// Runs every event before `end_us`.
    pub fn run_until(&mut self, network: &Network, end_us: u64, mut invariants: Option<&mut Invariants>) {
        let host_start = self.settings.measures_host_time.then(Instant::now);
        self.link.endpoint.fetch_arrivals(network, end_us);
        loop {
            let (time_us, event) = self.find_next_event();
            if let Some(envelope) = self.link.endpoint.pop_arrival(time_us) {
                self.receive_message(network, envelope);
            } else if time_us >= end_us {
                self.next_event_us = time_us;
                break;
            } else {
                let thread = if let Event::HalfTurn { thread_index } = event { thread_index } else { 0 };
                set_trace_context(time_us, Some(self.threads[thread].member.id.node_id));
                let result = match event {
                    Event::HalfTurn { .. } => self.run_half_turn(network, time_us, thread, invariants.as_deref_mut()),
                    Event::Sync => self.complete_sync(network, time_us, invariants.as_deref_mut()),
                    Event::Registry => self.run_registry(network, time_us),
                };
                if let Err(reason) = result {
                    tracing::info!(reason, "the process exits");
                    self.stop_process();
                    self.exit = Some(Exit { time_us, reason });
                }
            }
        }
        self.usage.host_time_ns += host_start.map_or(0, |start| start.elapsed().as_nanos() as u64);
    }

    /// Returns the next event and its time.
    fn find_next_event(&self) -> (u64, Event) {
        // The kernel completes a sync even while the process is stopped.
        let sync_us = self.wal_writer.as_ref().and_then(|writer| writer.completion_us);
        let mut next_event = (sync_us.unwrap_or(u64::MAX), Event::Sync);
        let registry_us =
            self.registry.as_ref().map_or(u64::MAX, RegistryThread::get_next_event_us).max(self.runnable_us);
        if self.pause.is_none() && registry_us < next_event.0 {
            next_event = (registry_us, Event::Registry);
        }
        for (index, thread) in self.threads.iter().enumerate() {
            let turn_us = thread.wake_us.max(thread.busy_until_us).max(self.runnable_us);
            let turn_us = self.thread_pauses[index].skip_pause(turn_us);
            if self.pause.is_none() && thread.exit.is_none() && turn_us < next_event.0 {
                next_event = (turn_us, Event::HalfTurn { thread_index: index });
            }
        }
        next_event
    }

    fn receive_message(&mut self, network: &Network, Envelope { arrival_us: now_us, message, .. }: Envelope) {
        let link = &mut self.link;
        match message {
            Message::Datagram(datagram) => {
                if let Some(datagram) = link.receive_datagram(network, now_us, datagram) {
                    self.queue_datagram(now_us, datagram);
                }
            }
            Message::ForwardedDatagram(datagram) => link.forward_datagram(network, now_us, datagram),
            Message::FilteredDatagram(datagram) => self.queue_datagram(now_us, datagram),
            Message::ApiRequest(call) if !self.threads.is_empty() => {
                self.next_request_id += 1;
                let thread_index = self.next_request_id as usize % self.threads.len();
                self.threads[thread_index].queue_api_request(now_us, self.next_request_id, call.0, call.1);
            }
            Message::ApiRequest(_) if self.is_powered_off => {}
            Message::ApiRequest(call) => {
                let (shard, request_id) = call.0;
                let refusal = Message::ApiResponse(Box::new((request_id, None)));
                link.endpoint.send_message(network, now_us, 0, Owner::Shard(shard), refusal);
            }
            Message::ApiResponse(_) => unreachable!("only load shards receive API responses"),
        }
    }

    fn queue_datagram(&mut self, now_us: u64, datagram: Datagram) {
        let Some((thread, kind)) = find_node_socket(datagram.destination.port()) else { return };
        let Some(thread) = self.threads.get_mut(thread) else { return };
        self.usage.get_traffic(kind).record_received(datagram.get_wire_bytes());
        let is_queued = thread.queue_datagram(now_us, kind, datagram, self.settings.socket_buffer_bytes);
        self.usage.overflow_count += u64::from(!is_queued);
    }

    fn start_sync(&mut self, network: &Network, now_us: u64) -> Result<(), String> {
        let writer = self.wal_writer.as_mut().expect("the process runs");
        (writer.start_sync(&mut self.threads, || now_us + self.link.sample_sync_us(network)))
            .map_err(|error| format!("cannot write to the WAL: {error}"))
    }

    fn complete_sync(
        &mut self,
        network: &Network,
        now_us: u64,
        invariants: Option<&mut Invariants>,
    ) -> Result<(), String> {
        let writer = self.wal_writer.as_mut().expect("the process runs");
        let segment_count = writer.get_segment_count();
        if !writer
            .complete_sync(&mut self.threads, &mut self.host_memory)
            .map_err(|error| format!("cannot synchronize the WAL: {error}"))?
        {
            self.coverage.add_count("disk.full_retries", 1);
            return Ok(());
        }
        self.coverage
            .add_count("disk.released_segments", segment_count.saturating_sub(writer.get_segment_count()) as u64);
        if let Some(invariants) = invariants {
            for thread in self.threads.iter().filter(|thread| thread.io.synced_sequence > 0) {
                invariants.record_sync(thread.member.id, thread.io.synced_sequence);
            }
        }
        if self.pause.is_some() { Ok(()) } else { self.start_sync(network, now_us) }
    }

    /// Runs half a turn of a node's event loop. An error ends the process.
    fn run_half_turn(
        &mut self,
        network: &Network,
        now_us: u64,
        thread_index: usize,
        invariants: Option<&mut Invariants>,
    ) -> Result<(), String> {
        let Self { threads, settings, clock, link, usage, throttle, runnable_us, wal_writer, .. } = self;
        let wal_writer = wal_writer.as_mut().expect("the process runs");
        let machine = Machine { network, settings, clock: *clock, link, usage, throttle, runnable_us, wal_writer };
        let thread = &mut threads[thread_index];
        let HalfTurn { has_ended_turn: true, submitted_batch } = thread.run_half_turn(now_us, machine) else {
            return Ok(());
        };
        if let Some(registry) = self.registry.as_mut().filter(|_| !thread.io.registry_commands.is_empty()) {
            registry.wake_us = registry.wake_us.min(now_us);
        }
        if let Some(invariants) = invariants {
            invariants.check_node(now_us, thread.member.id, &thread.node, submitted_batch.map(|batch| batch.sequence));
        }
        self.start_sync(network, submitted_batch.map_or(now_us, |batch| batch.time_us))?;
        match self.threads[thread_index].exit {
            None => return Ok(()),
            Some(NodeExit::Failed(failure)) => return Err(failure.to_string()),
            Some(NodeExit::Left(_)) => {}
        }
        let mut reason = "drained".to_owned();
        for thread in &self.threads {
            match thread.exit {
                None => return Ok(()),
                Some(NodeExit::Left(Err(error))) => reason = error.to_string(),
                Some(_) => {}
            }
        }
        self.usage.longest_drain_us = self.usage.longest_drain_us.max(now_us - self.drain_start_us);
        Err(reason)
    }
}
