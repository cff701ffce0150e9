//! The answers to the leader's question which starting servers the local rooms and replays still wait for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use framelog_metadata::{MemberInfo, MemberState, TableVersion, Waits};
use framelog_protocol::ServerId;

use super::{RegistryCommand, RegistryLink};

/// The request is repeated about once a second while a server starts.
const REQUEST_LIFETIME_US: u64 = 2_500_000;
/// After this long, a majority that is still silent counts as gone.
const MAX_MINORITY_US: u64 = 600_000_000;

/// A node's latest survey.
#[derive(Default)]
pub(super) struct Survey {
    version: TableVersion,
    expiry_us: u64,
    answer: Option<Waits>,
    /// When each server was listed as down, until it is lost while most others run.
    failure_times_us: BTreeMap<ServerId, u64>,
}

fn is_empty(waits: &Waits) -> bool {
    !waits.includes_all_servers && waits.server_ids.is_empty() && waits.zones.is_empty()
}

impl RegistryLink {
    pub(super) fn start_survey(&mut self, now_us: u64, version: TableVersion) {
        if std::mem::replace(&mut self.survey.version, version) != version {
            self.survey.answer = None;
        }
        self.survey.expiry_us = now_us + REQUEST_LIFETIME_US;
    }

    pub fn is_survey_open(&self, now_us: u64) -> bool {
        now_us < self.survey.expiry_us && !self.survey.answer.as_ref().is_some_and(is_empty)
    }

    /// A server that one answer has omitted stays confirmed until the member table changes. In a large cluster some room
    /// always lacks a copy for a moment, so all nodes would never confirm it at the same time.
    pub fn answer_survey(&mut self, waits: Waits) {
        let waits = match &self.survey.answer {
            Some(earlier) => self.intersect_waits(earlier, waits),
            None => waits,
        };
        if self.survey.answer.as_ref() != Some(&waits) {
            self.survey.answer = Some(waits.clone());
            self.send_command(RegistryCommand::AnswerSurvey { version: self.survey.version, waits });
        }
    }

    /// Returns the parts of `later` that overlap `earlier`. No zone turns into an id, because a full server ignores zones.
    fn intersect_waits(&self, earlier: &Waits, mut later: Waits) -> Waits {
        if later.includes_all_servers && !earlier.includes_all_servers {
            return earlier.clone();
        } else if earlier.includes_all_servers {
            return later;
        }
        let find_zone = |server_id: &ServerId| self.get_member(*server_id).map(|member| member.zone);
        later.server_ids.retain(|server_id| {
            earlier.server_ids.binary_search(server_id).is_ok()
                || find_zone(server_id).is_some_and(|zone| earlier.zones.contains(&zone))
        });
        later.zones.retain(|zone| {
            earlier.zones.contains(zone) || earlier.server_ids.iter().any(|id| find_zone(id) == Some(*zone))
        });
        later
    }

    pub(super) fn set_members(&mut self, now_us: u64, members: Arc<[MemberInfo]>) {
        (self.members, self.members_changed_us) = (members, now_us);
        let mut failure_times_us = std::mem::take(&mut self.survey.failure_times_us);
        let get_state = |server_id: &ServerId| self.get_member(*server_id).map(|server| server.state);
        failure_times_us
            .retain(|server_id, _| matches!(get_state(server_id), Some(MemberState::Down | MemberState::Lost)));
        for server in self.iter_members().filter(|server| server.state == MemberState::Down) {
            failure_times_us.entry(server.server_id).or_insert(now_us);
        }
        if failure_times_us.len() <= self.iter_running_servers().count() {
            failure_times_us.retain(|server_id, _| get_state(server_id) == Some(MemberState::Down));
        }
        self.survey.failure_times_us = failure_times_us;
    }

    /// Returns whether the servers that have failed together outnumber the running ones. They may run behind a
    /// partition, with most rooms, although this side has most voters.
    pub fn is_in_minority(&self, now_us: u64) -> bool {
        let recent_failures =
            self.survey.failure_times_us.values().filter(|time_us| now_us < *time_us + MAX_MINORITY_US);
        recent_failures.count() > self.iter_running_servers().count()
    }

