//! Range and cross-reference checks. Each error names the offending field.

use std::fmt::Display;
use std::ops::RangeInclusive;

use framelog_protocol::MAX_SEAT_COUNT;

use crate::{
    ArrivalProcess, Behavior, BehaviorKind, ClientEvent, ClientEventKind, DiskState, Distribution, Fault, FaultKind,
    FaultPeer, FaultTarget, LinkLimit, PROBE_PROFILE, Pass, Profile, RoomClass, SCHEMA_VERSION, Scenario,
    ScenarioError, Selector, Size,
};

type Validation = Result<(), ScenarioError>;

const FRACTION: RangeInclusive<f64> = 0.0..=1.0;
/// Keeps every duration, in any unit, far from overflow when it is converted to microseconds.
const MAX_NUMBER: f64 = 1e9;
const NON_NEGATIVE: RangeInclusive<f64> = 0.0..=MAX_NUMBER;
const POSITIVE: RangeInclusive<f64> = 0.001..=MAX_NUMBER;
const SIGNED: RangeInclusive<f64> = -MAX_NUMBER..=MAX_NUMBER;
const DRIFT_PPM: RangeInclusive<f64> = -500_000.0..=500_000.0;
const MAX_SERVER_COUNT: f64 = 10_000.0;
const SHARE_SUM_TOLERANCE: f64 = 0.011;

/// The path of the table whose fields are being checked, with a trailing dot unless it is the top level.
struct Table(String);

impl Table {
    fn new(path: impl Display) -> Self {
        Self(format!("{path}."))
    }

    fn require(&self, field: &str, condition: bool, reason: impl Display) -> Validation {
        match condition {
            true => Ok(()),
            false => {
                Err(ScenarioError::InvalidField { field: format!("{}{field}", self.0), reason: reason.to_string() })
            }
        }
    }

    fn check_number(&self, field: &str, value: impl Into<Option<f64>>, range: RangeInclusive<f64>) -> Validation {
        let Some(value) = value.into() else { return Ok(()) };
        let (low, high) = (range.start(), range.end());
        self.require(field, range.contains(&value), format_args!("must be between {low} and {high}, but is {value}"))
    }

    /// An unbounded distribution passes wherever the upper limit is only `MAX_NUMBER`.
    fn check_distribution<'a>(
        &self,
        field: &str,
        distribution: impl Into<Option<&'a Distribution>>,
        range: RangeInclusive<f64>,
    ) -> Validation {
        let Some(distribution) = distribution.into() else { return Ok(()) };
        distribution.check_parameters().or_else(|reason| self.require(field, false, reason))?;
        let (low, high) = distribution.get_bounds();
        let is_unbounded_allowed = high.is_infinite() && *range.end() == MAX_NUMBER;
        self.check_number(field, low, range.clone())?;
        self.check_number(field, if is_unbounded_allowed { distribution.get_mean() } else { high }, range)
    }

    fn check_duration<'a>(&self, field: &str, duration: impl Into<Option<&'a Distribution>>) -> Validation {
        self.check_distribution(field, duration, NON_NEGATIVE)
    }

    /// Checks a duration whose mean must not be 0, because it is the period of a repetition.
    fn check_interval<'a>(&self, field: &str, interval: impl Into<Option<&'a Distribution>>) -> Validation {
        let interval = interval.into();
        self.check_duration(field, interval)?;
        self.check_number(field, interval.map(Distribution::get_mean), POSITIVE)
    }

    fn check_share_sum(&self, field: &str, sum: f64) -> Validation {
        self.require(field, (sum - 1.0).abs() <= SHARE_SUM_TOLERANCE, format_args!("must sum to 1, but sums to {sum}"))
    }
}

