//! Which sets of nodes may choose a leader.

use framelog_protocol::{DecodeError, Member, MemberId, Reader, Writer};

use crate::configuration::{Configuration, Voters};
use crate::status::{Status, read_variant};

/// The grounds on which a leader was chosen, strongest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum RecoveryRule {
    /// Two voters still run, as in an ordinary election. It starts an epoch only after an unfinished recovery.
    Majority,
    /// Rule 2: all three nodes answered, at least two with a log.
    AllNodes,
    /// Rule 3: two nodes answered, both with a log, and the players testified.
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

/// Returns the strongest rule under which `supporters`, at most one for each node, may elect `candidate_id`.
pub(crate) fn find_rule(
    configuration: &Configuration,
    candidate_id: MemberId,
    has_client_contact: bool,
    supporters: &[&Answer],
) -> Option<RecoveryRule> {
    // A node with nothing either never received the room or has dropped its tombstone. A candidate restored from a
    // disk can be arbitrarily old, so it assumes the latter unless a client or another member still knows the room.
    let knows_room = |answer: &&Answer| {
        answer.member.id != candidate_id
            && answer.status.position.length > 0
            && configuration.contains_node(answer.member.id.node_id)
    };
    let is_recent = configuration.contains(candidate_id) || has_client_contact || supporters.iter().any(knows_room);
    configuration.get_halves().iter().try_fold(RecoveryRule::Majority, |weakest, voters| {
        Some(weakest.max(find_rule_for_half(voters, is_recent, supporters)?))
    })
}

fn find_rule_for_half(voters: &Voters, is_recent: bool, supporters: &[&Answer]) -> Option<RecoveryRule> {
    let (mut node_count, mut log_count, mut voter_count) = (0, 0, 0);
    for voter in voters {
        let Some(answer) = supporters.iter().find(|answer| answer.member.id.node_id == voter.id.node_id) else {
            continue;
        };
        node_count += 1;
        if is_recent || answer.status.position.length > 0 {
            log_count += u32::from(answer.status.covers(voter.id));
            voter_count += u32::from(answer.member.id == voter.id);
        }
    }
    match (voter_count, node_count, log_count) {
        (2.., _, _) => Some(RecoveryRule::Majority),
        (_, 3, 2..) => Some(RecoveryRule::AllNodes),
        (_, _, 2..) => Some(RecoveryRule::Witnesses),
        _ => None,
    }
}
