//! Counts the intact copies of a local archive file, and has another node download one if there are too few.

use std::collections::BTreeSet;

use framelog_protocol::{Member, NodeId, RoomId};

use super::{Download, Operation, Outcome, Round, SILENCE_TIMEOUT_US};
use crate::archive_copies::{DueCheck, OTHER_COPY_COUNT, OtherHolders};
use crate::copysets::{is_in_other_zone, is_on_other_server};
use crate::message::{Context, Reply, Request};
use crate::view::{Shard, View, hash_node_id, mix_bits};
use crate::{NodeState, RoomInfo};

/// How long a node may be silent while it reads or writes the file.
const DISK_TIMEOUT_US: u64 = 1_000_000;

enum Step {
    Start,
    /// `has_asked_directory` is false while only the holders known to the local node are asked.
    Describe {
        has_asked_directory: bool,
    },
    FindHolders,
    Copy,
}

pub(crate) struct CopyCheck {
    room_id: RoomId,
    expiry_us: u64,
    pass_count: u64,
    step: Step,
    /// The nodes that have or had a copy, the local one included.
    candidates: BTreeSet<NodeId>,
    /// The nodes that are neither draining nor down and have an intact copy, the local one included.
    holders: Vec<Member>,
}

impl CopyCheck {
    pub fn new(check: DueCheck, local_node_id: NodeId, expiry_us: u64) -> Self {
        let candidates = check.holders.iter().map(|holder| holder.node_id).chain([local_node_id]).collect();
        let DueCheck { room_id, pass_count, .. } = check;
        Self { room_id, expiry_us, pass_count, step: Step::Start, candidates, holders: Vec::new() }
    }

    fn describe_candidates(&mut self, round: &mut Round, context: &mut Context, view: &View) {
        let entries = self.candidates.iter().filter_map(|node_id| view.get_entry(*node_id));
        let entries = entries.filter(|entry| entry.state == NodeState::Alive || *entry.member == context.local);
        let members = Vec::from_iter(entries.map(|entry| *entry.member));
        round.broadcast_request(context, &members, Request::DescribeRoom { room_id: self.room_id, should_end: false });
    }

    fn get_other_holders(&self, context: &Context) -> OtherHolders {
        let others = self.holders.iter().filter(|holder| holder.id != context.local.id).map(|holder| holder.id);
        BTreeSet::from_iter(others).into_iter().take(OTHER_COPY_COUNT).collect()
    }

    fn finish_check(&self, context: &Context) -> Option<Outcome> {
        Some(Outcome::CopiesChecked { room_id: self.room_id, holders: self.get_other_holders(context) })
    }

    /// Prefers a zone without a copy, then a node that has lost its copy. All holders choose the same node.
    fn choose_target(&self, view: &View) -> Option<Member> {
        let salt = self.holders.iter().fold(self.pass_count, |sum, holder| sum ^ hash_node_id(holder.id.node_id));
        let eligible = view.iter_alive().filter(|member| is_on_other_server(member, &self.holders));
        let get_rank = |member: &&Member| {
            let is_former_holder = self.pass_count == 0 && self.candidates.contains(&member.id.node_id);
            let adds_zone = self.pass_count % 4 != 3 && is_in_other_zone(member, &self.holders);
            (adds_zone, is_former_holder, mix_bits(hash_node_id(member.id.node_id) ^ salt))
        };
        eligible.max_by_key(get_rank).copied()
    }

    fn collect_holders(&mut self, round: &Round, view: &View) {
        self.holders.clear();
        for (holder, ..) in iter_intact_files(round) {
            if !view.is_departed(holder.id) && is_on_other_server(&holder, &self.holders) {
                self.holders.push(holder);
            }
        }
    }
}

/// Returns the holder, the result and the replay size of each.
fn iter_intact_files(round: &Round) -> impl Iterator<Item = (Member, Box<RoomInfo>, u64)> {
    round.iter_replies().filter_map(|(sender, reply)| {
        let Reply::Room { info, replay_size: Some(replay_size), .. } = reply else { return None };
        Some((*sender, Box::new(RoomInfo { replicas: Vec::new(), ..*info.clone() }), *replay_size))
    })
}

impl Operation for CopyCheck {
    fn poll(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Option<Outcome> {
        let timeout_us = if matches!(self.step, Step::FindHolders) { SILENCE_TIMEOUT_US } else { DISK_TIMEOUT_US };
        if !round.is_settled(context, timeout_us) {
            return None;
        }
        match self.step {
            Step::Start => {
                self.describe_candidates(round, context, view);
                self.step = Step::Describe { has_asked_directory: false };
            }
            Step::Describe { has_asked_directory } => {
                self.collect_holders(round, view);
                let mut files = Vec::from_iter(iter_intact_files(round));
                let local_index = files.iter().position(|(holder, ..)| *holder == context.local);
                if local_index.is_none() && !files.is_empty() {
                    let (source, info, replay_size) = files.swap_remove(self.pass_count as usize % files.len());
                    let download = Box::new(Download::new(source, info, replay_size, self.expiry_us));
                    return Some(Outcome::IntactCopyFound { room_id: self.room_id, download });
                }
                if self.get_other_holders(context).is_full() {
                    return self.finish_check(context);
                }
                if !has_asked_directory {
                    let owners = view.get_recent_owners(Shard::from_room_id(self.room_id));
                    round.broadcast_request(context, &owners, Request::FindHolders(self.room_id));
                    self.step = Step::FindHolders;
                    return None;
                }
                let Some(((_, info, replay_size), target)) =
                    local_index.map(|index| files.swap_remove(index)).zip(self.choose_target(view))
                else {
                    return self.finish_check(context);
                };
                let lifetime_s = self.expiry_us.saturating_sub(context.now_us).div_ceil(1_000_000) as u32;
                round.broadcast_request(context, &[target], Request::CopyReplay { info, replay_size, lifetime_s });
                self.step = Step::Copy;
            }
            Step::FindHolders => {
                for (_, reply) in round.iter_replies() {
                    if let Reply::Holders { node_ids, .. } = reply {
                        self.candidates.extend(node_ids.iter().copied());
                    }
                }
                self.describe_candidates(round, context, view);
                self.step = Step::Describe { has_asked_directory: true };
            }
            Step::Copy => {
                let targets = round.iter_replies().filter(|(_, reply)| matches!(reply, Reply::Done));
                self.holders.extend(targets.map(|(target, _)| *target));
                return self.finish_check(context);
            }
        }
        None
    }
}
