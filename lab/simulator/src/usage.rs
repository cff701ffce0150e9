//! What each simulated server consumed.

use std::fmt;

use serde::Serialize;

use crate::address::SocketKind;
use crate::node_thread::NodeThread;
use crate::server::ServerLink;

/// Totals of one socket. Bytes include the IP and UDP headers.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Traffic {
    pub received_count: u64,
    pub sent_count: u64,
    byte_count: u64,
}

impl Traffic {
    pub fn record_received(&mut self, wire_bytes: usize) {
        self.received_count += 1;
        self.byte_count += wire_bytes as u64;
    }

    pub fn record_sent(&mut self, wire_bytes: usize) {
        self.sent_count += 1;
        self.byte_count += wire_bytes as u64;
    }
}

/// Totals of one server over all its processes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ServerUsage {
    pub client: Traffic,
    pub peer: Traffic,
    pub overflow_count: u64,
    link_packet_count: u64,
    link_drop_count: u64,
    pub wal_byte_count: u64,
    pub model_cpu_time_us: u64,
    pub host_time_ns: u64,
    pub longest_drain_us: u64,
    peak_replica_count: usize,
    peak_utilization: f32,
}

impl ServerUsage {
    pub fn record_load(&mut self, threads: &mut [NodeThread], link: &ServerLink) {
        (self.link_packet_count, self.link_drop_count) = (link.queued_count, link.dropped_count);
        for NodeThread { node, .. } in threads {
            let replica_count = node.get_rooms().filter(|(_, room)| room.get_ended_us().is_none()).count();
            self.peak_replica_count = self.peak_replica_count.max(replica_count);
            self.peak_utilization = self.peak_utilization.max(node.get_cluster().get_utilization());
        }
    }

    pub fn get_traffic(&mut self, kind: SocketKind) -> &mut Traffic {
        if kind == SocketKind::Client { &mut self.client } else { &mut self.peer }
    }
}

/// One server's rates over the measured time, and its state at the end of that time.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ServerFigures {
    /// CPU seconds per second according to the cost model.
    pub model_cpu_share: f64,
    /// Real seconds per virtual second that the simulator spent in this server: the production code without system
    /// calls. It is the only figure that differs between runs of one seed.
    pub host_cpu_share: f64,
    /// Sent and received.
    pub client_datagrams_per_s: f64,
    pub peer_datagrams_per_s: f64,
    pub peer_bytes_per_s: f64,
    pub wal_bytes_per_s: f64,
    /// Datagrams that found a socket buffer full.
    pub dropped_datagrams_per_s: f64,
    /// Offered to the machine's link in both directions, and dropped by its queues.
    pub link_packets_per_s: f64,
    pub link_drops_per_s: f64,
    pub led_room_count: usize,
    pub replica_count: usize,
    /// The highest values of any thread, sampled ten times a second.
    pub peak_replica_count: usize,
    pub peak_utilization: f32,
    pub under_replicated_room_count: usize,
    pub paused_room_count: usize,
    pub wal_disk_bytes: usize,
    /// The nodes with which this server exchanges heartbeats.
    pub peer_count: usize,
    /// The longest time from SIGTERM until the process exited by itself.
    pub drain_s: Option<f64>,
    /// The heap of the server's nodes, if [`crate::RunOptions::measure_heap_bytes`] is set.
    pub heap_bytes: Option<usize>,
}

impl ServerFigures {
    pub(crate) fn from_usage(start: &ServerUsage, end: &ServerUsage, duration_s: f64) -> Self {
        let get_rate = |get_total: fn(&ServerUsage) -> u64| (get_total(end) - get_total(start)) as f64 / duration_s;
        Self {
            model_cpu_share: get_rate(|usage| usage.model_cpu_time_us) / 1e6,
            host_cpu_share: get_rate(|usage| usage.host_time_ns) / 1e9,
            client_datagrams_per_s: get_rate(|usage| usage.client.received_count + usage.client.sent_count),
            peer_datagrams_per_s: get_rate(|usage| usage.peer.received_count + usage.peer.sent_count),
            peer_bytes_per_s: get_rate(|usage| usage.peer.byte_count),
            wal_bytes_per_s: get_rate(|usage| usage.wal_byte_count),
            dropped_datagrams_per_s: get_rate(|usage| usage.overflow_count),
            link_packets_per_s: get_rate(|usage| usage.link_packet_count),
            link_drops_per_s: get_rate(|usage| usage.link_drop_count),
            peak_replica_count: end.peak_replica_count,
            peak_utilization: end.peak_utilization,
            drain_s: (end.longest_drain_us > 0).then(|| end.longest_drain_us as f64 / 1e6),
            ..Self::default()
        }
    }
}

/// The figures of all servers by index. It displays as a table over the servers that ran.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ServerTable(pub Vec<ServerFigures>);

impl fmt::Display for ServerTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        type Column = (&'static str, fn(&ServerFigures) -> Option<f64>);
        const COLUMNS: [Column; 17] = [
            ("CPU %, cost model", |server| Some(server.model_cpu_share * 100.0)),
            ("CPU %, host time", |server| Some(server.host_cpu_share * 100.0)),
            ("client datagrams/s", |server| Some(server.client_datagrams_per_s)),
            ("peer datagrams/s", |server| Some(server.peer_datagrams_per_s)),
            ("peer KiB/s", |server| Some(server.peer_bytes_per_s / 1024.0)),
            ("WAL KiB/s", |server| Some(server.wal_bytes_per_s / 1024.0)),
            ("dropped datagrams/s", |server| Some(server.dropped_datagrams_per_s)),
            ("link packets/s", |server| Some(server.link_packets_per_s)),
            ("link drops/s", |server| Some(server.link_drops_per_s)),
            ("led rooms", |server| Some(server.led_room_count as f64)),
            ("replicas", |server| Some(server.replica_count as f64)),
            ("peak replicas", |server| Some(server.peak_replica_count as f64)),
            ("peak utilization %", |server| Some(f64::from(server.peak_utilization) * 100.0)),
            ("peers", |server| Some(server.peer_count as f64)),
            ("drain, s", |server| server.drain_s),
            ("WAL size, KiB", |server| Some(server.wal_disk_bytes as f64 / 1024.0)),
            ("heap, KiB", |server| Some(server.heap_bytes? as f64 / 1024.0)),
        ];
        writeln!(formatter, "{:<24}{:>12}{:>12}", "Per server (simulated)", "mean", "max")?;
        for (name, get_value) in COLUMNS {
            let values: Vec<_> =
                self.0.iter().filter(|server| server.model_cpu_share > 0.0).filter_map(get_value).collect();
            if let Some(max) = values.iter().copied().reduce(f64::max) {
                let mean = values.iter().sum::<f64>() / values.len() as f64;
                writeln!(formatter, "  {name:<22}{mean:>12.1}{max:>12.1}")?;
            }
        }
        Ok(())
    }
}
