//! Encrypted datagrams between nodes. The messages of all rooms that share a peer fill the same datagrams.

use std::collections::hash_map::Entry;
use std::net::SocketAddr;

use framelog_protocol::{
    BootId, DatagramQueue, KeyRing, LinkId, MAX_PEER_MESSAGE_BYTES, Member, MemberId, OpenError, PeerHeader,
    PeerOpener, PeerSealer,
};
use rustc_hash::FxHashMap;

use crate::link_ids::{ClosedLinks, LinkIdGenerator, UNECHOED_LINK_LIFETIME_US};
use crate::loss_estimator::LossEstimator;
use crate::peer_message::{Condition, Echo, Heartbeat, PeerMessage};

pub(crate) const HEARTBEAT_INTERVAL_US: u64 = 10_000;
/// A heartbeat is echoed for this long. Afterwards the peer learns that this node does not hear it.
const ECHO_LIFETIME_US: u64 = 50_000;
/// This often, enough datagrams are padded to the full size for their loss to mark the link as lossy. A lightly loaded
/// link would otherwise hide a size limit until a catch-up needs it.
const PATH_PROBE_INTERVAL_US: u64 = 2_000_000;
const PATH_PROBE_DATAGRAM_COUNT: u8 = 4;
/// Gossip and the directory reach random nodes, and each link holds a cipher, so a long timeout would make memory grow
/// with the cluster. It exceeds the interval of load reports, which would otherwise each leave a closed link behind.
const IDLE_TIMEOUT_US: u64 = 400_000;

/// The send queue gives back what a burst, such as member lists for many joining nodes, has made it grow beyond this.
const RETAINED_QUEUE_BYTES: usize = 16 << 10;

/// The catch-up bytes that may go to a peer after its latest heartbeat, about 1 ms of its work. A peer sends heartbeats
/// only between turns, so all its leaders together cannot outrun it. See journal/catch-up-flood.md.
const CATCH_UP_CREDIT_BYTES: u32 = 64 << 10;

struct OutboundLink {
    /// The open datagram; empty between rounds.
    plaintext: Vec<u8>,
    /// The latest `Target` in the open datagram.
    target: Option<MemberId>,
    last_sent_us: u64,
    is_monitoring: bool,
    catch_up_credit_bytes: u32,
    /// The boot id and clock of the latest heartbeat from this address, and when it arrived.
    heard: Option<(BootId, u32, u64)>,
    /// Many datagrams from this address are lost.
    has_inbound_loss: bool,
    /// The peer's latest heartbeat said the same of this node's datagrams. They are then padded to the full size, so
    /// that a path which drops only large ones fails completely, and does not look alive through its heartbeats.
    has_outbound_loss: bool,
    /// The datagrams that are still to be padded as a path probe, and when the next probe starts.
    probe_datagram_count: u8,
    next_probe_us: u64,
    sealer: PeerSealer,
    /// When `sealer` is replaced, unless the peer echoes a heartbeat before.
    renewal_us: u64,
}

struct InboundLink {
    /// Known from the link's first heartbeat on.
    sender: Option<Member>,
    last_received_us: u64,
    loss: LossEstimator,
    /// Datagrams up to this sequence number arrived before the link was last closed.
    sequence_floor: u32,
    opener: PeerOpener,
}

pub(crate) struct PeerTransport {
    pub local: Member,
    pub condition: Condition,
    pub utilization: u8,
    pub has_good_link: bool,
    pub datagrams: DatagramQueue,
    key_ring: KeyRing,
    link_ids: LinkIdGenerator,
    closed_links: ClosedLinks,
    outbound: FxHashMap<SocketAddr, Box<OutboundLink>>,
    inbound: FxHashMap<LinkId, Box<InboundLink>>,
    /// The links with an open datagram.
    open_addresses: Vec<SocketAddr>,
}

impl PeerTransport {
    pub fn new(local: Member, key_ring: KeyRing, random_link_prefix: [u8; 8]) -> Self {
        Self {
            local,
            condition: Condition::default(),
            utilization: 0,
            has_good_link: false,
            datagrams: DatagramQueue::default(),
            key_ring,
            link_ids: LinkIdGenerator::new(random_link_prefix),
            closed_links: ClosedLinks::default(),
            outbound: FxHashMap::default(),
            inbound: FxHashMap::default(),
            open_addresses: Vec::new(),
        }
    }

