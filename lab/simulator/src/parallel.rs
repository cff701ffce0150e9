//! Runs consecutive windows on several threads.
//!
//! No thread coordinates. Whichever finishes the last actor of a window opens the next one, so a thread that the kernel
//! has preempted delays the others only if it holds an actor. Each thread first runs the actors of its own group, whose
//! state is in its core's cache, and then those that other threads have not reached. See journal/testing/simulator.md.

mod window_signal;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Mutex;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use crossbeam_utils::CachePadded;

use self::window_signal::WindowSignal;
use crate::load_shard::LoadShard;
use crate::network::Network;
use crate::server::Server;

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

struct ActorSlot<'a> {
    actor: Mutex<Actor<'a>>,
    /// The actor's next event when it last ran. Its mailbox may have an earlier one since.
    next_event_us: AtomicU64,
}

struct Scheduler<'a> {
    network: &'a Network,
    api_servers: &'a [usize],
    limit_us: u64,
    /// In the order of the network's mailboxes.
    slots: Vec<CachePadded<ActorSlot<'a>>>,
    /// For each group, the actors with events in this window that no thread has taken. Bit `b` of group `g` is the
    /// actor `b * due_masks.len() + g`.
    due_masks: Vec<CachePadded<AtomicU64>>,
    /// The actors of this window that are not yet reported as finished.
    unfinished_count: CachePadded<AtomicUsize>,
    end_us: CachePadded<AtomicU64>,
    /// A process has exited, so no further window opens.
    has_exit: AtomicBool,
    signal: CachePadded<WindowSignal>,
}

/// Runs the windows up to `limit_us`, or up to the first in which a process exits, on all threads of the
/// current Rayon pool. Returns the end of the last window.
pub(crate) fn run_windows(
    network: &Network,
    (servers, shards): (&mut [Server], &mut [LoadShard]),
    api_servers: &[usize],
    limit_us: u64,
) -> u64 {
    let actors = servers.iter_mut().map(Actor::Server).chain(shards.iter_mut().map(Actor::Shard));
    let slots = Vec::from_iter(actors.map(|actor| {
        CachePadded::new(ActorSlot { next_event_us: actor.get_next_event_us(network).into(), actor: actor.into() })
    }));
    let thread_count = rayon::current_num_threads();
    let groups_per_thread = slots.len().div_ceil(thread_count * u64::BITS as usize);
    let scheduler = Scheduler {
        network,
        api_servers,
        limit_us,
        slots,
        due_masks: (0..thread_count * groups_per_thread).map(|_| CachePadded::default()).collect(),
        unfinished_count: CachePadded::default(),
        end_us: CachePadded::default(),
        has_exit: AtomicBool::new(false),
        signal: CachePadded::default(),
    };
    scheduler.open_window();
    rayon::broadcast(|context| {
        let result = catch_unwind(AssertUnwindSafe(|| scheduler.run_worker(context.index() * groups_per_thread)));
        if let Err(payload) = result {
            scheduler.signal.close();
            resume_unwind(payload);
        }
    });
    scheduler.end_us.load(Relaxed)
}

impl Scheduler<'_> {
    fn run_worker(&self, first_group: usize) {
        let mut window_number = 0;
        while let Some(next_number) = self.signal.wait_for_window_after(window_number) {
            window_number = next_number;
            let groups = (first_group..self.due_masks.len()).chain(0..first_group);
            let run_count: usize = groups.map(|group| self.run_group(group)).sum();
            if run_count > 0 && self.unfinished_count.fetch_sub(run_count, AcqRel) == run_count {
                self.open_window();
            }
        }
    }

    /// Takes and runs the due actors of `group`, and returns their number. Shards take longest, so they go first.
    fn run_group(&self, group: usize) -> usize {
        let (due_mask, mut run_count) = (&self.due_masks[group], 0);
        while let Some(bit) = due_mask.load(Relaxed).checked_ilog2() {
            if due_mask.fetch_and(!(1 << bit), Acquire) & (1 << bit) != 0 {
                self.run_actor(&self.slots[bit as usize * self.due_masks.len() + group]);
                run_count += 1;
            }
        }
        run_count
    }

    /// Opens the next window, or ends the run. No actor may be due or running.
    fn open_window(&self) {
        let get_next_event_us = |(index, slot): (usize, &CachePadded<ActorSlot>)| {
            slot.next_event_us.load(Relaxed).min(self.network.get_next_arrival_us(index))
        };
        if self.has_exit.load(Relaxed) {
            return self.signal.close();
        }
        let event_times_us = Vec::from_iter(self.slots.iter().enumerate().map(get_next_event_us));
        let end_us = self.network.get_window_end_us(event_times_us.iter().copied(), self.limit_us);
        self.end_us.store(end_us, Relaxed);
        let due_count = event_times_us.iter().filter(|time_us| **time_us < end_us).count();
        if due_count == 0 {
            return self.signal.close();
        }
        self.unfinished_count.store(due_count, Relaxed);
        for (group, due_mask) in self.due_masks.iter().enumerate() {
            let group_times_us = event_times_us.iter().skip(group).step_by(self.due_masks.len()).enumerate();
            let mask = group_times_us.map(|(bit, time_us)| u64::from(*time_us < end_us) << bit).sum();
            // After the last due actor is published, other threads may open the next window, whose masks must stay.
            if mask != 0 {
                due_mask.store(mask, Release);
            }
        }
        self.signal.announce_window();
    }

    fn run_actor(&self, slot: &ActorSlot) {
        let end_us = self.end_us.load(Relaxed);
        let mut actor = slot.actor.lock().expect("no actor runs again after a panic");
        match &mut *actor {
            Actor::Server(server) => server.run_until(self.network, end_us, None),
            Actor::Shard(shard) => shard.run_until(self.network, self.api_servers, end_us),
        }
        slot.next_event_us.store(actor.get_next_event_us(self.network), Relaxed);
        if matches!(&*actor, Actor::Server(server) if server.exit.is_some()) {
            self.has_exit.store(true, Relaxed);
        }
    }
}