impl Scenario {
    pub fn validate(&self) -> Validation {
        let top = Table(String::new());
        let version = self.schema_version;
        top.require(
            "schema_version",
            version == SCHEMA_VERSION,
            format!("must be {SCHEMA_VERSION}, but is {version}"),
        )?;
        top.check_number("warmup_s", self.warmup_s, NON_NEGATIVE)?;
        top.check_number("duration_s", self.duration_s, POSITIVE)?;
        validate_size(&Table::new("size.single_machine"), &self.size.single_machine)?;
        self.size.cluster.iter().try_for_each(|size| validate_size(&Table::new("size.cluster"), size))?;
        self.validate_infrastructure()?;
        let (table, machines) = (Table::new("simulated_machines"), &self.simulated_machines);
        table.check_number("cpu_cost_factor", machines.cpu_cost_factor, 0.0..=1000.0)?;
        table.check_number("room_capacity", machines.room_capacity.map(f64::from), 1.0..=MAX_NUMBER)?;
        machines.link.iter().try_for_each(|link| validate_link(&Table::new("simulated_machines.link"), link))?;
        for (name, source) in [
            ("noise.pause", &self.noise.pause),
            ("noise.slow_sync", &self.noise.slow_sync),
            ("simulated_machines.thread_pause", &machines.thread_pause),
            ("simulated_machines.link_pause", &machines.link_pause),
        ] {
            let (table, Some(source)) = (Table::new(name), source) else { continue };
            table.check_interval("interval_s", &source.interval_s)?;
            table.check_duration("duration_ms", &source.duration_ms)?;
        }
        self.validate_client()?;
        self.validate_rooms()?;
        for (name, profile) in &self.profiles {
            validate_profile(&Table::new(format!("profiles.{name}")), profile)?;
        }
        for (index, class) in self.room_classes.iter().enumerate() {
            self.validate_class(&Table::new(format!("room_classes[{index}]")), class)?;
        }
        top.check_share_sum("room_classes.share", self.room_classes.iter().map(|class| class.share).sum())?;
        for (name, share) in &self.network_mix {
            self.check_profile_name(&top, "network_mix", name)?;
            Table::new("network_mix").check_number(name, *share, FRACTION)?;
        }
        if self.rooms.probe_fraction < 1.0 || self.room_classes.iter().any(|class| class.hot) {
            let is_mix_used = self.room_classes.iter().any(|class| class.profile.is_none());
            is_mix_used.then(|| top.check_share_sum("network_mix", self.network_mix.values().sum())).transpose()?;
        }
        for (index, behavior) in self.behaviors.iter().enumerate() {
            self.validate_behavior(&Table::new(format!("behaviors[{index}]")), behavior)?;
        }
        for (index, event) in self.client_events.iter().enumerate() {
            self.validate_client_event(&Table::new(format!("client_events[{index}]")), index, event)?;
        }
        for (index, fault) in self.faults.iter().enumerate() {
            self.validate_fault(&Table::new(format!("faults[{index}]")), fault)?;
        }
        for (path, limits) in [("pass.gate", &self.pass.gate), ("pass.target", &self.pass.target)] {
            let table = Table::new(path);
            for (name, limit) in limits {
                let parts = Pass::parse_limit_name(name);
                table.require(name, parts.is_some(), "is not a known metric")?;
                let profile_name = parts.and_then(|(profile_name, _)| profile_name);
                table.require(
                    name,
                    profile_name.is_none_or(|name| self.profiles.contains_key(name)),
                    "names an unknown profile",
                )?;
                table.require(name, !limit.is_nan(), "must be a number")?;
            }
        }
        Ok(())
    }

    fn check_profile_name(&self, table: &Table, field: &str, name: &str) -> Validation {
        table.require(
            field,
            self.profiles.contains_key(name),
            format_args!("needs `profiles.{name}`, which is missing"),
        )
    }

    fn check_class_name(&self, table: &Table, field: &str, name: &str) -> Validation {
        let is_defined = self.room_classes.iter().any(|class| class.name == name);
        table.require(field, is_defined, format_args!("names the undefined room class `{name}`"))
    }

    fn check_zone(&self, table: &Table, field: &str, zone: usize) -> Validation {
        let zone_count = self.infrastructure.zones;
        table.require(field, zone < zone_count, format_args!("names zone {zone}, but `zones` is {zone_count}"))
    }

