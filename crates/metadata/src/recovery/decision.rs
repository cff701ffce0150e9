//! What the answers of a poll permit. `tests/models/epochs.rs` checks these rules.

use std::collections::{BTreeMap, BTreeSet};

use framelog_protocol::{ServerId, Zone};

use crate::configuration::{Configuration, Peer, View};
use crate::identity::ForgottenDisk;
use crate::ids::Position;
use crate::message::VoterStatus;

pub(super) type Answers = BTreeMap<ServerId, VoterStatus>;

/// Returns how many of `voter_count` voters must answer a recovery: 3 of 3, 5 of 5 or 8 of 9.
///
/// That many include more servers of every majority than a zone has, which is a third of the voters, rounded up.
pub(crate) fn get_recovery_quorum(voter_count: usize) -> usize {
    voter_count - (voter_count / 2).saturating_sub(voter_count.div_ceil(3))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// More answers are needed.
    Wait,
    /// The best log has every commit.
    KeepLog,
    /// Every voter has answered or is forgotten, and commits may be lost.
    Sweep,
}

/// What a poll knows of one listed voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VoterAnswer {
    Missing,
    Forgotten,
    ListedRun,
    /// The listed disk has a log, which may be old although nothing shows that.
    UnverifiedLog,
    /// The disk is another one, has no log, or is known to be outdated.
    NoUsableLog,
}

/// Decides a recovery. Each of `halves` has the answers of one half of a configuration, with the voters' zones.
///
/// `has_view_entry` says that the best log reaches that configuration. With `has_three_zones` the old disks of a whole zone
/// must hide no commit, even while that zone has more than its third of the voters.
pub fn decide_recovery(halves: &[Vec<(Zone, VoterAnswer)>], has_view_entry: bool, has_three_zones: bool) -> Decision {
    use VoterAnswer::*;
    let has_all_commits = |half: &Vec<(Zone, VoterAnswer)>| {
        let count_voters = |answers: &[VoterAnswer]| half.iter().filter(|voter| answers.contains(&voter.1)).count();
        let can_hide_commit = |(zone, _): &(Zone, VoterAnswer)| {
            let is_hiding =
                |voter: &&(Zone, VoterAnswer)| voter.1 == Missing || voter.0 == *zone && voter.1 != ListedRun;
            2 * half.iter().filter(is_hiding).count() > half.len()
        };
        half.len() - count_voters(&[Missing]) >= get_recovery_quorum(half.len())
            && count_voters(&[ListedRun, UnverifiedLog]) >= half.len().div_ceil(2)
            && 2 * count_voters(&[Missing, Forgotten]) < half.len()
            && !(has_three_zones && half.iter().any(can_hide_commit))
    };
    if has_view_entry && halves.iter().all(has_all_commits) {
        Decision::KeepLog
    } else if halves.iter().flatten().all(|(_, answer)| *answer != Missing) {
        Decision::Sweep
    } else {
        Decision::Wait
    }
}

/// Returns whether a commit could be hidden, although the decision is [`Decision::KeepLog`], if one unverified log is old.
pub fn needs_audit(halves: &[Vec<(Zone, VoterAnswer)>]) -> bool {
    halves.iter().any(|half| {
        let count_voters = |answer| half.iter().filter(|voter| voter.1 == answer).count();
        let unverified_count = count_voters(VoterAnswer::UnverifiedLog);
        let other_log_count = count_voters(VoterAnswer::ListedRun) + unverified_count.saturating_sub(1);
        2 * other_log_count < half.len()
    })
}

pub(super) struct Poll<'a> {
    /// The latest configuration that the best log has applied or any server knows to be committed.
    pub view: &'a View,
    pub answers: &'a Answers,
    pub forgotten_disks: &'a [ForgottenDisk],
}

