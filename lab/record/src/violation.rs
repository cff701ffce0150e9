//! Broken promises: a count of each kind, and the first messages.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::merge::{Merge, merge_fields};

const MAX_MESSAGES_PER_KIND: usize = 10;

/// A kind of violation. Its serialized name is the name of its metric.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    ConflictingFrames,
    AlteredInputs,
    GapsOrReorders,
    MinorityConfirmations,
    LostConfirmedFrames,
    StateHashMismatches,
    PredictionWindowViolations,
    SeatViolations,
    UnexplainedRoomLosses,
    UnansweredJoins,
    UnplannedServerExits,
    HarnessFailures,
    CommandViolations,
}

impl ViolationKind {
    /// Each kind and the name of its metric.
    pub(crate) const TABLE: [(Self, &str); 13] = [
        (Self::ConflictingFrames, "conflicting_frames"),
        (Self::AlteredInputs, "altered_inputs"),
        (Self::GapsOrReorders, "gaps_or_reorders"),
        (Self::MinorityConfirmations, "minority_confirmations"),
        (Self::LostConfirmedFrames, "lost_confirmed_frames"),
        (Self::StateHashMismatches, "state_hash_mismatches"),
        (Self::PredictionWindowViolations, "prediction_window_violations"),
        (Self::SeatViolations, "seat_violations"),
        (Self::CommandViolations, "command_violations"),
        (Self::UnexplainedRoomLosses, "unexplained_room_losses"),
        (Self::UnansweredJoins, "unanswered_joins"),
        (Self::UnplannedServerExits, "unplanned_server_exits"),
        (Self::HarnessFailures, "harness_failures"),
    ];
}

/// The violations of one kind.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ViolationList {
    pub count: u64,
    /// The first few of them.
    pub messages: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Violations {
    pub lists: BTreeMap<ViolationKind, ViolationList>,
}

impl Violations {
    #[cold]
    pub fn add(&mut self, kind: ViolationKind, message: std::fmt::Arguments) {
        let list = self.lists.entry(kind).or_default();
        list.count += 1;
        if list.messages.len() < MAX_MESSAGES_PER_KIND {
            list.messages.push(message.to_string());
        }
    }

    pub fn get_count(&self, kind: ViolationKind) -> u64 {
        self.lists.get(&kind).map_or(0, |list| list.count)
    }
}

merge_fields!(Violations { lists });

impl Merge for ViolationList {
    fn merge_from(&mut self, other: Self) {
        self.count += other.count;
        self.messages.extend(other.messages);
        self.messages.truncate(MAX_MESSAGES_PER_KIND);
    }
}
