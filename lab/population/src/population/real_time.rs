//! Running a population on real time, one room after another.
//!
//! A room's state is cold whenever it is needed, so each room has a clock of its own and handles the events of about a
//! frame at once. The emulated links hide that. A datagram that is read now reaches its client a downlink's delay later,
//! so the room may run that far ahead of real time. A client's datagram is due at the server an uplink's delay after its
//! tick, so the room may fall that far behind. Servers and the record see the same times as if every event had run when
//! it was due. See journal/performance/light-players.md.

use std::net::SocketAddr;

use framelog_cluster::ApiResponse;
use framelog_protocol::prefetch;
use framelog_record::ShardRecord;
use framelog_scenario::Direction;

use super::Population;
use super::room_schedule::RoomSchedule;
use crate::client::{PREFETCH_DEPTH_COUNT, Work};
use crate::network::Timer;
use crate::timer_wheel::TimerWheel;
use crate::{PopulationIo, SocketId};

/// A room runs this long before its first datagram could be due, which absorbs that much of the driver's lateness.
const RUN_MARGIN_US: u64 = 3_000;
/// A room is ahead of real time, or behind it as planned, by at most this much. Its API requests are sent when it runs.
const MAX_CLOCK_OFFSET_US: u64 = 20_000;
/// Ticks merge when a room is later than this, which sheds the load of a saturated driver.
const MAX_LATENESS_US: u64 = 10_000;
/// The state of this many rooms is prefetched at once.
const PREFETCH_ROOM_COUNT: usize = 2;

/// How far a room's clock may be from real time.
#[derive(Clone, Copy, Default)]
struct ClockLimits {
    ahead_us: u64,
    behind_us: u64,
}

/// In each turn, call `queue_datagram` and `handle_api_response`, then `run_due_rooms` and `send_due_datagrams`. The
/// times passed in must not decrease.
pub struct RealTimePopulation {
    population: Population,
    /// Indexed like the population's rooms.
    schedules: Vec<RoomSchedule>,
    /// Room indices.
    runs: TimerWheel<u32>,
    /// The indices of the packets on uplinks.
    departures: TimerWheel<u32>,
    /// Buffers that are reused between calls.
    due_departures: Vec<(u64, u32)>,
    due_room_indices: Vec<u32>,
    due_client_indices: Vec<u32>,
}

impl RealTimePopulation {
    /// `population` must not have been advanced.
    pub fn new(mut population: Population) -> Self {
        population.context.network.diverted_timers = Some(Vec::new());
        Self {
            population,
            schedules: Vec::new(),
            runs: TimerWheel::new(),
            departures: TimerWheel::new(),
            due_departures: Vec::new(),
            due_room_indices: Vec::new(),
            due_client_indices: Vec::new(),
        }
    }

    pub fn get_population(&self) -> &Population {
        &self.population
    }

    pub fn get_next_deadline_us(&self) -> u64 {
        let own_us = self.runs.get_next_deadline_us().min(self.departures.get_next_deadline_us());
        own_us.min(self.population.get_next_deadline_us())
    }

    /// See [`Population::is_finished`].
    pub fn is_finished(&self) -> bool {
        self.population.is_finished()
    }

    /// See [`Population::finish`].
    pub fn finish(self, real_us: u64) -> std::io::Result<ShardRecord> {
        let end_us = self.schedules.iter().map(|schedule| schedule.now_us).fold(real_us, u64::max);
        self.population.finish(end_us)
    }

    /// Prepares for [`Self::queue_datagram`] on each of `socket_ids`.
    pub fn prefetch_sockets(&self, socket_ids: &[SocketId]) {
        let room_indices = socket_ids.iter().filter_map(|id| self.population.context.network.find_room_index(*id));
        room_indices.for_each(|room_index| prefetch(&self.schedules[room_index as usize]));
    }

    /// Holds a datagram that was read at `real_us`, until its room runs.
    #[inline]
    pub fn queue_datagram(&mut self, real_us: u64, socket_id: SocketId, source: SocketAddr, payload: &[u8]) {
        if let Some(room_index) = self.population.context.network.find_room_index(socket_id) {
            let schedule = &mut self.schedules[room_index as usize];
            schedule.arrivals.push(real_us, socket_id, source, payload);
            let run_us = real_us + schedule.max_arrival_wait_us;
            self.schedule_run(room_index, run_us);
        }
    }

