//! Expands behaviors, client events and NAT rebinding into one client's timeline.

use std::ops::Range;

use crate::{
    Behavior, BehaviorKind, ClientEvent, ClientEventKind, ClientPlan, ClientRole, Direction, InvalidInputVariant,
    RandomStream, RoomArrival, Scenario, Selector, convert_s_to_us,
};

/// Actions are drawn this far past a match's nominal end, because a pause delays the end.
const OVERRUN_US: u64 = 60_000_000;
/// `seats:LIST` events that are at most this far apart select the same rooms.
const SAME_ROOMS_WINDOW_S: f64 = 5.0;
/// The period of an `invalid_input` behavior without `interval_s`.
const CONSTANT_INVALID_INPUT_PERIOD_US: u64 = 100_000;

/// One scripted occurrence. It lasts from `start_us` to `end_us`, which is `u64::MAX` if it never ends.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Action {
    pub start_us: u64,
    pub end_us: u64,
    pub kind: ActionKind,
    /// The index in `Scenario::client_events`, if an event caused this action.
    pub event_index: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ActionKind {
    /// Both directions are down.
    Disconnect {
        has_new_address: bool,
    },
    OneWayOutage {
        direction: Direction,
    },
    ExtraLoss {
        probability: f64,
    },
    RouteChange {
        added_rtt_us: i64,
    },
    /// The source port changes.
    NatRebind,
    SecondPath {
        added_delay_us: i32,
        drops_replies: bool,
    },
    /// The old path delivers until `end_us`.
    NetworkSwitch {
        profile_index: usize,
    },
    Suspend {
        has_new_address: bool,
    },
    AppRestart {
        ack_rewind_frames: u32,
    },
    FrameHitch,
    SelectiveLag,
    ClockStep {
        step_us: i64,
    },
    DuplicateSession,
    StuckAck,
    FastClock {
        rate_multiplier: f64,
    },
    ResendStorm {
        copy_count: u32,
    },
    InvalidInput {
        variant: InvalidInputVariant,
    },
}

/// Returns the client's actions in start order. `match_us` is the nominal time of the match.
pub(crate) fn draw_actions(
    scenario: &Scenario,
    arrival: &RoomArrival,
    client_index: usize,
    client: &ClientPlan,
    match_us: Range<u64>,
) -> Vec<Action> {
    let mut actions = Vec::new();
    let Some(join_delay_us) = client.join_delay_us else { return actions };
    let horizon_us = (match_us.end + OVERRUN_US).min(scenario.get_measurement_end_us());
    let present_us = arrival.time_us + join_delay_us..horizon_us;

    let mut stream = client.link_stream.derive("nat_rebinds", 0);
    let rebinds_per_hour = scenario.get_profile(client.profile_index).1.nat_rebinds_per_hour.sample(&mut stream);
    let mut rebind_us = arrival.time_us;
    while rebinds_per_hour > 0.0 && rebind_us < horizon_us {
        rebind_us = rebind_us.saturating_add(convert_s_to_us(stream.draw_exponential(3600.0 / rebinds_per_hour)) + 1);
        if present_us.contains(&rebind_us) {
            actions.push(build_action(rebind_us, 0, ActionKind::NatRebind));
        }
    }
    if client.role != ClientRole::Spectator {
        let class_name = &scenario.room_classes[arrival.class_index].name;
        for (behavior_index, behavior) in scenario.behaviors.iter().enumerate().filter(|_| !arrival.is_probe) {
            let mut stream = client.stream.derive("behavior", behavior_index as u64);
            if behavior.room_class.as_ref().is_none_or(|name| name == class_name) && stream.draw_bool(behavior.fraction)
            {
                expand_behavior(scenario, behavior, &match_us, horizon_us, &mut stream, &mut actions);
            }
        }
        for (event_index, event) in scenario.client_events.iter().enumerate() {
            let start_us = scenario.get_time_us(event.at_s);
            if present_us.contains(&start_us) && is_selected(scenario, event_index, arrival, client_index, client) {
                let first_index = actions.len();
                expand_event(
                    event,
                    start_us,
                    &mut client.link_stream.derive("event", event_index as u64),
                    &mut actions,
                );
                actions[first_index..].iter_mut().for_each(|action| action.event_index = Some(event_index));
            }
        }
    }
    actions.sort_by_key(|action| action.start_us);
    actions
}

fn build_action(start_us: u64, duration_us: u64, kind: ActionKind) -> Action {
    Action { start_us, end_us: start_us.saturating_add(duration_us), kind, event_index: None }
}

