//! Where a connection's datagrams go, and how many bytes may go there. See `journal/netcode/validated-paths.md`.
//!
//! Until a client proves that it receives at an address, that address gets no more bytes than it sent, so a forged
//! source cannot turn a server into an amplifier. Every validated address that still sends gets the whole stream.
//!
//! A new address is usually a NAT rebind, so the stream moves there at once, within that credit. It returns to the
//! validated address if that is still active, or if the challenge stays unanswered. The new address then gets only probes.

use std::net::SocketAddr;

use arrayvec::ArrayVec;

const MAX_PATH_COUNT: usize = 4;
/// A path is active while its latest datagram is at most this much older than the connection's latest.
pub(super) const ACTIVITY_TIMEOUT_US: u64 = 500_000;
/// A path is forgotten after this much silence, which exceeds the interval of keepalives.
const IDLE_TIMEOUT_US: u64 = 5_000_000;
/// An unvalidated address keeps the stream from a validated one for at most this long.
const CHALLENGE_TIMEOUT_US: u64 = 300_000;
/// After a validated path has delivered a duplicate, a new address counts as a further path for this long, not as a rebind.
const MULTIPATH_DURATION_US: u64 = 1_000_000;
/// A duplicate is probed only from an address that has been sending for this long, so a burst of replays gets no answer.
const MIN_DUPLICATE_DURATION_US: u64 = 10_000;
/// A probe that is lost looks like a lost datagram of the stream, so the interval doubles between these.
const MIN_PROBE_INTERVAL_US: u64 = 50_000;
const MAX_PROBE_INTERVAL_US: u64 = 1_000_000;

/// How a datagram's sequence number compares with those that the connection has received on any path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ArrivalOrder {
    Newest,
    Reordered,
    Duplicate,
}

/// An authentic upstream datagram.
#[derive(Clone, Copy, Debug)]
pub(super) struct Arrival {
    pub now_us: u64,
    pub source: SocketAddr,
    pub byte_count: usize,
    pub sequence: u32,
    pub order: ArrivalOrder,
    pub path_response: Option<u32>,
    /// The client reports that it gets no stream.
    pub is_interrupted: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct Validation {
    challenge: u32,
    credit_bytes: usize,
    /// The arrival time and the sequence number of the path's first datagram.
    first_us: u64,
    first_sequence: u32,
    /// When the stream has to return to a validated path. It is set once, so a path that has failed gets it no more.
    deadline_us: Option<u64>,
    probed_us: u64,
}

#[derive(Clone, Copy, Debug)]
struct Path {
    address: SocketAddr,
    received_us: u64,
    /// The highest sequence number from this address. Only a higher one counts, so a repeated replay changes nothing.
    sequence: u32,
    /// Present while `address` is not validated.
    validation: Option<Validation>,
}

impl Path {
    fn is_validated(&self) -> bool {
        self.validation.is_none()
    }

    fn is_active(&self, latest_us: u64) -> bool {
        latest_us <= self.received_us + ACTIVITY_TIMEOUT_US
    }

    fn take_credit(&mut self, byte_count: usize) -> bool {
        let Some(validation) = &mut self.validation else { return true };
        let remaining_bytes = validation.credit_bytes.checked_sub(byte_count);
        remaining_bytes.map(|remaining_bytes| validation.credit_bytes = remaining_bytes).is_some()
    }
}

#[derive(Debug, Default)]
struct PathTable {
    /// The first is the main path, whose credit limits the stream.
    paths: ArrayVec<Path, MAX_PATH_COUNT>,
    latest_us: u64,
    multipath_end_us: u64,
    probed_us: u64,
    probe_interval_us: u64,
    due_probe_address: Option<SocketAddr>,
}

impl PathTable {
    fn new(main_path: Path) -> Box<Self> {
        Box::new(Self { paths: ArrayVec::from_iter([main_path]), ..Self::default() })
    }

    fn find_index(&self, address: SocketAddr) -> Option<usize> {
        self.paths.iter().position(|path| path.address == address)
    }

    fn find_validated_index(&self) -> Option<usize> {
        let indices = (0..self.paths.len()).filter(|&index| self.paths[index].is_validated());
        indices.max_by_key(|&index| self.paths[index].received_us)
    }

