//! Encrypted datagrams between nodes. The messages of all rooms that share a peer fill the same datagrams.
//!
//! A link is for one boot of one node, and no other accepts its messages. So a datagram cannot be replayed to another
//! node or after a restart. The node that does receive it introduces itself, and the sender opens a new link.

use std::collections::hash_map::Entry;
use std::net::SocketAddr;

use framelog_protocol::{
    BootId, DatagramQueue, KeyRing, LinkId, MAX_PEER_MESSAGE_BYTES, Member, MemberId, OpenError, PeerHeader,
    PeerOpener, PeerSealer, Reader,
};
use rustc_hash::FxHashMap;

use crate::link_ids::{ClosedLinks, LinkIdGenerator, UNECHOED_LINK_LIFETIME_US};
use crate::loss_estimator::LossEstimator;
use crate::loss_padding::LossPadding;
use crate::message::{Condition, Echo, Heartbeat, PeerMessage};
use crate::unconfirmed_messages::UnconfirmedMessages;

pub const HEARTBEAT_INTERVAL_US: u64 = 10_000;
/// A heartbeat is echoed for this long. Afterwards the peer learns that this node does not hear it.
pub(crate) const ECHO_LIFETIME_US: u64 = 50_000;
/// A link names its ends until it is this old. Before that, the peer's echoes may be of the link that it replaced.
const MIN_CONFIRMED_LINK_AGE_US: u64 = 1_000_000;
/// This often, enough datagrams are padded to the full size for their loss to mark the link as lossy. A lightly loaded
/// link would otherwise hide a size limit until a catch-up needs it.
const PATH_PROBE_INTERVAL_US: u64 = 2_000_000;
const MIN_PATH_PROBE_INTERVAL_US: u64 = 100_000;
const PATH_PROBE_DATAGRAM_COUNT: u8 = 4;
/// Gossip and the directory reach random nodes, and each link holds a cipher, so a long timeout would make memory grow
/// with the cluster. It exceeds the interval of load reports, which would otherwise each leave a closed link behind.
const IDLE_TIMEOUT_US: u64 = 400_000;
/// The same for a link to an unknown boot. An introduction counts only for an open link, and a busy seed's comes late.
const HANDSHAKE_TIMEOUT_US: u64 = 5_000_000;

/// The send queue gives back what a burst, such as member lists for many joining nodes, has made it grow beyond this.
/// It covers the path probes to all peers, which recur every 2 s.
const RETAINED_QUEUE_BYTES: usize = 32 << 10;

/// The catch-up bytes that may go to a peer after its latest heartbeat, about 1 ms of its work. A peer sends heartbeats
/// only between turns, so all its leaders together cannot outrun it. See journal/placement/catch-up-flood.md.
const CATCH_UP_CREDIT_BYTES: u32 = 64 << 10;

pub enum HandshakeEvent {
    /// A datagram on the inbound link `link_id` names another boot than the local one.
    Misdirected { link_id: LinkId, sender_address: SocketAddr },
    /// A handshake message about the outbound link `link_id` has arrived.
    Received { link_id: LinkId, bytes: Vec<u8> },
}

pub struct OpenedDatagram<'a> {
    pub sender: Member,
    /// Many datagrams of the link are lost.
    pub is_link_lossy: bool,
    /// Over a third of them are.
    pub has_heavy_loss: bool,
    pub messages: &'a [u8],
}

struct OutboundLink {
    /// The boot that the link is for. It changes only together with `sealer`.
    receiver_boot_id: BootId,
    /// While the receiver is not heard: where the messages after the heartbeat start in `plaintext`.
    unconfirmed_start: Option<usize>,
    unconfirmed_messages: UnconfirmedMessages,
    /// The open datagram; empty between rounds.
    plaintext: Vec<u8>,
    /// The current `Target` of the open datagram.
    target: Option<MemberId>,
    /// The target at the start of each datagram of this round. An unconfirmed one has none: it may reach another boot.
    initial_target: Option<MemberId>,
    last_sent_us: u64,
    is_monitoring: bool,
    catch_up_credit_bytes: u32,
    /// The sender and clock of the latest heartbeat from this address, and when it arrived.
    heard: Option<(MemberId, u32, u64)>,
    /// That heartbeat had an echo, so the peer knows the ends of this link.
    is_echoed: bool,
    /// The boot that was last heard at this address, and its highest heartbeat sequence.
    received_sequence: (BootId, u64),
    /// Many datagrams from this address are lost.
    has_inbound_loss: bool,
    /// The peer's latest heartbeat said the same of this node's datagrams.
    has_outbound_loss: bool,
    loss_padding: LossPadding,
    /// The datagrams that are still to be padded as a path probe, and when the next probe starts.
    probe_datagram_count: u8,
    next_probe_us: u64,
    sealer: PeerSealer,
    has_old_key: bool,
    sealer_created_us: u64,
    /// When `sealer` is replaced, unless the peer echoes a heartbeat before.
    renewal_us: u64,
}

