//! The phases of a seed, which place a stall in its failure message.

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
