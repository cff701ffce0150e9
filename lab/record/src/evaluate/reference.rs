//! The reference: one sequencer that costs nothing and never fails, on the link traces that a room's players had.
//!
//! Players sample in phase and send all unacknowledged inputs on each tick. A frame closes when the inputs of all
//! online players are in, or at the deadline. The sequencer sends all unacknowledged frames whenever one closes, and
//! after each tick in which none did.

use framelog_scenario::{Direction, Link, RoomPlan, Scenario, convert_ms_to_us};

use super::result::TickCounts;
use crate::Role;
use crate::series::{Interval, push_merged};
use crate::summary::{ClientSummary, RoomSummary};

/// The size of every reference packet. It is small, so that a thin link does not make the reference easier to match.
const PAYLOAD_BYTES: usize = 32;
/// The reference runs this long past the counted time, so that the last counted inputs can be resent.
const RUN_OUT_US: u64 = 2_000_000;
const IMPAIRMENT_STEP_US: u64 = 1_000;

/// What the links alone explain for one client.
#[derive(Clone, Default)]
pub(super) struct ReferenceResult {
    pub ticks: TickCounts,
    /// The gap after each rebind, less the time in which the link itself was impaired.
    pub rebind_gaps_us: Vec<u64>,
    /// The sorted, disjoint times in which the prediction window was full.
    pub freezes: Vec<Interval>,
    /// For each direction, the packets whose data took over half a tick longer than the fastest. Each interval begins
    /// when the packet is sent, and lasts as long as that added delay.
    pub link_delays: [Vec<Interval>; 2],
}

struct Player<'a> {
    client_index: usize,
    summary: &'a ClientSummary,
    link: Link,
    /// When each frame's input reaches the sequencer.
    input_arrivals_us: Vec<u64>,
}

impl Player<'_> {
    fn find_online_interval(&self, time_us: u64) -> Option<Interval> {
        let online = &self.summary.online;
        online
            .get(online.partition_point(|interval| interval.end_us <= time_us))
            .copied()
            .filter(|interval| interval.contains(time_us))
    }
}

