//! What framelog's rooms cost in traffic and memory, from the servers' metrics.

use std::collections::HashMap;
use std::time::Instant;

use anyhow::{Context, Result};

use crate::relay::TICK_HZ;

/// Each metric, summed over the threads of all servers.
pub struct MetricsSample {
    sums: HashMap<String, f64>,
    instant: Instant,
}

impl MetricsSample {
    /// `text` is the concatenated output of `/metrics`, fetched just now.
    pub fn parse(text: &str) -> Self {
        let mut sums = HashMap::new();
        for line in text.lines().filter_map(|line| line.strip_prefix("framelog_")) {
            if let (Some(name), Some(Ok(value))) =
                (line.split(['{', ' ']).next(), line.rsplit(' ').next().map(str::parse::<f64>))
            {
                *sums.entry(name.to_owned()).or_default() += value;
            }
        }
        Self { sums, instant: Instant::now() }
    }

    fn get_sum(&self, name: &str) -> Result<f64> {
        self.sums.get(name).copied().with_context(|| format!("the servers' metrics lack framelog_{name}"))
    }
}

/// A room-frame is one frame of one room, with its four players and three replicas. Bytes are payloads.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    pub player_datagrams_per_room_frame: f64,
    pub player_bytes_per_room_frame: f64,
    pub upstream_bytes_per_room_frame: f64,
    pub peer_datagrams_per_room_frame: f64,
    /// Every server is in a zone of its own, so these all cross zones.
    pub peer_bytes_per_room_frame: f64,
    pub wal_bytes_per_room_frame: f64,
    pub peers_per_thread: f64,
    /// The largest server's.
    pub resident_mib: f64,
}

impl Costs {
    pub fn compute(
        [start, end]: [&MetricsSample; 2],
        room_count: f64,
        thread_count: usize,
        resident_bytes: u64,
    ) -> Result<Self> {
        let room_frames_per_s = room_count * TICK_HZ as f64;
        let room_frame_count = room_frames_per_s * (end.instant - start.instant).as_secs_f64();
        let get_count = |name| anyhow::Ok((end.get_sum(name)? - start.get_sum(name)?) / room_frame_count);
        Ok(Self {
            player_datagrams_per_room_frame: get_count("client_sent_datagrams_total")?,
            player_bytes_per_room_frame: get_count("client_sent_bytes_total")?,
            upstream_bytes_per_room_frame: get_count("client_received_bytes_total")?,
            peer_datagrams_per_room_frame: get_count("peer_sent_datagrams_total")?,
            peer_bytes_per_room_frame: get_count("peer_sent_bytes_total")?,
            wal_bytes_per_room_frame: get_count("wal_written_bytes_total")?,
            peers_per_thread: end.get_sum("peers")? / thread_count as f64,
            resident_mib: resident_bytes as f64 / f64::from(1 << 20),
        })
    }
}
