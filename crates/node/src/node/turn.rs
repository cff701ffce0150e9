//! A node's turn: the clients' datagrams go to their rooms, and then each stage runs over the rooms in which it is due.

use std::net::SocketAddr;

use framelog_protocol::{ConnectionId, DatagramQueue, GatewayHeader, OpenError, PacketKind};
use framelog_room::{CONNECTION_SERIAL_BITS, Stage};

use super::Node;

/// While this many datagrams wait for the client socket, about 2 ms of work, rooms are queued instead of adding more.
/// An overloaded node so sends several frames in one datagram, and keeps reading inputs. See journal/overload-cliff.md.
const MAX_QUEUED_CLIENT_DATAGRAM_COUNT: usize = 256;
/// One turn's deliveries may always make up the queue's length divided by this, because replies to hellos and spectators
/// can fill the queue by themselves. A driver sends a larger share in each turn, so the queue stays bounded.
const MIN_DELIVERY_SHARE_DIVISOR: usize = 5;

/// The rooms of a stage whose cache misses overlap.
const PREFETCH_BATCH_COUNT: usize = 16;

impl Node {
    /// Takes in and clears a batch of datagrams, each with its source. Their cache misses overlap, so this is faster
    /// than [`Node::handle_client_datagram`] for each.
    pub fn handle_client_datagrams(&mut self, now_us: u64, datagrams: &mut DatagramQueue) {
        let connection_ids = || datagrams.iter().filter_map(|(_, datagram)| ConnectionId::from_datagram(datagram).ok());
        connection_ids().for_each(|id| self.rooms.prefetch_slot(id.0 >> CONNECTION_SERIAL_BITS, Stage::Sequence));
        for id in connection_ids() {
            self.rooms.get_room(id.0 >> CONNECTION_SERIAL_BITS).inspect(|room| room.prefetch_connection(id));
        }
        for index in 0..datagrams.len() {
            let (source, datagram) = datagrams.get_mut(index).expect("the index is below the length");
            self.handle_client_datagram(now_us, source, datagram);
        }
        datagrams.clear();
    }

    /// Takes in a datagram from the client socket, which it may decrypt in place.
    #[inline]
    pub fn handle_client_datagram(&mut self, now_us: u64, source: SocketAddr, datagram: &mut [u8]) {
        self.begin_call(now_us);
        self.context.client_queue.count_datagram();
        match GatewayHeader::split(datagram) {
            Some((header, datagram)) => self.handle_gateway_datagram(now_us, source, header, datagram),
            None => self.dispatch_client_datagram(now_us, source, datagram),
        }
    }

    #[cold]
    fn handle_gateway_datagram(&mut self, now_us: u64, source: SocketAddr, header: GatewayHeader, datagram: &mut [u8]) {
        self.context.gateway_header = Some(header);
        self.dispatch_client_datagram(now_us, source, datagram);
        self.context.gateway_header = None;
    }

    #[inline]
    fn dispatch_client_datagram(&mut self, now_us: u64, source: SocketAddr, datagram: &mut [u8]) {
        let result = match PacketKind::from_datagram(datagram) {
            Some(PacketKind::Hello) => self.handle_hello(now_us, source, datagram),
            None if self.reachability.handle_probe(datagram) => Ok(()),
            _ => self.handle_upstream(now_us, source, datagram),
        };
        if let Err(error) = result {
            self.reject_client_datagram(source, datagram, error);
        }
    }

    /// Counts a datagram from the client socket whose length is invalid.
    pub(crate) fn discard_client_datagram(&mut self) {
        self.context.client_queue.count_datagram();
        self.context.counters.rejected_client_datagram_total += 1;
    }

    #[inline]
    fn handle_upstream(&mut self, now_us: u64, source: SocketAddr, datagram: &mut [u8]) -> Result<(), OpenError> {
        let connection_id = ConnectionId::from_datagram(datagram)?;
        let index = connection_id.0 >> CONNECTION_SERIAL_BITS;
        let slot = self.rooms.get_slot(index).ok_or(OpenError::UnknownKey)?;
        let host = &mut self.context.get_host(slot.room_id);
        let result = slot.room.handle_upstream(now_us, source, connection_id, datagram, host);
        let stages = slot.room.take_due_stages();
        self.rooms.scheduler.queue_stages(index, stages);
        result.inspect(|()| self.reachability.record_client_message())
    }

    /// Notes whether the read that started at `now_us` left datagrams in the client socket. Call it after each read,
    /// even one that found none: a seat expires only once the socket has been read up to the end of its window.
    pub fn set_client_backlog(&mut self, now_us: u64, has_backlog: bool) {
        self.context.client_queue.finish_read(now_us, has_backlog);
    }

