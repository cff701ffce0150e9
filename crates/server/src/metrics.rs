//! Counters of the server's threads, and their Prometheus encoding. docs/operate/monitoring.md explains how to use
//! them.

mod player_quality;

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use framelog_cluster::ClientAddressState;
use framelog_fs::DiskSpace;
use framelog_metadata::Status;
use framelog_net::DatagramSocket;
use framelog_node::{DrainError, NodeMetrics, ReadinessError};
use framelog_protocol::DatagramQueue;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use self::player_quality::QUALITY_HISTOGRAMS;
use crate::credentials::CredentialStore;

/// Returns a histogram with buckets from 0.25 ms to 1 s.
fn create_duration_histogram() -> Histogram {
    Histogram::new(exponential_buckets(0.000_25, 2.0, 13))
}

/// The UDP payloads that passed through one socket.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TrafficMetrics {
    received_datagrams: u64,
    received_bytes: u64,
    sent_datagrams: u64,
    sent_bytes: u64,
    dropped_datagrams: u64,
}

impl TrafficMetrics {
    pub fn record_received(&mut self, byte_count: usize) {
        self.received_datagrams += 1;
        self.received_bytes += byte_count as u64;
    }

    /// Sends and clears `datagrams`.
    pub fn send_and_record(&mut self, socket: &mut dyn DatagramSocket, datagrams: &mut DatagramQueue) {
        self.dropped_datagrams += socket.send(datagrams) as u64;
        self.sent_datagrams += datagrams.len() as u64;
        self.sent_bytes += datagrams.iter().map(|(_, payload)| payload.len() as u64).sum::<u64>();
        datagrams.clear();
    }
}

#[derive(Clone, Debug)]
pub(crate) struct LoopMetrics {
    pub client: TrafficMetrics,
    pub peer: TrafficMetrics,
    turn_duration: Histogram,
}

impl Default for LoopMetrics {
    fn default() -> Self {
        Self {
            client: TrafficMetrics::default(),
            peer: TrafficMetrics::default(),
            turn_duration: create_duration_histogram(),
        }
    }
}

impl LoopMetrics {
    pub fn record_turn(&self, duration_us: u64) {
        self.turn_duration.observe(duration_us as f64 / 1e6);
    }
}

/// Clones share their values.
#[derive(Clone, Debug)]
pub(crate) struct WalMetrics {
    written_bytes: Counter,
    segment_count: Arc<AtomicU64>,
    sync_duration: Histogram,
}

impl Default for WalMetrics {
    fn default() -> Self {
        Self {
            written_bytes: Counter::default(),
            segment_count: Arc::default(),
            sync_duration: create_duration_histogram(),
        }
    }
}

impl WalMetrics {
    pub fn has_synced_batch(&self) -> bool {
        self.written_bytes.get() > 0
    }

    pub fn record_batch(&self, byte_count: usize, duration: Duration, segment_count: usize) {
        self.written_bytes.inc_by(byte_count as u64);
        self.segment_count.store(segment_count as u64, Relaxed);
        self.sync_duration.observe(duration.as_secs_f64());
    }
}

