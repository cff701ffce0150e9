//! Passes on the hellos of players who reach a node without their room, so that their reconnect window restarts even
//! if the redirect is lost. Only the replicas can tell a hello from its replay.

use std::collections::BTreeMap;

use framelog_cluster::Cluster;
use framelog_peer::PeerMessage;
use framelog_protocol::{Hello, HelloReply, RoomId};

use super::{MAX_ROOM_COUNT, RoomLocations};
use crate::context::Context;

/// One hello of each token is forwarded in this time, however many arrive.
const FORWARD_INTERVAL_US: u64 = 200_000;
/// A replica dates a hello by its own reading, so an older one could seat a player after the window's limit.
const MAX_AGE_US: u64 = 600_000;

/// A room, and the bits of a set of its seats.
type TokenKey = (RoomId, u16);

#[derive(Debug, Default)]
pub(in crate::node) struct PendingHellos {
    /// The latest datagram of each token, with its expiry.
    datagrams: BTreeMap<TokenKey, (Box<[u8]>, u64)>,
    next_forward_us: u64,
}

impl PendingHellos {
    /// Keeps `datagram`, which holds `hello` and may have waited in the socket for `queue_delay_us`.
    pub fn insert(&mut self, now_us: u64, hello: &Hello, datagram: &[u8], queue_delay_us: u64) {
        let seats = hello.grant.get_seats();
        if !seats.is_empty() && self.datagrams.len() < MAX_ROOM_COUNT {
            let expiry_us = (now_us + MAX_AGE_US).saturating_sub(queue_delay_us);
            self.datagrams.insert((hello.room_id, seats.0), (datagram.into(), expiry_us));
        }
    }
}

impl RoomLocations {
    /// Sends the pending hellos whose rooms have been located.
    pub fn forward_hellos(&mut self, context: &mut Context, cluster: &Cluster) {
        let (now_us, pending) = (context.now_us, &mut self.pending_hellos);
        if pending.datagrams.is_empty() || now_us < pending.next_forward_us {
            return;
        }
        pending.next_forward_us = now_us + FORWARD_INTERVAL_US;
        let members = BTreeMap::from_iter(cluster.iter_running_members().map(|node| (node.client_address, node)));
        pending.datagrams.retain(|(room_id, _), (datagram, expiry_us)| match self.replies.get(room_id) {
            _ if now_us >= *expiry_us => false,
            Some((HelloReply::Redirect(addresses), _)) => {
                for member in addresses.iter().filter_map(|address| members.get(address)) {
                    context.send_message(member, PeerMessage::Hello(datagram));
                }
                false
            }
            reply => reply.is_none(),
        });
    }
}