/// Returns one result for each of the room's clients. It runs in `measured_time`, and frames count toward
/// [`ReferenceResult::ticks`] if they are sampled in `counted_times`.
pub(super) fn run_reference(
    scenario: &Scenario,
    room: &RoomSummary,
    measured_time: Interval,
    counted_times: &[Interval],
) -> Vec<ReferenceResult> {
    let mut results = vec![ReferenceResult::default(); room.clients.len()];
    let Some(play_time) = room.play_time else { return results };
    let (time, period_us) = (play_time.intersect(measured_time), room.get_period_us());
    let sample_times_us: Vec<u64> = (time.start_us..time.end_us + RUN_OUT_US).step_by(period_us as usize).collect();
    let plan = RoomPlan::new(scenario, room.info.arrival);
    let mut players = Vec::new();
    for (client_index, summary) in room.clients.iter().enumerate().filter(|(_, client)| !client.online.is_empty()) {
        let Role::Player { seat } = summary.info.role else { continue };
        let Some(mut link) = plan.clients.get(seat).map(|client| Link::new(scenario, client)) else { continue };
        results[client_index].rebind_gaps_us = measure_rebind_gaps(summary, &link, counted_times);
        let input_arrivals_us = transmit_cumulative(&mut link, Direction::Uplink, &sample_times_us);
        results[client_index].link_delays[Direction::Uplink as usize] =
            list_link_delays(&sample_times_us, &input_arrivals_us, period_us);
        players.push(Player { client_index, summary, link, input_arrivals_us });
    }

    let deadline_us = convert_ms_to_us(scenario.client.reference_deadline_ms);
    let mut send_times_us: Vec<u64> = Vec::new();
    // For each frame, the first packet that carries it. That packet is sent when the frame closes.
    let mut packet_indices = Vec::with_capacity(sample_times_us.len());
    for (frame, &sampled_us) in sample_times_us.iter().enumerate() {
        let online_players = players.iter().filter(|player| player.find_online_interval(sampled_us).is_some());
        let complete_us = online_players.map(|player| player.input_arrivals_us[frame]).fold(sampled_us, u64::max);
        let closed_us = complete_us.min(sampled_us + deadline_us);
        while let Some(&sent_us) =
            send_times_us.last().filter(|&&sent_us| sent_us < closed_us.saturating_sub(period_us))
        {
            send_times_us.push(sent_us + period_us);
        }
        if send_times_us.last().is_none_or(|&sent_us| sent_us < closed_us) {
            send_times_us.push(closed_us);
        }
        packet_indices.push(send_times_us.len() - 1);
    }

    let freeze_latency_us =
        u64::from(scenario.client.prediction_window_frames + scenario.client.input_delay_frames) * period_us;
    for player in &mut players {
        let frame_arrivals_us = transmit_cumulative(&mut player.link, Direction::Downlink, &send_times_us);
        let ReferenceResult { ticks, freezes, link_delays, .. } = &mut results[player.client_index];
        link_delays[Direction::Downlink as usize] = list_link_delays(&send_times_us, &frame_arrivals_us, period_us);
        for (frame, (&sampled_us, &packet_index)) in sample_times_us.iter().zip(&packet_indices).enumerate() {
            let received_us = frame_arrivals_us[packet_index];
            if received_us - sampled_us > freeze_latency_us {
                push_merged(freezes, Interval::new(sampled_us + freeze_latency_us, received_us));
            }
            // As for real players, a frame does not count if an absence begins before it arrives.
            if player.find_online_interval(sampled_us).is_some_and(|online| received_us <= online.end_us)
                && counted_times.iter().any(|time| time.contains(sampled_us))
            {
                ticks.online_count += 1;
                ticks.freeze_count += u64::from(received_us - sampled_us > freeze_latency_us);
                ticks.missed_count += u64::from(player.input_arrivals_us[frame] > send_times_us[packet_index]);
            }
        }
    }
    results
}

/// Sends a packet at each of `send_times_us`. Returns when each packet's data arrives, in it or in a later one.
fn transmit_cumulative(link: &mut Link, direction: Direction, send_times_us: &[u64]) -> Vec<u64> {
    let transmit = |&sent_us: &u64| {
        link.transmit(direction, sent_us, PAYLOAD_BYTES).map_or(u64::MAX, |delivery| delivery.arrival_us)
    };
    let mut arrivals_us: Vec<u64> = send_times_us.iter().map(transmit).collect();
    for index in (1..arrivals_us.len()).rev() {
        arrivals_us[index - 1] = arrivals_us[index - 1].min(arrivals_us[index]);
    }
    arrivals_us
}

fn list_link_delays(send_times_us: &[u64], arrivals_us: &[u64], period_us: u64) -> Vec<Interval> {
    let packets = || send_times_us.iter().zip(arrivals_us);
    let min_delay_us = packets().map(|(sent_us, arrival_us)| arrival_us - sent_us).min().unwrap_or(0);
    let delays = packets().map(|(&sent_us, arrival_us)| Interval::new(sent_us, arrival_us - min_delay_us));
    delays.filter(|delay| delay.get_duration_us() > period_us / 2).collect()
}

fn measure_rebind_gaps(summary: &ClientSummary, link: &Link, counted_times: &[Interval]) -> Vec<u64> {
    let gaps = summary.rebinds.iter().filter_map(|rebind| rebind.gap);
    let measure_gap = |gap: Interval| {
        let mut link = link.clone();
        let times = (gap.start_us..gap.end_us).step_by(IMPAIRMENT_STEP_US as usize);
        let impaired_count = times.filter(|&time_us| link.is_impaired(Direction::Downlink, time_us)).count() as u64;
        gap.get_duration_us().saturating_sub(impaired_count * IMPAIRMENT_STEP_US)
    };
    gaps.filter(|&gap| counted_times.iter().any(|time| time.intersect(gap) == gap)).map(measure_gap).collect()
}
