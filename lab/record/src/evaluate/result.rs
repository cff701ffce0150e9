//! The result of one shard, or of several merged. Its size does not depend on the number of rooms.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::freezes::{FreezeResult, MatchCounts};
use crate::histogram::Histogram;
use crate::merge::{Merge, merge_fields};
use crate::summary::{ProfileSamples, StreamTotals};

const MAX_KEPT_STALL_COUNT: usize = 256;

/// Violations and samples from which [`Report::new`](crate::Report::new) computes the metrics.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShardResult {
    pub(crate) totals: StreamTotals,
    /// In the order of the timeline's faults.
    pub(crate) faults: Vec<DisturbanceResult>,
    /// In the order of the scenario's client events.
    pub(crate) events: Vec<DisturbanceResult>,
    pub(crate) profiles: BTreeMap<String, ProfileResult>,
    pub(crate) probe: ProbeResult,
    pub(crate) rooms: RoomCounts,
    /// One element for each second of the run.
    pub(crate) load: Vec<LoadSample>,
    pub(crate) stalls: StallResult,
    pub(crate) freezes: FreezeResult,
    /// From a creation request until its answer, outside `pause` and `abort` windows.
    pub(crate) creation_us: Histogram,
    /// Each player's longest run of missed inputs.
    pub(crate) missed_run_us: Histogram,
    pub(crate) harness_stall_us: Histogram,
    pub(crate) join_us: Histogram,
    pub(crate) refusal_us: Histogram,
    pub(crate) rebind_gap_us: Histogram,
    /// Catch-ups after absences that a behavior caused.
    pub(crate) behavior_catch_up_us: Histogram,
    /// The server and the second of each change of leader outside all faults.
    pub(crate) unprovoked_failovers: BTreeSet<(usize, u64)>,
}

merge_fields!(ShardResult {
    totals,
    faults,
    events,
    profiles,
    probe,
    rooms,
    load,
    stalls,
    freezes,
    creation_us,
    missed_run_us,
    harness_stall_us,
    join_us,
    refusal_us,
    rebind_gap_us,
    behavior_catch_up_us,
    unprovoked_failovers
});

impl ShardResult {
    /// Adds the result of a shard that had other rooms.
    pub fn merge(&mut self, other: Self) {
        self.merge_from(other);
    }
}

/// The longest stall of each client in the whole run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StallResult {
    pub player_stall_us: Histogram,
    pub spectator_stall_us: Histogram,
    pub longest: LongestStalls,
}

merge_fields!(StallResult { player_stall_us, spectator_stall_us, longest });

/// One client's stall of at least 100 ms.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LongStall {
    /// The part of the gap that the service caused.
    pub duration_us: u64,
    pub start_us: u64,
    /// The limit of P9 for the client's room.
    #[serde(default)]
    pub limit_us: u64,
    pub description: String,
}

/// The longest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LongestStalls(pub Vec<LongStall>);

impl Merge for LongestStalls {
    fn merge_from(&mut self, other: Self) {
        self.0.extend(other.0);
        self.0.sort_unstable_by(|left, right| right.cmp(left));
        self.0.truncate(MAX_KEPT_STALL_COUNT);
    }
}

/// The effect of one fault or client event.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DisturbanceResult {
    pub affected_room_count: u64,
    /// The longest gap of each affected probe room.
    pub affected_stall_us: Histogram,
    /// The longest gap of each probe room.
    pub stall_us: Histogram,
    /// The long stalls of all clients of all rooms.
    pub client_stall_us: Histogram,
    pub recovery_us: Histogram,
    /// The same from the heal of a `degraded` fault.
    pub latency_recovery_us: Histogram,
    pub probe_ticks: TickCounts,
    pub resume_us: Histogram,
    pub abort_notice_us: Histogram,
    pub catch_up_us: Histogram,
    /// One element for the start, and one for the return if the clients have one.
    pub bystander_latency_us: Vec<Histogram>,
    pub bystander_stall_us: Histogram,
    pub other_player_latency_us: Vec<Histogram>,
    pub other_player_stall_us: Histogram,
}

merge_fields!(DisturbanceResult {
    affected_room_count,
    affected_stall_us,
    stall_us,
    client_stall_us,
    recovery_us,
    latency_recovery_us,
    probe_ticks,
    resume_us,
    abort_notice_us,
    catch_up_us,
    bystander_latency_us,
    bystander_stall_us,
    other_player_latency_us,
    other_player_stall_us
});

/// Wall-clock ticks of online players.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TickCounts {
    pub online_count: u64,
    pub freeze_count: u64,
    pub missed_count: u64,
}

merge_fields!(TickCounts { online_count, freeze_count, missed_count });

impl TickCounts {
    pub fn get_freeze_share(&self) -> Option<f64> {
        (self.online_count > 0).then(|| self.freeze_count as f64 / self.online_count as f64)
    }

    pub fn get_missed_share(&self) -> Option<f64> {
        (self.online_count > 0).then(|| self.missed_count as f64 / self.online_count as f64)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ProfileResult {
    pub samples: ProfileSamples,
    pub player_count: u64,
    /// The time online in the whole measured time, which is what `samples` covers.
    pub online_us: u64,
    pub changed_missed_count: u64,
    /// Outside `pause` and `abort` windows.
    pub ticks: TickCounts,
    pub reference_ticks: TickCounts,
    /// The matches with a player of this profile, judged by those players alone.
    pub matches: MatchCounts,
    pub catch_up_us: Histogram,
}

merge_fields!(ProfileResult {
    samples,
    player_count,
    online_us,
    changed_missed_count,
    ticks,
    reference_ticks,
    matches,
    catch_up_us
});

/// Samples of probe players.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ProbeResult {
    /// Outside fault and client event windows.
    pub ticks: TickCounts,
    pub latency_us: Histogram,
    /// Of those, the frames in which a roommate's input changed.
    pub change_latency_us: Histogram,
    /// Before the first fault or client event.
    pub baseline_latency_us: Histogram,
    /// In minutes 5 to 10, and in the last 5 minutes.
    pub early_latency_us: Histogram,
    pub late_latency_us: Histogram,
}

merge_fields!(ProbeResult {
    ticks,
    latency_us,
    change_latency_us,
    baseline_latency_us,
    early_latency_us,
    late_latency_us
});

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RoomCounts {
    pub requested_count: u64,
    pub admitted_count: u64,
    pub unsupported_count: u64,
    pub completed_count: u64,
    pub incomplete_count: u64,
    /// For rooms outside all faults: the time from the first to the last frame, and the same at the nominal tick rate.
    pub steady_play_us: u64,
    pub steady_nominal_us: u64,
}

merge_fields!(RoomCounts {
    requested_count,
    admitted_count,
    unsupported_count,
    completed_count,
    incomplete_count,
    steady_play_us,
    steady_nominal_us
});

/// The load in one second.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LoadSample {
    /// The sum over rooms of the measured time in which they confirmed frames.
    pub play_us: u64,
    /// Rooms that were live at the start of the second, or would have been had they been admitted.
    pub offered_room_count: u64,
    /// Those of them that were admitted by the end of the second.
    pub live_room_count: u64,
    /// The frames of live rooms.
    pub retained_frame_count: u64,
    pub requested_count: u64,
    pub admitted_count: u64,
}

merge_fields!(LoadSample {
    play_us,
    offered_room_count,
    live_room_count,
    retained_frame_count,
    requested_count,
    admitted_count
});
