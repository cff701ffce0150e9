//! Runs consecutive windows on several threads.
//!
//! No thread coordinates. Whichever finishes the last actor of a window opens the next one, and idle threads block
//! without yielding, so a thread that the scheduler has preempted delays the others only if it holds an actor.
//! See journal/simulator.md.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Condvar, Mutex};

use crate::load_shard::LoadShard;
use crate::network::Network;
use crate::server::Server;

/// A thread takes this fraction of its share of the remaining actors at a time, so that all finish together.
const CHUNKS_PER_THREAD: usize = 4;
const LOCK_EXPECTATION: &str = "no code panics while it holds the window";

enum Actor<'a> {
    Server(&'a mut Server),
    Shard(&'a mut LoadShard),
}

impl Actor<'_> {
    fn get_next_event_us(&self, network: &Network) -> u64 {
        match self {
            Self::Server(server) => server.get_next_event_us(network),
            Self::Shard(shard) => shard.get_next_event_us(network),
        }
    }
}

#[derive(Default)]
struct Window {
    end_us: u64,
    /// The indices of the actors with events in this window that no thread has taken.
    due_indices: Vec<usize>,
    /// The number of threads that are running actors.
    running_count: usize,
    /// A process has exited or a thread has panicked, so no further window opens.
    is_last: bool,
}

struct Scheduler<'a> {
    network: &'a Network,
    api_servers: &'a [usize],
    /// In the order of the network's mailboxes.
    actors: Vec<Mutex<Actor<'a>>>,
    /// Each actor's next event when it last ran. Its mailbox may have an earlier one since.
    next_event_times_us: Vec<AtomicU64>,
    window: Mutex<Window>,
    window_changed: Condvar,
    limit_us: u64,
    thread_count: usize,
}

/// Runs the windows of `time_range_us`, or those up to the first in which a process exits. Returns the end of the last.
pub(crate) fn run_windows(
    network: &Network,
    (servers, shards): (&mut [Server], &mut [LoadShard]),
    api_servers: &[usize],
    time_range_us: Range<u64>,
    thread_count: usize,
) -> u64 {
    let actors = Vec::from_iter(servers.iter_mut().map(Actor::Server).chain(shards.iter_mut().map(Actor::Shard)));
    let scheduler = Scheduler {
        network,
        api_servers,
        next_event_times_us: actors.iter().map(|actor| actor.get_next_event_us(network).into()).collect(),
        actors: actors.into_iter().map(Mutex::new).collect(),
        window: Mutex::new(Window { end_us: time_range_us.start, ..Window::default() }),
        window_changed: Condvar::new(),
        limit_us: time_range_us.end,
        thread_count,
    };
    std::thread::scope(|scope| {
        for _ in 1..thread_count {
            scope.spawn(|| scheduler.run_worker());
        }
        scheduler.run_worker();
    });
    scheduler.window.into_inner().expect(LOCK_EXPECTATION).end_us
}

impl Scheduler<'_> {
    fn run_worker(&self) {
        let mut indices = Vec::new();
        let mut window = self.window.lock().expect(LOCK_EXPECTATION);
        loop {
            let due_count = window.due_indices.len();
            if due_count > 0 {
                let chunk_length = due_count.div_ceil(CHUNKS_PER_THREAD * self.thread_count);
                indices.extend(window.due_indices.drain(due_count - chunk_length..));
                window.running_count += 1;
                let end_us = window.end_us;
                drop(window);
                let run_actors = || indices.drain(..).filter(|index| self.run_actor(*index, end_us)).count() > 0;
                let result = catch_unwind(AssertUnwindSafe(run_actors));
                window = self.window.lock().expect(LOCK_EXPECTATION);
                window.running_count -= 1;
                window.is_last |= !matches!(result, Ok(false));
                if let Err(payload) = result {
                    drop(window);
                    self.window_changed.notify_all();
                    resume_unwind(payload);
                }
            } else if window.running_count > 0 {
                window = self.window_changed.wait(window).expect(LOCK_EXPECTATION);
            } else {
                self.window_changed.notify_all();
                if window.is_last || window.end_us >= self.limit_us {
                    return;
                }
                self.open_window(&mut window);
            }
        }
    }

    fn open_window(&self, window: &mut Window) {
        let get_next_event_us =
            |index: usize| self.next_event_times_us[index].load(Relaxed).min(self.network.get_next_arrival_us(index));
        let event_times_us = (0..self.actors.len()).map(get_next_event_us);
        let end_us = self.network.get_window_end_us(event_times_us, self.limit_us);
        window.end_us = end_us;
        window.due_indices.extend((0..self.actors.len()).filter(|index| get_next_event_us(*index) < end_us));
    }

    /// Returns whether the actor is a server whose process has exited.
    fn run_actor(&self, index: usize, end_us: u64) -> bool {
        let mut actor = self.actors[index].lock().expect("no actor runs again after a panic");
        match &mut *actor {
            Actor::Server(server) => server.run_until(self.network, end_us, None),
            Actor::Shard(shard) => shard.run_until(self.network, self.api_servers, end_us),
        }
        self.next_event_times_us[index].store(actor.get_next_event_us(self.network), Relaxed);
        matches!(&*actor, Actor::Server(server) if server.exit.is_some())
    }
}
