//! The cluster, the rooms and the players of one seed. Each feature is on in some seeds and off in the others, so that
//! no feature hides the bugs of another.

use framelog_scenario::{
    Behavior, BehaviorKind, ClientSettings, Direction, Distribution, GilbertElliott, Infrastructure, InputModel,
    InvalidInputVariant, PROBE_PROFILE, Profile, RandomStream, RoomClass, Rooms, SCHEMA_VERSION, Scenario, Size, Sizes,
    Spike, SpikeMode,
};

use super::episodes::Episode;
use super::random::{DrawExt, uniform};
use super::variation::Variation;
use crate::server::ServerSettings;

const WARMUP_S: f64 = 1.0;
/// The scenario's measured time extends this far beyond the faults. A run ends as soon as its checks are complete.
const LIVENESS_MARGIN_S: f64 = 60.0;

pub(super) struct Shape {
    pub scenario: Scenario,
    pub thread_counts: Vec<usize>,
    pub settings: ServerSettings,
    /// When the last fault has healed.
    pub heal_us: u64,
    /// Every player joins, stays and is connected.
    pub has_reliable_players: bool,
}

impl Shape {
    pub fn draw(seed: u64, variation: &Variation) -> Self {
        let random = &mut RandomStream::new(seed).derive("shape", 0);
        // Long runs reach the reconnect window, WAL reclamation and the replacement of unhealthy nodes.
        let is_long = random.draw_bool(0.03) || variation.has_large_history;
        let fault_duration_s = if is_long { random.draw_between(20.0, 40.0) } else { random.draw_between(3.0, 9.0) };
        let size = Size {
            servers: random.choose(&[3, 3, 3, 3, 4, 4, 4, 5, 5, 7]),
            spare_servers: random.choose(&[0, 0, 0, 1, 2]),
            rooms: random.choose(&[1, 2, 2, 3, 4]),
            spectators_per_room: random.choose(&[0, 0, 0, 1, 2]),
            ..Size::default()
        };
        let has_reliable_players = random.draw_bool(0.5);
        let duration_s =
            fault_duration_s + LIVENESS_MARGIN_S + variation.episodes.len() as f64 * Episode::MAX_DURATION_S;
        let scenario = Scenario {
            schema_version: SCHEMA_VERSION,
            name: format!("seed {seed}"),
            seed,
            warmup_s: WARMUP_S,
            duration_s,
            size: Sizes { single_machine: size, cluster: None },
            infrastructure: draw_infrastructure(random),
            client: ClientSettings {
                prediction_window_frames: random.choose(&[8, 10, 30, 30]),
                input_delay_frames: random.choose(&[0, 0, 2]),
                ..ClientSettings::default()
            },
            rooms: draw_rooms(random, fault_duration_s, has_reliable_players),
            room_classes: draw_room_classes(random, duration_s),
            network_mix: [("varied".to_owned(), 1.0)].into(),
            profiles: [
                (PROBE_PROFILE.to_owned(), Profile { base_rtt_ms: 20.0.into(), ..Profile::default() }),
                ("varied".to_owned(), draw_profile(random)),
            ]
            .into(),
            behaviors: if has_reliable_players { Vec::new() } else { draw_behaviors(random, is_long) },
            ..Scenario::default()
        };
        let max_thread_count = random.choose(&[1, 1, 1, 1, 1, 2, 2, 3]);
        let thread_counts = (0..size.servers + size.spare_servers).map(|_| 1 + random.draw_index(max_thread_count));
        let mut shape = Self {
            heal_us: scenario.get_time_us(fault_duration_s),
            scenario,
            thread_counts: thread_counts.collect(),
            settings: ServerSettings {
                segment_bytes: random.choose(&[256, 4096, 65_536]),
                socket_buffer_bytes: random.choose(&[64 << 10, 8 << 20]),
                min_turn_interval_us: random.choose(&[0, 1000, 2000, 4000]),
                duplicate_probability: random.choose(&[0.0, 0.0, 0.0, 0.05]),
                // Few seeds have the replica count from which a node uses the dense path by itself.
                forced_dense_path: (seed % 2 == 1).then_some(true),
                ..ServerSettings::new(size.servers)
            },
            has_reliable_players,
        };
        variation.apply(&mut shape);
        shape
    }
}

fn draw_infrastructure(random: &mut RandomStream) -> Infrastructure {
    let fsync_median_ms = random.choose(&[0.1, 0.5, 2.0, 8.0]);
    Infrastructure {
        zones: random.choose(&[1, 2, 3, 3, 3]),
        intra_zone_rtt_ms: 0.5.into(),
        inter_zone_rtt_ms: uniform(0.5, random.choose(&[1.0, 2.0, 10.0])),
        server_jitter_ms: uniform(0.0, random.choose(&[0.0, 0.2, 3.0])),
        server_loss_probability: random.choose(&[0.0, 0.0, 0.001, 0.02]),
        server_mtu_bytes: Some(1280),
        fsync_ms: Some(Distribution::Lognormal {
            median: fsync_median_ms,
            p99: fsync_median_ms * 4.0,
            max: Some(35.0),
        }),
        server_clock_drift_ppm: uniform(-200.0, 200.0),
        server_clock_offset_ms: uniform(-5000.0, 5000.0),
    }
}

