//! The tables that describe servers, rooms and players' networks. `docs/internals/scenarios.md` defines each field.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Distribution;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SizeName {
    #[default]
    SingleMachine,
    Cluster,
}

impl FromStr for SizeName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "single_machine" => Ok(Self::SingleMachine),
            "cluster" => Ok(Self::Cluster),
            _ => Err(format!("unknown size `{text}`, expected `single_machine` or `cluster`")),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sizes {
    pub single_machine: Size,
    pub cluster: Option<Size>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Size {
    pub servers: usize,
    /// Servers that are off at the start. Their indices follow those of `servers`.
    #[serde(default)]
    pub spare_servers: usize,
    pub cores_per_server: Option<usize>,
    pub memory_gib_per_server: Option<f64>,
    /// The mean number of concurrent rooms.
    pub rooms: usize,
    pub load_generator_cores: Option<usize>,
    #[serde(default)]
    pub spectators_per_room: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Infrastructure {
    /// Server `i` is in zone `i % zones`.
    pub zones: usize,
    pub intra_zone_rtt_ms: Distribution,
    pub inter_zone_rtt_ms: Distribution,
    /// One-way.
    pub server_jitter_ms: Distribution,
    pub server_loss_probability: f64,
    pub server_mtu_bytes: Option<usize>,
    pub fsync_ms: Option<Distribution>,
    /// Drawn per server.
    pub server_clock_drift_ppm: Distribution,
    /// Drawn per server.
    pub server_clock_offset_ms: Distribution,
}

impl Default for Infrastructure {
    fn default() -> Self {
        Self {
            zones: 1,
            intra_zone_rtt_ms: Distribution::default(),
            inter_zone_rtt_ms: Distribution::default(),
            server_jitter_ms: Distribution::default(),
            server_loss_probability: 0.0,
            server_mtu_bytes: None,
            fsync_ms: None,
            server_clock_drift_ppm: Distribution::default(),
            server_clock_offset_ms: Distribution::default(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientSettings {
    pub prediction_window_frames: u32,
    pub input_delay_frames: u32,
    /// Makes the input delay automatic, with `input_delay_frames` as its maximum.
    pub rollback_budget_frames: Option<u32>,
    /// Makes one input bit a press. A lost or repeated press is a panic, so only the seed generator sets this.
    #[serde(skip)]
    pub has_presses: bool,
    /// Used by the reference sequencer only.
    pub reference_deadline_ms: f64,
}

impl Default for ClientSettings {
    fn default() -> Self {
        Self {
            prediction_window_frames: 30,
            input_delay_frames: 0,
            rollback_budget_frames: None,
            has_presses: false,
            reference_deadline_ms: 90.0,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ArrivalProcess {
    #[default]
    Poisson,
    Waves,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Rooms {
    pub arrival_process: ArrivalProcess,
    pub wave_fraction: f64,
    pub wave_spread_s: f64,
    pub wave_period_s: f64,
    /// Points of (seconds after warm-up, arrival rate multiplier).
    pub load_curve: Vec<(f64, f64)>,
    pub probe_fraction: f64,
    /// The share of rooms whose clients run no game. See [`Self::is_light`].
    pub light_fraction: f64,
    pub join_spread_s: Distribution,
    pub no_show_probability: f64,
    pub quit_probability: f64,
    pub silent_quit_fraction: f64,
    pub requeue_after_s: Option<Distribution>,
    pub create_retry_probability: f64,
    pub leader_preference_probability: f64,
    /// From each player and from the backend.
    pub commands_per_s: f64,
    /// That the backend kicks one player of a room, and backfills the seat.
    pub kick_probability: f64,
    /// Gives rooms the `snapshots` feature, and pads each serialized state to this size.
    pub snapshot_bytes: Option<u32>,
}

impl Rooms {
    /// Returns whether the clients of `arrival` run no game. Probe rooms keep theirs if the two fractions leave room.
    pub fn is_light(&self, arrival: &crate::RoomArrival) -> bool {
        // Multiples of the golden ratio are evenly spread, also over the room indices of one shard.
        let position = (arrival.room_index.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 11) as f64 / (1u64 << 53) as f64;
        let is_exempt = arrival.is_probe && self.probe_fraction + self.light_fraction <= 1.0;
        position + self.light_fraction >= 1.0 && !is_exempt
    }
}

/// How a player's input changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InputModel {
    /// Each change replaces all bytes by random ones.
    #[default]
    Random,
    /// Two axes move on every frame. Each change gives them a new target, and toggles one button.
    AnalogStick,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RoomClass {
    pub name: String,
    pub share: f64,
    pub players: Distribution,
    pub tick_hz: Distribution,
    pub input_bytes: Distribution,
    /// Drawn per player.
    #[serde(default)]
    pub input_changes_per_s: Distribution,
    #[serde(default)]
    pub input_model: InputModel,
    pub match_length_s: Distribution,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_wait_ms: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub frames_per_datagram: Option<u32>,
    pub profile: Option<String>,
    #[serde(default)]
    pub shared_link: bool,
    /// Whether each room has `Size::spectators_per_room` spectators.
    #[serde(default)]
    pub spectators: bool,
    #[serde(default)]
    pub start_at_warmup: bool,
    #[serde(default)]
    pub hot: bool,
    #[serde(default)]
    pub optional: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Profile {
    /// Drawn per player.
    pub base_rtt_ms: Distribution,
    /// 0.5 if omitted.
    pub uplink_delay_fraction: Option<Distribution>,
    pub jitter_ms: Distribution,
    pub gilbert_elliott: Option<GilbertElliott>,
    pub spikes: Vec<Spike>,
    pub reorder_probability: f64,
    pub reorder_delay_ms: Distribution,
    pub duplicate_probability: f64,
    pub nat_rebinds_per_hour: Distribution,
    pub clients_per_public_ip: Option<u32>,
    pub clock_drift_ppm: Distribution,
    pub uplink_kbps: Option<Distribution>,
    pub downlink_kbps: Option<Distribution>,
    pub mtu_bytes: Option<Distribution>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GilbertElliott {
    pub mean_good_ms: f64,
    pub mean_bad_ms: f64,
    #[serde(default)]
    pub loss_good: f64,
    #[serde(default)]
    pub loss_bad: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Spike {
    pub interval_s: Distribution,
    pub duration_ms: Distribution,
    pub mode: SpikeMode,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SpikeMode {
    Hold,
    Drop,
}