fn expand_behavior(
    scenario: &Scenario,
    behavior: &Behavior,
    match_us: &Range<u64>,
    horizon_us: u64,
    stream: &mut RandomStream,
    actions: &mut Vec<Action>,
) {
    let is_invalid_input = matches!(behavior.kind, BehaviorKind::InvalidInput { .. });
    let is_permanent = matches!(
        behavior.kind,
        BehaviorKind::StuckAck {} | BehaviorKind::FastClock { .. } | BehaviorKind::ResendStorm { .. }
    );
    let draw_interval_us = |stream: &mut RandomStream| match &behavior.interval_s {
        Some(interval_s) => Some(interval_s.sample_s_as_us(stream)),
        None => is_invalid_input.then_some(CONSTANT_INVALID_INPUT_PERIOD_US),
    };
    // The first occurrence has a random phase. An episodic behavior without an interval occurs once in the match.
    let phase_range_us =
        draw_interval_us(stream).unwrap_or(if is_permanent { 0 } else { match_us.end - match_us.start });
    let mut start_us = match_us.start + stream.draw_below(phase_range_us);
    while start_us < horizon_us {
        let (duration_us, kind) = draw_behavior_action(scenario, &behavior.kind, stream);
        let action = build_action(start_us, duration_us, kind);
        actions.push(action);
        let Some(interval_us) = draw_interval_us(stream) else { break };
        start_us = (start_us + interval_us).max(action.end_us.saturating_add(1));
    }
}

/// Returns the duration and the kind of one occurrence.
fn draw_behavior_action(scenario: &Scenario, kind: &BehaviorKind, stream: &mut RandomStream) -> (u64, ActionKind) {
    match kind {
        BehaviorKind::Disconnect { absence_s, new_address_probability } => {
            let has_new_address = stream.draw_bool(*new_address_probability);
            (absence_s.sample_s_as_us(stream), ActionKind::Disconnect { has_new_address })
        }
        BehaviorKind::Suspend { absence_s, new_address_probability } => {
            let has_new_address = stream.draw_bool(*new_address_probability);
            (absence_s.sample_s_as_us(stream), ActionKind::Suspend { has_new_address })
        }
        BehaviorKind::AppRestart { absence_s, ack_rewind_frames } => {
            let ack_rewind_frames = ack_rewind_frames.sample_count(stream);
            (absence_s.sample_s_as_us(stream), ActionKind::AppRestart { ack_rewind_frames })
        }
        BehaviorKind::NetworkSwitch { to_profile, overlap_s } => {
            let profile_index = scenario.find_profile_index(to_profile).expect("validation checks `to_profile`");
            (overlap_s.sample_s_as_us(stream), ActionKind::NetworkSwitch { profile_index })
        }
        BehaviorKind::OneWayOutage { direction, absence_s } => {
            (absence_s.sample_s_as_us(stream), ActionKind::OneWayOutage { direction: *direction })
        }
        BehaviorKind::FrameHitch { hitch_ms } => (hitch_ms.sample_ms_as_us(stream), ActionKind::FrameHitch),
        BehaviorKind::SelectiveLag { hitch_ms } => (hitch_ms.sample_ms_as_us(stream), ActionKind::SelectiveLag),
        BehaviorKind::ClientClockStep { step_s } => {
            (0, ActionKind::ClockStep { step_us: (step_s.sample(stream) * 1e6) as i64 })
        }
        BehaviorKind::DuplicateSession { overlap_s } => {
            (overlap_s.sample_s_as_us(stream), ActionKind::DuplicateSession)
        }
        BehaviorKind::StuckAck {} => (u64::MAX, ActionKind::StuckAck),
        BehaviorKind::FastClock { rate_multiplier } => {
            (u64::MAX, ActionKind::FastClock { rate_multiplier: rate_multiplier.sample(stream) })
        }
        BehaviorKind::ResendStorm { rate_multiplier } => {
            (u64::MAX, ActionKind::ResendStorm { copy_count: rate_multiplier.sample_count(stream) })
        }
        BehaviorKind::InvalidInput { variants } => {
            (0, ActionKind::InvalidInput { variant: variants[stream.draw_below(variants.len() as u64) as usize] })
        }
    }
}