#[derive(Debug, Default)]
pub(crate) struct HttpMetrics {
    responses: Family<[(&'static str, u16); 1], Counter>,
}

impl HttpMetrics {
    pub fn count_response(&self, status: u16) {
        self.responses.get_or_create(&[("status", status)]).inc();
    }
}

/// Clones share their values.
#[derive(Clone, Debug, Default)]
pub(crate) struct DiskMetrics {
    pub available_bytes: Gauge,
    pub size_bytes: Gauge,
    pub quarantined_bytes: Gauge,
    pub has_marker: Gauge,
    pub verified_restarts: Gauge,
    pub is_outdated: Gauge,
    pub export_failures: Gauge,
    /// Present on the one server that measures it.
    pub capacity: tokio::sync::watch::Sender<Option<crate::api::CapacityResponse>>,
}

impl DiskMetrics {
    /// Returns whether the latest measurement left less than the space that is reserved for the WAL.
    pub fn is_disk_full(&self) -> bool {
        let [available_bytes, total_bytes] = [&self.available_bytes, &self.size_bytes].map(|gauge| gauge.get() as u64);
        available_bytes < DiskSpace { available_bytes, total_bytes }.get_reserved_bytes()
    }
}

/// The state of one server thread at one instant.
#[derive(Clone, Debug)]
pub(crate) struct ThreadSnapshot {
    pub readiness: Result<(), ReadinessError>,
    pub is_overloaded: bool,
    pub drain_blocker: Option<DrainError>,
    pub node: NodeMetrics,
    /// `None` until the registry has started.
    pub registry: Option<Status>,
    pub event_loop: LoopMetrics,
    pub wal: WalMetrics,
}

/// The name without prefix and suffix, the help text, and the function that reads the value.
type MetricDefinition<T = u64> = (&'static str, &'static str, fn(&ThreadSnapshot) -> T);

#[rustfmt::skip]
const GAUGES: &[MetricDefinition] = &[
    ("ready", "1 if the thread can create rooms and has its copies again after a start", |thread| thread.readiness.is_ok().into()),
    ("draining", "1 after SIGTERM", |thread| thread.node.is_draining.into()),
    ("drain_blocked", "1 while the drain has made no progress for --drain-timeout-s", |thread| thread.drain_blocker.is_some().into()),
    ("overloaded", "1 while the event loop is too busy to accept rooms", |thread| thread.is_overloaded.into()),
    ("unhealthy", "1 while the thread stalls or its disk or links are slow", |thread| thread.node.is_unhealthy.into()),
    ("client_address_unreachable", "1 while players reach other replicas of this thread's rooms, and not this one", |thread| (thread.node.client_address_state == ClientAddressState::Unreachable).into()),
    ("client_address_duplicate", "1 while this thread advertises the client address of another", |thread| (thread.node.client_address_state == ClientAddressState::Duplicate).into()),
    ("led_rooms", "Live rooms that this thread leads", |thread| thread.node.led_room_count as u64),
    ("live_replicas", "Replicas of live rooms, the led ones included", |thread| thread.node.live_replica_count as u64),
    ("leaderless_rooms", "Replicas of live rooms that know no leader", |thread| thread.node.leaderless_room_count as u64),
    ("paused_rooms", "Replicas of live rooms that know no leader or cannot commit", |thread| thread.node.paused_room_count as u64),
    ("unreachable_rooms", "Live rooms that no reachable server holds; one thread counts each", |thread| thread.node.cluster.unreachable_room_count as u64),
    ("under_replicated_replays", "Replay files that lack a copy on one of two other running servers", |thread| thread.node.cluster.under_replicated_replay_count as u64),
    ("under_replicated_rooms", "Rooms with fewer than three copies that count, and that are led here, or have ended and owe frames to a client", |thread| thread.node.under_replicated_room_count as u64),
    ("ended_rooms", "Ended rooms still in memory", |thread| thread.node.ended_room_count as u64),
    ("client_connections", "Connections of players and spectators", |thread| thread.node.connection_count as u64),
    ("log_bytes", "Room history in memory", |thread| thread.node.log_byte_count as u64),
    ("incomplete_histories", "Replicas that lack, or have not yet verified, some of their older entries", |thread| thread.node.incomplete_history_count as u64),
    ("peers", "Nodes that share a room with this thread", |thread| thread.node.monitored_peer_count as u64),
    ("suspected_peers", "Peers whose heartbeats have stopped", |thread| thread.node.suspected_peer_count as u64),
    ("alive_nodes", "Threads in the cluster that gossip reports as alive", |thread| thread.node.cluster.alive_node_count as u64),
    ("down_nodes", "Threads in the cluster that gossip reports as down", |thread| thread.node.cluster.down_node_count as u64),
    ("copysets", "Replica sets that include this thread", |thread| thread.node.cluster.copyset_count as u64),
    ("directory_records", "Rooms that this thread can locate for others", |thread| thread.node.cluster.directory_record_count as u64),
    ("archived_rooms", "Replays kept by this thread", |thread| thread.node.cluster.archived_room_count as u64),
    ("unexported_replays", "Replays that this thread has not yet seen in the object store", |thread| thread.node.cluster.unexported_replay_count as u64),
    ("wal_segments", "WAL files on disk", |thread| thread.wal.segment_count.load(Relaxed)),
];

#[rustfmt::skip]
const COUNTERS: &[MetricDefinition] = &[
    ("created_rooms", "Rooms created", |thread| thread.node.cluster.created_room_total),
    ("refused_rooms", "Room creations refused", |thread| thread.node.cluster.refused_room_total),
    ("archive_errors", "Failed reads and writes of replay files", |thread| thread.node.cluster.archive_error_total),
    ("client_rejected_datagrams", "Client datagrams that were malformed, forged or replayed", |thread| thread.node.counters.rejected_client_datagram_total),
    ("peer_rejected_datagrams", "Peer datagrams that were malformed, forged or replayed", |thread| thread.node.counters.rejected_peer_datagram_total),
    ("peer_incompatible_datagrams", "Peer datagrams of another wire version or cluster secret", |thread| thread.node.counters.incompatible_peer_datagram_total),
    ("suspicions", "Times that a peer was suspected", |thread| thread.node.counters.suspicion_total),
    ("false_suspicions", "Suspected peers that were heard again shortly afterwards", |thread| thread.node.counters.false_suspicion_total),
    ("replica_replacements", "Replacements of replicas that this thread started", |thread| thread.node.counters.replacement_total),
    ("abandoned_replacements", "Replacements whose new replica failed or made no progress", |thread| thread.node.counters.abandoned_replacement_total),
    ("leadership_transfers", "Leadership transfers that this thread started", |thread| thread.node.counters.leadership_transfer_total),
    ("deferred_deliveries", "Times that a room's frames waited because the send queue was full", |thread| thread.node.counters.deferred_delivery_total),
    ("grouped_frames", "Frames that were closed and sent in groups because the CPU or the link was overloaded", |thread| thread.node.room_counters.grouped_frame_total),
    ("history_flushed_bytes", "Entries moved from memory to history files", |thread| thread.node.history_counters.flushed_byte_total),
    ("history_loaded_bytes", "Entries read from history files for clients and followers", |thread| thread.node.history_counters.loaded_byte_total),
    ("history_fetched_bytes", "Older entries received from other servers", |thread| thread.node.history_counters.fetched_byte_total),
    ("history_errors", "Failed writes and damaged reads of history files", |thread| thread.node.history_counters.error_total),
    ("lost_rooms", "Rooms that the result feed reports as lost with their disks; one thread counts each", |thread| thread.node.cluster.lost_room_total),
    ("abandoned_replicas", "Replicas of lost matches discarded at the end of the retention", |thread| thread.node.counters.abandoned_replica_total),
    ("wal_written_bytes", "Bytes of WAL batches made durable", |thread| thread.wal.written_bytes.get()),
    ("client_received_datagrams", "Datagrams from clients", |thread| thread.event_loop.client.received_datagrams),
    ("client_received_bytes", "UDP payload bytes from clients", |thread| thread.event_loop.client.received_bytes),
    ("client_sent_datagrams", "Datagrams to clients", |thread| thread.event_loop.client.sent_datagrams),
    ("client_sent_bytes", "UDP payload bytes to clients", |thread| thread.event_loop.client.sent_bytes),
    ("client_dropped_datagrams", "Datagrams to clients that this host could not send", |thread| thread.event_loop.client.dropped_datagrams),
    ("peer_received_datagrams", "Datagrams from other servers", |thread| thread.event_loop.peer.received_datagrams),
    ("peer_received_bytes", "UDP payload bytes from other servers", |thread| thread.event_loop.peer.received_bytes),
    ("peer_sent_datagrams", "Datagrams to other servers", |thread| thread.event_loop.peer.sent_datagrams),
    ("peer_sent_bytes", "UDP payload bytes to other servers", |thread| thread.event_loop.peer.sent_bytes),
    ("peer_dropped_datagrams", "Datagrams to other servers that this host could not send", |thread| thread.event_loop.peer.dropped_datagrams),
];

#[rustfmt::skip]
const HISTOGRAMS: &[MetricDefinition<Histogram>] = &[
    ("turn_duration_seconds", "Turns of the event loop; the rate of the sum is its utilization", |thread| thread.event_loop.turn_duration.clone()),
    ("wal_sync_duration_seconds", "Write and fdatasync of one WAL batch", |thread| thread.wal.sync_duration.clone()),
];

#[derive(Debug)]
struct ThreadCollector(Vec<Option<ThreadSnapshot>>);

impl ThreadCollector {
    fn encode_definitions<T, M: EncodeMetric>(
        &self,
        encoder: &mut DescriptorEncoder,
        metric_type: MetricType,
        definitions: &[MetricDefinition<T>],
        create_metric: fn(T) -> M,
    ) -> fmt::Result {
        for (name, help, read_value) in definitions {
            let mut family = encoder.encode_descriptor(name, help, None, metric_type)?;
            for (thread_index, snapshot) in self.0.iter().enumerate() {
                let Some(snapshot) = snapshot else { continue };
                create_metric(read_value(snapshot)).encode(family.encode_family(&[("thread", thread_index)])?)?;
            }
        }
        Ok(())
    }
}

impl Collector for ThreadCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.encode_definitions(&mut encoder, MetricType::Gauge, GAUGES, |value| ConstGauge::new(value as i64))?;
        self.encode_definitions(&mut encoder, MetricType::Counter, COUNTERS, ConstCounter::new)?;
        self.encode_definitions(&mut encoder, MetricType::Histogram, QUALITY_HISTOGRAMS, |histogram| histogram)?;
        self.encode_definitions(&mut encoder, MetricType::Histogram, HISTOGRAMS, |histogram| histogram)
    }
}

