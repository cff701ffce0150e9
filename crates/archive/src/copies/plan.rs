//! Decides to which nodes the records with given holders are offered.
//!
//! A second copy in one zone counts only once the record is in every zone that can take one. Otherwise the copies that
//! a zone makes during a partition would satisfy each other, and that zone's loss would lose them all.

use std::collections::{BTreeMap, BTreeSet};

use arrayvec::ArrayVec;
use framelog_protocol::{Member, MemberId, NodeId, Zone};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::holders::{Evidence, Holders, MAX_HOLDER_COUNT};
use crate::Membership;

/// The copies of a record besides the local one.
pub(super) const OTHER_COPY_COUNT: usize = 2;
/// One for each copy.
const MAX_ZONE_COUNT: usize = OTHER_COPY_COUNT + 1;
/// While another copy exists, a holder is replaced only after this long, so that a restart causes no copying.
const ABSENCE_TIMEOUT_US: u64 = 20_000_000;
/// The pause between offers to a node that has failed one.
const RETRY_INTERVAL_US: u64 = 500_000;

type Members<'a> = ArrayVec<&'a Member, { MAX_HOLDER_COUNT + OTHER_COPY_COUNT }>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Target {
    pub member_id: MemberId,
    /// The offer makes a second copy, or finds out whether one exists.
    pub is_urgent: bool,
    /// Two other servers are expected to have a copy, so that this one only adds a zone.
    pub is_fourth_copy: bool,
}

/// A period in which a node was seen to be unable to take copies.
#[derive(Clone, Copy)]
struct Outage {
    start_us: u64,
    latest_us: u64,
}

fn extend_outage<K: Ord>(outages: &mut BTreeMap<K, Outage>, key: K, now_us: u64) -> Outage {
    let outage = outages.entry(key).or_insert(Outage { start_us: now_us, latest_us: now_us });
    outage.latest_us = now_us;
    *outage
}

pub(super) struct Planner {
    local: Member,
    is_draining: bool,
    /// The holders that are down or draining.
    absences: BTreeMap<NodeId, Outage>,
    /// The members that have refused or not answered their latest offer.
    failures: BTreeMap<MemberId, Outage>,
    /// The members of `failures` that have refused.
    refusing_member_ids: BTreeSet<MemberId>,
    /// The zones that can hold a copy, up to [`MAX_ZONE_COUNT`]. `None` while the members are unknown.
    zone_count: Option<usize>,
    /// The greatest `zone_count` so far.
    peak_zone_count: usize,
}

/// Returns the number of different zones of `members`, up to [`MAX_ZONE_COUNT`].
fn count_zones<'a>(members: impl Iterator<Item = &'a Member>) -> usize {
    let mut zones = ArrayVec::<&Zone, MAX_ZONE_COUNT>::new();
    for member in members {
        if !zones.contains(&&member.zone) {
            zones.push(&member.zone);
        }
        if zones.is_full() {
            break;
        }
    }
    zones.len()
}

pub(super) fn hash_node_id(node_id: NodeId, seed: u64) -> u64 {
    xxh3_64_with_seed(&(u64::from(node_id.server_id.0) << 16 | u64::from(node_id.thread_index)).to_le_bytes(), seed)
}

/// Returns the holders that are neither down nor draining, and have at least `evidence`.
fn list_running_holders<'a>(
    holders: &Holders,
    evidence: Option<Evidence>,
    membership: &'a dyn Membership,
) -> Members<'a> {
    let members = holders.iter_node_ids().filter_map(|node_id| membership.find_member(node_id));
    members.filter(|member| holders.get_evidence(member.id) >= evidence).collect()
}

impl Planner {
    pub fn new(local: Member) -> Self {
        Self {
            local,
            is_draining: false,
            absences: BTreeMap::new(),
            failures: BTreeMap::new(),
            refusing_member_ids: BTreeSet::new(),
            zone_count: None,
            peak_zone_count: 0,
        }
    }