    /// Adds an unvalidated path and returns its index, unless the table is full of active validated ones.
    fn insert_path(&mut self, arrival: &Arrival, challenge: u32) -> Option<usize> {
        if self.paths.is_full() {
            let kept_index = self.find_validated_index();
            let is_evictable = |path: &Path| !path.is_validated() || !path.is_active(arrival.now_us);
            let indices =
                (1..MAX_PATH_COUNT).filter(|&index| Some(index) != kept_index && is_evictable(&self.paths[index]));
            self.paths.remove(indices.min_by_key(|&index| self.paths[index].received_us)?);
        }
        let (first_us, first_sequence) = (arrival.now_us, arrival.sequence);
        let validation = Some(Validation { challenge, first_us, first_sequence, ..Validation::default() });
        self.paths.push(Path { address: arrival.source, received_us: arrival.now_us, sequence: 0, validation });
        Some(self.paths.len() - 1)
    }

    /// Returns whether the stream now goes to an address that has not had all of it.
    fn handle_arrival(&mut self, arrival: &Arrival, draw_challenge: impl FnOnce() -> u32) -> bool {
        let index = match self.find_index(arrival.source) {
            None if arrival.order != ArrivalOrder::Reordered => self.insert_path(arrival, draw_challenge()),
            index => index.filter(|&index| arrival.sequence > self.paths[index].sequence),
        };
        let Some(index) = index else { return false };
        let (main_validation, path) = (self.paths[0].validation, &mut self.paths[index]);
        let was_active = path.is_active(std::mem::replace(&mut self.latest_us, arrival.now_us));
        (path.received_us, path.sequence) = (arrival.now_us, arrival.sequence);
        let has_moved = match &mut path.validation {
            Some(validation) if arrival.path_response == Some(validation.challenge) => {
                let first_sequence = validation.first_sequence;
                (path.validation, self.probe_interval_us) = (None, 0);
                self.paths.swap(0, index);
                self.paths.retain(|path| path.sequence >= first_sequence);
                true
            }
            Some(validation) => {
                validation.credit_bytes += arrival.byte_count;
                self.handle_unvalidated_arrival(index, arrival)
            }
            None => {
                if arrival.order == ArrivalOrder::Duplicate {
                    self.multipath_end_us = arrival.now_us + MULTIPATH_DURATION_US;
                }
                // A datagram that was sent before the main path's first one does not disprove a rebind.
                let is_main = main_validation
                    .map_or(arrival.order == ArrivalOrder::Newest, |main| arrival.sequence >= main.first_sequence);
                if is_main {
                    self.paths.swap(0, index);
                }
                is_main && index != 0 && (main_validation.is_some() || !was_active)
            }
        };
        let kept_addresses = [Some(0), self.find_validated_index()].map(|index| Some(self.paths[index?].address));
        self.paths.retain(|path| {
            arrival.now_us < path.received_us + IDLE_TIMEOUT_US || kept_addresses.contains(&Some(path.address))
        });
        has_moved
    }

    /// Moves the stream to or from the unvalidated path at `index`, and returns whether it did. Or schedules a probe.
    fn handle_unvalidated_arrival(&mut self, index: usize, arrival: &Arrival) -> bool {
        let (now_us, validated_index) = (arrival.now_us, self.find_validated_index());
        let Some(validation) = &mut self.paths[index].validation else { return false };
        let is_rebind = arrival.order == ArrivalOrder::Newest
            && validation.deadline_us.is_none()
            && now_us >= self.multipath_end_us;
        let main_index = if index == 0 {
            validated_index.filter(|_| validation.deadline_us.is_some_and(|deadline_us| now_us >= deadline_us))
        } else if is_rebind {
            validation.deadline_us = Some(now_us + CHALLENGE_TIMEOUT_US);
            Some(index)
        } else {
            if arrival.order != ArrivalOrder::Duplicate || now_us >= validation.first_us + MIN_DUPLICATE_DURATION_US {
                self.schedule_probe(index, arrival);
            }
            None
        };
        main_index.inspect(|&main_index| self.paths.swap(0, main_index)).is_some()
    }

