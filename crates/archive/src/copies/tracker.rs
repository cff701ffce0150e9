//! The other holders of every local record, and the passes that offer records to the nodes that may lack them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use framelog_protocol::{Member, MemberId, NodeId, RoomId};

use super::holders::{Evidence, Holders};
use super::message::{MAX_OFFERED_ROOM_COUNT, Offer, RoomMask};
use super::plan::{OTHER_COPY_COUNT, Planner, Target, hash_node_id};
use crate::Membership;

/// The pause between two passes over the records that a target has not acknowledged.
const PASS_INTERVAL_US: u64 = 100_000;

struct Pass {
    target: Target,
    last_room_id: Option<RoomId>,
    start_us: u64,
}

#[derive(Default)]
struct Group {
    room_ids: BTreeSet<RoomId>,
    passes: Vec<Pass>,
}

pub(crate) struct Tracker {
    planner: Planner,
    holders_by_room: BTreeMap<RoomId, Arc<Holders>>,
    groups: BTreeMap<Arc<Holders>, Group>,
}

impl Tracker {
    pub fn new(local: Member) -> Self {
        Self { planner: Planner::new(local), holders_by_room: BTreeMap::new(), groups: BTreeMap::new() }
    }

    pub fn compute_placement_key(replica_ids: impl Iterator<Item = NodeId>) -> u64 {
        replica_ids.fold(0, |sum, node_id| sum.wrapping_add(hash_node_id(node_id, 0)))
    }

    pub fn begin_drain(&mut self) {
        self.planner.begin_drain();
    }

    pub fn is_draining(&self) -> bool {
        self.planner.is_draining()
    }

    pub(super) fn get_planner(&mut self) -> &mut Planner {
        &mut self.planner
    }

    pub fn get_room_count(&self) -> usize {
        self.holders_by_room.len()
    }

    pub fn get_holders(&self, room_id: RoomId) -> Option<&Holders> {
        self.holders_by_room.get(&room_id).map(Arc::as_ref)
    }

    pub fn set_holders(&mut self, room_id: RoomId, holders: Holders) {
        if self.get_holders(room_id) != Some(&holders) {
            self.remove_room(room_id);
            let holders = self.groups.get_key_value(&holders).map_or_else(|| Arc::new(holders), |(key, _)| key.clone());
            self.groups.entry(holders.clone()).or_default().room_ids.insert(room_id);
            self.holders_by_room.insert(room_id, holders);
        }
    }

    pub fn remove_room(&mut self, room_id: RoomId) {
        let Some(holders) = self.holders_by_room.remove(&room_id) else { return };
        let group = self.groups.get_mut(&holders).expect("each room is in the group of its holders");
        group.room_ids.remove(&room_id);
        if group.room_ids.is_empty() {
            self.groups.remove(&holders);
        }
    }

    /// Does nothing for an unknown room. Once enough holders have acknowledged, those that have left are forgotten.
    pub fn set_evidence(
        &mut self,
        room_id: RoomId,
        member_id: MemberId,
        evidence: Evidence,
        membership: &dyn Membership,
    ) {
        let Some(mut holders) = self.get_holders(room_id).cloned() else { return };
        holders.set_evidence(member_id, evidence, |node_id| membership.find_member(node_id).is_some());
        if self.planner.can_forget_absent_holders(&holders, membership) {
            holders.retain_nodes(|node_id| membership.find_member(node_id).is_some());
        }
        self.set_holders(room_id, holders);
    }

    /// Notes that `member_id` has asked for a copy of the room's record.
    pub fn set_copy_needed(&mut self, room_id: RoomId, member_id: MemberId, membership: &dyn Membership) {
        self.set_evidence(room_id, member_id, Evidence::None, membership);
        if let Some(mut holders) = self.get_holders(room_id).cloned() {
            holders.set_copy_needed(member_id.node_id);
            self.set_holders(room_id, holders);
        }
    }

    pub fn discard_acknowledgements(&mut self, room_id: RoomId) {
        if let Some(holders) = self.get_holders(room_id) {
            self.set_holders(room_id, Holders::from_member_ids(holders.get_placement_key(), holders.iter_member_ids()));
        }
    }

    fn count_rooms(&self, is_counted: impl Fn(&Holders) -> bool) -> usize {
        self.groups.iter().filter(|(holders, _)| is_counted(holders)).map(|(_, group)| group.room_ids.len()).sum()
    }

    pub fn count_under_replicated(&self, membership: &dyn Membership) -> usize {
        self.count_rooms(|holders| {
            self.planner.count_copies(holders, Evidence::Expected, membership) < OTHER_COPY_COUNT
        })
    }

