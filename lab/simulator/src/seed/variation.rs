//! What a seed adds to its basic shape: the corners of the documented limits, and the episodes that follow the heal.
//! Each variation is on in a few seeds, independently of the others, so that their combinations occur too.

use framelog_protocol::{MAX_FRAME_INPUT_BYTES, MAX_INPUT_BYTES, MAX_SEAT_COUNT, MAX_TICK_HZ};
use framelog_scenario::{
    Behavior, BehaviorKind, ClientEvent, ClientEventKind, InputModel, RandomStream, RoomClass, Scenario, Selector,
};

use super::episodes::{Episode, GrayFailure};
use super::random::{DrawExt, uniform};
use super::shape::Shape;

/// Lower seeds have no variation, so those that tests and the journal name keep their shape.
pub const FIRST_VARIED_SEED: u64 = 2_000_000;
/// The same for second paths. The seeds that `cargo xtask soak seeds` derives from the time are higher.
const FIRST_SECOND_PATH_SEED: u64 = 100_000_000;
const MAX_SERVER_RTT_MS: f64 = 250.0;

#[derive(Debug, Default)]
pub(super) struct Variation {
    /// A backend asks the room API about the rooms throughout the run.
    pub has_backend: bool,
    pub has_any_room_shape: bool,
    pub has_large_history: bool,
    /// So small that ordinary rooms have history files and checkpoints.
    pub flush_threshold_bytes: Option<usize>,
    pub has_distant_zones: bool,
    /// The backend creates rooms until it is refused, before the faults.
    pub is_at_capacity: bool,
    /// How many rooms the backend creates and ends before the faults.
    pub archived_room_count: usize,
    pub episodes: Vec<Episode>,
    pub has_presses: bool,
    pub has_automatic_input_delay: bool,
    pub has_leader_preferences: bool,
    pub has_commands: bool,
    pub has_kicks: bool,
    pub is_dual_stack: bool,
    pub has_snapshots: bool,
    pub has_second_paths: bool,
}

impl Variation {
    pub fn draw(seed: u64) -> Self {
        if seed < FIRST_VARIED_SEED {
            return Self::default();
        }
        let random = &mut RandomStream::new(seed).derive("variation", 0);
        let episode_count = if random.draw_bool(0.2) { random.choose(&[1, 1, 1, 2, 3]) } else { 0 };
        let mut variation = Self {
            has_backend: true,
            has_any_room_shape: random.draw_bool(0.2),
            has_large_history: random.draw_bool(0.005),
            has_distant_zones: random.draw_bool(0.05),
            is_at_capacity: random.draw_bool(0.03),
            archived_room_count: if random.draw_bool(0.03) { random.draw_log_uniform(5.0, 500.0) as usize } else { 0 },
            episodes: (0..episode_count).map(|_| Episode::draw(random)).collect(),
            has_presses: random.draw_bool(0.5),
            has_automatic_input_delay: random.draw_bool(0.25),
            has_leader_preferences: RandomStream::new(seed).derive("leader_preferences", 0).draw_bool(0.2),
            has_commands: RandomStream::new(seed).derive("commands", 0).draw_bool(0.3),
            has_snapshots: RandomStream::new(seed).derive("snapshots", 0).draw_bool(0.25),
            has_second_paths: seed >= FIRST_SECOND_PATH_SEED
                && RandomStream::new(seed).derive("has_second_paths", 0).draw_bool(0.15),
            has_kicks: RandomStream::new(seed).derive("kicks", 0).draw_bool(0.25),
            is_dual_stack: RandomStream::new(seed).derive("dual_stack", 0).draw_bool(0.2),
            flush_threshold_bytes: RandomStream::new(seed).derive("flush_threshold", 0).choose(&[
                None,
                Some(0),
                Some(0),
                Some(2048),
            ]),
        };
        // A scale-in may need the bootstrap address, which is one of IPv4.
        variation.is_dual_stack &= !variation.episodes.contains(&Episode::ScaleIn);
        if variation.is_at_capacity {
            // Repair (P24) and creation (P35) beside a gray failure are promised only while capacity is free.
            for episode in &mut variation.episodes {
                if matches!(episode, Episode::GrayFailure(_)) {
                    *episode = Episode::Death;
                }
            }
        }
        variation
    }

