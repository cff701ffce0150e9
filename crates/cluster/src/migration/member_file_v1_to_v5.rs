//! Version 1 of the member file has only the members. Version 4 has no dual-stack address. Version 5 has only voters, and
//! neither generations nor departures. Versions 2, 3 and 6 were never released.

use framelog_protocol::{Member, NodeId};

use crate::member_file::{Annotations, Content, Standing, StoredMember};

/// Returns `None` if `version` is none of these, or `fields` are malformed.
pub(crate) fn decode_content(version: u8, fields: &[u8]) -> Option<Content> {
    let (voters, annotations): (Vec<Member>, _) = match version {
        1 => (postcard::from_bytes(fields).ok()?, Annotations::default()),
        4 | 5 => {
            let (voters, identity, stalled_rooms, ages): (_, _, _, Vec<(NodeId, u32)>) =
                postcard::from_bytes(fields).ok()?;
            let unconfirmed_nodes = ages.into_iter().map(|(node_id, age_s)| (node_id, age_s, 0)).collect();
            (voters, Annotations { identity, stalled_rooms, unconfirmed_nodes, winning_rooms: Vec::new() })
        }
        _ => return None,
    };
    let members = voters.into_iter().map(|member| StoredMember { member, generation: 0, standing: Standing::Voter });
    Some(Content { members: members.collect(), annotations, departures: Vec::new() })
}
