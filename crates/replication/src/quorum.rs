//! Which sets of nodes may choose a leader. `docs/internals/replication.md` numbers the conditions.

use framelog_protocol::{BootId, DecodeError, Member, MemberId, NodeId, Reader, Writer};

use crate::configuration::Configuration;
use crate::status::{Status, read_variant};

/// The rule under which an epoch began, as its first entry records it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RecoveryRule {
    /// Two voters or their verified successors promised the epoch.
    Majority,
    /// All three nodes promised it, at least two of them with a log.
    AllNodes,
    /// Two nodes promised it, and the players reported their histories. Only logs of releases up to 0.2 have such entries.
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
    /// Whether this boot was first heard after the running recovery had begun, and so does not count in it (condition 4).
    /// Its node may have committed a rival's epoch after another node's promise, and then lost its disk.
    pub is_late: bool,
}

impl Answer {
    /// Returns whether the node is `voter_id`, or a later boot that has all synced writes of `voter_id`.
    pub fn is_voter_or_successor(&self, voter_id: MemberId) -> bool {
        self.member.id == voter_id || self.status.is_successor_of(voter_id)
    }
}

/// What a set of supporters permits, strongest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Quorum {
    /// Two voters that have not restarted. Only they can hold an election: terms are not on disk, so a successor has
    /// forgotten its votes (condition 1).
    Voters,
    /// Two voters or their verified successors.
    Successors,
    /// Every node that is not forgotten, two of them with a log.
    AllNodes,
}

/// What a candidate may count besides running voters and logs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct QuorumOptions<'a> {
    /// The nodes that need not answer, because an operator has declared their disks destroyed.
    pub forgotten_ids: &'a [NodeId],
    pub counts_successors: bool,
    /// Whether no recovery by all can have admitted a voter that the configuration names with an unknown boot.
    pub counts_unknown_boots: bool,
}

/// Returns the strongest quorum that `supporters`, at most one for each node, form in every half of `configuration`.
pub(crate) fn find_quorum(
    configuration: &Configuration,
    options: QuorumOptions,
    supporters: &[&Answer],
) -> Option<Quorum> {
    let find_answer = |id: MemberId| supporters.iter().find(|answer| answer.member.id.node_id == id.node_id);
    let has_majority = |predicate: &dyn Fn(&Answer, MemberId) -> bool| {
        configuration.has_majority(|voter_id| find_answer(voter_id).is_some_and(|answer| predicate(answer, voter_id)))
    };
    if has_majority(&|answer, voter_id| answer.member.id == voter_id) {
        Some(Quorum::Voters)
    } else if options.counts_successors && has_majority(&Answer::is_voter_or_successor) {
        Some(Quorum::Successors)
    } else {
        let has_answered = |id: MemberId| find_answer(id).is_some() || options.forgotten_ids.contains(&id.node_id);
        let has_all_nodes = configuration.get_members().all(|voter| has_answered(voter.id));
        let has_log = |answer: &Answer, voter_id: MemberId| {
            answer.status.covers(voter_id) && (options.counts_unknown_boots || voter_id.boot_id != BootId::UNKNOWN)
        };
        (has_all_nodes && has_majority(&has_log)).then_some(Quorum::AllNodes)
    }
}
