//! The top level of a scenario file.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::{
    Behavior, ClientEvent, ClientSettings, Fault, Infrastructure, Noise, Pass, Profile, RandomStream, RoomClass, Rooms,
    SimulatedMachines, Size, SizeName, Sizes, convert_s_to_us,
};

pub const SCHEMA_VERSION: u32 = 1;
/// The name of the profile that all players of a probe room use.
pub const PROBE_PROFILE: &str = "probe";
/// How long clients may take to finish after the measured time.
pub const DRAIN_US: u64 = 30_000_000;

#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    #[error("cannot read {}: {error}", path.display())]
    Read { path: PathBuf, error: std::io::Error },
    #[error("{0}")]
    Syntax(toml::de::Error),
    #[error("`{field}` {reason}")]
    InvalidField { field: String, reason: String },
}

/// A scenario. After building or changing one in code, call `validate`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub schema_version: u32,
    pub name: String,
    #[serde(default)]
    pub description: String,
    #[serde(default)]
    pub seed: u64,
    #[serde(default)]
    pub warmup_s: f64,
    pub duration_s: f64,
    pub size: Sizes,
    #[serde(default)]
    pub infrastructure: Infrastructure,
    #[serde(default)]
    pub noise: Noise,
    #[serde(default)]
    pub simulated_machines: SimulatedMachines,
    #[serde(default)]
    pub client: ClientSettings,
    #[serde(default)]
    pub rooms: Rooms,
    pub room_classes: Vec<RoomClass>,
    #[serde(default)]
    pub network_mix: BTreeMap<String, f64>,
    pub profiles: BTreeMap<String, Profile>,
    #[serde(default)]
    pub behaviors: Vec<Behavior>,
    #[serde(default)]
    pub client_events: Vec<ClientEvent>,
    #[serde(default)]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub pass: Pass,
}

impl Scenario {
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ScenarioError> {
        let path = path.as_ref();
        Self::parse(&std::fs::read_to_string(path).map_err(|error| ScenarioError::Read { path: path.into(), error })?)
    }

    /// Parses and validates the text of a scenario file.
    pub fn parse(text: &str) -> Result<Self, ScenarioError> {
        let scenario: Self = toml::from_str(text).map_err(ScenarioError::Syntax)?;
        scenario.validate()?;
        Ok(scenario)
    }

    /// Returns text that `parse` turns into an equal scenario.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every scenario field is representable in TOML")
    }

    pub fn get_size(&self, name: SizeName) -> Size {
        self.size.cluster.filter(|_| name == SizeName::Cluster).unwrap_or(self.size.single_machine)
    }

    /// Returns the stream keyed by the seed, `label` and `index`.
    pub fn derive_stream(&self, label: &str, index: u64) -> RandomStream {
        RandomStream::new(self.seed).derive(label, index)
    }

    /// Converts an `at_s` value, which counts from the end of warm-up, to scenario time.
    pub fn get_time_us(&self, at_s: f64) -> u64 {
        convert_s_to_us(self.warmup_s + at_s)
    }

    pub fn get_warmup_end_us(&self) -> u64 {
        self.get_time_us(0.0)
    }

    /// Returns when the measured time ends: arrivals stop, faults heal and the drain begins.
    pub fn get_measurement_end_us(&self) -> u64 {
        self.get_time_us(self.duration_s)
    }

    pub fn get_drain_end_us(&self) -> u64 {
        self.get_measurement_end_us() + DRAIN_US
    }

    /// Returns the position of `name` among the sorted profile names.
    pub fn find_profile_index(&self, name: &str) -> Option<usize> {
        self.profiles.keys().position(|profile_name| profile_name == name)
    }

    /// Returns the name and the definition of a profile. Panics if `profile_index` is out of range.
    pub fn get_profile(&self, profile_index: usize) -> (&str, &Profile) {
        let (name, profile) = self.profiles.iter().nth(profile_index).expect("profile_index is out of range");
        (name, profile)
    }
}