    /// Returns the link to `address`, with an open datagram that starts with a heartbeat.
    #[inline]
    fn open_link(&mut self, now_us: u64, address: SocketAddr) -> (&mut OutboundLink, &mut DatagramQueue) {
        let link = self.outbound.entry(address).or_insert_with(|| {
            let sealer = PeerSealer::new(&self.key_ring, self.link_ids.generate_id());
            Box::new(OutboundLink {
                plaintext: Vec::new(),
                target: None,
                last_sent_us: 0,
                is_monitoring: false,
                catch_up_credit_bytes: CATCH_UP_CREDIT_BYTES,
                heard: None,
                has_inbound_loss: false,
                has_outbound_loss: false,
                probe_datagram_count: 0,
                next_probe_us: now_us + PATH_PROBE_INTERVAL_US,
                sealer,
                renewal_us: now_us + UNECHOED_LINK_LIFETIME_US,
            })
        });
        if link.plaintext.is_empty() {
            if link.sealer.is_exhausted() || now_us >= link.renewal_us {
                link.sealer = PeerSealer::new(&self.key_ring, self.link_ids.generate_id());
                link.renewal_us = now_us + UNECHOED_LINK_LIFETIME_US;
            }
            let recent = link.heard.filter(|(_, _, heard_us)| now_us < heard_us + ECHO_LIFETIME_US);
            let heartbeat = Heartbeat {
                sender: self.local,
                condition: self.condition,
                utilization: self.utilization,
                is_monitoring: link.is_monitoring,
                reports_loss: link.has_inbound_loss,
                has_good_link: self.has_good_link,
                clock_us: now_us as u32,
                echo: recent.map(|(boot_id, clock_us, heard_us)| Echo {
                    boot_id,
                    clock_us: clock_us.wrapping_add((now_us - heard_us) as u32),
                }),
            };
            PeerMessage::Heartbeat(heartbeat).encode(&mut link.plaintext);
            link.last_sent_us = now_us;
            if now_us >= link.next_probe_us {
                (link.probe_datagram_count, link.next_probe_us) =
                    (PATH_PROBE_DATAGRAM_COUNT, now_us + PATH_PROBE_INTERVAL_US);
            }
            self.open_addresses.push(address);
        }
        (link, &mut self.datagrams)
    }

    /// Adds `message` to the open datagram for `address`. A room's message names its `target`.
    #[inline]
    pub fn send(&mut self, now_us: u64, address: SocketAddr, target: Option<MemberId>, message: PeerMessage) {
        let (link, datagrams) = self.open_link(now_us, address);
        let append_message = |link: &mut OutboundLink| {
            if let Some(target) = target.filter(|target| link.target.replace(*target) != Some(*target)) {
                PeerMessage::Target(target).encode(&mut link.plaintext);
            }
            message.encode(&mut link.plaintext);
        };
        let old_length = link.plaintext.len();
        append_message(link);
        if link.plaintext.len() > MAX_PEER_MESSAGE_BYTES {
            link.plaintext.truncate(old_length);
            link.seal(address, datagrams);
            append_message(link);
        }
    }

    /// Sends a heartbeat unless a datagram went to `address` recently, and returns when the next one is due.
    pub fn send_heartbeat(&mut self, now_us: u64, address: SocketAddr, is_monitoring: bool) -> u64 {
        if let Some(link) = self.outbound.get_mut(&address) {
            link.is_monitoring = is_monitoring;
            // Heartbeats that are nearly due go along with this one, which saves wake-ups.
            if now_us < link.last_sent_us + HEARTBEAT_INTERVAL_US * 3 / 4 {
                return link.last_sent_us + HEARTBEAT_INTERVAL_US;
            }
        }
        self.open_link(now_us, address).0.is_monitoring = is_monitoring;
        now_us + HEARTBEAT_INTERVAL_US
    }

    /// Charges `byte_count` to the credit for `address`, if any is left and `take_budget` then agrees.
    pub fn take_catch_up_credit(
        &mut self,
        address: SocketAddr,
        byte_count: usize,
        take_budget: impl FnOnce() -> bool,
    ) -> bool {
        let Some(link) = self.outbound.get_mut(&address) else { return take_budget() };
        let is_granted = link.catch_up_credit_bytes > 0 && take_budget();
        if is_granted {
            link.catch_up_credit_bytes = link.catch_up_credit_bytes.saturating_sub(byte_count as u32);
        }
        is_granted
    }

    /// Notes that no heartbeats are needed from `address` any more.
    pub fn stop_monitoring(&mut self, address: SocketAddr) {
        self.outbound.get_mut(&address).into_iter().for_each(|link| link.is_monitoring = false);
    }

