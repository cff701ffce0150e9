//! Which sets of nodes may choose a leader.

use framelog_protocol::{DecodeError, Member, Reader, Writer};

use crate::configuration::{Configuration, Voters};
use crate::status::{Status, read_variant};

/// The grounds on which a leader was chosen, strongest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum RecoveryRule {
    /// Two voters still run, as in an ordinary election. It starts an epoch only after an unfinished recovery.
    Majority,
    /// Rule 2: all three nodes answered, at least two with a log.
    AllNodes,
    /// Rule 3: two nodes answered, both with a log, or a running voter and two without one, and the players testified.
    Witnesses,
}

impl RecoveryRule {
    pub(crate) fn encode_optional(rule: Option<Self>, writer: &mut impl Writer) {
        writer.write_u8(rule.map_or(0, |rule| rule as u8 + 1));
    }

    pub(crate) fn decode_optional(reader: &mut Reader) -> Result<Option<Self>, DecodeError> {
        read_variant(
            reader,
            &[None, Some(Self::Majority), Some(Self::AllNodes), Some(Self::Witnesses)],
            "recovery rule",
        )
    }
}

/// A node's latest status.
#[derive(Clone, Debug, Hash)]
pub(crate) struct Answer {
    pub member: Member,
    pub status: Status,
    /// Whether the node has voted for this replica in its current ballot.
    pub has_voted: bool,
}

/// What a set of supporters permits.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Quorum {
    pub rule: RecoveryRule,
    /// Whether the rule counts a node that has lost its log.
    pub is_disk_lost: bool,
    /// Whether it counts two such nodes beside a running voter. That succeeds only while all players can testify.
    pub has_lone_log: bool,
}

/// Returns the strongest rule under which `supporters`, at most one for each node, may elect a candidate.
/// `is_committed` tells whether the candidate knows `configuration` to be committed. A disk with nothing of the room
/// counts as a log only if `is_deletion_excluded`.
pub(crate) fn find_quorum(
    configuration: &Configuration,
    is_committed: bool,
    is_deletion_excluded: bool,
    supporters: &[&Answer],
) -> Option<Quorum> {
    let mut quorum = Quorum { rule: RecoveryRule::Majority, is_disk_lost: false, has_lone_log: false };
    for voters in configuration.get_halves() {
        // Once a joint configuration is committed, the incoming half has every committed entry. The promises of the
        // outgoing half only exclude a recovery among its nodes, and need no log.
        let min_log_count = if is_committed && voters != configuration.get_final_voters() { 0 } else { 2 };
        let half = find_quorum_for_half(voters, min_log_count, is_deletion_excluded, supporters)?;
        quorum = Quorum {
            rule: quorum.rule.max(half.rule),
            is_disk_lost: quorum.is_disk_lost || half.is_disk_lost,
            has_lone_log: quorum.has_lone_log || half.has_lone_log,
        };
    }
    Some(quorum)
}

fn find_quorum_for_half(
    voters: &Voters,
    min_log_count: u32,
    is_deletion_excluded: bool,
    supporters: &[&Answer],
) -> Option<Quorum> {
    let (mut node_count, mut log_count, mut voter_count) = (0, 0, 0);
    for voter in voters {
        let Some(answer) = supporters.iter().find(|answer| answer.member.id.node_id == voter.id.node_id) else {
            continue;
        };
        node_count += 1;
        if is_deletion_excluded || answer.status.position.length > 0 {
            log_count += u32::from(answer.status.covers(voter.id));
            voter_count += u32::from(answer.member.id == voter.id);
        }
    }
    let rule = match (voter_count, node_count) {
        (2.., _) => RecoveryRule::Majority,
        // The running voter's log is no old copy, and an empty disk has forgotten no more than an old one may have.
        (1, 3) if log_count < min_log_count && is_deletion_excluded => RecoveryRule::Witnesses,
        _ if log_count < min_log_count => return None,
        (_, 3) => RecoveryRule::AllNodes,
        (_, 2) => RecoveryRule::Witnesses,
        _ => return None,
    };
    let is_disk_lost = rule != RecoveryRule::Majority && log_count < node_count;
    Some(Quorum { rule, is_disk_lost, has_lone_log: is_disk_lost && log_count < min_log_count })
}