struct InboundLink {
    /// Known once the link has named its ends, if it is for this boot.
    sender: Option<Member>,
    last_received_us: u64,
    loss: LossEstimator,
    /// Datagrams up to this sequence number arrived before the link was last closed.
    sequence_floor: u32,
    opener: PeerOpener,
}

pub struct PeerTransport {
    local: Member,
    pub(crate) condition: Condition,
    utilization: u8,
    pub(crate) has_good_link: bool,
    has_colocated_players: bool,
    datagrams: DatagramQueue,
    key_ring: KeyRing,
    link_ids: LinkIdGenerator,
    closed_links: ClosedLinks,
    outbound: FxHashMap<SocketAddr, Box<OutboundLink>>,
    inbound: FxHashMap<LinkId, Box<InboundLink>>,
    /// The links with an open datagram.
    open_addresses: Vec<SocketAddr>,
    handshake_event: Option<HandshakeEvent>,
    heartbeat_sequence: u64,
    is_rolled_back: bool,
}

impl PeerTransport {
    pub fn new(local: Member, key_ring: KeyRing, random_link_prefix: [u8; 8], has_colocated_players: bool) -> Self {
        Self {
            local,
            condition: Condition::default(),
            utilization: 0,
            has_good_link: false,
            has_colocated_players,
            datagrams: DatagramQueue::default(),
            key_ring,
            link_ids: LinkIdGenerator::new(random_link_prefix),
            closed_links: ClosedLinks::default(),
            outbound: FxHashMap::default(),
            inbound: FxHashMap::default(),
            open_addresses: Vec::new(),
            handshake_event: None,
            heartbeat_sequence: 0,
            is_rolled_back: false,
        }
    }

    #[inline]
    pub fn get_local(&self) -> &Member {
        &self.local
    }

    /// Returns the condition that the local heartbeats advertise.
    pub fn get_condition(&self) -> Condition {
        self.condition
    }

    pub fn has_colocated_players(&self) -> bool {
        self.has_colocated_players
    }

    /// Each outbound link is replaced before its next datagram, if the secret that seals has changed. The inbound links of
    /// a removed secret are closed.
    pub fn set_key_ring(&mut self, now_us: u64, key_ring: KeyRing) {
        self.outbound.values_mut().for_each(|link| link.has_old_key = !link.sealer.has_active_key(&key_ring));
        for (link_id, link) in self.inbound.extract_if(|_, link| !link.opener.has_key_in(&key_ring)) {
            self.closed_links.insert(now_us, link_id, link.opener.get_highest_sequence());
        }
        self.key_ring = key_ring;
    }

    /// Advertises a drain from now on.
    pub fn begin_drain(&mut self) {
        self.condition.is_draining = true;
    }

    /// Advertises `is_unhealthy`, and returns whether that is a change.
    pub fn set_unhealthy(&mut self, is_unhealthy: bool) -> bool {
        std::mem::replace(&mut self.condition.is_unhealthy, is_unhealthy) != is_unhealthy
    }

    /// Sets [`Heartbeat::utilization`] of the local heartbeats.
    pub fn set_utilization(&mut self, utilization: u8) {
        self.utilization = utilization;
    }

    /// Returns the sealed datagrams. The caller sends and clears them.
    #[inline]
    pub fn get_datagrams_mut(&mut self) -> &mut DatagramQueue {
        &mut self.datagrams
    }