    /// `None` is a transport failure.
    pub fn handle_api_response(
        &mut self,
        real_us: u64,
        request_id: u64,
        response: Option<ApiResponse>,
        io: &mut impl PopulationIo,
    ) {
        let Some(&room_index) = self.population.request_room_indices.get(&request_id) else { return };
        self.run_room(room_index, real_us, io);
        let schedule = &mut self.schedules[room_index as usize];
        schedule.now_us = schedule.now_us.max(real_us);
        self.population.handle_api_response(schedule.now_us, request_id, response);
        self.distribute_timers(room_index);
        self.schedule_next_run(room_index);
    }

    /// Passes the datagrams that have crossed their uplinks to `io`, and records how late they are.
    pub fn send_due_datagrams(&mut self, real_us: u64, io: &mut impl PopulationIo) {
        let (population, departures) = (&mut self.population, &mut self.due_departures);
        departures.extend(std::iter::from_fn(|| self.departures.pop_due(real_us)));
        departures.iter().for_each(|(_, index)| population.context.network.prefetch_packet(*index));
        departures.iter().for_each(|(_, index)| population.context.network.prefetch_payload_and_socket(*index));
        population.now_us = real_us;
        for (due_us, packet_index) in departures.drain(..) {
            population.context.recorder.record_tick_lateness(real_us, real_us - due_us);
            population.handle_timer(due_us, Timer::Packet { packet_index }, io);
        }
    }

    /// Opens the rooms that are due, and runs about `max_room_count` rooms. Returns whether more may be due.
    pub fn run_due_rooms(&mut self, real_us: u64, max_room_count: usize, io: &mut impl PopulationIo) -> bool {
        while let Some((due_us, timer)) = self.population.context.network.timers.pop_due(real_us) {
            let room_index = self.population.rooms.vacant_key();
            if room_index == self.schedules.len() {
                self.schedules.push(RoomSchedule::new());
            }
            self.population.now_us = due_us.max(real_us.saturating_sub(MAX_LATENESS_US));
            self.population.handle_timer(due_us, timer, io);
            self.distribute_timers(room_index as u32);
            self.schedule_next_run(room_index as u32);
        }
        let has_backlog = (0..max_room_count.div_ceil(PREFETCH_ROOM_COUNT)).all(|_| {
            self.take_due_rooms(real_us);
            self.prefetch_due_rooms(real_us);
            for position in 0..self.due_room_indices.len() {
                self.run_room(self.due_room_indices[position], real_us, io);
            }
            self.due_room_indices.len() == PREFETCH_ROOM_COUNT
        });
        self.population.now_us = real_us;
        has_backlog
    }

    fn take_due_rooms(&mut self, real_us: u64) {
        self.due_room_indices.clear();
        while self.due_room_indices.len() < PREFETCH_ROOM_COUNT
            && let Some((run_us, room_index)) = self.runs.pop_due(real_us)
        {
            let schedule = &mut self.schedules[room_index as usize];
            if schedule.run_us == run_us {
                schedule.run_us = u64::MAX;
                schedule.prefetch();
                self.population.rooms.get(room_index as usize).inspect(|room| {
                    prefetch(&room.min_delays);
                    prefetch(&room.handle);
                });
                self.due_room_indices.push(room_index);
            }
        }
    }

    fn prefetch_due_rooms(&mut self, real_us: u64) {
        let Population { clients, context, rooms, .. } = &self.population;
        self.due_client_indices.clear();
        for room_index in &self.due_room_indices {
            for (due_us, timer) in self.schedules[*room_index as usize].iter_timers() {
                match timer {
                    _ if due_us > real_us + MAX_CLOCK_OFFSET_US => {}
                    Timer::Client { client_index } => self.due_client_indices.push(client_index),
                    Timer::Packet { packet_index } => context.network.prefetch_packet(packet_index),
                    Timer::Room { .. } | Timer::Arrival => {}
                }
            }
        }
        self.due_client_indices.retain(|index| clients.contains(*index as usize));
        for depth in 0..PREFETCH_DEPTH_COUNT {
            for index in &self.due_client_indices {
                clients[*index as usize].prefetch(Work::All, depth, context);
            }
            for room in self.due_room_indices.iter().filter_map(|index| rooms.get(*index as usize)) {
                depth.checked_sub(1).inspect(|depth| context.recorder.prefetch_room(room.handle, *depth));
            }
        }
    }

