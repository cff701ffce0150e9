//! Passes on the hellos of players who reach a node without their room, so that their reconnect window restarts even
//! if the redirect is lost. Only the replicas can tell a hello from its replay.

use std::collections::BTreeMap;

use framelog_protocol::{Hello, HelloReply, Member, RoomId};

use super::MAX_ROOM_COUNT;
use crate::node::Node;
use crate::peer_message::PeerMessage;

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

impl Node {
    /// Sends the pending hellos whose rooms have been located.
    pub(in crate::node) fn forward_hellos(&mut self) {
        let (now_us, pending) = (self.context.now_us, &mut self.locations.pending_hellos);
        if pending.datagrams.is_empty() || now_us < pending.next_forward_us {
            return;
        }
        pending.next_forward_us = now_us + FORWARD_INTERVAL_US;
        let members = BTreeMap::from_iter(self.cluster.iter_running_members().map(|node| (node.client_address, node)));
        pending.datagrams.retain(|(room_id, _), (datagram, expiry_us)| match self.locations.replies.get(room_id) {
            _ if now_us >= *expiry_us => false,
            Some((HelloReply::Redirect(addresses), _)) => {
                for member in addresses.iter().filter_map(|address| members.get(address)) {
                    self.context.transport.send(
                        now_us,
                        member.peer_address,
                        Some(member.id),
                        PeerMessage::Hello(datagram),
                    );
                }
                false
            }
            reply => reply.is_none(),
        });
    }

    pub(in crate::node) fn handle_forwarded_hello(&mut self, sender: &Member, datagram: &[u8]) {
        if let Ok(mut hello) = Hello::open(&self.context.key_ring, datagram) {
            hello.is_contact_only = true;
            self.deliver_hello(self.context.now_us, sender.client_address.get_primary(), &hello);
            self.follow_forwarded_hello(hello.room_id, sender);
            self.connect_empty_voter(hello.room_id, sender, datagram);
        }
    }

    /// A voter forwards hellos if it has had no link to the leader since the room's creation. The other follower passes
    /// them on, and so gets the leadership, under which that voter receives the log and relays.
    fn connect_empty_voter(&mut self, room_id: RoomId, sender: &Member, datagram: &[u8]) -> Option<()> {
        let (now_us, index) = (self.context.now_us, self.rooms.find_index(room_id)?);
        let room = self.rooms.get_room(index)?;
        let replica = room.get_replica();
        let leader = replica.get_leader().filter(|leader| leader.id != sender.id && replica.is_voter(sender.id))?;
        if !replica.is_leader() {
            self.context.transport.send(now_us, leader.peer_address, Some(leader.id), PeerMessage::Hello(datagram));
        } else if replica.get_members().any(|voter| self.context.detector.is_suspected(voter.id))
            && !(room.is_taking_over(now_us) || room.is_awaiting_absent_players(now_us))
        {
            self.transfer_room(index, sender.id);
        }
        Some(())
    }
}