    fn validate_infrastructure(&self) -> Validation {
        let (table, infrastructure) = (Table::new("infrastructure"), &self.infrastructure);
        table.check_number("zones", infrastructure.zones as f64, 1.0..=MAX_SERVER_COUNT)?;
        table.check_duration("intra_zone_rtt_ms", &infrastructure.intra_zone_rtt_ms)?;
        table.check_duration("inter_zone_rtt_ms", &infrastructure.inter_zone_rtt_ms)?;
        table.check_duration("server_jitter_ms", &infrastructure.server_jitter_ms)?;
        table.check_number("server_loss_probability", infrastructure.server_loss_probability, FRACTION)?;
        table.check_duration("fsync_ms", &infrastructure.fsync_ms)?;
        table.check_distribution("server_clock_drift_ppm", &infrastructure.server_clock_drift_ppm, DRIFT_PPM)?;
        table.check_distribution("server_clock_offset_ms", &infrastructure.server_clock_offset_ms, SIGNED)
    }

    fn validate_client(&self) -> Validation {
        let table = Table::new("client");
        table.check_number("prediction_window_frames", f64::from(self.client.prediction_window_frames), 0.0..=240.0)?;
        table.check_number("input_delay_frames", f64::from(self.client.input_delay_frames), 0.0..=30.0)?;
        if let Some(budget_frames) = self.client.rollback_budget_frames {
            table.check_number("rollback_budget_frames", f64::from(budget_frames), 0.0..=240.0)?;
            table.check_number("input_delay_frames", f64::from(self.client.input_delay_frames), 1.0..=30.0)?;
        }
        table.check_number("reference_deadline_ms", self.client.reference_deadline_ms, NON_NEGATIVE)
    }

    fn validate_rooms(&self) -> Validation {
        let (table, rooms) = (Table::new("rooms"), &self.rooms);
        if rooms.arrival_process == ArrivalProcess::Waves {
            table.check_number("wave_fraction", rooms.wave_fraction, FRACTION)?;
            table.check_number("wave_period_s", rooms.wave_period_s, POSITIVE)?;
            table.check_number("wave_spread_s", rooms.wave_spread_s, 0.0..=rooms.wave_period_s)?;
        } else {
            let are_omitted = [rooms.wave_fraction, rooms.wave_period_s, rooms.wave_spread_s] == [0.0; 3];
            let reason = "must be `waves` if `wave_fraction`, `wave_period_s` or `wave_spread_s` is given";
            table.require("arrival_process", are_omitted, reason)?;
        }
        for (seconds, multiplier) in &rooms.load_curve {
            table.check_number("load_curve", *seconds, SIGNED)?;
            table.check_number("load_curve", *multiplier, 0.0..=1000.0)?;
        }
        table.require("load_curve", rooms.load_curve.is_sorted_by_key(|point| point.0), "must be sorted by time")?;
        table.check_number("probe_fraction", rooms.probe_fraction, FRACTION)?;
        table.check_number("light_fraction", rooms.light_fraction, FRACTION)?;
        if rooms.probe_fraction > 0.0 {
            self.check_profile_name(&table, "probe_fraction", PROBE_PROFILE)?;
        }
        table.check_duration("join_spread_s", &rooms.join_spread_s)?;
        table.check_number("no_show_probability", rooms.no_show_probability, FRACTION)?;
        table.check_number("quit_probability", rooms.quit_probability, FRACTION)?;
        table.check_number("silent_quit_fraction", rooms.silent_quit_fraction, FRACTION)?;
        table.check_duration("requeue_after_s", &rooms.requeue_after_s)?;
        table.check_number("leader_preference_probability", rooms.leader_preference_probability, FRACTION)?;
        table.check_number("commands_per_s", rooms.commands_per_s, 0.0..=100.0)?;
        table.check_number(
            "snapshot_bytes",
            rooms.snapshot_bytes.map_or(0.0, f64::from),
            0.0..=framelog_protocol::MAX_SNAPSHOT_STATE_BYTES as f64,
        )?;
        table.check_number("kick_probability", rooms.kick_probability, FRACTION)?;
        table.check_number("create_retry_probability", rooms.create_retry_probability, FRACTION)
    }

