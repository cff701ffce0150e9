//! Which other nodes have a copy of each local archive file, and which files are due for a check or another copy.
//!
//! Files are grouped by their other holders. Rooms share copysets, so a change of membership is judged once per group.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;

use arrayvec::ArrayVec;
use framelog_protocol::{MemberId, RoomId};

use crate::NodeState;
use crate::view::View;

/// The copies of a file besides the local one.
pub(crate) const OTHER_COPY_COUNT: usize = 2;
/// A holder is replaced after this long, so that a restart with its disk causes no copying.
const ABSENCE_TIMEOUT_US: u64 = 20_000_000;
/// The time that a room's replicas get to write their own files.
const FIRST_CHECK_DELAY_US: u64 = 2_000_000;
/// The pause between two passes over a group whose files could not all be repaired.
const PASS_INTERVAL_US: u64 = 500_000;
const MAX_PENDING_CHECK_COUNT: usize = 8;

/// In ascending order. Empty for a file of an earlier run.
pub(crate) type OtherHolders = ArrayVec<MemberId, OTHER_COPY_COUNT>;

pub(crate) struct DueCheck {
    pub room_id: RoomId,
    pub holders: OtherHolders,
    /// The completed passes over the group. Each pass tries another target.
    pub pass_count: u64,
}

#[derive(Default)]
struct Group {
    room_ids: BTreeSet<RoomId>,
    /// Since when a holder has been draining or down.
    absent_since_us: Option<u64>,
    last_checked_room: Option<RoomId>,
    pass_count: u64,
    next_pass_us: u64,
}

#[derive(Default)]
pub(crate) struct ArchiveCopies {
    groups: BTreeMap<OtherHolders, Group>,
    /// The files whose holders are only assumed, with the time of their first check.
    unchecked_rooms: VecDeque<(u64, RoomId)>,
    pending_rooms: BTreeSet<RoomId>,
}

fn count_present(holders: &OtherHolders, view: &View) -> usize {
    holders.iter().filter(|holder| view.get_entry(holder.node_id).is_some() && !view.is_departed(**holder)).count()
}

/// Returns how many other copies a file can have at present.
fn get_possible_count(view: &View, is_draining: bool) -> usize {
    view.alive_server_count.saturating_sub(usize::from(!is_draining)).min(OTHER_COPY_COUNT)
}

impl ArchiveCopies {
    /// Adds a file that `holders` are expected to have too.
    pub fn insert_room(&mut self, now_us: u64, room_id: RoomId, holders: impl Iterator<Item = MemberId>) {
        self.remove_room(room_id);
        let mut holders: OtherHolders = holders.take(OTHER_COPY_COUNT).collect();
        holders.sort_unstable();
        if holders.is_full() {
            self.unchecked_rooms.push_back((now_us + FIRST_CHECK_DELAY_US, room_id));
        }
        self.groups.entry(holders).or_default().room_ids.insert(room_id);
    }

    pub fn remove_room(&mut self, room_id: RoomId) {
        self.groups.retain(|_, group| !(group.room_ids.remove(&room_id) && group.room_ids.is_empty()));
    }

    fn find_holders(&self, room_id: RoomId) -> Option<&OtherHolders> {
        self.groups.iter().find(|(_, group)| group.room_ids.contains(&room_id)).map(|(holders, _)| holders)
    }

    pub fn finish_check(&mut self, room_id: RoomId, holders: OtherHolders) {
        self.pending_rooms.remove(&room_id);
        if self.find_holders(room_id).is_some_and(|known| *known != holders) {
            self.remove_room(room_id);
            self.groups.entry(holders).or_default().room_ids.insert(room_id);
        }
    }

    /// Returns the number of files that are not known to have `copy_count` copies on other running nodes.
    pub fn count_files_below(&self, copy_count: usize, view: &View) -> usize {
        let groups = self.groups.iter().filter(|(holders, _)| count_present(holders, view) < copy_count);
        groups.map(|(_, group)| group.room_ids.len()).sum()
    }

    /// Returns whether a draining node has no file to hand over.
    pub fn is_handed_over(&self, view: &View) -> bool {
        self.count_files_below(get_possible_count(view, true), view) == 0
    }

    pub fn start_next_check(&mut self, now_us: u64, view: &View, is_draining: bool) -> Option<DueCheck> {
        if self.pending_rooms.len() >= MAX_PENDING_CHECK_COUNT || !view.is_settled || !view.has_majority {
            return None;
        }
        let check = self.find_first_check(now_us, view).or_else(|| self.find_repair(now_us, view, is_draining))?;
        self.pending_rooms.insert(check.room_id);
        Some(check)
    }

    fn find_first_check(&mut self, now_us: u64, view: &View) -> Option<DueCheck> {
        loop {
            let &(_, room_id) = self.unchecked_rooms.front().filter(|(due_us, _)| *due_us <= now_us)?;
            self.unchecked_rooms.pop_front();
            // The repair of its group checks a file with an absent holder.
            if let Some(holders) = self.find_holders(room_id)
                && count_present(holders, view) == OTHER_COPY_COUNT
                && !self.pending_rooms.contains(&room_id)
            {
                return Some(DueCheck { room_id, holders: holders.clone(), pass_count: 0 });
            }
        }
    }

    /// Takes the lowest due room id of all groups, so that they progress together and their targets work in parallel.
    fn find_repair(&mut self, now_us: u64, view: &View, is_draining: bool) -> Option<DueCheck> {
        let pending_rooms = &self.pending_rooms;
        let due_rooms = self.groups.iter_mut().filter_map(|(holders, group)| {
            let is_absent =
                |holder: &MemberId| view.get_entry(holder.node_id).is_none_or(|entry| entry.state != NodeState::Alive);
            group.absent_since_us = holders.iter().any(is_absent).then(|| group.absent_since_us.unwrap_or(now_us));
            let may_return = group.absent_since_us.is_some_and(|since_us| now_us < since_us + ABSENCE_TIMEOUT_US);
            let copy_count = count_present(holders, view);
            let is_waiting = may_return && !is_draining && copy_count > 0;
            if copy_count >= get_possible_count(view, is_draining) || is_waiting || now_us < group.next_pass_us {
                return None;
            }
            let start = group.last_checked_room.map_or(Bound::Unbounded, Bound::Excluded);
            let next = group.room_ids.range((start, Bound::Unbounded)).find(|room_id| !pending_rooms.contains(room_id));
            if next.is_none() && group.room_ids.is_disjoint(pending_rooms) {
                (group.last_checked_room, group.next_pass_us) = (None, now_us + PASS_INTERVAL_US);
                group.pass_count += 1;
            }
            Some((*next?, holders, group))
        });
        let (room_id, holders, group) = due_rooms.min_by_key(|(room_id, ..)| *room_id)?;
        group.last_checked_room = Some(room_id);
        Some(DueCheck { room_id, holders: holders.clone(), pass_count: group.pass_count })
    }
}
