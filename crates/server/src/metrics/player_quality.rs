//! The Prometheus encoding of the players' quality.

use std::fmt;

use framelog_node::{Histogram, PARTS_PER_RATIO};
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

use super::MetricDefinition;

/// A histogram, and how many of its units make one of the metric.
pub(super) struct ScaledHistogram(Histogram, u32);

#[rustfmt::skip]
pub(super) const QUALITY_HISTOGRAMS: &[MetricDefinition<ScaledHistogram>] = &[
    ("player_round_trip_seconds", "Mean round trip of a player of a led room, every 5 s", |thread| ScaledHistogram(thread.node.room_counters.quality.round_trip_ms, 1000)),
    ("player_loss_ratio", "Share of a player's datagrams that did not reach the leader, every 5 s", |thread| ScaledHistogram(thread.node.room_counters.quality.loss_ratio, PARTS_PER_RATIO)),
    ("player_missed_input_ratio", "Share of a connected player's inputs that were late, every 5 s", |thread| ScaledHistogram(thread.node.room_counters.quality.missed_input_ratio, PARTS_PER_RATIO)),
    ("player_wait_ratio", "Share of the time for which a player made the others wait, every 5 s", |thread| ScaledHistogram(thread.node.room_counters.quality.wait_ratio, PARTS_PER_RATIO)),
    ("player_reconnects", "Reconnects of a player, at the end of its match", |thread| ScaledHistogram(thread.node.room_counters.quality.reconnect_count, 1)),
    ("room_pause_seconds", "Gaps between two confirmed frames that exceed their interval by 300 ms", |thread| ScaledHistogram(thread.node.room_counters.quality.pause_ms, 1000)),
];

impl EncodeMetric for ScaledHistogram {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let (histogram, scale) = (&self.0, f64::from(self.1));
        let scale_bound = |bound: Option<u32>| bound.map_or(f64::INFINITY, |bound| f64::from(bound) / scale);
        let buckets = Vec::from_iter(histogram.iter_buckets().map(|(bound, count)| (scale_bound(bound), count)));
        let count = buckets.iter().map(|(_, count)| count).sum();
        encoder.encode_histogram::<NoLabelSet>(histogram.get_sum() as f64 / scale, count, &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}
