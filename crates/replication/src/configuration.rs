//! The voters of a log.

use arrayvec::ArrayVec;
use framelog_protocol::{DecodeError, Member, MemberId, NodeId, Reader, Writer};

use crate::ballot::Position;

/// Three voters on three servers, in the order in which they succeed a leader.
pub(crate) type Voters = [Member; 3];

/// One set of voters, or two during a joint membership change: the outgoing half, then the incoming half.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Configuration {
    halves: ArrayVec<Voters, 2>,
}

pub(crate) fn has_distinct_servers(voters: &Voters) -> bool {
    let [first, second, third] = voters.each_ref().map(|voter| voter.id.node_id.server_id);
    first != second && first != third && second != third
}

impl Configuration {
    pub fn new(voters: Voters) -> Self {
        Self { halves: [voters].into_iter().collect() }
    }

    pub fn new_joint(outgoing: Voters, incoming: Voters) -> Self {
        if outgoing == incoming { Self::new(incoming) } else { Self { halves: [outgoing, incoming].into() } }
    }

    pub fn get_halves(&self) -> &[Voters] {
        &self.halves
    }

    pub fn is_joint(&self) -> bool {
        self.halves.len() == 2
    }

    /// Returns whether the halves differ in their nodes, not only in boot ids.
    pub fn is_move(&self) -> bool {
        let get_node_ids = |voters: &Voters| voters.each_ref().map(|voter| voter.id.node_id);
        get_node_ids(&self.halves[0]) != get_node_ids(self.get_final_voters())
    }

    /// Returns the voters that remain once any change is complete.
    pub fn get_final_voters(&self) -> &Voters {
        &self.halves[self.halves.len() - 1]
    }

    /// Iterates over the distinct members in rank order: the final voters, then the one that is leaving.
    pub fn get_members(&self) -> impl Iterator<Item = &Member> {
        let final_voters = self.get_final_voters();
        let is_leaving = move |member: &&Member| final_voters.iter().all(|voter| voter.id != member.id);
        final_voters.iter().chain(self.halves[0].iter().filter(is_leaving))
    }

    pub fn contains(&self, member_id: MemberId) -> bool {
        self.get_members().any(|member| member.id == member_id)
    }

    pub fn contains_node(&self, node_id: NodeId) -> bool {
        self.get_members().any(|member| member.id.node_id == node_id)
    }

    /// Returns a key that orders candidates with equal logs, lowest first: members, their restarted nodes, others.
    pub fn get_rank(&self, member_id: MemberId) -> (bool, usize, NodeId) {
        let index = self.get_members().position(|member| member.id.node_id == member_id.node_id);
        (!self.contains(member_id), index.unwrap_or(usize::MAX), member_id.node_id)
    }

    /// Returns a bit for each half that contains `member_id`.
    pub fn get_half_mask(&self, member_id: MemberId) -> u8 {
        let contains = |voters: &Voters| voters.iter().any(|voter| voter.id == member_id);
        self.halves.iter().enumerate().map(|(index, voters)| u8::from(contains(voters)) << index).sum()
    }

    /// Returns whether `predicate` holds for a majority of each half.
    pub fn has_majority(&self, predicate: impl Fn(MemberId) -> bool) -> bool {
        self.halves.iter().all(|voters| voters.iter().filter(|voter| predicate(voter.id)).count() >= 2)
    }

    /// Returns this configuration with each voter under the identity that `find_member` gives it, if any.
    pub fn with_identities(&self, find_member: impl Fn(MemberId) -> Option<Member>) -> Self {
        let rename = |voters: &Voters| voters.map(|voter| find_member(voter.id).unwrap_or(voter));
        Self::new_joint(rename(&self.halves[0]), rename(self.get_final_voters()))
    }

    pub fn encode(&self, writer: &mut impl Writer) {
        writer.write_bool(self.is_joint());
        for voter in self.halves.iter().flatten() {
            voter.encode(writer);
        }
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut halves = ArrayVec::new();
        for _ in 0..=u8::from(reader.read_bool()?) {
            let voters = [Member::decode(reader)?, Member::decode(reader)?, Member::decode(reader)?];
            if !has_distinct_servers(&voters) {
                return Err(DecodeError::Invalid("configuration: two voters on one server"));
            }
            halves.push(voters);
        }
        Ok(Self { halves })
    }
}

/// The nodes of the configuration in force at a committed position. It tells a former member that it is obsolete.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct CommittedNodes {
    pub position: Position,
    pub node_ids: ArrayVec<NodeId, 6>,
}

impl CommittedNodes {
    pub fn encode_optional(value: Option<&Self>, writer: &mut impl Writer) {
        writer.write_u8(value.map_or(0, |value| value.node_ids.len() as u8));
        if let Some(value) = value {
            value.position.encode(writer);
            value.node_ids.iter().for_each(|node_id| node_id.encode(writer));
        }
    }

    pub fn decode_optional(reader: &mut Reader) -> Result<Option<Self>, DecodeError> {
        match reader.read_u8()? {
            0 => Ok(None),
            node_count @ 3..=6 => {
                let position = Position::decode(reader)?;
                let node_ids = (0..node_count).map(|_| NodeId::decode(reader)).collect::<Result<_, _>>()?;
                Ok(Some(Self { position, node_ids }))
            }
            _ => Err(DecodeError::Invalid("node count")),
        }
    }
}
