//! One replica's components, and the order in which they run: receive, sequence, commit, deliver.

mod receive;
mod status;
mod steps;

use framelog_replication::Replica;

use crate::Host;
use crate::committed::CommittedLog;
use crate::delivery::Delivery;
use crate::end_confirmation::propose_confirmation;
use crate::final_delivery::FinalDelivery;
use crate::presence::Presence;
use crate::recovery::Recovery;
use crate::relay::Relay;
use crate::release::Release;
use crate::role::{Leadership, Role};
use crate::sequencer::{Inputs, Schedule};
use crate::timers::Timers;

/// One replica of one room. Call [`Room::advance`] after handlers that ask for it and at the time that it returns.
pub struct Room {
    replica: Replica,
    committed: CommittedLog,
    leadership: Leadership,
    role: Role,
    inputs: Inputs,
    /// The leader's schedule, or a follower's estimate of it.
    schedule: Option<Schedule>,
    presence: Presence,
    delivery: Delivery,
    release: Release,
    timers: Timers,
    /// Changes with the leader, the members and the phase.
    status_version: u32,
    cold: Box<ColdComponents>,
}

/// The components that a steady frame does not read.
#[derive(Default)]
struct ColdComponents {
    relay: Relay,
    recovery: Recovery,
    final_delivery: FinalDelivery,
}

impl Room {
    pub fn new(now_us: u64, replica: Replica) -> Self {
        Self {
            replica,
            committed: CommittedLog::new(now_us),
            leadership: Leadership::default(),
            role: Role::default(),
            inputs: Inputs::default(),
            schedule: None,
            presence: Presence::default(),
            delivery: Delivery::default(),
            release: Release::default(),
            timers: Timers::default(),
            status_version: 0,
            cold: Box::default(),
        }
    }

    /// Sequences, replicates and delivers what is due. Returns its next deadline, or `u64::MAX` if it has none.
    pub fn advance(&mut self, now_us: u64, host: &mut impl Host) -> u64 {
        self.follow_log(now_us, host);
        self.advance_recovery(now_us, host);
        self.sequence_entries(now_us, host);
        self.commit_entries(now_us, host);
        if self.committed.has_withheld_end(&self.replica)
            && propose_confirmation(&mut self.replica, self.committed.get_length(), host)
        {
            self.commit_entries(now_us, host);
        }
        self.send_reports(now_us, host);
        self.deliver_entries(now_us, host);
        let deadlines_us = [self.timers.get_next_deadline_us(), self.replica.get_next_deadline_us()];
        deadlines_us.into_iter().flatten().min().unwrap_or(u64::MAX)
    }
}
