//! Summarizes the events about other nodes, whose number grows with the cluster: one fault of a large cluster can cause
//! thousands on every server.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tracing::callsite::Identifier;
use tracing::field::Field;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

pub(super) const SUMMARY_INTERVAL: Duration = Duration::from_secs(10);
/// For each kind of event, in each interval.
const MAX_LINE_COUNT: u64 = 100;
const NODE_FIELD_NAMES: [&str; 2] = ["peer", "node_id"];

#[derive(Default)]
struct EventCount {
    count: u64,
    /// Set once a line is omitted.
    message: String,
}

/// Clones share their counts.
#[derive(Clone, Default)]
pub(super) struct RepeatedEvents(Arc<Mutex<HashMap<Identifier, EventCount>>>);

impl RepeatedEvents {
    /// Logs how many lines of each kind were omitted since the previous call, and allows new ones.
    pub fn log_summaries(&self) {
        let counts = std::mem::take(&mut *self.0.lock().expect("no thread panics with the lock"));
        for EventCount { count, message } in counts.into_values().filter(|event| event.count > MAX_LINE_COUNT) {
            tracing::warn!(event = message, omitted_count = count - MAX_LINE_COUNT, "omitted repeated lines");
        }
    }
}

impl<S: Subscriber> Layer<S> for RepeatedEvents {
    fn event_enabled(&self, event: &Event, _: Context<S>) -> bool {
        let metadata = event.metadata();
        // Whoever asks for debug lines needs all of them.
        if *metadata.level() > Level::INFO || !event.fields().any(|field| NODE_FIELD_NAMES.contains(&field.name())) {
            return true;
        }
        let mut counts = self.0.lock().expect("no thread panics with the lock");
        let EventCount { count, message } = counts.entry(metadata.callsite()).or_default();
        *count += 1;
        if *count == MAX_LINE_COUNT + 1 {
            event.record(&mut |field: &Field, value: &dyn std::fmt::Debug| {
                if field.name() == "message" {
                    *message = format!("{value:?}");
                }
            });
        }
        *count <= MAX_LINE_COUNT
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Seek};

    use tracing_subscriber::layer::SubscriberExt;

    use super::*;

    #[test]
    fn only_events_about_nodes_are_omitted_and_all_of_those_are_counted() {
        let (mut file, events) = (tempfile::tempfile().unwrap(), RepeatedEvents::default());
        let subscriber = tracing_subscriber::fmt().with_ansi(false).with_writer(file.try_clone().unwrap()).finish();
        tracing::subscriber::with_default(subscriber.with(events.clone()), || {
            for event_count in [1000, 7] {
                for index in 0..event_count {
                    tracing::info!(node_id = index, "a node is down");
                    tracing::info!(status = 201, "audit");
                }
                events.log_summaries();
            }
        });
        let mut text = String::new();
        file.rewind().and_then(|()| file.read_to_string(&mut text)).unwrap();
        let patterns = ["down node_id=", "audit", "omitted repeated", "event=\"a node is down\" omitted_count=900"];
        assert_eq!(patterns.map(|pattern| text.matches(pattern).count()), [107, 1007, 1, 1]);
    }
}
