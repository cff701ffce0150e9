//! The progress of a scenario run, on standard error.

use std::io::IsTerminal;

use framelog_runner::{LoadProgress, RunEvent};
use framelog_scenario::Scenario;

const TERMINAL_INTERVAL_US: u64 = 500_000;
const LOG_INTERVAL_US: u64 = 5_000_000;
const CLEAR_LINE: &str = "\r\x1b[K";

/// Rewrites one line on a terminal, and appends a line every few seconds elsewhere.
pub struct ProgressDisplay {
    warmup_end_us: u64,
    measurement_end_us: u64,
    is_terminal: bool,
    previous: LoadProgress,
}

impl ProgressDisplay {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            warmup_end_us: scenario.get_warmup_end_us(),
            measurement_end_us: scenario.get_measurement_end_us(),
            is_terminal: std::io::stderr().is_terminal(),
            previous: LoadProgress::default(),
        }
    }

    pub fn show_event(&mut self, event: RunEvent) {
        match event {
            RunEvent::Progress(progress) => self.show_progress(progress),
            RunEvent::Notice { time_us, message } => {
                self.clear_line();
                eprintln!("{} {message}", self.format_time(time_us));
            }
        }
    }

    fn show_progress(&mut self, progress: LoadProgress) {
        let interval_us = if self.is_terminal { TERMINAL_INTERVAL_US } else { LOG_INTERVAL_US };
        if progress.time_us / interval_us <= self.previous.time_us / interval_us {
            return;
        }
        let previous = std::mem::replace(&mut self.previous, progress);
        let frame_count = progress.delivered_frame_count - previous.delivered_frame_count;
        self.clear_line();
        eprint!(
            "{} {} rooms, {} finished, {} clients, {} frames/s, {} violations{}",
            self.format_time(progress.time_us),
            progress.live_room_count,
            progress.finished_room_count,
            progress.client_count,
            frame_count * 1_000_000 / (progress.time_us - previous.time_us),
            progress.violation_count,
            if self.is_terminal { "" } else { "\n" }
        );
    }

    /// Times count from the end of warm-up, like `at_s`.
    fn format_time(&self, time_us: u64) -> String {
        let phase = match time_us {
            _ if time_us < self.warmup_end_us => "warm-up",
            _ if time_us < self.measurement_end_us => "measure",
            _ => "drain",
        };
        format!("[{phase:<7} {:6.1} s]", (time_us as f64 - self.warmup_end_us as f64) / 1e6)
    }

    fn clear_line(&self) {
        if self.is_terminal {
            eprint!("{CLEAR_LINE}");
        }
    }
}

impl Drop for ProgressDisplay {
    fn drop(&mut self) {
        self.clear_line();
    }
}