    /// Seals every open datagram.
    pub fn flush(&mut self) {
        for address in self.open_addresses.drain(..) {
            self.outbound.get_mut(&address).expect("an open link is not idle").seal(address, &mut self.datagrams);
        }
    }

    /// Decrypts `datagram` in place, and returns its link, the link's sender if known, and its messages.
    #[inline]
    pub fn open<'a>(
        &mut self,
        now_us: u64,
        datagram: &'a mut [u8],
    ) -> Result<(LinkId, Option<Member>, &'a [u8]), OpenError> {
        let header = PeerHeader::decode(datagram)?;
        let (link, plaintext) = match self.inbound.entry(header.link_id) {
            Entry::Occupied(entry) if header.sequence <= entry.get().sequence_floor => return Err(OpenError::Replayed),
            Entry::Occupied(entry) => {
                let link = entry.into_mut();
                let plaintext = link.opener.open(&header, datagram)?;
                (link, plaintext)
            }
            Entry::Vacant(entry) => {
                let sequence_floor = self.closed_links.get_sequence_floor(header.link_id);
                if header.sequence <= sequence_floor {
                    return Err(OpenError::Replayed);
                }
                let mut opener = PeerOpener::new(&self.key_ring, &header)?;
                let plaintext = opener.open(&header, datagram)?;
                let loss = LossEstimator::default();
                (
                    entry.insert(Box::new(InboundLink {
                        sender: None,
                        last_received_us: 0,
                        loss,
                        sequence_floor,
                        opener,
                    })),
                    plaintext,
                )
            }
        };
        link.last_received_us = now_us;
        link.loss.record_sequence(header.sequence.into());
        Ok((header.link_id, link.sender, plaintext))
    }

    #[inline]
    pub fn handle_heartbeat(&mut self, now_us: u64, link_id: &LinkId, heartbeat: &Heartbeat) {
        let Some(inbound) = self.inbound.get_mut(link_id) else { return };
        inbound.sender = Some(heartbeat.sender);
        if let Some(link) = self.outbound.get_mut(&heartbeat.sender.peer_address) {
            link.catch_up_credit_bytes = CATCH_UP_CREDIT_BYTES;
            link.heard = Some((heartbeat.sender.id.boot_id, heartbeat.clock_us, now_us));
            if heartbeat.echo.is_some_and(|echo| echo.boot_id == self.local.id.boot_id) {
                link.renewal_us = now_us + UNECHOED_LINK_LIFETIME_US;
            }
            (link.has_inbound_loss, link.has_outbound_loss) = (inbound.loss.is_lossy(), heartbeat.reports_loss);
        }
    }

    /// Returns whether the link with `address` loses many datagrams in either direction.
    pub fn is_lossy(&self, address: SocketAddr) -> bool {
        self.outbound.get(&address).is_some_and(|link| link.has_inbound_loss || link.has_outbound_loss)
    }

    pub fn remove_idle_links(&mut self, now_us: u64) {
        self.outbound.retain(|_, link| !link.plaintext.is_empty() || now_us < link.last_sent_us + IDLE_TIMEOUT_US);
        for (link_id, link) in self.inbound.extract_if(|_, link| now_us >= link.last_received_us + IDLE_TIMEOUT_US) {
            self.closed_links.insert(now_us, link_id, link.opener.get_highest_sequence());
        }
        self.outbound.shrink_to(2 * self.outbound.len());
        self.inbound.shrink_to(2 * self.inbound.len());
    }

    pub fn release_unused_memory(&mut self, now_us: u64) {
        self.closed_links.remove_expired(now_us);
        self.open_addresses.shrink_to(self.outbound.len());
        self.datagrams.shrink_to(RETAINED_QUEUE_BYTES);
    }
}

impl OutboundLink {
    fn seal(&mut self, address: SocketAddr, datagrams: &mut DatagramQueue) {
        let is_padded = self.has_outbound_loss || self.probe_datagram_count > 0;
        self.probe_datagram_count = self.probe_datagram_count.saturating_sub(1);
        if is_padded && self.plaintext.len() < MAX_PEER_MESSAGE_BYTES {
            PeerMessage::Padding.encode(&mut self.plaintext);
            self.plaintext.resize(MAX_PEER_MESSAGE_BYTES, 0);
        }
        datagrams.push_with(address, |buffer| self.sealer.seal(&self.plaintext, buffer));
        self.plaintext.clear();
        self.target = None;
    }
}
