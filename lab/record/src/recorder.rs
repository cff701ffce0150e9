//! The entry point for a load generator shard: checks each event at once, and optionally writes it to disk.

use std::io;
use std::path::Path;

use framelog_scenario::{Rooms, Scenario};
use serde::{Deserialize, Serialize};
use slab::Slab;

use crate::event_file::EventWriter;
use crate::series::Interval;
use crate::stream::{RoomChecker, StreamContext};
use crate::summary::RoomSummary;
use crate::{BackendEvent, ClientEvent, ClientInfo, CreationReply, RoomInfo, ShardRecord};

/// Shorter times in which the load generator did not run are not kept.
const MIN_HARNESS_STALL_US: u64 = 50_000;
/// A tick of the load generator that is this late can freeze a 60 Hz game by itself.
const MIN_HARNESS_DELAY_US: u64 = 12_000;

/// An open room of a [`Recorder`]. It is invalid after `close_room`, and may then be reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RoomHandle(pub(crate) u32);

/// A client of an open room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClientHandle {
    pub(crate) room: RoomHandle,
    /// Counts the room's clients from 0 in the order of their addition.
    pub(crate) index: u32,
}

/// One call on a [`Recorder`], as an event file stores it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Entry<'a> {
    OpenRoom(RoomInfo),
    CreationReply(RoomHandle, CreationReply),
    EndRequest(RoomHandle),
    AddClient(RoomHandle, ClientInfo),
    Client(ClientHandle, #[serde(borrow)] ClientEvent<'a>),
    CloseRoom(RoomHandle),
    TickLateness(u64),
    Finish,
    Backend(RoomHandle, #[serde(borrow)] BackendEvent<'a>),
}

/// Records and checks the rooms of one shard. A room and all its clients belong to one recorder.
pub struct Recorder {
    context: StreamContext,
    room_options: Rooms,
    open_rooms: Slab<RoomChecker>,
    closed_rooms: Vec<RoomSummary>,
    writer: Option<EventWriter>,
    last_tick_us: u64,
    harness_stalls: Vec<Interval>,
    harness_delays: Vec<Interval>,
}

impl Recorder {
    /// Returns a recorder that uses neither files nor threads.
    pub fn new(scenario: &Scenario) -> Self {
        let context = StreamContext {
            measured_time: Interval::new(scenario.get_warmup_end_us(), scenario.get_measurement_end_us()),
            prediction_window_frames: scenario.client.prediction_window_frames,
            input_delay_frames: scenario.client.input_delay_frames,
            totals: Default::default(),
            profiles: Vec::new(),
        };
        Self {
            context,
            room_options: scenario.rooms.clone(),
            open_rooms: Slab::new(),
            closed_rooms: Vec::new(),
            writer: None,
            last_tick_us: 0,
            harness_stalls: Vec::new(),
            harness_delays: Vec::new(),
        }
    }

    /// Also writes every event to a new file in `directory`, which is created if necessary.
    pub fn with_directory(self, directory: &Path, shard_index: usize) -> io::Result<Self> {
        Ok(Self { writer: Some(EventWriter::create(directory, shard_index)?), ..self })
    }

    #[inline]
    fn write_entry<'a>(&mut self, now_us: u64, build_entry: impl FnOnce() -> Entry<'a>) {
        if let Some(writer) = &mut self.writer {
            writer.write_entry(now_us, &build_entry());
        }
    }

    /// Records the first request to create a room.
    pub fn open_room(&mut self, now_us: u64, info: RoomInfo) -> RoomHandle {
        self.write_entry(now_us, || Entry::OpenRoom(info.clone()));
        let is_light = self.room_options.is_light(&info.arrival);
        RoomHandle(self.open_rooms.insert(RoomChecker::new(now_us, info, is_light)) as u32)
    }

    /// Records each reply to the creation request and to its repetitions.
    pub fn record_creation_reply(&mut self, now_us: u64, room: RoomHandle, reply: CreationReply) {
        self.write_entry(now_us, || Entry::CreationReply(room, reply));
        self.open_rooms[room.0 as usize].handle_creation_reply(now_us, reply);
    }

    /// Records a request to end the match before its frame limit.
    pub fn record_end_request(&mut self, now_us: u64, room: RoomHandle) {
        self.write_entry(now_us, || Entry::EndRequest(room));
        self.open_rooms[room.0 as usize].handle_end_request(now_us);
    }

    pub fn record_backend_event(&mut self, now_us: u64, room: RoomHandle, event: BackendEvent) {
        self.write_entry(now_us, || Entry::Backend(room, event));
        self.open_rooms[room.0 as usize].handle_backend_event(&mut self.context, now_us, event);
    }

    /// Records a client's first attempt to join.
    pub fn add_client(&mut self, now_us: u64, room: RoomHandle, info: ClientInfo) -> ClientHandle {
        self.write_entry(now_us, || Entry::AddClient(room, info.clone()));
        ClientHandle {
            room,
            index: self.open_rooms[room.0 as usize].add_client(&mut self.context, now_us, info) as u32,
        }
    }

    /// Records and checks one event. The events of a room must be recorded in the order in which they happened.
    #[inline(always)] // Each caller passes one kind of event, so the dispatch on it disappears.
    pub fn record(&mut self, now_us: u64, client: ClientHandle, event: ClientEvent) {
        self.write_entry(now_us, || Entry::Client(client, event));
        self.open_rooms[client.room.0 as usize].handle_event(&mut self.context, now_us, client.index as usize, event);
    }

    /// Prefetches what the next events of `client` use, at `depth` pointers from its room. Call it with 0, 1 and 2, and
    /// do other work in between, because each call reads what the previous one requested.
    #[inline]
    pub fn prefetch(&self, client: ClientHandle, depth: usize, expects_frame: bool) {
        let room = &self.open_rooms[client.room.0 as usize];
        room.prefetch(client.index as usize, depth);
        if expects_frame {
            room.prefetch_for_frame(depth);
        }
    }

    /// Like [`Self::prefetch`], for all events of all clients of `room`.
    #[inline]
    pub fn prefetch_room(&self, room: RoomHandle, depth: usize) {
        self.open_rooms[room.0 as usize].prefetch_all(depth);
    }

    /// Frees a room's history. Call it when none of its clients will record another event.
    pub fn close_room(&mut self, now_us: u64, room: RoomHandle) {
        self.write_entry(now_us, || Entry::CloseRoom(room));
        self.closed_rooms.push(self.open_rooms.remove(room.0 as usize).finish(&mut self.context, now_us));
    }

    /// Records how late one of the load generator's own ticks ran.
    #[inline]
    pub fn record_tick_lateness(&mut self, now_us: u64, lateness_us: u64) {
        self.write_entry(now_us, || Entry::TickLateness(lateness_us));
        // A load generator that is late but running still reads its sockets, and excuses nothing.
        let previous_tick_us = std::mem::replace(&mut self.last_tick_us, now_us);
        let stall = Interval::new(previous_tick_us.max(now_us.saturating_sub(lateness_us)), now_us);
        if stall.get_duration_us() >= MIN_HARNESS_STALL_US {
            self.harness_stalls.push(stall);
        }
        if lateness_us >= MIN_HARNESS_DELAY_US {
            // Merged delays would turn a small, constant lateness into one long delay.
            let delay = Interval::new(now_us.saturating_sub(lateness_us), now_us);
            match self.harness_delays.last_mut() {
                Some(last) if last.end_us / MIN_HARNESS_DELAY_US == now_us / MIN_HARNESS_DELAY_US => {
                    *last = std::cmp::max_by_key(*last, delay, |delay| delay.get_duration_us());
                }
                _ => self.harness_delays.push(delay),
            }
        }
        if self.context.measured_time.contains(now_us) {
            self.context.totals.tick_lateness_us.record(lateness_us);
        }
    }

    /// Returns the number of distinct frames confirmed so far in the measured time.
    pub fn get_confirmed_frame_count(&self) -> u64 {
        self.context.totals.confirmed_frame_count
    }

    /// Returns the number of violations found so far. Those that need the fault timeline are found only at the end.
    pub fn get_violation_count(&self) -> u64 {
        self.context.totals.violations.lists.values().map(|list| list.count).sum()
    }

    pub(crate) fn find_room(&self, room: RoomHandle) -> Option<&RoomChecker> {
        self.open_rooms.get(room.0 as usize)
    }

    /// Closes the remaining rooms. Fails only if the event file could not be written.
    pub fn finish(mut self, now_us: u64) -> io::Result<ShardRecord> {
        self.write_entry(now_us, || Entry::Finish);
        self.writer.map(EventWriter::finish).transpose()?;
        self.closed_rooms.extend(self.open_rooms.drain().map(|room| room.finish(&mut self.context, now_us)));
        Ok(ShardRecord {
            rooms: self.closed_rooms,
            totals: self.context.totals,
            profiles: self.context.profiles,
            harness_stalls: self.harness_stalls,
            harness_delays: self.harness_delays,
        })
    }
}