    /// The limits here are wider than the service's, so that a scenario can test that the service refuses a room.
    fn validate_class(&self, table: &Table, class: &RoomClass) -> Validation {
        let name_count = self.room_classes.iter().filter(|other| other.name == class.name).count();
        table.require("name", name_count == 1, format_args!("repeats `{}`", class.name))?;
        table.check_number("share", class.share, FRACTION)?;
        table.check_distribution("players", &class.players, 1.0..=1024.0)?;
        table.check_distribution("tick_hz", &class.tick_hz, 1.0..=10_000.0)?;
        table.check_distribution("input_bytes", &class.input_bytes, 1.0..=65_536.0)?;
        table.check_distribution("input_changes_per_s", &class.input_changes_per_s, NON_NEGATIVE)?;
        table.check_interval("match_length_s", &class.match_length_s)?;
        table.check_number("frames_per_datagram", f64::from(class.frames_per_datagram.unwrap_or(1)), 1.0..=2.0)?;
        if let Some(max_wait_ms) = class.max_wait_ms {
            table.check_number(
                "max_wait_ms",
                f64::from(max_wait_ms),
                1.0..=f64::from(framelog_protocol::MAX_WAIT_MS),
            )?;
        }
        class.profile.iter().try_for_each(|name| self.check_profile_name(table, "profile", name))
    }

    fn validate_behavior(&self, table: &Table, behavior: &Behavior) -> Validation {
        table.check_number("fraction", behavior.fraction, FRACTION)?;
        table.check_interval("interval_s", &behavior.interval_s)?;
        behavior.room_class.iter().try_for_each(|name| self.check_class_name(table, "room_class", name))?;
        match &behavior.kind {
            BehaviorKind::Disconnect { absence_s, new_address_probability }
            | BehaviorKind::Suspend { absence_s, new_address_probability } => {
                table.check_number("new_address_probability", *new_address_probability, FRACTION)?;
                table.check_duration("absence_s", absence_s)
            }
            BehaviorKind::AppRestart { absence_s, ack_rewind_frames } => {
                table.check_duration("ack_rewind_frames", ack_rewind_frames)?;
                table.check_duration("absence_s", absence_s)
            }
            BehaviorKind::NetworkSwitch { to_profile, overlap_s } => {
                self.check_profile_name(table, "to_profile", to_profile)?;
                table.check_duration("overlap_s", overlap_s)
            }
            BehaviorKind::OneWayOutage { absence_s, .. } => table.check_duration("absence_s", absence_s),
            BehaviorKind::FrameHitch { hitch_ms } | BehaviorKind::SelectiveLag { hitch_ms } => {
                table.check_duration("hitch_ms", hitch_ms)
            }
            BehaviorKind::ClientClockStep { step_s } => table.check_distribution("step_s", step_s, SIGNED),
            BehaviorKind::DuplicateSession { overlap_s } => table.check_duration("overlap_s", overlap_s),
            BehaviorKind::StuckAck {} => Ok(()),
            BehaviorKind::FastClock { rate_multiplier } => {
                table.check_distribution("rate_multiplier", rate_multiplier, 0.1..=100.0)
            }
            BehaviorKind::ResendStorm { rate_multiplier } => {
                table.check_distribution("rate_multiplier", rate_multiplier, 1.0..=1000.0)
            }
            BehaviorKind::InvalidInput { variants } => table.require("variants", !variants.is_empty(), "is empty"),
        }
    }