    /// The unvalidated paths share one rate of probes, and take turns.
    fn schedule_probe(&mut self, index: usize, arrival: &Arrival) {
        let interval_us = if arrival.is_interrupted { MIN_PROBE_INTERVAL_US } else { self.probe_interval_us };
        let find_probed_us = |path: &Path| path.validation.map(|validation| validation.probed_us);
        let active_paths = self.paths[1..].iter().filter(|path| path.is_active(arrival.now_us));
        if arrival.now_us >= self.probed_us + interval_us
            && find_probed_us(&self.paths[index]) == active_paths.filter_map(find_probed_us).min()
        {
            self.due_probe_address = Some(arrival.source);
        }
    }
}

/// The addresses of one connection's client.
#[derive(Debug)]
pub(super) struct Paths {
    main_address: SocketAddr,
    /// Absent while `main_address` is validated and the only one.
    table: Option<Box<PathTable>>,
}

impl Paths {
    /// Returns the path to the source of a hello. An authentic message on the connection proves that the welcome
    /// arrived there, and nothing is sent before one.
    pub fn new(address: SocketAddr) -> Self {
        Self { main_address: address, table: None }
    }

    #[inline]
    pub fn get_main_address(&self) -> SocketAddr {
        self.main_address
    }

    /// Notes that the welcome also goes to `destination`. If that is another address, a message proves neither.
    pub fn handle_welcome(&mut self, destination: SocketAddr, draw_challenge: impl FnOnce() -> u32) {
        if destination != self.main_address {
            self.start_validation(draw_challenge());
        }
    }

    pub fn start_validation(&mut self, challenge: u32) {
        let validation = Some(Validation { challenge, ..Validation::default() });
        self.table = Some(PathTable::new(Path { address: self.main_address, received_us: 0, sequence: 0, validation }));
    }

    /// Returns whether a datagram from `source` can change nothing, so that a duplicate need not be opened.
    #[inline]
    pub fn is_only_address(&self, source: SocketAddr) -> bool {
        source == self.main_address && self.table.is_none()
    }

    pub fn is_validated(&self, address: SocketAddr) -> bool {
        self.table.as_ref().map_or(address == self.main_address, |table| {
            table.find_index(address).is_some_and(|index| table.paths[index].is_validated())
        })
    }

    /// Returns whether the stream now goes to an address that has not had all of it.
    pub fn handle_arrival(&mut self, arrival: &Arrival, draw_challenge: impl FnOnce() -> u32) -> bool {
        let table = self.table.get_or_insert_with(|| {
            let sequence = if arrival.order == ArrivalOrder::Duplicate { arrival.sequence } else { 0 };
            PathTable::new(Path { address: self.main_address, received_us: arrival.now_us, sequence, validation: None })
        });
        let has_moved = table.handle_arrival(arrival, draw_challenge);
        self.main_address = table.paths[0].address;
        self.table.take_if(|table| matches!(table.paths[..], [path] if path.is_validated()));
        has_moved
    }

    #[inline]
    fn find_main_validation(&self) -> Option<&Validation> {
        self.table.as_ref()?.paths[0].validation.as_ref()
    }

    /// Returns the challenge of the main path.
    #[inline]
    pub fn get_challenge(&self) -> Option<u32> {
        self.find_main_validation().map(|validation| validation.challenge)
    }

    #[inline]
    pub fn get_credit_bytes(&self) -> usize {
        self.find_main_validation().map_or(usize::MAX, |validation| validation.credit_bytes)
    }

    /// Returns whether a datagram of `byte_count` bytes may be sent to `address`, and counts it if so.
    #[inline]
    pub fn take_credit(&mut self, address: SocketAddr, byte_count: usize) -> bool {
        self.table.as_mut().is_none_or(|table| {
            table.find_index(address).is_some_and(|index| table.paths[index].take_credit(byte_count))
        })
    }

    /// Returns the addresses that get a copy of each datagram to the main path. A challenge is never copied.
    #[inline]
    pub fn iter_copy_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.table.iter().filter(|table| table.paths[0].is_validated()).flat_map(|table| {
            let paths = table.paths[1..].iter().filter(|path| path.is_validated() && path.is_active(table.latest_us));
            paths.map(|path| path.address)
        })
    }

    #[inline]
    pub fn has_due_probe(&self) -> bool {
        self.table.as_ref().is_some_and(|table| table.due_probe_address.is_some())
    }

    /// Returns the address and the challenge of the probe that is due.
    pub fn take_due_probe(&mut self, now_us: u64) -> Option<(SocketAddr, u32)> {
        let table = self.table.as_mut()?;
        let address = table.due_probe_address.take()?;
        let index = table.find_index(address)?;
        let validation = table.paths[index].validation.as_mut()?;
        (validation.probed_us, table.probed_us) = (now_us, now_us);
        table.probe_interval_us = (2 * table.probe_interval_us).clamp(MIN_PROBE_INTERVAL_US, MAX_PROBE_INTERVAL_US);
        Some((address, validation.challenge))
    }
}
