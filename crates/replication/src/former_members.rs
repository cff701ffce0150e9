//! Repair of tombstones. A former member that restarts may have lost its tombstone with its disk, and if all members of
//! an old configuration did, they could recover it. So each boot of a former member is notified until it acknowledges.

use framelog_protocol::{BootId, DecodeError, Member, MemberId, NodeId, Reader, Writer};

use crate::ballot::Position;
use crate::configuration::CommittedNodes;
use crate::message::Message;
use crate::{Host, Log};

/// The most recently removed nodes that are tracked. That many fit the record of a tombstone.
const MAX_NODE_COUNT: usize = 64;

/// The nodes that an earlier configuration contains and the newest committed one does not.
#[derive(Clone, Debug, Hash)]
pub(crate) struct FormerMembers {
    removal: CommittedNodes,
    /// Each node, with its boot that has acknowledged `removal`.
    nodes: Vec<(NodeId, Option<BootId>)>,
}

impl FormerMembers {
    /// Returns the former members as of the first `commit_length` entries, or `None` if there are none.
    pub fn from_log(log: &Log, commit_length: u32) -> Option<Box<Self>> {
        let removal = log.get_committed_nodes(commit_length)?;
        let mut nodes = Vec::new();
        for member in log.get_configurations(commit_length).flat_map(|(_, configuration)| configuration.get_members()) {
            let node = (member.id.node_id, None);
            if !removal.node_ids.contains(&node.0) && !nodes.contains(&node) && nodes.len() < MAX_NODE_COUNT {
                nodes.push(node);
            }
        }
        (!nodes.is_empty()).then(|| Box::new(Self { removal, nodes }))
    }

    /// Returns whether `log` has committed no other configuration since this value was derived from it.
    pub fn is_current(&self, log: &Log, commit_length: u32) -> bool {
        let position = self.removal.position;
        position.length <= commit_length
            && log.get_position(position.length) == position
            && log.get_configurations(commit_length).next().is_some_and(|(newest, _)| newest <= position)
    }

    /// Notifies each node whose running boot, as `find_member` returns it, has not acknowledged. Returns their count.
    pub fn notify(&self, find_member: impl Fn(NodeId) -> Option<Member>, host: &mut impl Host) -> usize {
        let members = self
            .nodes
            .iter()
            .filter_map(|&(node_id, boot_id)| find_member(node_id).filter(|member| Some(member.id.boot_id) != boot_id));
        members.map(|member| Message::Removal(self.removal.clone()).send(&member, host)).count()
    }

    pub fn handle_acknowledgement(&mut self, sender_id: MemberId, position: Position) {
        let node = self.nodes.iter_mut().find(|(node_id, _)| *node_id == sender_id.node_id);
        if let Some((_, boot_id)) = node.filter(|_| position == self.removal.position) {
            *boot_id = Some(sender_id.boot_id);
        }
    }

    /// Appends the nodes, but not their acknowledgements, to a record.
    pub fn encode(&self, writer: &mut impl Writer) {
        CommittedNodes::encode_optional(Some(&self.removal), writer);
        self.nodes.iter().for_each(|(node_id, _)| node_id.encode(writer));
    }

    /// Reads the rest of a record, which is empty if there are no former members.
    pub fn decode(reader: &mut Reader) -> Result<Option<Box<Self>>, DecodeError> {
        let Some(removal) = reader.read_if(!reader.is_empty(), CommittedNodes::decode_optional)?.flatten() else {
            return Ok(None);
        };
        let mut nodes = Vec::new();
        while !reader.is_empty() && nodes.len() < MAX_NODE_COUNT {
            nodes.push((NodeId::decode(reader)?, None));
        }
        Ok(Some(Box::new(Self { removal, nodes })))
    }
}
