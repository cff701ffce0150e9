//! When a server was down and when it lost its disk, which decides whether an idempotency key may get a second room.

use std::ops::Range;

use framelog_scenario::{DiskState, ServerAction};

/// The limit in `docs/guarantees.md` for the last server that has a key.
const OUTAGE_LIMIT_US: u64 = 10_000_000;

#[derive(Debug)]
pub(crate) struct FaultTimeline {
    /// The last one ends at `u64::MAX` while the server is down.
    outages_us: Vec<Range<u64>>,
    /// Each with whether the disk became empty, and not old or corrupt.
    disk_losses: Vec<(u64, bool)>,
}

impl Default for FaultTimeline {
    fn default() -> Self {
        Self { outages_us: Vec::from_iter(Some(0..u64::MAX)), disk_losses: Vec::new() }
    }
}

impl FaultTimeline {
    pub fn record_action(&mut self, now_us: u64, action: &ServerAction) {
        match (action, self.outages_us.last_mut().filter(|outage| outage.end == u64::MAX)) {
            (ServerAction::Kill | ServerAction::PowerOff, None) => self.outages_us.push(now_us..u64::MAX),
            (ServerAction::Start { disk }, outage) => {
                outage.into_iter().for_each(|outage| outage.end = now_us);
                if matches!(disk.state, DiskState::Empty | DiskState::Snapshot) {
                    self.record_disk_loss(now_us, disk.state == DiskState::Empty);
                }
            }
            _ => {}
        }
    }

    pub fn record_disk_loss(&mut self, now_us: u64, is_empty: bool) {
        self.disk_losses.push((now_us, is_empty));
    }

    /// Returns whether all but one of `holders`, which have had a key since `interval_us.start`, had lost their disks at
    /// `interval_us.end`, and that one had too or had exceeded the outage limit. Each comes with whether it has stopped with
    /// the room, in which case an earlier loss of its disk does not count. One empty disk excuses no outage.
    pub fn is_key_lost(holders: &[(&Self, bool)], interval_us: Range<u64>) -> bool {
        let list_losses = |holder: &Self| {
            Vec::from_iter(holder.disk_losses.iter().copied().filter(|(time_us, _)| interval_us.contains(time_us)))
        };
        let mut intact_holders =
            holders.iter().filter(|(holder, has_room)| *has_room || list_losses(holder).is_empty());
        let losses = Vec::from_iter(
            holders.iter().filter(|(_, has_room)| !has_room).flat_map(|(holder, _)| list_losses(holder)),
        );
        let is_undetectable = losses.len() > 1 || losses.iter().any(|(_, is_empty)| !is_empty);
        let is_overdue = |outage: &Range<u64>| (outage.start + OUTAGE_LIMIT_US..outage.end).contains(&interval_us.end);
        intact_holders.next().is_none_or(|(holder, _)| is_undetectable && holder.outages_us.iter().any(is_overdue))
            && intact_holders.next().is_none()
    }
}

#[cfg(test)]
mod tests {
    use framelog_scenario::RestartDisk;

    use super::*;

    #[test]
    fn a_key_is_lost_only_while_all_holders_are_wiped_except_one_that_is_past_the_outage_limit() {
        let [mut wiped, mut killed] = [FaultTimeline::default(), FaultTimeline::default()];
        let build_start = |state| ServerAction::Start { disk: RestartDisk { state, snapshot_id: 0 } };
        wiped.record_action(3_000_000, &build_start(DiskState::Snapshot));
        let mut emptied = FaultTimeline::default();
        emptied.record_action(3_000_000, &build_start(DiskState::Empty));
        killed.record_action(0, &build_start(DiskState::Intact));
        killed.record_action(5_000_000, &ServerAction::Kill);
        killed.record_action(20_000_000, &build_start(DiskState::Intact));
        for (start_s, end_s, expected) in [(1, 14, false), (1, 16, true), (4, 16, false), (1, 21, false)] {
            let interval_us = start_s * 1_000_000..end_s * 1_000_000;
            assert_eq!(FaultTimeline::is_key_lost(&[(&wiped, false), (&killed, true)], interval_us.clone()), expected);
            assert!(!FaultTimeline::is_key_lost(&[(&emptied, false), (&killed, true)], interval_us.clone()));
            assert!(!FaultTimeline::is_key_lost(&[(&wiped, true), (&killed, true)], interval_us.clone()));
            assert!(!FaultTimeline::is_key_lost(&[(&wiped, false), (&killed, true), (&killed, true)], interval_us));
        }
    }
}
