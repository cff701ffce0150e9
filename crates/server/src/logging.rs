//! The log on standard error. That may be a pipe whose reader has stalled or ended, so one thread does all writing,
//! and no other thread waits for it.

mod repeated_events;

use std::io::{self, IsTerminal, Write};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Sender, SyncSender, channel, sync_channel};
use std::time::Duration;

use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;

use self::repeated_events::{RepeatedEvents, SUMMARY_INTERVAL};
use crate::{LogFormat, trim_option_value};

const MAX_QUEUED_LINE_COUNT: usize = 8192;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

enum Message {
    Line(Vec<u8>),
    /// The writer drops the sender when it gets here.
    Flush(Sender<()>),
}

static DROPPED_LINE_COUNT: AtomicU64 = AtomicU64::new(0);
static QUEUE: LazyLock<SyncSender<Message>> = LazyLock::new(|| {
    let (sender, messages) = sync_channel(MAX_QUEUED_LINE_COUNT);
    let write_message = |message| match message {
        Message::Line(line) => count_failure(io::stderr().write_all(&line)),
        Message::Flush(sender) => drop(sender),
    };
    // Without the thread, every line counts as dropped.
    _ = std::thread::Builder::new().name("log".into()).spawn(move || messages.into_iter().for_each(write_message));
    sender
});

fn count_failure<E>(result: Result<(), E>) {
    DROPPED_LINE_COUNT.fetch_add(result.is_err().into(), Ordering::Relaxed);
}

fn queue_line(line: Vec<u8>) {
    count_failure(QUEUE.try_send(Message::Line(line)));
}

/// The subscriber writes each line in one call.
struct QueueWriter;

impl Write for QueueWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        queue_line(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Sends events at the level in `RUST_LOG`, and panics, to standard error.
pub(crate) fn initialize_logging(format: LogFormat) {
    let level =
        trim_option_value(&std::env::var("RUST_LOG").unwrap_or_default()).parse().unwrap_or(tracing::Level::INFO);
    let builder = tracing_subscriber::fmt().with_max_level(level).with_writer(|| QueueWriter).with_target(false);
    let events = RepeatedEvents::default();
    let result = match format {
        LogFormat::Text => builder.with_ansi(io::stderr().is_terminal()).finish().with(events.clone()).try_init(),
        LogFormat::Json => {
            builder.json().flatten_event(true).with_span_list(false).finish().with(events.clone()).try_init()
        }
    };
    // An error means that the embedding program has installed its own subscriber.
    if result.is_ok() {
        // The writer must not inherit the CPU affinity of an event loop.
        LazyLock::force(&QUEUE);
        _ = std::thread::Builder::new().name("log-summaries".into()).spawn(move || {
            loop {
                std::thread::sleep(SUMMARY_INTERVAL);
                events.log_summaries();
            }
        });
        std::panic::set_hook(Box::new(|panic| {
            tracing::error!(backtrace = %std::backtrace::Backtrace::capture(), "{panic}");
        }));
    }
}

/// Waits up to a second until the queued lines are written.
pub(crate) fn flush_log() {
    let (sender, receiver) = channel();
    _ = QUEUE.try_send(Message::Flush(sender));
    _ = receiver.recv_timeout(FLUSH_TIMEOUT);
}

/// Writes `line` to standard error. Unlike `eprintln!`, it neither panics nor waits for more than a second.
pub fn print_error_line(line: &str) {
    queue_line(format!("{line}\n").into());
    flush_log();
}

pub(crate) fn get_dropped_line_count() -> u64 {
    DROPPED_LINE_COUNT.load(Ordering::Relaxed)
}