    fn validate_client_event(&self, table: &Table, event_index: usize, event: &ClientEvent) -> Validation {
        table.check_number("at_s", event.at_s, 0.0..=self.duration_s)?;
        table.check_number("fraction", event.fraction, FRACTION)?;
        match &event.select {
            Selector::Players | Selector::Rooms => {}
            Selector::Previous => table.require("select", event_index > 0, "is `previous` in the first event")?,
            Selector::Profile(name) => self.check_profile_name(table, "select", name)?,
            Selector::Class(name) => self.check_class_name(table, "select", name)?,
            Selector::Seats(seats) => {
                let reason = format!("must name seats below {MAX_SEAT_COUNT}");
                table.require("select", seats.iter().all(|seat| *seat < MAX_SEAT_COUNT), reason)?;
            }
        }
        match &event.kind {
            ClientEventKind::Outage { absence_s, new_address_probability, loss_after_probability, loss_after_s } => {
                table.check_duration("absence_s", absence_s)?;
                table.check_number("new_address_probability", *new_address_probability, FRACTION)?;
                table.check_number("loss_after_probability", *loss_after_probability, FRACTION)?;
                table.check_duration("loss_after_s", loss_after_s)
            }
            ClientEventKind::DownlinkOutage { absence_s } => table.check_duration("absence_s", absence_s),
            ClientEventKind::RouteChange { added_rtt_ms, duration_s } => {
                table.check_distribution("added_rtt_ms", added_rtt_ms, SIGNED)?;
                table.check_duration("duration_s", duration_s)
            }
            ClientEventKind::SecondPath { added_delay_ms, blackhole_probability, duration_s } => {
                table.check_distribution("added_delay_ms", added_delay_ms, SIGNED)?;
                table.check_number("blackhole_probability", *blackhole_probability, FRACTION)?;
                table.check_duration("duration_s", duration_s)
            }
            ClientEventKind::NatRebind {} | ClientEventKind::SpectatorJoin {} => Ok(()),
        }
    }

    fn validate_fault(&self, table: &Table, fault: &Fault) -> Validation {
        table.check_number("at_s", fault.at_s, 0.0..=self.duration_s)?;
        table.check_duration("duration_s", &fault.duration_s)?;
        table.check_number("repeat_count", fault.repeat_count.map(f64::from), 1.0..=100_000.0)?;
        table.check_interval("repeat_interval_s", &fault.repeat_interval_s)?;
        let has_interval = fault.repeat_count.is_none_or(|count| count == 1) || fault.repeat_interval_s.is_some();
        table.require("repeat_interval_s", has_interval, "is required if `repeat_count` is above 1")?;
        match &fault.target {
            FaultTarget::Random { count } => table.require("target", *count > 0, "selects 0 servers")?,
            FaultTarget::Zones(zones) => zones.iter().try_for_each(|zone| self.check_zone(table, "target", *zone))?,
            _ => {}
        }
        self.validate_fault_kind(table, &fault.kind)
    }

    fn validate_fault_kind(&self, table: &Table, kind: &FaultKind) -> Validation {
        let check_restart = |restart_after_s: &Option<Distribution>, disk: &DiskState, age_s: &Option<Distribution>| {
            table.check_duration("restart_after_s", restart_after_s)?;
            table.check_duration("snapshot_age_s", age_s)?;
            let is_consistent = age_s.is_some() == (*disk == DiskState::Snapshot);
            table.require("snapshot_age_s", is_consistent, "must be given if and only if `disk` is `snapshot`")
        };
        let check_batches = |fraction: &Option<f64>, interval_s: &Distribution, grace_s: &Option<Distribution>| {
            table.check_number("batch_fraction", *fraction, FRACTION)?;
            table.check_duration("batch_interval_s", interval_s)?;
            table.check_duration("grace_s", grace_s)
        };
        let check_peer = |peer: &FaultPeer| match *peer {
            FaultPeer::OtherServers => Ok(()),
            FaultPeer::Zone(zone) => self.check_zone(table, "peer", zone),
            FaultPeer::Clients { fraction } => table.check_number("peer", fraction, FRACTION),
        };
        match kind {
            FaultKind::Kill { restart_after_s, disk, snapshot_age_s }
            | FaultKind::PowerLoss { restart_after_s, disk, snapshot_age_s }
            | FaultKind::DiskError { restart_after_s, disk, snapshot_age_s, .. } => {
                check_restart(restart_after_s, disk, snapshot_age_s)
            }
            FaultKind::Partition { peer, .. } | FaultKind::MtuBlackhole { peer, .. } => check_peer(peer),
            FaultKind::PacketLoss { peer, loss_probability, .. } => {
                check_peer(peer).and(table.check_number("loss_probability", *loss_probability, FRACTION))
            }
            FaultKind::DelayPackets { peer, delay_ms, .. } => {
                check_peer(peer).and(table.check_duration("delay_ms", delay_ms))
            }
            FaultKind::SlowDisk { fsync_ms } => table.check_duration("fsync_ms", fsync_ms),
            FaultKind::LimitLink { link } => validate_link(&Table::new(format!("{}link", table.0)), link),
            FaultKind::CpuThrottle { quota_ms, period_ms } => {
                table.check_number("period_ms", *period_ms, POSITIVE)?;
                table.check_number("quota_ms", *quota_ms, POSITIVE)
            }
            FaultKind::ClockStep { step_s } => table.check_distribution("step_s", step_s, SIGNED),
            FaultKind::RemoveServers { batch_fraction, batch_interval_s, grace_s } => {
                check_batches(batch_fraction, batch_interval_s, grace_s)
            }
            FaultKind::RollingRestart {
                batch_fraction,
                batch_interval_s,
                grace_s,
                restart_after_s,
                disk,
                snapshot_age_s,
            } => {
                check_batches(batch_fraction, batch_interval_s, grace_s)?;
                check_restart(restart_after_s, disk, snapshot_age_s)
            }
            FaultKind::Pause { .. } | FaultKind::AddServers {} | FaultKind::AuxiliaryOutage {} => Ok(()),
        }
    }
}