    pub fn iter_running_servers(&self) -> impl Iterator<Item = &MemberInfo> + Clone {
        self.iter_members().filter(|member| member.state == MemberState::Running)
    }
}

/// Returns sorted lists, and the cause of the widest part.
pub fn unite_waits<'a>(parts: impl IntoIterator<Item = &'a Waits>) -> Waits {
    let mut sum = Waits::default();
    for part in parts.into_iter().filter(|part| !is_empty(part)) {
        if is_empty(&sum) || part.includes_all_servers && !sum.includes_all_servers {
            sum.cause.clone_from(&part.cause);
        }
        sum.includes_all_servers |= part.includes_all_servers;
        sum.server_ids.extend(&part.server_ids);
        sum.zones.extend(&part.zones);
    }
    sum.server_ids.sort_unstable();
    sum.server_ids.dedup();
    sum.zones.sort_unstable();
    sum.zones.dedup();
    sum
}

/// Collects the answers of a server's threads.
pub(super) struct SurveyBarrier {
    answers: Vec<Option<(TableVersion, Waits)>>,
    full_thread_indices: BTreeSet<u16>,
}

impl SurveyBarrier {
    pub fn new(thread_count: u16) -> Self {
        Self { answers: vec![None; thread_count.into()], full_thread_indices: BTreeSet::new() }
    }

    /// Returns whether all threads are full.
    pub fn record_full_thread(&mut self, thread_index: u16) -> bool {
        self.full_thread_indices.insert(thread_index);
        self.full_thread_indices.len() == self.answers.len()
    }

    /// Returns the server's answer, if every thread has answered the survey `version`.
    pub fn record_answer(&mut self, thread_index: u16, version: TableVersion, waits: Waits) -> Option<Waits> {
        self.answers[usize::from(thread_index)] = Some((version, waits));
        let answers = self.answers.iter().flatten().filter(|answer| answer.0 == version);
        (answers.clone().count() == self.answers.len()).then(|| unite_waits(answers.map(|(_, waits)| waits)))
    }
}

#[cfg(test)]
mod tests {
    use framelog_metadata::DiskId;
    use framelog_protocol::{BootId, Zone};

    use super::*;

    fn build_waits(server_ids: &[u32], zones: &[&str], includes_all_servers: bool) -> Waits {
        let zones = zones.iter().map(|name| Zone::from(name).unwrap()).collect();
        Waits {
            server_ids: server_ids.iter().copied().map(ServerId).collect(),
            zones,
            includes_all_servers,
            cause: Vec::new(),
        }
    }

    #[test]
    fn a_server_stays_awaited_only_while_every_answer_includes_it() {
        let build_member = |(id, zone)| {
            let (zone, state) = (Zone::from(zone).unwrap(), MemberState::Running);
            MemberInfo { server_id: ServerId(id), zone, disk_id: DiskId(1), boot_id: BootId(1), state }
        };
        let mut link = RegistryLink::default();
        link.members = [(1, "a"), (2, "b"), (3, "b")].map(build_member).into();
        link.start_survey(0, TableVersion::default());
        for (answer, expected) in [
            (build_waits(&[], &[], true), build_waits(&[], &[], true)),
            (build_waits(&[1], &["b"], false), build_waits(&[1], &["b"], false)),
            (build_waits(&[1, 2], &["b"], false), build_waits(&[1, 2], &["b"], false)),
            (build_waits(&[], &["a", "b"], false), build_waits(&[], &["a", "b"], false)),
            (build_waits(&[2], &[], false), build_waits(&[2], &[], false)),
            (build_waits(&[], &[], true), build_waits(&[2], &[], false)),
            (build_waits(&[3], &["a"], false), Waits::default()),
        ] {
            assert!(link.is_survey_open(1));
            link.answer_survey(answer);
            assert_eq!(link.survey.answer, Some(expected));
        }
        assert!(!link.is_survey_open(1));
    }

    #[test]
    fn a_server_answers_for_all_of_its_threads() {
        let (mut barrier, version) = (SurveyBarrier::new(2), TableVersion::default());
        assert_eq!(barrier.record_answer(1, version, build_waits(&[2], &[], false)), None);
        let expected = build_waits(&[2], &["a"], false);
        assert_eq!(barrier.record_answer(0, version, build_waits(&[], &["a"], false)), Some(expected));
    }
}