    #[inline]
    fn get_clock_limits(&self, room_index: u32) -> ClockLimits {
        self.population.rooms.get(room_index as usize).map_or_else(ClockLimits::default, |room| ClockLimits {
            ahead_us: room.min_delays.get_delay_us(Direction::Downlink).min(MAX_CLOCK_OFFSET_US),
            behind_us: room.min_delays.get_delay_us(Direction::Uplink).min(MAX_CLOCK_OFFSET_US),
        })
    }

    /// Handles the room's queued datagrams, and its timers as far as no later datagram can precede them.
    fn run_room(&mut self, room_index: u32, real_us: u64, io: &mut impl PopulationIo) {
        let mut arrivals = std::mem::take(&mut self.schedules[room_index as usize].arrivals);
        for (arrival, payload) in arrivals.iter() {
            self.run_timers(room_index, real_us, arrival.time_us, io);
            self.population.handle_datagram(arrival.time_us, arrival.socket_id, arrival.source, payload);
            self.distribute_timers(room_index);
        }
        arrivals.clear();
        self.schedules[room_index as usize].arrivals = arrivals;
        self.run_timers(room_index, real_us, u64::MAX, io);
        if !self.population.rooms.contains(room_index as usize) {
            self.reset_schedule(room_index, io);
        }
        self.schedule_next_run(room_index);
    }

    /// Handles the timers that are due before `end_us`, within the room's limit.
    #[inline]
    fn run_timers(&mut self, room_index: u32, real_us: u64, end_us: u64, io: &mut impl PopulationIo) {
        while let limits = self.get_clock_limits(room_index)
            && let schedule = &mut self.schedules[room_index as usize]
            && let Some((due_us, timer)) = schedule.pop_timer(end_us.min(real_us + limits.ahead_us.max(1)))
        {
            let lateness_us = real_us.saturating_sub(due_us + limits.behind_us);
            schedule.now_us = schedule.now_us.max(due_us + lateness_us.saturating_sub(MAX_LATENESS_US));
            self.population.now_us = schedule.now_us;
            if let Timer::Client { client_index } = timer {
                // A client of another room may have taken the index of a stale timer.
                let client = self.population.clients.get(client_index as usize);
                if client.is_none_or(|client| client.identity.room_index != room_index || client.wake_us != due_us) {
                    continue;
                }
                // The datagrams of this tick do not show the time that it skips.
                if lateness_us > MAX_LATENESS_US {
                    self.population.context.recorder.record_tick_lateness(real_us, lateness_us);
                }
            }
            self.population.handle_timer(due_us, timer, io);
            self.distribute_timers(room_index);
        }
    }

    /// Frees the downlink packets of a closed room, so that its sockets close and another room can take its index.
    #[cold]
    fn reset_schedule(&mut self, room_index: u32, io: &mut impl PopulationIo) {
        let schedule = std::mem::replace(&mut self.schedules[room_index as usize], RoomSchedule::new());
        for (due_us, timer) in schedule.iter_timers() {
            if let Timer::Packet { packet_index } = timer {
                self.population.context.network.complete_packet(due_us, packet_index, io);
            }
        }
    }

    /// Takes the timers that an event of the room has set.
    #[inline]
    fn distribute_timers(&mut self, room_index: u32) {
        let network = &mut self.population.context.network;
        for &(due_us, timer) in network.diverted_timers.iter().flatten() {
            match timer {
                Timer::Packet { packet_index } if network.get_direction(packet_index) == Direction::Uplink => {
                    self.departures.insert(due_us, packet_index)
                }
                _ => self.schedules[room_index as usize].insert_timer(due_us, timer),
            }
        }
        network.diverted_timers.iter_mut().for_each(Vec::clear);
    }

    fn schedule_next_run(&mut self, room_index: u32) {
        let limits = self.get_clock_limits(room_index);
        let (schedule, wait_us) =
            (&mut self.schedules[room_index as usize], limits.behind_us.saturating_sub(RUN_MARGIN_US));
        schedule.max_arrival_wait_us = limits.ahead_us + wait_us;
        let run_us = schedule.get_next_deadline_us().saturating_add(wait_us);
        self.schedule_run(room_index, run_us);
    }

    #[inline]
    fn schedule_run(&mut self, room_index: u32, run_us: u64) {
        let schedule = &mut self.schedules[room_index as usize];
        if run_us < schedule.run_us {
            schedule.run_us = run_us;
            self.runs.insert(run_us, room_index);
        }
    }
}