    /// Returns the link to `address`, with an open datagram that starts with a heartbeat. A new link is for `boot_id`.
    #[inline]
    fn open_link(
        &mut self,
        now_us: u64,
        address: SocketAddr,
        boot_id: BootId,
    ) -> (&mut OutboundLink, &mut DatagramQueue) {
        let link = self.outbound.entry(address).or_insert_with(|| {
            let sealer = PeerSealer::new(&self.key_ring, self.link_ids.generate_id());
            Box::new(OutboundLink {
                receiver_boot_id: boot_id,
                unconfirmed_start: None,
                unconfirmed_messages: UnconfirmedMessages::default(),
                plaintext: Vec::new(),
                target: None,
                initial_target: None,
                last_sent_us: 0,
                is_monitoring: false,
                catch_up_credit_bytes: CATCH_UP_CREDIT_BYTES,
                heard: None,
                is_echoed: false,
                received_sequence: (BootId::UNKNOWN, 0),
                has_inbound_loss: false,
                has_outbound_loss: false,
                loss_padding: LossPadding::default(),
                probe_datagram_count: 0,
                next_probe_us: now_us + PATH_PROBE_INTERVAL_US,
                sealer,
                has_old_key: false,
                sealer_created_us: now_us,
                renewal_us: now_us + UNECHOED_LINK_LIFETIME_US,
            })
        });
        if link.plaintext.is_empty() {
            if std::mem::take(&mut link.has_old_key) || link.sealer.is_exhausted() || now_us >= link.renewal_us {
                link.sealer = PeerSealer::new(&self.key_ring, self.link_ids.generate_id());
                (link.sealer_created_us, link.renewal_us) = (now_us, now_us + UNECHOED_LINK_LIFETIME_US);
            }
            let recent = link.heard.filter(|(_, _, contact_time_us)| now_us < contact_time_us + ECHO_LIFETIME_US);
            self.heartbeat_sequence += 1;
            let heartbeat = Heartbeat {
                sequence: self.heartbeat_sequence,
                received_sequence: link.get_received_sequence(),
                condition: self.condition,
                utilization: self.utilization,
                is_monitoring: link.is_monitoring,
                reports_loss: link.has_inbound_loss,
                has_good_link: self.has_good_link,
                has_colocated_players: self.has_colocated_players,
                clock_us: now_us as u32,
                echo: recent.map(|(member_id, clock_us, contact_time_us)| Echo {
                    boot_id: member_id.boot_id,
                    clock_us: clock_us.wrapping_add(now_us.saturating_sub(contact_time_us) as u32),
                }),
            };
            if recent.is_none() || !link.is_echoed || now_us < link.sealer_created_us + MIN_CONFIRMED_LINK_AGE_US {
                PeerMessage::LinkEnds { sender: self.local, receiver_boot_id: link.receiver_boot_id }
                    .encode(&mut link.plaintext);
            }
            link.initial_target = recent.map(|(member_id, ..)| member_id);
            link.target = link.initial_target;
            PeerMessage::Heartbeat(heartbeat).encode(&mut link.plaintext);
            link.unconfirmed_start = recent.is_none().then_some(link.plaintext.len());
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
        self.append_messages(now_us, address, target.map_or(BootId::UNKNOWN, |target| target.boot_id), |link| {
            if let Some(target) = target.filter(|target| link.target.replace(*target) != Some(*target)) {
                PeerMessage::Target(target).encode(&mut link.plaintext);
            }
            message.encode(&mut link.plaintext);
        });
    }

    /// Like [`Self::send`], for a message to any node at `address`. `boot_id` is the one that is expected there.
    pub fn send_untargeted(&mut self, now_us: u64, address: SocketAddr, boot_id: BootId, message: PeerMessage) {
        self.append_messages(now_us, address, boot_id, |link| message.encode(&mut link.plaintext));
    }

    #[inline]
    fn append_messages(
        &mut self,
        now_us: u64,
        address: SocketAddr,
        boot_id: BootId,
        append_message: impl Fn(&mut OutboundLink),
    ) {
        let (link, datagrams) = self.open_link(now_us, address, boot_id);
        let old_length = link.plaintext.len();
        append_message(link);
        if link.plaintext.len() > MAX_PEER_MESSAGE_BYTES {
            link.plaintext.truncate(old_length);
            link.seal(address, datagrams);
            append_message(link);
        }
    }

    /// Sends a heartbeat unless a datagram went to `peer` recently, and returns when the next one is due.
    pub fn send_heartbeat(&mut self, now_us: u64, peer: &Member, is_monitoring: bool) -> u64 {
        let address = peer.peer_address;
        if let Some(link) = self.outbound.get_mut(&address) {
            link.is_monitoring = is_monitoring;
            // Heartbeats that are nearly due go along with this one, which saves wake-ups.
            if now_us < link.last_sent_us + HEARTBEAT_INTERVAL_US * 3 / 4 {
                return link.last_sent_us + HEARTBEAT_INTERVAL_US;
            }
        }
        self.open_link(now_us, address, peer.id.boot_id).0.is_monitoring = is_monitoring;
        now_us + HEARTBEAT_INTERVAL_US
    }

    #[inline]
    pub fn poll_handshake_event(&mut self) -> Option<HandshakeEvent> {
        self.handshake_event.take()
    }

    /// Sends `bytes` outside any link, in answer to a datagram on `link_id`.
    pub fn send_handshake(&mut self, address: SocketAddr, link_id: LinkId, bytes: &[u8]) {
        let (own_id, plaintext) = (self.link_ids.generate_id(), [&link_id, bytes].concat());
        self.datagrams
            .push_with(address, |buffer| PeerSealer::seal_handshake(&self.key_ring, own_id, &plaintext, buffer));
    }

    pub fn find_link_address(&self, link_id: LinkId) -> Option<SocketAddr> {
        self.outbound.iter().find(|(_, link)| link.sealer.get_link_id() == link_id).map(|(address, _)| *address)
    }

    /// Replaces the link to `address` by one for `boot_id`, and repeats the messages that this boot has discarded.
    pub fn bind_link(&mut self, now_us: u64, address: SocketAddr, boot_id: BootId) {
        self.flush();
        let Some(link) = self.outbound.get_mut(&address) else { return };
        (link.receiver_boot_id, link.heard, link.renewal_us) = (boot_id, None, now_us);
        let datagrams = link.unconfirmed_messages.take_datagrams();
        self.open_link(now_us, address, boot_id);
        for messages in datagrams {
            self.append_messages(now_us, address, boot_id, |link| {
                link.plaintext.extend_from_slice(&messages);
                link.target = None;
            });
        }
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

    #[inline]
    pub fn has_open_datagram(&self, address: SocketAddr) -> bool {
        self.open_addresses.contains(&address)
    }

    /// Seals every open datagram.
    pub fn flush(&mut self) {
        for address in self.open_addresses.drain(..) {
            self.outbound.get_mut(&address).expect("an open link is not idle").seal(address, &mut self.datagrams);
        }
    }

    /// Decrypts `datagram` in place. Returns its messages, if its link is known to be for this boot.
    #[inline]
    pub fn open<'a>(&mut self, now_us: u64, datagram: &'a mut [u8]) -> Result<Option<OpenedDatagram<'a>>, OpenError> {
        let header = PeerHeader::decode(datagram)?;
        if header.is_handshake() {
            let mut reader = Reader::new(PeerOpener::new(&self.key_ring, &header)?.open(&header, datagram)?);
            let (link_id, bytes) = (reader.read_array()?, reader.read_remaining().to_vec());
            self.handshake_event = Some(HandshakeEvent::Received { link_id, bytes });
            return Ok(None);
        }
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
        link.loss.record_sequence(now_us, header.sequence.into());
        match link.sender.is_none().then(|| PeerMessage::decode(&mut Reader::new(plaintext))).transpose()? {
            Some(PeerMessage::LinkEnds { sender, receiver_boot_id }) => {
                link.sender = (receiver_boot_id == self.local.id.boot_id).then_some(sender);
                let event =
                    HandshakeEvent::Misdirected { link_id: header.link_id, sender_address: sender.peer_address };
                self.handshake_event = link.sender.is_none().then_some(event);
            }
            // A node that was restored from a memory snapshot does not know the links that were opened since.
            Some(PeerMessage::Heartbeat(Heartbeat { echo: Some(echo), received_sequence, .. })) => {
                self.is_rolled_back |=
                    echo.boot_id == self.local.id.boot_id && received_sequence > self.heartbeat_sequence;
            }
            _ => {}
        }
        Ok(link.sender.map(|sender| OpenedDatagram {
            sender,
            is_link_lossy: link.loss.is_lossy(),
            has_heavy_loss: link.loss.has_heavy_loss(),
            messages: plaintext,
        }))
    }

