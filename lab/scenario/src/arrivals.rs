//! When rooms are requested. The sequence depends only on the scenario and the size, so every shard computes the same.

use framelog_protocol::MAX_MATCH_DURATION_S;
use serde::{Deserialize, Serialize};

use crate::{ArrivalProcess, Distribution, RandomStream, RoomClass, Scenario, Size, convert_s_to_us};

/// The rooms of the ramp-up are requested during this share of the warm-up, which leaves time for their joins.
const RAMP_SHARE: f64 = 0.7;
/// Marks the indices of requeued rooms, which are hashes.
const REQUEUED_INDEX_BIT: u64 = 1 << 62;

/// One request for a room. Together with the scenario it determines the room's `RoomPlan`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomArrival {
    /// Unique in a run, and the key of the room's random streams.
    pub room_index: u64,
    pub class_index: usize,
    pub time_us: u64,
    pub match_length_us: u64,
    pub is_probe: bool,
    pub spectator_count: usize,
}

impl RoomArrival {
    /// Returns the request that a refused client of this room makes at `time_us`.
    pub fn derive_requeued(&self, client_index: usize, time_us: u64) -> Self {
        let hash = RandomStream::new(self.room_index).derive("requeue", client_index as u64).draw_u64();
        Self { room_index: REQUEUED_INDEX_BIT | hash >> 2, time_us, ..*self }
    }
}

/// An iterator over the rooms of a run in time order. Their `room_index` counts from 0.
pub struct Arrivals(std::vec::IntoIter<RoomArrival>);

impl Arrivals {
    pub fn new(scenario: &Scenario, size: &Size) -> Self {
        let mut arrivals = Vec::new();
        for (class_index, class) in scenario.room_classes.iter().enumerate().filter(|(_, class)| class.share > 0.0) {
            let mean_room_count = size.rooms as f64 * class.share;
            let mut rooms = draw_ramp_up_rooms(scenario, class_index, class, mean_room_count);
            rooms.extend(draw_measured_rooms(scenario, class_index, class, mean_room_count));
            // Systematic sampling gives even a small run its share of probe rooms.
            let probe_fraction = if class.hot { 0.0 } else { scenario.rooms.probe_fraction };
            let count_probes = |room_count: usize| (room_count as f64 * probe_fraction).ceil();
            arrivals.extend(rooms.into_iter().enumerate().map(|(ordinal, (time_s, length_s))| RoomArrival {
                room_index: 0,
                class_index,
                time_us: convert_s_to_us(time_s),
                match_length_us: convert_s_to_us(length_s.min(MAX_MATCH_DURATION_S.into())),
                is_probe: count_probes(ordinal + 1) > count_probes(ordinal),
                spectator_count: if class.spectators { size.spectators_per_room } else { 0 },
            }));
        }
        arrivals.sort_by_key(|arrival| arrival.time_us);
        arrivals.iter_mut().zip(0..).for_each(|(arrival, room_index)| arrival.room_index = room_index);
        Self(arrivals.into_iter())
    }

    /// Returns the rooms of one shard, in time order. Each shard gets one of every `shard_count` consecutive rooms, and
    /// the probe rooms go to the shards in a rotation of their own, so both counts differ by at most 1 between shards.
    pub fn select_shard(self, shard_index: usize, shard_count: usize) -> Vec<RoomArrival> {
        let mut first_shard_index = 0;
        let select_room = |round: &[RoomArrival]| {
            let probes = round.iter().filter(|arrival| arrival.is_probe);
            let position = (shard_index + shard_count - first_shard_index) % shard_count;
            first_shard_index = (first_shard_index + probes.clone().count()) % shard_count;
            probes.chain(round.iter().filter(|arrival| !arrival.is_probe)).nth(position).copied()
        };
        self.0.as_slice().chunks(shard_count).filter_map(select_room).collect()
    }
}

impl Iterator for Arrivals {
    type Item = RoomArrival;

    fn next(&mut self) -> Option<RoomArrival> {
        self.0.next()
    }
}

/// Returns (time, length) pairs in seconds that put the class in its steady state when the warm-up ends.
fn draw_ramp_up_rooms(scenario: &Scenario, class_index: usize, class: &RoomClass, mean_count: f64) -> Vec<(f64, f64)> {
    let mut stream = scenario.derive_stream("ramp_up", class_index as u64);
    let multiplier = interpolate_load(&scenario.rooms.load_curve, 0.0);
    let room_count = ((mean_count * multiplier).round() as usize).max(usize::from(multiplier > 0.0));
    let draw_room = |ordinal: usize| {
        if class.start_at_warmup {
            return (0.0, class.match_length_s.sample(&mut stream));
        }
        let time_s = (ordinal as f64 + stream.draw_unit()) / room_count as f64 * scenario.warmup_s * RAMP_SHARE;
        (time_s, scenario.warmup_s - time_s + draw_residual_length(&class.match_length_s, &mut stream))
    };
    (0..room_count).map(draw_room).collect()
}

/// Draws the remaining length of a match that is observed at a random instant, where long matches are more likely.
fn draw_residual_length(length: &Distribution, stream: &mut RandomStream) -> f64 {
    let candidates: [f64; 32] = std::array::from_fn(|_| length.sample(stream));
    candidates[stream.draw_weighted_index(candidates.iter().copied())] * stream.draw_unit()
}

/// Returns (time, length) pairs in seconds from a Poisson process that is thinned to follow the load curve.
fn draw_measured_rooms(scenario: &Scenario, class_index: usize, class: &RoomClass, mean_count: f64) -> Vec<(f64, f64)> {
    let rooms = &scenario.rooms;
    let mut stream = scenario.derive_stream("arrivals", class_index as u64);
    let peak_multiplier = rooms.load_curve.iter().map(|point| point.1).reduce(f64::max).unwrap_or(1.0);
    let mean_gap_s = class.match_length_s.get_mean() / (mean_count * peak_multiplier);
    let has_waves = rooms.arrival_process == ArrivalProcess::Waves;
    let mut arrivals = Vec::new();
    let mut time_s = stream.draw_exponential(mean_gap_s);
    while time_s < scenario.duration_s + rooms.wave_period_s {
        let mut arrival_s = time_s;
        if has_waves && stream.draw_bool(rooms.wave_fraction) {
            // A wave gathers the demand of the period before it, so that the mean load stays the same.
            arrival_s = (time_s / rooms.wave_period_s).ceil() * rooms.wave_period_s;
            arrival_s += stream.draw_unit() * rooms.wave_spread_s;
        }
        let is_kept = stream.draw_bool(interpolate_load(&rooms.load_curve, time_s) / peak_multiplier);
        if is_kept && arrival_s < scenario.duration_s {
            arrivals.push((scenario.warmup_s + arrival_s, class.match_length_s.sample(&mut stream)));
        }
        time_s += stream.draw_exponential(mean_gap_s);
    }
    arrivals
}

fn interpolate_load(curve: &[(f64, f64)], time_s: f64) -> f64 {
    let next_index = curve.partition_point(|point| point.0 <= time_s);
    match (curve[..next_index].last(), curve.get(next_index)) {
        (Some(start), Some(end)) => start.1 + (end.1 - start.1) * (time_s - start.0) / (end.0 - start.0),
        (Some(point), None) | (None, Some(point)) => point.1,
        (None, None) => 1.0,
    }
}
