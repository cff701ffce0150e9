//! The order and the pace of file jobs.

use std::collections::VecDeque;
use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use framelog_fs::FileSystem;

/// Half of the 125 MB/s of a basic cloud volume.
const BUDGET_BYTES_PER_US: u64 = 64;
/// What a sync is charged. At most 1,000 a second then leave two thirds of that volume's 3,000 operations.
const SYNC_BYTES: u64 = 64_000;
/// Unused budget accumulates for this long.
const BURST_US: u64 = 10_000;
/// The jobs that each [`Priority`] may start in one round. Reads get most, because few of them wait for a sync.
const ROUND_JOB_COUNTS: [u8; 3] = [2, 8, 2];

/// Jobs of one priority run in the order of their submission. The priorities share the disk by weighted round robin, in
/// this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Writes that free memory or make data safe.
    Flush,
    /// Reads that a client or a follower waits for.
    Read,
    Background,
}

/// An estimate of a job's work. It is charged to the budget, and gives the job its duration in a simulation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// The bytes read and written.
    pub byte_count: usize,
    pub sync_count: u32,
}

/// The result of a job. Dropping it does not cancel the job.
#[derive(Debug)]
pub struct FileTask<T>(Arc<Mutex<Option<T>>>);

impl<T> FileTask<T> {
    /// Returns the result once, after the job has run.
    pub fn take_result(&mut self) -> Option<T> {
        self.0.lock().expect("nothing panics while it holds a result's lock").take()
    }
}

type Operation = Box<dyn FnOnce(&dyn FileSystem) + Send>;

pub struct FileJob {
    cost: Cost,
    operation: Operation,
}

impl FileJob {
    pub fn get_cost(&self) -> Cost {
        self.cost
    }

    /// Blocks until the job is done. Advance the queue's owner afterwards.
    pub fn run(self, file_system: &dyn FileSystem) {
        (self.operation)(file_system);
    }
}

impl fmt::Debug for FileJob {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("FileJob").field("cost", &self.cost).finish_non_exhaustive()
    }
}

/// Each submitter bounds the number of its own unfinished jobs.
#[derive(Debug, Default)]
pub struct FileQueue {
    /// Indexed by [`Priority`].
    jobs: [VecDeque<FileJob>; 3],
    /// What remains of [`ROUND_JOB_COUNTS`] in the current round.
    remaining_job_counts: [u8; 3],
    is_job_running: Arc<AtomicBool>,
    /// When the budget has covered all jobs started so far.
    budget_restored_us: u64,
}

impl FileQueue {
    /// Queues `operation`. It should handle at most about 1 MB, because no other job runs meanwhile.
    pub fn submit<T: Send + 'static>(
        &mut self,
        priority: Priority,
        cost: Cost,
        operation: impl FnOnce(&dyn FileSystem) -> T + Send + 'static,
    ) -> FileTask<T> {
        let task = FileTask(Arc::default());
        let (result, is_job_running) = (task.0.clone(), self.is_job_running.clone());
        let operation: Operation = Box::new(move |file_system| {
            let value = operation(file_system);
            *result.lock().expect("nothing panics while it holds a result's lock") = Some(value);
            is_job_running.store(false, Ordering::Release);
        });
        self.jobs[priority as usize].push_back(FileJob { cost, operation });
        task
    }

    /// Returns the next job, if the previous one has run and the budget allows it.
    #[inline]
    pub fn poll_job(&mut self, now_us: u64) -> Option<FileJob> {
        self.get_next_deadline_us().filter(|deadline_us| *deadline_us <= now_us)?;
        let job = self.pop_job_in_round().or_else(|| {
            self.remaining_job_counts = ROUND_JOB_COUNTS;
            self.pop_job_in_round()
        })?;
        let charged_bytes = job.cost.byte_count as u64 + u64::from(job.cost.sync_count) * SYNC_BYTES;
        self.budget_restored_us = self.budget_restored_us.max(now_us) + charged_bytes / BUDGET_BYTES_PER_US;
        self.is_job_running.store(true, Ordering::Relaxed);
        Some(job)
    }

    fn pop_job_in_round(&mut self) -> Option<FileJob> {
        let queues = self.jobs.iter_mut().zip(&mut self.remaining_job_counts);
        queues.filter(|(_, count)| **count > 0).find_map(|(jobs, count)| jobs.pop_front().inspect(|_| *count -= 1))
    }

    /// Returns from when [`Self::poll_job`] returns a job, which may be in the past. It is `None` while a job runs.
    #[inline]
    pub fn get_next_deadline_us(&self) -> Option<u64> {
        (self.get_queued_count() > 0 && !self.is_job_running.load(Ordering::Acquire))
            .then(|| self.budget_restored_us.saturating_sub(BURST_US))
    }

    /// Returns the number of jobs that have not started.
    #[inline]
    pub fn get_queued_count(&self) -> usize {
        self.jobs.iter().map(VecDeque::len).sum()
    }
}

#[cfg(test)]
mod tests {
    use framelog_fs::MemoryFileSystem;

    use super::*;

    #[test]
    fn jobs_run_one_at_a_time_by_priority_and_then_in_order() {
        let (mut queue, file_system) = (FileQueue::default(), MemoryFileSystem::default());
        let mut tasks = [(Priority::Background, 3), (Priority::Read, 1), (Priority::Flush, 0), (Priority::Read, 2)]
            .map(|(priority, rank)| queue.submit(priority, Cost::default(), move |_| rank));
        for expected_rank in 0..4 {
            let job = queue.poll_job(0).unwrap();
            assert!(queue.poll_job(0).is_none());
            job.run(&file_system);
            assert_eq!(Vec::from_iter(tasks.iter_mut().filter_map(FileTask::take_result)), [expected_rank]);
        }
        assert_eq!(queue.get_next_deadline_us(), None);
    }

    #[test]
    fn a_permanent_backlog_starves_no_other_priority() {
        let priorities = [Priority::Flush, Priority::Read, Priority::Background];
        for waiting_priority in priorities {
            let (mut queue, file_system) = (FileQueue::default(), MemoryFileSystem::default());
            for _ in 0..20 {
                let mut task = queue.submit(waiting_priority, Cost::default(), |_| ());
                let has_run = (0..11).any(|_| {
                    for priority in priorities.into_iter().filter(|priority| *priority != waiting_priority) {
                        queue.submit(priority, Cost::default(), |_| ());
                    }
                    queue.poll_job(0).unwrap().run(&file_system);
                    task.take_result().is_some()
                });
                assert!(has_run, "a {waiting_priority:?} job waited for more than 10 others");
            }
        }
    }

    #[test]
    fn the_budget_limits_bytes_and_syncs() {
        for cost in [Cost { byte_count: 640_000, sync_count: 0 }, Cost { byte_count: 0, sync_count: 10 }] {
            let (mut queue, file_system) = (FileQueue::default(), MemoryFileSystem::default());
            (0..200).for_each(|_| drop(queue.submit(Priority::Flush, cost, |_| ())));
            for now_us in (0..1_000_000).step_by(100) {
                queue.poll_job(now_us).into_iter().for_each(|job| job.run(&file_system));
            }
            assert_eq!(queue.get_queued_count(), 99);
        }
    }
}