    pub fn begin_drain(&mut self) {
        self.is_draining = true;
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    /// Returns the evidence that an offer made now yields, and that a copy needs to count as confirmed.
    pub fn get_required_evidence(&self) -> Evidence {
        if self.is_draining { Evidence::AcknowledgedInDrain } else { Evidence::Acknowledged }
    }

    pub fn record_failure(&mut self, now_us: u64, member_id: MemberId) {
        extend_outage(&mut self.failures, member_id, now_us);
    }

    pub fn record_refusal(&mut self, now_us: u64, member_id: MemberId) {
        self.record_failure(now_us, member_id);
        self.refusing_member_ids.insert(member_id);
    }

    pub fn record_success(&mut self, member_id: MemberId) {
        self.failures.remove(&member_id);
    }

    /// Returns when the member may get its next offer, if it has failed the latest.
    pub fn get_retry_us(&self, member_id: MemberId) -> Option<u64> {
        Some(self.failures.get(&member_id)?.latest_us + RETRY_INTERVAL_US)
    }

    pub fn remove_past_outages(&mut self, now_us: u64, membership: &dyn Membership) {
        let is_recent = |outage: &Outage| now_us < outage.latest_us + ABSENCE_TIMEOUT_US;
        self.absences.retain(|node_id, outage| is_recent(outage) && membership.find_member(*node_id).is_none());
        self.failures.retain(|_, outage| is_recent(outage));
    }

    /// A zone all of whose members refuse offers does not count, so that it prevents no third copy and no drain. A
    /// silent one counts until its members are down.
    pub fn update_zone_count(&mut self, membership: &dyn Membership) {
        self.refusing_member_ids.retain(|member_id| self.failures.contains_key(member_id));
        let usable = membership.iter_members().filter(|member| !self.refusing_member_ids.contains(&member.id));
        self.zone_count = membership.iter_members().next().map(|_| count_zones(usable));
        self.peak_zone_count = self.peak_zone_count.max(self.zone_count.unwrap_or(0));
    }

    /// Returns `others`, and the local node unless it is draining.
    fn iter_staying<'a>(&'a self, others: &'a [&Member]) -> impl Iterator<Item = &'a Member> {
        others.iter().copied().chain((!self.is_draining).then_some(&self.local))
    }

    fn adds_zone(&self, member: &Member, others: &[&Member]) -> bool {
        self.iter_staying(others).all(|holder| holder.zone != member.zone)
    }

    /// Returns whether a copy on `member` counts besides those on `others` and the local one.
    fn adds_copy(&self, member: &Member, others: &[&Member]) -> bool {
        let spans_all_zones = || count_zones(self.iter_staying(others)) >= self.zone_count.unwrap_or(MAX_ZONE_COUNT);
        self.is_on_other_server(member, others) && (self.adds_zone(member, others) || spans_all_zones())
    }

    fn is_on_other_server(&self, member: &Member, others: &[&Member]) -> bool {
        others.iter().chain([&&self.local]).all(|other| other.id.node_id.server_id != member.id.node_id.server_id)
    }

    /// Returns the number of copies that count, on other servers that are neither down nor draining, and for which there
    /// is at least `evidence`.
    pub fn count_copies(&self, holders: &Holders, evidence: Evidence, membership: &dyn Membership) -> usize {
        self.list_copies(holders, evidence, membership).len()
    }

    fn list_copies<'a>(&self, holders: &Holders, evidence: Evidence, membership: &'a dyn Membership) -> Members<'a> {
        let (candidates, mut members) = (list_running_holders(holders, Some(evidence), membership), Members::new());
        while let Some(member) = candidates.iter().find(|member| self.adds_copy(member, &members)) {
            members.push(member);
        }
        members
    }

    /// Returns false while a zone that the record lacks may return, so that its former holder is asked first.
    pub fn can_forget_absent_holders(&self, holders: &Holders, membership: &dyn Membership) -> bool {
        let copies = self.list_copies(holders, Evidence::Acknowledged, membership);
        copies.len() >= OTHER_COPY_COUNT && count_zones(self.iter_staying(&copies)) >= self.peak_zone_count
    }

    /// Returns how many other servers could hold a copy, up to [`OTHER_COPY_COUNT`].
    pub fn count_possible_copies(&self, membership: &dyn Membership) -> usize {
        self.count_other_servers(membership.iter_members())
    }

    fn count_other_servers<'a>(&self, mut candidates: impl Iterator<Item = &'a Member>) -> usize {
        let mut members = Members::new();
        while members.len() < OTHER_COPY_COUNT
            && let Some(member) = candidates.find(|member| self.is_on_other_server(member, &members))
        {
            members.push(member);
        }
        members.len()
    }

    /// Returns whether the record is on every other server that could take a copy, up to [`OTHER_COPY_COUNT`], and in a
    /// second zone if one is running. It does not ask for a third zone, which new records may always be waiting for.
    pub fn has_expected_copies(&self, holders: &Holders, membership: &dyn Membership) -> bool {
        let expected = list_running_holders(holders, Some(Evidence::Expected), membership);
        self.count_copies(holders, Evidence::Expected, membership) > 0
            && self.count_other_servers(expected.into_iter()) >= self.count_usable_servers(membership)
    }

    /// See [`super::Tracker::count_awaiting_first_copy`].
    pub fn is_awaiting_first_copy(&self, holders: &Holders, membership: &dyn Membership) -> bool {
        list_running_holders(holders, Some(Evidence::Acknowledged), membership).is_empty()
            && (self.count_usable_servers(membership) > 0 || list_running_holders(holders, None, membership).is_empty())
    }

    /// Returns how many other servers have not refused their latest offer, up to [`OTHER_COPY_COUNT`].
    fn count_usable_servers(&self, membership: &dyn Membership) -> usize {
        self.count_other_servers(
            membership.iter_members().filter(|member| !self.refusing_member_ids.contains(&member.id)),
        )
    }

    /// A holder that has asked for a copy is a target even if the record has enough others.
    pub fn choose_targets(&mut self, now_us: u64, holders: &Holders, membership: &dyn Membership) -> Vec<Target> {
        let mut targets = self.choose_required_targets(now_us, holders, membership);
        let node_ids = holders.iter_node_ids().filter(|node_id| holders.needs_copy(*node_id));
        for member in node_ids.filter_map(|node_id| membership.find_member(node_id)) {
            if targets.iter().all(|target| target.member_id != member.id) {
                targets.push(Target { member_id: member.id, is_urgent: false, is_fourth_copy: false });
            }
        }
        targets
    }

    fn choose_required_targets(&mut self, now_us: u64, holders: &Holders, membership: &dyn Membership) -> Vec<Target> {
        // The members that have a copy or are to get one.
        let mut chosen = self.list_copies(holders, self.get_required_evidence(), membership);
        let (mut targets, mut has_second_copy, mut may_return) = (Vec::new(), !chosen.is_empty(), false);
        if chosen.len() >= OTHER_COPY_COUNT {
            return targets;
        }
        let is_short = |outage: Outage| now_us < outage.start_us + ABSENCE_TIMEOUT_US;
        for node_id in holders.iter_node_ids().filter(|node_id| membership.find_member(*node_id).is_none()) {
            may_return |= is_short(extend_outage(&mut self.absences, node_id, now_us));
        }
        let expected = list_running_holders(holders, Some(Evidence::Expected), membership);
        let expected_count = expected.iter().filter(|member| !self.failures.contains_key(&member.id)).count();
        let is_fourth_copy = !self.is_draining && expected_count >= OTHER_COPY_COUNT;
        let mut candidates = list_running_holders(holders, None, membership);
        while let Some(index) = candidates.iter().position(|member| self.adds_copy(member, &chosen)) {
            let member = candidates.remove(index);
            let failure = self.failures.get(&member.id).copied();
            let is_expected = failure.is_none() && holders.get_evidence(member.id) >= Some(Evidence::Expected);
            has_second_copy |= is_expected;
            may_return |= failure.is_some_and(is_short);
            chosen.extend(failure.is_none().then_some(member));
            targets.push(Target { member_id: member.id, is_urgent: is_expected, is_fourth_copy });
        }
        let copy_count = if may_return && !self.is_draining { 1 } else { OTHER_COPY_COUNT };
        while chosen.len() < copy_count
            && let Some(member) = self.choose_new_holder(holders, &chosen, membership)
        {
            chosen.push(member);
            targets.push(Target { member_id: member.id, is_urgent: false, is_fourth_copy });
        }
        if let Some(target) = targets.iter_mut().min_by_key(|target| self.failures.contains_key(&target.member_id)) {
            target.is_urgent |= !has_second_copy;
        }
        targets
    }

    /// Prefers a member that has not failed, and then a zone without a copy.
    fn choose_new_holder<'a>(
        &self,
        holders: &Holders,
        chosen: &[&Member],
        membership: &'a dyn Membership,
    ) -> Option<&'a Member> {
        let get_rank = |member: &&Member| {
            let hash = hash_node_id(member.id.node_id, holders.get_placement_key());
            (!self.failures.contains_key(&member.id), self.adds_zone(member, chosen), hash)
        };
        let is_eligible =
            |member: &&Member| holders.get_evidence(member.id).is_none() && self.adds_copy(member, chosen);
        membership.iter_members().filter(is_eligible).max_by_key(get_rank)
    }
}