    #[inline]
    pub fn handle_heartbeat(&mut self, now_us: u64, datagram: &OpenedDatagram, heartbeat: &Heartbeat) {
        self.is_rolled_back |= heartbeat.received_sequence > self.heartbeat_sequence;
        if let Some(link) = self.outbound.get_mut(&datagram.sender.peer_address)
            && link.receiver_boot_id == datagram.sender.id.boot_id
        {
            link.unconfirmed_messages = UnconfirmedMessages::default();
            link.catch_up_credit_bytes = CATCH_UP_CREDIT_BYTES;
            link.received_sequence = (link.receiver_boot_id, link.get_received_sequence().max(heartbeat.sequence));
            link.heard = Some((datagram.sender.id, heartbeat.clock_us, now_us));
            link.is_echoed = heartbeat.echo.is_some();
            if link.is_echoed {
                link.renewal_us = now_us + UNECHOED_LINK_LIFETIME_US;
            }
            (link.has_inbound_loss, link.has_outbound_loss) = (datagram.is_link_lossy, heartbeat.reports_loss);
            let round_trip_us =
                heartbeat.echo.map_or(0, |echo| ((now_us as u32).wrapping_sub(echo.clock_us) as i32).max(0));
            let sequences = (heartbeat.received_sequence, self.heartbeat_sequence);
            link.loss_padding.handle_report(now_us, round_trip_us as u64, heartbeat.reports_loss, sequences);
        }
    }

