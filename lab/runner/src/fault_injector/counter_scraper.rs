//! Follows one Prometheus counter of a server across its restarts.

use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use crate::ApiClient;

/// What a process counts in this time before its end is lost.
const SCRAPE_INTERVAL: Duration = Duration::from_secs(1);

/// Scrapes on its own thread, because a paused server does not answer.
pub struct CounterScraper {
    stop_sender: Sender<()>,
    thread: JoinHandle<Option<u64>>,
}

impl CounterScraper {
    pub fn start(client: ApiClient, counter_name: &'static str) -> Self {
        let (stop_sender, stop_receiver) = channel();
        let thread = std::thread::spawn(move || {
            let (mut samples, mut is_running) = (Vec::new(), true);
            while is_running {
                is_running = stop_receiver.recv_timeout(SCRAPE_INTERVAL) == Err(RecvTimeoutError::Timeout);
                samples.extend(client.fetch_metrics().ok().and_then(|text| sum_series(&text, counter_name)));
            }
            compute_increase(&samples)
        });
        Self { stop_sender, thread }
    }

    /// Scrapes once more and returns the total, or `None` if the server never reported the counter.
    pub fn finish(self) -> Option<u64> {
        drop(self.stop_sender);
        self.thread.join().expect("the scraper thread does not panic")
    }
}

pub fn sum_series(text: &str, counter_name: &str) -> Option<u64> {
    let series = text.lines().filter(|line| line.split(['{', ' ']).next() == Some(counter_name));
    series.filter_map(|line| line.rsplit(' ').next()?.parse().ok()).reduce(|sum: u64, value| sum + value)
}

/// A sample below the previous one is the first of a new process.
pub fn compute_increase(samples: &[u64]) -> Option<u64> {
    let final_samples = samples.windows(2).filter(|pair| pair[1] < pair[0]).map(|pair| pair[0]);
    Some(samples.last()? + final_samples.sum::<u64>())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_total_covers_all_threads_and_restarts() {
        let text = "# TYPE a counter\na_total{thread=\"0\"} 2\na_total{thread=\"1\"} 3\na_total_other 9\n";
        assert_eq!((sum_series(text, "a_total"), sum_series(text, "b_total")), (Some(5), None));
        assert_eq!((compute_increase(&[1, 4, 0, 2, 2]), compute_increase(&[])), (Some(6), None));
    }
}
