//! The phase and the faults that a stall's failure message names.

use std::collections::BTreeSet;

use framelog_record::LongStall;
use framelog_scenario::FaultOccurrence;

/// The start time and the name of each phase of a run, in order.
#[derive(Debug, Default)]
pub(super) struct Phases(Vec<(u64, &'static str)>);

impl Phases {
    pub fn begin_phase(&mut self, now_us: u64, name: &'static str) {
        self.0.push((now_us, name));
    }

    pub fn find_phase(&self, time_us: u64) -> &'static str {
        self.0.iter().rfind(|(start_us, _)| *start_us <= time_us).map_or("faults", |(_, name)| name)
    }
}

/// Returns the kind and the targets of each fault that was active during `stall`.
pub(super) fn describe_recent_faults(faults: &[FaultOccurrence], stall: &LongStall) -> String {
    let active_faults = faults.iter().filter(|fault| {
        fault.start_us < stall.start_us + stall.duration_us
            && fault.heal_us.is_none_or(|heal_us| heal_us >= stall.start_us)
    });
    let descriptions = BTreeSet::from_iter(active_faults.map(|fault| format!("{} {:?}", fault.kind, fault.targets)));
    Vec::from_iter(descriptions).join(", ")
}