    /// Returns whether a peer has had a heartbeat that this boot does not remember sending. See
    /// journal/recovery/memory-snapshots.md.
    #[inline]
    pub fn is_rolled_back(&self) -> bool {
        self.is_rolled_back
    }

    /// Starts the next path probe now, unless one is recent. Heartbeats that pass while appends do not suggest a size limit.
    pub fn request_path_probe(&mut self, now_us: u64, address: SocketAddr) {
        if let Some(link) = self.outbound.get_mut(&address)
            && !link.loss_padding.is_paused()
            && link.next_probe_us + MIN_PATH_PROBE_INTERVAL_US <= now_us + PATH_PROBE_INTERVAL_US
        {
            link.next_probe_us = now_us;
        }
    }

    /// Returns whether the link with `address` loses many datagrams in either direction.
    #[inline]
    pub fn is_lossy(&self, address: SocketAddr) -> bool {
        self.outbound.get(&address).is_some_and(|link| link.has_inbound_loss || link.has_outbound_loss)
    }

    /// Returns a number of heartbeats that `member` is known to have sent.
    pub fn get_heartbeat_sequence(&self, member: &Member) -> u64 {
        if member.id == self.local.id {
            return self.heartbeat_sequence;
        }
        let received = self.outbound.get(&member.peer_address).map(|link| link.received_sequence);
        received.filter(|(boot_id, _)| *boot_id == member.id.boot_id).map_or(0, |(_, sequence)| sequence)
    }

    pub fn remove_idle_links(&mut self, now_us: u64) {
        self.outbound.retain(|_, link| {
            let timeout_us =
                if link.receiver_boot_id == BootId::UNKNOWN { HANDSHAKE_TIMEOUT_US } else { IDLE_TIMEOUT_US };
            !link.plaintext.is_empty() || now_us < link.last_sent_us + timeout_us
        });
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
    #[inline]
    fn get_received_sequence(&self) -> u64 {
        let (boot_id, sequence) = self.received_sequence;
        if boot_id == self.receiver_boot_id { sequence } else { 0 }
    }

    fn seal(&mut self, address: SocketAddr, datagrams: &mut DatagramQueue) {
        if let Some(start) = &mut self.unconfirmed_start {
            self.unconfirmed_messages.push_datagram(self.last_sent_us, &self.plaintext[std::mem::take(start)..]);
        }
        let is_padded = self.loss_padding.is_active() || self.probe_datagram_count > 0;
        self.probe_datagram_count = self.probe_datagram_count.saturating_sub(1);
        if is_padded && self.plaintext.len() < MAX_PEER_MESSAGE_BYTES {
            PeerMessage::Padding.encode(&mut self.plaintext);
            self.plaintext.resize(MAX_PEER_MESSAGE_BYTES, 0);
        }
        datagrams.push_with(address, |buffer| self.sealer.seal(&self.plaintext, buffer));
        self.plaintext.clear();
        self.target = self.initial_target;
    }
}
