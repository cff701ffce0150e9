//! Tells idle threads that a window has opened, or that none will.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

/// Longer than most windows, because waking a blocked thread takes about as long as its share of one.
const MAX_SPIN_DURATION: Duration = Duration::from_micros(500);
const CLOSED_FLAG: u64 = 1 << 63;
const LOCK_EXPECTATION: &str = "no code panics while it holds blocked_count";

#[derive(Default)]
pub(super) struct WindowSignal {
    /// The number of announced windows, with [`CLOSED_FLAG`].
    state: AtomicU64,
    blocked_count: Mutex<usize>,
    state_changed: Condvar,
}

impl WindowSignal {
    pub fn announce_window(&self) {
        self.state.fetch_add(1, Release);
        self.wake_threads();
    }

    pub fn close(&self) {
        self.state.fetch_or(CLOSED_FLAG, Release);
        self.wake_threads();
    }

    fn wake_threads(&self) {
        if *self.blocked_count.lock().expect(LOCK_EXPECTATION) > 0 {
            self.state_changed.notify_all();
        }
    }

    /// Returns the number of announced windows once it exceeds `window_number`, or `None` once the signal is closed.
    pub fn wait_for_window_after(&self, window_number: u64) -> Option<u64> {
        let is_unchanged = || self.state.load(Acquire) == window_number;
        let start = Instant::now();
        while is_unchanged() && start.elapsed() < MAX_SPIN_DURATION {
            std::hint::spin_loop();
        }
        if is_unchanged() {
            let mut blocked_count = self.blocked_count.lock().expect(LOCK_EXPECTATION);
            *blocked_count += 1;
            *self.state_changed.wait_while(blocked_count, |_| is_unchanged()).expect(LOCK_EXPECTATION) -= 1;
        }
        Some(self.state.load(Acquire)).filter(|state| state & CLOSED_FLAG == 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocked_thread_sees_a_window_and_the_end() {
        let signal = WindowSignal::default();
        let wait_across = |window_number, change_state: fn(&WindowSignal)| {
            std::thread::scope(|scope| {
                let waiter = scope.spawn(|| signal.wait_for_window_after(window_number));
                while *signal.blocked_count.lock().unwrap() == 0 && !waiter.is_finished() {
                    std::thread::yield_now();
                }
                change_state(&signal);
                waiter.join().unwrap()
            })
        };
        assert_eq!(wait_across(0, WindowSignal::announce_window), Some(1));
        assert_eq!(wait_across(1, WindowSignal::close), None);
    }
}