impl Poll<'_> {
    pub fn get_best_position(&self) -> Option<Position> {
        self.answers.values().filter_map(|status| status.position).max()
    }

    fn is_missing(&self, voter: &Peer) -> bool {
        !self.answers.contains_key(&voter.server_id)
            && !self.forgotten_disks.contains(&(voter.server_id, voter.disk_id))
    }

    pub fn list_missing_voters(&self) -> BTreeSet<ServerId> {
        self.view
            .configuration
            .iter_voters()
            .filter(|voter| self.is_missing(voter))
            .map(|voter| voter.server_id)
            .collect()
    }

    fn count_voters(&self, half: &[Peer], predicate: impl Fn(&Peer, &VoterStatus) -> bool) -> usize {
        half.iter()
            .filter(|voter| self.answers.get(&voter.server_id).is_some_and(|status| predicate(voter, status)))
            .count()
    }

    fn has_view_entry(&self) -> bool {
        self.get_best_position().is_some_and(|best| best.get_commit_order() >= self.view.position.get_commit_order())
    }

    /// Returns whether Raft alone cannot give the group a leader, or leaves out a server that has promised a later epoch.
    pub fn needs_recovery(&self) -> bool {
        let lacks_majority =
            |half: &[Peer]| 2 * self.count_voters(half, |voter, status| status.peer == *voter) <= half.len();
        !self.has_view_entry()
            || self.view.configuration.iter_halves().any(lacks_majority)
            || self.answers.values().any(|status| status.promise > self.view.position.epoch)
    }

    fn classify_voter(&self, voter: &Peer) -> VoterAnswer {
        match self.answers.get(&voter.server_id) {
            None if self.is_missing(voter) => VoterAnswer::Missing,
            None => VoterAnswer::Forgotten,
            Some(status) if status.view.overlooks(self.view) => VoterAnswer::NoUsableLog,
            Some(status) if status.peer.run_id == voter.run_id => VoterAnswer::ListedRun,
            Some(status)
                if status.peer.disk_id == voter.disk_id && status.position.is_some() && !status.is_outdated =>
            {
                VoterAnswer::UnverifiedLog
            }
            Some(_) => VoterAnswer::NoUsableLog,
        }
    }

    pub fn classify_halves(&self) -> Vec<Vec<(Zone, VoterAnswer)>> {
        let classify_half = |half: &[Peer]| half.iter().map(|voter| (voter.zone, self.classify_voter(voter))).collect();
        self.view.configuration.iter_halves().map(classify_half).collect()
    }

    pub fn decide(&self, has_three_zones: bool) -> Decision {
        decide_recovery(&self.classify_halves(), self.has_view_entry(), has_three_zones)
    }

    /// Returns whether most voters of a half are in a sweep that overlooks `view`, so that it can neither commit nor recover.
    pub fn has_lost_majority(&self) -> bool {
        let has_lost_half =
            |half: &[Peer]| 2 * self.count_voters(half, |_, status| status.view.overlooks(self.view)) > half.len();
        self.view.configuration.iter_halves().any(has_lost_half)
    }

    /// Returns the same servers, each with the run that has answered. Other servers could hide this epoch from a later recovery.
    pub fn substitute_runs(&self) -> Configuration {
        let substitute_half = |half: &[Peer]| {
            Vec::from_iter(
                half.iter().map(|voter| self.answers.get(&voter.server_id).map_or(*voter, |status| status.peer)),
            )
        };
        let Configuration { voters, outgoing_voters, .. } = &self.view.configuration;
        Configuration {
            voters: substitute_half(voters),
            outgoing_voters: substitute_half(outgoing_voters),
            learners: Vec::new(),
        }
    }

    /// Returns the voters after a sweep: `coordinator_id`, the former ones that have answered, and others up to three.
    pub fn choose_new_voters(&self, coordinator_id: ServerId) -> Configuration {
        let (mut voters, others): (Vec<_>, Vec<_>) = (self.answers.values().map(|status| status.peer))
            .partition(|peer| peer.server_id == coordinator_id || self.view.configuration.has_voter_on(peer.server_id));
        voters.extend(others.into_iter().take(3usize.saturating_sub(voters.len())));
        Configuration::from_voters(voters)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::{DiskId, RunId};

    #[derive(Clone, Copy, PartialEq)]
    enum Fate {
        Silent,
        Rebooted,
        Old,
        Empty,
        Forgotten,
    }

    /// Voters `0..=voter_count / 2` have committed entry 2, which the others lack.
    fn decide_with(fates: &[Fate]) -> (Decision, bool) {
        let build_peer = |id: usize, disk_id, run_id| Peer {
            server_id: ServerId(id as u32),
            zone: Default::default(),
            disk_id: DiskId(disk_id),
            run_id: RunId(run_id),
        };
        let voters = Vec::from_iter((0..fates.len()).map(|id| build_peer(id, 1, 1)));
        let view = View {
            position: Position { index: 1, ..Position::default() },
            configuration: Configuration::from_voters(voters),
            sweeps: Vec::new(),
        };
        let (mut answers, mut forgotten_disks) = (Answers::new(), Vec::new());
        for (id, fate) in fates.iter().enumerate() {
            let (disk_id, index) = match fate {
                Fate::Rebooted => (1, Some(if id <= fates.len() / 2 { 2 } else { 1 })),
                Fate::Old => (1, Some(1)),
                Fate::Empty => (2, None),
                Fate::Silent | Fate::Forgotten => {
                    forgotten_disks.extend((*fate == Fate::Forgotten).then_some((ServerId(id as u32), DiskId(1))));
                    continue;
                }
            };
            let (peer, position) = (build_peer(id, disk_id, 2), index.map(|index| Position { index, ..view.position }));
            let (promise, view) = (view.position.epoch, View::default());
            answers.insert(
                peer.server_id,
                VoterStatus { peer, is_outdated: false, promise, view, position, is_promise: true },
            );
        }
        let poll = Poll { view: &view, answers: &answers, forgotten_disks: &forgotten_disks };
        (poll.decide(false), poll.get_best_position().is_some_and(|position| position.index == 2))
    }

    /// Nine voters are too many for the model, so this checks every combination of their fates against one commit.
    #[test]
    fn a_zone_of_damaged_disks_hides_no_commit_and_one_more_can() {
        use Fate::*;
        for (voter_count, zone_size, quorum) in [(3, 1, 3), (5, 2, 5), (9, 3, 8)] {
            let (mut min_hiding_count, mut min_answer_count) = (usize::MAX, usize::MAX);
            for code in 0..5usize.pow(voter_count) {
                let fates = Vec::from_iter(
                    (0..voter_count).map(|id| [Silent, Rebooted, Old, Empty, Forgotten][code / 5usize.pow(id) % 5]),
                );
                let damaged_count = fates.iter().filter(|fate| !matches!(fate, Silent | Rebooted)).count();
                if damaged_count > zone_size + 1 {
                    continue;
                }
                let (decision, has_commit) = decide_with(&fates);
                assert!(decision != Decision::Sweep || damaged_count > zone_size);
                if decision == Decision::KeepLog {
                    min_answer_count = min_answer_count.min(fates.iter().filter(|fate| **fate != Silent).count());
                    min_hiding_count = min_hiding_count.min(if has_commit { usize::MAX } else { damaged_count });
                }
            }
            assert_eq!((min_hiding_count, min_answer_count), (zone_size + 1, quorum), "{voter_count} voters");
        }
    }
}