    /// Iterates over the coverage names of the variations that are on.
    pub fn get_names(&self) -> impl Iterator<Item = &'static str> {
        let variations = [
            (self.has_any_room_shape, "shape.any_room"),
            (self.has_large_history, "shape.large_history"),
            (self.has_distant_zones, "shape.distant_zones"),
            (self.is_at_capacity, "shape.at_capacity"),
            (self.archived_room_count > 0, "shape.full_archive"),
            (self.has_commands, "shape.commands"),
            (self.has_kicks, "shape.kicks"),
            (self.is_dual_stack, "shape.dual_stack"),
            (self.has_snapshots, "shape.snapshots"),
            (self.has_second_paths, "shape.second_paths"),
            (self.has_presses, "shape.presses"),
            (self.has_automatic_input_delay, "shape.automatic_input_delay"),
            (self.has_leader_preferences, "shape.leader_preferences"),
        ];
        variations.into_iter().filter_map(|(is_on, name)| is_on.then_some(name))
    }

    pub fn apply(&self, shape: &mut Shape) {
        let random = &mut shape.scenario.derive_stream("varied_shape", 0);
        let scenario = &mut shape.scenario;
        if self.has_any_room_shape {
            scenario.room_classes.iter_mut().for_each(|class| draw_any_room_shape(random, class));
        }
        if self.has_large_history {
            let (class, seat_count) = (&mut scenario.room_classes[0], random.choose(&[8, MAX_SEAT_COUNT]));
            set_room_shape(class, seat_count, MAX_TICK_HZ as usize, MAX_FRAME_INPUT_BYTES / seat_count);
            class.input_changes_per_s = (4.0 * f64::from(MAX_TICK_HZ)).into();
            class.input_model = InputModel::Random;
        }
        scenario.client.has_presses = self.has_presses;
        if self.has_automatic_input_delay {
            let random = &mut scenario.derive_stream("input_delay", 0);
            scenario.client.rollback_budget_frames = Some(random.choose(&[0, 2, 4, 8]));
            scenario.client.input_delay_frames = random.choose(&[1, 4, 8, 30]);
        }
        if self.has_commands {
            scenario.rooms.commands_per_s = scenario.derive_stream("commands", 0).choose(&[0.5, 3.0, 12.0]);
        }
        if self.has_snapshots {
            add_snapshot_joins(scenario, shape.has_reliable_players);
        }
        if self.has_second_paths {
            let at_s = scenario.derive_stream("second_paths", 0).draw_between(0.0, scenario.duration_s);
            let (added_delay_ms, duration_s) = (uniform(-20.0, 40.0), uniform(0.0, 20.0));
            let kind = ClientEventKind::SecondPath { added_delay_ms, blackhole_probability: 0.5, duration_s };
            scenario.client_events.push(ClientEvent { at_s, kind, select: Selector::Players, fraction: Some(0.5) });
        }
        if self.has_kicks {
            scenario.rooms.kick_probability = 0.8;
        }
        if self.has_leader_preferences {
            scenario.rooms.leader_preference_probability = 0.8;
        }
        if self.has_distant_zones {
            let max_rtt_ms = draw_with_corners(random, 20, MAX_SERVER_RTT_MS as usize) as f64;
            scenario.infrastructure.zones = 3;
            scenario.infrastructure.inter_zone_rtt_ms = uniform(max_rtt_ms * random.choose(&[0.1, 1.0]), max_rtt_ms);
        }
        if let Some(byte_count) = self.flush_threshold_bytes {
            shape.settings.flush_threshold_bytes = byte_count;
        }
        shape.settings.is_dual_stack = self.is_dual_stack;
        if self.is_at_capacity {
            shape.settings.room_capacity = random.choose(&[6, 12]);
        }
        let size = &mut scenario.size.single_machine;
        for episode in &self.episodes {
            match episode {
                Episode::ScaleIn => size.servers = size.servers.max(random.choose(&[4, 6, 9])),
                Episode::ScaleOut => size.spare_servers += random.choose(&[1, 3, 6]),
                Episode::GrayFailure(GrayFailure::HungLearner) => size.servers = size.servers.max(5),
                Episode::GrayFailure(_) => size.servers = size.servers.max(4),
                Episode::Death | Episode::EmptyDiskDeploy => {}
            }
        }
        if self.episodes.contains(&Episode::ScaleIn) {
            // A server with an empty disk needs a seed address that the scale-in has not removed.
            shape.settings.seed_server_count = size.servers + size.spare_servers;
            shape.settings.founding_seed_count = size.servers;
            // A relaunched app or a second session whose token names only removed servers needs a bootstrap address.
            shape.settings.bootstrap_server = (!shape.has_reliable_players).then(|| random.draw_index(size.servers));
        }
        shape.thread_counts.resize(size.servers + size.spare_servers, 1);
    }
}

/// Adds late spectators, and relaunches unless the players must stay.
fn add_snapshot_joins(scenario: &mut Scenario, has_reliable_players: bool) {
    let random = &mut scenario.derive_stream("snapshots", 0);
    scenario.rooms.snapshot_bytes = Some(random.choose(&[0, 4096, 65_536]));
    scenario.room_classes.iter_mut().for_each(|class| class.spectators = true);
    scenario.size.single_machine.spectators_per_room = 2;
    let (at_s, kind) = (random.draw_between(2.0, 8.0), ClientEventKind::SpectatorJoin {});
    scenario.client_events.push(ClientEvent { at_s, kind, select: Selector::Rooms, fraction: None });
    if !has_reliable_players {
        let kind = BehaviorKind::AppRestart { absence_s: uniform(0.1, 3.0), ack_rewind_frames: 0.0.into() };
        scenario.behaviors.push(Behavior {
            kind,
            fraction: 0.4,
            room_class: None,
            interval_s: Some(uniform(2.0, 8.0)),
        });
    }
}

/// Draws from `min..=max`, with extra weight on both limits.
fn draw_with_corners(random: &mut RandomStream, min: usize, max: usize) -> usize {
    let value = random.draw_log_uniform(min as f64, max as f64).round() as usize;
    random.choose(&[min, max, value, value, value, value])
}

fn draw_any_room_shape(random: &mut RandomStream, class: &mut RoomClass) {
    let seat_count = draw_with_corners(random, 1, MAX_SEAT_COUNT);
    let input_bytes = draw_with_corners(random, 1, MAX_INPUT_BYTES.min(MAX_FRAME_INPUT_BYTES / seat_count));
    set_room_shape(class, seat_count, draw_with_corners(random, 1, MAX_TICK_HZ as usize), input_bytes);
}

fn set_room_shape(class: &mut RoomClass, seat_count: usize, tick_hz: usize, input_bytes: usize) {
    [class.players, class.tick_hz, class.input_bytes] =
        [seat_count, tick_hz, input_bytes].map(|value| (value as f64).into());
}