fn draw_rooms(random: &mut RandomStream, fault_duration_s: f64, has_reliable_players: bool) -> Rooms {
    let mut draw_probability = || if has_reliable_players { 0.0 } else { random.choose(&[0.0, 0.0, 0.3]) };
    Rooms {
        no_show_probability: draw_probability() / 3.0,
        quit_probability: draw_probability(),
        silent_quit_fraction: 0.5,
        load_curve: vec![(fault_duration_s, 1.0), (fault_duration_s + 0.001, 0.0)],
        probe_fraction: random.choose(&[0.0, 0.0, 0.5]),
        join_spread_s: uniform(0.0, random.choose(&[0.0, 0.3, 1.5])),
        create_retry_probability: random.choose(&[0.0, 0.5]),
        ..Rooms::default()
    }
}

/// Returns a class that outlasts the run, and a class of short matches that start and end during the faults.
fn draw_room_classes(random: &mut RandomStream, duration_s: f64) -> Vec<RoomClass> {
    let mut draw_class = |name: &str, match_length_s, start_at_warmup| {
        let is_large = random.draw_bool(0.04);
        RoomClass {
            name: name.into(),
            share: 0.5,
            players: if is_large { 8.0.into() } else { uniform(1.0, 4.4) },
            tick_hz: random.choose(&[10.0, 20.0, 20.0, 30.0, 30.0, 60.0, 60.0]).into(),
            input_bytes: if is_large { 128.0.into() } else { random.choose(&[1.0, 8.0, 8.0, 64.0, 128.0]).into() },
            input_changes_per_s: random.choose(&[2.0, 10.0, 120.0]).into(),
            input_model: random.derive("input_model", 0).choose(&[InputModel::Random, InputModel::AnalogStick]),
            match_length_s,
            spectators: random.draw_bool(0.5),
            start_at_warmup,
            ..RoomClass::default()
        }
    };
    vec![draw_class("long", duration_s.into(), true), draw_class("short", uniform(0.3, 3.0), false)]
}

fn draw_profile(random: &mut RandomStream) -> Profile {
    let mode = random.choose(&[SpikeMode::Hold, SpikeMode::Drop]);
    let spike = Spike { interval_s: uniform(1.0, 6.0), duration_ms: uniform(30.0, 300.0), mode };
    let burst_loss = GilbertElliott { mean_good_ms: 1500.0, mean_bad_ms: 60.0, loss_good: 0.01, loss_bad: 0.6 };
    Profile {
        base_rtt_ms: uniform(1.0, random.choose(&[5.0, 50.0, 200.0])),
        jitter_ms: uniform(0.0, random.choose(&[0.0, 5.0, 30.0])),
        gilbert_elliott: random.draw_bool(0.4).then_some(burst_loss),
        spikes: Vec::from_iter(random.draw_bool(0.25).then_some(spike)),
        reorder_probability: random.choose(&[0.0, 0.0, 0.05]),
        reorder_delay_ms: uniform(5.0, 150.0),
        duplicate_probability: random.choose(&[0.0, 0.0, 0.05]),
        nat_rebinds_per_hour: random.choose(&[0.0, 0.0, 600.0]).into(),
        clients_per_public_ip: random.choose(&[None, Some(3)]),
        clock_drift_ppm: uniform(-300.0, 300.0),
        mtu_bytes: Some(1280.0.into()),
        ..Profile::default()
    }
}

fn draw_behaviors(random: &mut RandomStream, is_long: bool) -> Vec<Behavior> {
    let absence_s = || uniform(0.05, if is_long { 26.0 } else { 3.0 });
    let variants = vec![
        InvalidInputVariant::ChangedResend,
        InvalidInputVariant::FarFutureFrame,
        InvalidInputVariant::OtherSeat,
        InvalidInputVariant::Oversize,
        InvalidInputVariant::Truncated,
        InvalidInputVariant::AckBeyondConfirmed,
        InvalidInputVariant::TokenOfEndedMatch,
    ];
    let weighted_kinds = [
        (0.4, BehaviorKind::Disconnect { absence_s: absence_s(), new_address_probability: 0.5 }),
        (0.2, BehaviorKind::Suspend { absence_s: absence_s(), new_address_probability: 0.5 }),
        (0.3, BehaviorKind::AppRestart { absence_s: absence_s(), ack_rewind_frames: uniform(0.0, 100.0) }),
        (0.15, BehaviorKind::NetworkSwitch { to_profile: PROBE_PROFILE.into(), overlap_s: uniform(0.0, 1.0) }),
        (0.15, BehaviorKind::OneWayOutage { direction: Direction::Uplink, absence_s: absence_s() }),
        (0.15, BehaviorKind::OneWayOutage { direction: Direction::Downlink, absence_s: absence_s() }),
        (0.1, BehaviorKind::FrameHitch { hitch_ms: uniform(20.0, 1000.0) }),
        (0.1, BehaviorKind::SelectiveLag { hitch_ms: uniform(20.0, 1000.0) }),
        (0.2, BehaviorKind::DuplicateSession { overlap_s: uniform(0.2, 3.0) }),
        (0.05, BehaviorKind::StuckAck {}),
        (0.05, BehaviorKind::FastClock { rate_multiplier: 2.0.into() }),
        (0.03, BehaviorKind::ResendStorm { rate_multiplier: 4.0.into() }),
        (0.1, BehaviorKind::InvalidInput { variants }),
    ];
    let interval_s = uniform(1.0, if is_long { 40.0 } else { 10.0 });
    let kinds = weighted_kinds.into_iter().filter(|(probability, _)| random.draw_bool(*probability));
    kinds
        .map(|(_, kind)| Behavior { kind, fraction: 0.4, room_class: None, interval_s: Some(interval_s.clone()) })
        .collect()
}