fn expand_event(event: &ClientEvent, start_us: u64, stream: &mut RandomStream, actions: &mut Vec<Action>) {
    match &event.kind {
        ClientEventKind::Outage { absence_s, new_address_probability, loss_after_probability, loss_after_s } => {
            let kind = ActionKind::Disconnect { has_new_address: stream.draw_bool(*new_address_probability) };
            let outage = build_action(start_us, absence_s.sample_s_as_us(stream), kind);
            actions.push(outage);
            if *loss_after_probability > 0.0 {
                let kind = ActionKind::ExtraLoss { probability: *loss_after_probability };
                actions.push(build_action(outage.end_us, loss_after_s.sample_s_as_us(stream), kind));
            }
        }
        ClientEventKind::DownlinkOutage { absence_s } => {
            let kind = ActionKind::OneWayOutage { direction: Direction::Downlink };
            actions.push(build_action(start_us, absence_s.sample_s_as_us(stream), kind));
        }
        ClientEventKind::NatRebind {} => actions.push(build_action(start_us, 0, ActionKind::NatRebind)),
        ClientEventKind::RouteChange { added_rtt_ms, duration_s } => {
            let kind = ActionKind::RouteChange { added_rtt_us: (added_rtt_ms.sample(stream) * 1e3) as i64 };
            let duration_us = duration_s.as_ref().map_or(u64::MAX, |duration_s| duration_s.sample_s_as_us(stream));
            actions.push(build_action(start_us, duration_us, kind));
        }
        ClientEventKind::SecondPath { added_delay_ms, blackhole_probability, duration_s } => {
            let added_delay_us = (added_delay_ms.sample(stream) * 1e3) as i32;
            let kind =
                ActionKind::SecondPath { added_delay_us, drops_replies: stream.draw_bool(*blackhole_probability) };
            actions.push(build_action(start_us, duration_s.sample_s_as_us(stream), kind));
        }
        ClientEventKind::SpectatorJoin {} => {}
    }
}

/// Returns the time of the first `spectator_join` event that selects a spectator of the late half.
pub(crate) fn find_spectator_join_us(
    scenario: &Scenario,
    arrival: &RoomArrival,
    client_index: usize,
    client: &ClientPlan,
) -> Option<u64> {
    let events = scenario.client_events.iter().enumerate();
    events
        .filter(|(_, event)| event.kind == ClientEventKind::SpectatorJoin {})
        .filter(|(event_index, _)| is_selected(scenario, *event_index, arrival, client_index, client))
        .map(|(_, event)| scenario.get_time_us(event.at_s))
        .filter(|time_us| (arrival.time_us..arrival.time_us + arrival.match_length_us).contains(time_us))
        .min()
}

fn is_selected(
    scenario: &Scenario,
    event_index: usize,
    arrival: &RoomArrival,
    client_index: usize,
    client: &ClientPlan,
) -> bool {
    let events = &scenario.client_events;
    let event = &events[event_index];
    let fraction = event.fraction.unwrap_or(1.0);
    let is_client_drawn = || client.link_stream.derive("select", event_index as u64).draw_bool(fraction);
    let is_room_drawn = |key_index: usize| {
        scenario.derive_stream("select", key_index as u64).derive_index(arrival.room_index).draw_bool(fraction)
    };
    match &event.select {
        Selector::Players => is_client_drawn(),
        Selector::Rooms => is_room_drawn(event_index),
        Selector::Previous => {
            let was_present = arrival.time_us + client.join_delay_us.unwrap_or(0)
                <= scenario.get_time_us(events[event_index - 1].at_s);
            was_present && is_selected(scenario, event_index - 1, arrival, client_index, client) && is_client_drawn()
        }
        Selector::Profile(name) => scenario.get_profile(client.profile_index).0 == name && is_client_drawn(),
        Selector::Class(name) => scenario.room_classes[arrival.class_index].name == *name && is_client_drawn(),
        Selector::Seats(seats) => {
            seats.contains(&client_index) && is_room_drawn(find_first_linked_event(events, event_index))
        }
    }
}

/// Follows the chain of `seats:LIST` events that are within `SAME_ROOMS_WINDOW_S` of each other back to its start.
fn find_first_linked_event(events: &[ClientEvent], event_index: usize) -> usize {
    let is_linked = |earlier: &ClientEvent| {
        matches!(earlier.select, Selector::Seats(_))
            && (earlier.at_s - events[event_index].at_s).abs() <= SAME_ROOMS_WINDOW_S
    };
    let earlier_index = events[..event_index].iter().position(is_linked);
    earlier_index.map_or(event_index, |earlier_index| find_first_linked_event(events, earlier_index))
}