    /// See [`crate::Archive::count_records_to_hand_over`].
    pub fn count_not_handed_over(
        &self,
        unstored_ids: impl Iterator<Item = RoomId>,
        exempt_ids: &BTreeSet<RoomId>,
        membership: &dyn Membership,
    ) -> usize {
        let required_count = self.planner.count_possible_copies(membership).max(1);
        let count_copies =
            |holders: &Holders| self.planner.count_copies(holders, Evidence::AcknowledgedInDrain, membership);
        let unstored_ids = unstored_ids.filter(|room_id| !exempt_ids.contains(room_id));
        let unstored = unstored_ids.filter_map(|room_id| self.get_holders(room_id));
        let exempt = exempt_ids.iter().filter_map(|room_id| self.get_holders(*room_id));
        self.count_rooms(|holders| count_copies(holders) < required_count)
            - exempt.filter(|holders| count_copies(holders) < required_count).count()
            - unstored.filter(|holders| (1..required_count).contains(&count_copies(holders))).count()
    }

    /// See [`crate::Archive::count_records_awaiting`].
    pub fn count_awaiting(
        &self,
        member_id: MemberId,
        unstored_ids: impl Iterator<Item = RoomId>,
        membership: &dyn Membership,
    ) -> usize {
        let is_awaiting = |holders: &Holders| match holders.get_evidence(member_id) {
            Some(Evidence::None) => {
                self.planner.count_copies(holders, Evidence::Acknowledged, membership) < OTHER_COPY_COUNT
            }
            _ => !self.planner.has_expected_copies(holders, membership),
        };
        let unstored = unstored_ids.filter_map(|room_id| self.get_holders(room_id));
        self.count_rooms(is_awaiting) - unstored.filter(|holders| is_awaiting(holders)).count()
    }

    /// See [`crate::Archive::list_unconfirmed_holders`].
    pub fn list_unconfirmed_holders(&self, membership: &dyn Membership) -> Vec<MemberId> {
        let mut member_ids = std::collections::BTreeSet::new();
        for holders in self.groups.keys() {
            let members = holders.iter_node_ids().filter_map(|node_id| membership.find_member(node_id));
            let lacks_copy =
                || self.planner.count_copies(holders, Evidence::Acknowledged, membership) < OTHER_COPY_COUNT;
            let is_unconfirmed = |id: &MemberId| holders.get_evidence(*id) == Some(Evidence::None) && lacks_copy();
            member_ids.extend(members.map(|member| member.id).filter(is_unconfirmed));
        }
        Vec::from_iter(member_ids)
    }

    /// Returns how many of `room_ids` no other node has stored, although one could, or no other replica is running.
    pub fn count_awaiting_first_copy(
        &self,
        room_ids: impl Iterator<Item = RoomId>,
        membership: &dyn Membership,
    ) -> usize {
        let holders = room_ids.filter_map(|room_id| self.get_holders(room_id));
        holders.filter(|holders| self.planner.is_awaiting_first_copy(holders, membership)).count()
    }

    /// Chooses the targets of every group again.
    pub fn update_targets(&mut self, now_us: u64, membership: &dyn Membership) {
        self.planner.remove_past_outages(now_us, membership);
        self.planner.update_zone_count(membership);
        for (holders, group) in &mut self.groups {
            let continue_pass =
                |target: Target| match group.passes.iter().find(|pass| pass.target.member_id == target.member_id) {
                    Some(pass) => Pass { target, ..*pass },
                    None => Pass { target, last_room_id: None, start_us: now_us },
                };
            let targets = self.planner.choose_targets(now_us, holders, membership);
            group.passes = targets.into_iter().map(continue_pass).collect();
        }
    }

    /// Returns the next offer and its target, urgent ones first. Its masks are empty.
    pub(super) fn take_next_offer(
        &mut self,
        now_us: u64,
        count_transfers: impl Fn(MemberId) -> usize,
        is_due: impl Fn(RoomId) -> bool,
    ) -> Option<(MemberId, Offer)> {
        let can_take_offer = |member_id| match self.planner.get_retry_us(member_id) {
            Some(retry_us) => now_us >= retry_us && count_transfers(member_id) == 0,
            None => count_transfers(member_id) < super::MAX_TRANSFER_COUNT / 2,
        };
        for is_urgent in [true, false] {
            for (holders, group) in &mut self.groups {
                for pass in &mut group.passes {
                    let member_id = pass.target.member_id;
                    if pass.target.is_urgent != is_urgent || now_us < pass.start_us || !can_take_offer(member_id) {
                        continue;
                    }
                    let start = pass.last_room_id.map_or(Bound::Unbounded, Bound::Excluded);
                    let remaining = group.room_ids.range((start, Bound::Unbounded)).copied();
                    let room_ids = remaining.filter(|room_id| is_due(*room_id)).take(MAX_OFFERED_ROOM_COUNT).collect();
                    let holder_ids = holders.iter_member_ids().collect();
                    let (stored, is_fourth_copy) = (RoomMask::default(), pass.target.is_fourth_copy);
                    let offer = Offer {
                        room_ids,
                        stored,
                        holder_ids,
                        is_urgent,
                        is_fourth_copy,
                        is_verified: false,
                        drain_duration_ms: None,
                        logged: RoomMask::default(),
                    };
                    pass.last_room_id = offer.room_ids.last().copied();
                    if pass.last_room_id.is_some() {
                        return Some((member_id, offer));
                    }
                    pass.start_us = now_us + PASS_INTERVAL_US;
                }
            }
        }
        None
    }
}