/// Adds the metrics of the server's part in the metadata group.
fn register_group_metrics(registry: &mut Registry, status: &Status) {
    let size = status.registry_size.unwrap_or_default();
    #[rustfmt::skip]
    let gauges = [
        ("joined", "1 once the server has a cluster id", status.cluster_id.is_some().into()),
        ("has_leader", "1 while the registry's leader answers this server", status.leader_id.is_some().into()),
        ("leader_id", "The id of that leader, or 0 without one", status.leader_id.map_or(0, |id| id.0 as usize)),
        ("voters", "The registry's voters, as far as this server knows", status.voter_ids.len()),
        ("epoch", "1 after the founding, and higher after each recovery of the registry", status.epoch_number as usize),
        ("has_log", "1 while this server has a copy of the registry", status.registry_size.is_some().into()),
        ("live_rooms", "Live rooms in that copy", size.live_room_count),
        ("results", "Ended rooms in that copy", size.ended_room_count),
        ("keys", "Idempotency keys in that copy", size.key_count),
    ];
    gauges.into_iter().for_each(|(name, help, value)| registry.register(name, help, ConstGauge::new(value as i64)));
    registry.register("panics", "Panics that have cost this server its copy", ConstCounter::new(status.panic_count));
}

pub(crate) fn encode_metrics(
    snapshots: Vec<Option<ThreadSnapshot>>,
    http: &HttpMetrics,
    disk: &DiskMetrics,
    credentials: &CredentialStore,
) -> String {
    let mut registry = Registry::with_prefix("framelog");
    registry.register("api_responses", "Responses under /v1 by HTTP status", http.responses.clone());
    registry.register("disk_available_bytes", "Free space for the data directory", disk.available_bytes.clone());
    registry.register("disk_size_bytes", "Size of the data directory's file system", disk.size_bytes.clone());
    registry.register("wal_quarantined_bytes", "Damaged WALs that await repair", disk.quarantined_bytes.clone());
    registry.register("disk_marker", "1 if a marker lets the next start verify the disk", disk.has_marker.clone());
    registry.register(
        "disk_verified_restarts",
        "Consecutive starts on a verified disk",
        disk.verified_restarts.clone(),
    );
    registry.register(
        "disk_outdated",
        "1 if the start before those found synced writes missing",
        disk.is_outdated.clone(),
    );
    registry.register(
        "export_failures",
        "Consecutive passes in which an upload to the object store failed",
        disk.export_failures.clone(),
    );
    if let Some(capacity) = &*disk.capacity.borrow() {
        #[rustfmt::skip]
        let gauges = [
            ("admissible_rooms", "Further four-seat 60 Hz rooms that the cluster admits; one server exports it", capacity.admissible_rooms),
            ("removable_servers", "Servers that the cluster can do without; one server exports it", capacity.removable_servers as u64),
        ];
        gauges.into_iter().for_each(|(name, help, value)| registry.register(name, help, ConstGauge::new(value as i64)));
    }
    let expiry = ConstGauge::new(framelog_gateway::get_certificate_expiry_unix_s());
    registry.register("gateway_certificate_expiry_seconds", "Unix time; 0 without a certificate file", expiry);
    let expiry_unix_s = credentials.get_current().api_certificate.as_ref().map_or(0, |loaded| loaded.expiry_unix_s);
    registry.register("api_certificate_expiry_seconds", "Unix time; 0 without TLS", ConstGauge::new(expiry_unix_s));
    let has_failed = ConstGauge::new(i64::from(credentials.has_failed()));
    registry.register("reload_failed", "1 if the latest SIGHUP has left the old credentials in use", has_failed);
    let dropped_line_count = ConstCounter::new(crate::logging::get_dropped_line_count());
    registry.register("dropped_log_lines", "Log lines that standard error did not take", dropped_line_count);
    let status = snapshots.iter().flatten().find_map(|snapshot| snapshot.registry.clone());
    register_group_metrics(registry.sub_registry_with_prefix("registry"), &status.unwrap_or_default());
    registry.register_collector(Box::new(ThreadCollector(snapshots)));
    let mut output = String::new();
    text::encode(&mut output, &registry).expect("writing to a String cannot fail");
    output
}