fn validate_link(table: &Table, link: &LinkLimit) -> Validation {
    table.check_number("packets_per_s", link.packets_per_s, 1.0..=MAX_NUMBER)?;
    table.check_number("mbit_s", link.mbit_s, POSITIVE)?;
    table.check_number("queue_ms", link.queue_ms, NON_NEGATIVE)
}

fn validate_size(table: &Table, size: &Size) -> Validation {
    table.check_number("servers", size.servers as f64, 1.0..=MAX_SERVER_COUNT)?;
    table.check_number("spare_servers", size.spare_servers as f64, 0.0..=MAX_SERVER_COUNT)?;
    table.check_number("cores_per_server", size.cores_per_server.map(|count| count as f64), 1.0..=1024.0)?;
    table.check_number("memory_gib_per_server", size.memory_gib_per_server, POSITIVE)?;
    table.check_number("rooms", size.rooms as f64, 1.0..=10_000_000.0)?;
    table.check_number("load_generator_cores", size.load_generator_cores.map(|count| count as f64), 1.0..=65_536.0)?;
    table.check_number("spectators_per_room", size.spectators_per_room as f64, 0.0..=10_000.0)
}

fn validate_profile(table: &Table, profile: &Profile) -> Validation {
    table.check_duration("base_rtt_ms", &profile.base_rtt_ms)?;
    table.check_distribution("uplink_delay_fraction", &profile.uplink_delay_fraction, FRACTION)?;
    table.check_duration("jitter_ms", &profile.jitter_ms)?;
    if let Some(model) = &profile.gilbert_elliott {
        table.check_number("gilbert_elliott.mean_good_ms", model.mean_good_ms, POSITIVE)?;
        table.check_number("gilbert_elliott.mean_bad_ms", model.mean_bad_ms, NON_NEGATIVE)?;
        table.check_number("gilbert_elliott.loss_good", model.loss_good, FRACTION)?;
        table.check_number("gilbert_elliott.loss_bad", model.loss_bad, FRACTION)?;
    }
    for spike in &profile.spikes {
        table.check_interval("spikes.interval_s", &spike.interval_s)?;
        table.check_duration("spikes.duration_ms", &spike.duration_ms)?;
    }
    table.check_number("reorder_probability", profile.reorder_probability, FRACTION)?;
    table.check_duration("reorder_delay_ms", &profile.reorder_delay_ms)?;
    table.check_number("duplicate_probability", profile.duplicate_probability, FRACTION)?;
    table.check_distribution("nat_rebinds_per_hour", &profile.nat_rebinds_per_hour, NON_NEGATIVE)?;
    table.check_number("clients_per_public_ip", profile.clients_per_public_ip.map(f64::from), 1.0..=50_000.0)?;
    table.check_distribution("clock_drift_ppm", &profile.clock_drift_ppm, DRIFT_PPM)?;
    table.check_interval("uplink_kbps", &profile.uplink_kbps)?;
    table.check_interval("downlink_kbps", &profile.downlink_kbps)?;
    table.check_distribution("mtu_bytes", &profile.mtu_bytes, 68.0..=65_535.0)
}
