//! A node's turn: the clients' datagrams go to their rooms, and then each stage runs over the rooms in which it is due.

use std::net::SocketAddr;

use framelog_protocol::{ConnectionId, DatagramQueue, GatewayHeader, OpenError, PacketKind};
use framelog_room::{CONNECTION_SERIAL_BITS, Stage};

use super::Node;
use crate::degradation::{Degradation, WindowLoad};
use crate::prefetch_pipeline::iter_rounds;

/// While this many datagrams wait for the client socket, about 2 ms of work, rooms are queued instead of adding more.
/// An overloaded node so sends several frames in one datagram, and keeps reading inputs. See
/// journal/scale/overload-cliff.md.
const MAX_QUEUED_CLIENT_DATAGRAM_COUNT: usize = 256;
/// One turn's deliveries may always make up the queue's length divided by this, because replies to hellos and spectators
/// can fill the queue by themselves. A driver sends a larger share in each turn, so the queue stays bounded.
const MIN_DELIVERY_SHARE_DIVISOR: usize = 5;

/// How many datagrams, and how many rooms of a stage, take longer than a cache miss.
const DATAGRAM_PREFETCH_DISTANCE: usize = 4;
const ROOM_PREFETCH_DISTANCE: usize = 2;

impl Node {
    /// Takes in and clears a batch of datagrams, each with its source. Their cache misses overlap, so this is faster
    /// than [`Node::handle_client_datagram`] for each.
    pub fn handle_client_datagrams(&mut self, now_us: u64, datagrams: &mut DatagramQueue) {
        let mut prefetched_index = None;
        for [room_index, connection_index, work_index] in iter_rounds(datagrams.len(), DATAGRAM_PREFETCH_DISTANCE) {
            let mut read_header = |index: Option<usize>| {
                let (_, datagram) = datagrams.get_mut(index?)?;
                let id = ConnectionId::from_datagram(datagram).ok()?;
                Some((id.0 >> CONNECTION_SERIAL_BITS, id, datagram.len()))
            };
            if let Some((slot_index, ..)) = read_header(room_index)
                && prefetched_index.replace(slot_index) != Some(slot_index)
            {
                self.rooms.prefetch_slot(slot_index, Stage::Sequence);
            }
            if let Some((slot_index, id, byte_count)) = read_header(connection_index) {
                self.rooms.get_room(slot_index).inspect(|room| room.prefetch_connection(id, byte_count));
            }
            if let Some((source, datagram)) = work_index.and_then(|index| datagrams.get_mut(index)) {
                self.handle_client_datagram(now_us, source, datagram);
            }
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
            Some(PacketKind::Ping) => self.handle_ping(source, datagram),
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

    /// Lets deliveries queue `datagram_count` datagrams, if that exceeds their usual limit.
    pub(crate) fn set_delivery_quota(&mut self, datagram_count: usize) {
        self.context.delivery_quota = datagram_count;
    }

    /// Takes in the `load` of the event loop's latest window.
    pub fn record_window(&mut self, load: WindowLoad) {
        self.context.record_window(load);
        let report = self.cluster.get_node_report();
        report.is_stalling = self.context.health.is_overloaded(self.context.now_us);
        self.context.degradation.record_cause(report.measured_load.is_nearly_idle(load.datagrams_per_s));
    }

    pub(crate) fn get_degradation(&self) -> &Degradation {
        &self.context.degradation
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
            context.health.record_stall(now_us, stall_us);
            context.detector.handle_local_stall(now_us, stall_us);
        }
        context.detector.advance(now_us, &mut context.transport);
        self.notify_liveness_changes();
        self.start_queued_liveness_changes();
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
        let (now_us, mut room_count) = (self.context.now_us, 0);
        let queue = self.rooms.scheduler.get_queue(stage);
        queue.iter().take(2 * ROOM_PREFETCH_DISTANCE).for_each(|index| self.rooms.prefetch_slot(*index, stage));
        queue.iter().take(ROOM_PREFETCH_DISTANCE).for_each(|index| self.rooms.prefetch_heap(*index, stage));
        while self.can_run_stage(stage, *delivered_count) {
            let queue = self.rooms.scheduler.get_queue(stage);
            queue.get(2 * ROOM_PREFETCH_DISTANCE).inspect(|index| self.rooms.prefetch_slot(**index, stage));
            queue.get(ROOM_PREFETCH_DISTANCE).inspect(|index| self.rooms.prefetch_heap(**index, stage));
            room_count += 1;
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
                || queued_count < MAX_QUEUED_CLIENT_DATAGRAM_COUNT.max(self.context.delivery_quota)
                || delivered_count * MIN_DELIVERY_SHARE_DIVISOR < queued_count)
    }
}