    /// Runs due timers and everything that the handlers have made due.
    pub fn advance(&mut self, now_us: u64) {
        self.advance_with(now_us, |_, run_stage| _ = run_stage());
    }

    /// Like [`Node::advance`]. `wrap_stage` must call the function that runs each stage, which returns its room count.
    pub(crate) fn advance_with(&mut self, now_us: u64, mut wrap_stage: impl FnMut(Stage, &mut dyn FnMut() -> usize)) {
        self.begin_call(now_us);
        let context = &mut self.context;
        if context.transport.is_rolled_back() {
            return;
        } else if !context.wal.is_boot_durable() {
            return self.delete_obsolete_files();
        }
        let stall_us = context.health.add_lateness(now_us.saturating_sub(self.expected_advance_us));
        if stall_us > 0 {
            context.detector.handle_local_stall(now_us, stall_us);
        }
        context.detector.advance(now_us, &mut context.transport);
        self.notify_liveness_changes();
        self.rooms.scheduler.fire_timers(now_us);
        self.run_maintenance();
        let mut delivered_count = 0;
        // Each can make work for the other: a creation adds a room, and a commit answers a request.
        loop {
            for stage in Stage::ALL {
                if self.can_run_stage(stage, delivered_count) {
                    wrap_stage(stage, &mut || self.run_stage(stage, &mut delivered_count));
                }
            }
            self.advance_history();
            let (cluster, mut host) = self.split_cluster();
            cluster.advance(now_us, &mut host);
            if !Stage::ALL.into_iter().any(|stage| self.can_run_stage(stage, delivered_count)) {
                break;
            }
        }
        self.locations.collect(now_us, &mut self.cluster);
        let context = &mut self.context;
        context.detector.advance(now_us, &mut context.transport);
        context.flush_peer_datagrams();
        context.counters.deferred_delivery_total += self.rooms.scheduler.get_queue(Stage::Deliver).len() as u64;
        self.expected_advance_us = self.get_next_deadline_us();
        self.stall_start_us = self.expected_advance_us;
    }

    /// Runs `stage` in the rooms that are queued for it. `delivered_count` accumulates the datagrams that this turn's
    /// deliveries have queued. Returns the number of rooms.
    fn run_stage(&mut self, stage: Stage, delivered_count: &mut usize) -> usize {
        // Each arm gets its own copy of the loop, without the other stages' branches.
        match stage {
            Stage::Timeout => self.run_queued_rooms(Stage::Timeout, delivered_count),
            Stage::Sequence => self.run_queued_rooms(Stage::Sequence, delivered_count),
            Stage::Replicate => self.run_queued_rooms(Stage::Replicate, delivered_count),
            Stage::Deliver => self.run_queued_rooms(Stage::Deliver, delivered_count),
            Stage::Report => self.run_queued_rooms(Stage::Report, delivered_count),
        }
    }

    #[inline(always)]
    fn run_queued_rooms(&mut self, stage: Stage, delivered_count: &mut usize) -> usize {
        let (now_us, mut prefetched_count, mut room_count) = (self.context.now_us, 0, 0);
        while self.can_run_stage(stage, *delivered_count) {
            if prefetched_count == 0 {
                let indices = self.rooms.scheduler.get_queue(stage).iter().copied().take(PREFETCH_BATCH_COUNT);
                prefetched_count = indices.len();
                self.rooms.prefetch_rooms(indices.clone(), stage);
                if stage == Stage::Sequence {
                    self.context.wal.load_short_ids(self.rooms.get_room_ids(indices));
                }
            }
            (prefetched_count, room_count) = (prefetched_count - 1, room_count + 1);
            let index = self.rooms.scheduler.pop_room(stage).expect("the queue is not empty");
            let queued_count = self.context.client_datagrams.len();
            self.rooms.update_room(
                index,
                &mut self.context,
                #[inline(always)]
                |room, host| room.run_stage(now_us, stage, host),
            );
            match stage {
                Stage::Deliver => *delivered_count += self.context.client_datagrams.len() - queued_count,
                Stage::Report => self.report_room_change(index),
                _ => {}
            }
        }
        room_count
    }

    #[inline]
    fn can_run_stage(&self, stage: Stage, delivered_count: usize) -> bool {
        let queued_count = self.context.client_datagrams.len();
        !self.rooms.scheduler.get_queue(stage).is_empty()
            && (stage != Stage::Deliver
                || queued_count < MAX_QUEUED_CLIENT_DATAGRAM_COUNT
                || delivered_count * MIN_DELIVERY_SHARE_DIVISOR < queued_count)
    }
}
