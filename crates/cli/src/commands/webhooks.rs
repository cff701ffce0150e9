//! `framelog webhooks` follows the result feed and the listing, and posts their news. See docs/backend/webhooks.md.

mod endpoint;

use std::collections::BTreeSet;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use framelog_server::api::ListRoomsResponse;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use self::endpoint::Endpoint;
use crate::api_client::ApiOptions;

const API_TIMEOUT: Duration = Duration::from_secs(10);
const PAGE_LIMIT: usize = 200;
const FEED_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const THREAD_COUNT: usize = 32;

#[derive(clap::Args)]
pub struct Arguments {
    /// The URL that gets the events
    #[arg(long, env = "FRAMELOG_WEBHOOK_ENDPOINT", value_name = "URL", hide_env_values = true)]
    endpoint: String,
    /// File with the signing secret: `whsec_` and at least 24 bytes in Base64. With one on each line, each signs
    #[arg(long, value_name = "FILE")]
    secret_file: PathBuf,
    /// File that keeps the position in the feed. Without it, the events begin at the oldest retained result
    #[arg(long, value_name = "FILE")]
    cursor_file: PathBuf,
    /// The time between two listings of the running rooms. With 0s, a start is only sent just before its end
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = humantime::parse_duration)]
    start_interval: Duration,
    #[command(flatten)]
    api: ApiOptions,
}

/// The rooms stay JSON, so that the fields of a newer server reach the endpoint.
#[derive(Deserialize)]
struct FeedPage {
    rooms: Vec<Value>,
    lost_rooms: Vec<String>,
    next_cursor: String,
    has_more: bool,
    has_gap: bool,
}

struct Relay {
    api: ApiOptions,
    endpoint: Endpoint,
    /// The rooms whose start this run has delivered, and whose end it has not.
    started_ids: Mutex<BTreeSet<String>>,
}

pub fn execute_command(arguments: Arguments) -> Result<ExitCode> {
    let Arguments { endpoint, secret_file, cursor_file, start_interval, api } = arguments;
    let relay = Relay { api, endpoint: Endpoint::new(endpoint, &secret_file)?, started_ids: Mutex::default() };
    let describe_error = || format!("cannot use --cursor-file {}", cursor_file.display());
    let mut cursor = match std::fs::read_to_string(&cursor_file) {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        result => result.with_context(describe_error)?.trim().to_owned(),
    };
    store_cursor(&cursor_file, &cursor).with_context(describe_error)?;
    let mut next_listing_time = Instant::now();
    loop {
        let body = json!({"cursor": Some(&cursor).filter(|cursor| !cursor.is_empty()), "limit": PAGE_LIMIT});
        let Some(page) = relay.call_api::<FeedPage>("/v1/results/read", Some(body)) else {
            std::thread::sleep(RETRY_DELAY);
            continue;
        };
        relay.deliver_page(&page);
        if page.next_cursor != cursor {
            store_cursor(&cursor_file, &page.next_cursor).with_context(describe_error)?;
            cursor = page.next_cursor;
        }
        if page.has_more {
            continue;
        }
        if !start_interval.is_zero() && Instant::now() >= next_listing_time {
            relay.deliver_starts();
            next_listing_time = Instant::now() + start_interval;
        }
        std::thread::sleep(FEED_INTERVAL);
    }
}

/// A crash may undo the renaming, which only repeats events.
fn store_cursor(path: &Path, cursor: &str) -> std::io::Result<()> {
    let mut temporary_path = path.as_os_str().to_owned();
    temporary_path.push(".new");
    let mut file = std::fs::File::create(&temporary_path)?;
    file.write_all(cursor.as_bytes())?;
    file.sync_all()?;
    std::fs::rename(temporary_path, path)
}

fn run_in_parallel<T: Sync>(items: &[T], handle_item: impl Fn(&T) + Sync) {
    std::thread::scope(|scope| {
        for chunk in items.chunks(items.len().div_ceil(THREAD_COUNT).max(1)) {
            scope.spawn(|| chunk.iter().for_each(&handle_item));
        }
    });
}

impl Relay {
    /// Prints any error.
    fn call_api<T: DeserializeOwned>(&self, path: &str, body: Option<Value>) -> Option<T> {
        let result = self.api.clone().call_api(path, body.map(|body| body.to_string()), API_TIMEOUT);
        result.inspect_err(|error| eprintln!("warning: {error:#}")).ok().map(|(value, _)| value)
    }

    fn lock_started_ids(&self) -> std::sync::MutexGuard<'_, BTreeSet<String>> {
        self.started_ids.lock().expect("no thread panics with the lock")
    }

    /// Does nothing if the room has not started, or if this run has delivered that.
    fn deliver_start(&self, room: &Value) {
        let room_id = room["room_id"].as_str().unwrap_or_default();
        let has_started = !room["started_at"].is_null() || room["frame_count"].as_u64() > Some(0);
        if has_started && self.lock_started_ids().insert(room_id.to_owned()) {
            let fields =
                ["room_id", "namespace", "metadata", "players", "started_at"].map(|name| (name, room[name].clone()));
            self.endpoint.deliver_event("room.started", room_id, &Value::from_iter(fields));
        }
    }

    /// A start that this misses is delivered with the room's end.
    fn deliver_starts(&self) {
        let mut query = String::new();
        while let Some(page) =
            self.call_api::<ListRoomsResponse>(&format!("/v1/rooms?state=running&allow_partial=true{query}"), None)
        {
            let is_new = |room_id: &String| !self.lock_started_ids().contains(room_id);
            let room_ids = page.rooms.into_iter().filter(|room| room.state.is_some()).map(|room| room.room_id);
            run_in_parallel(&Vec::from_iter(room_ids.filter(is_new)), |room_id| {
                self.call_api(&format!("/v1/rooms/{room_id}"), None).iter().for_each(|room| self.deliver_start(room));
            });
            let Some(cursor) = page.next_cursor else { return };
            query = format!("&cursor={cursor}");
        }
    }

    fn deliver_page(&self, page: &FeedPage) {
        if page.has_gap {
            let digest = ring::digest::digest(&ring::digest::SHA256, page.next_cursor.as_bytes());
            self.endpoint.deliver_event("feed.gap", &hex::encode(&digest.as_ref()[..8]), &json!({}));
        }
        run_in_parallel(&page.rooms, |room| {
            let room_id = room["room_id"].as_str().unwrap_or_default();
            self.deliver_start(room);
            self.endpoint.deliver_event("room.ended", room_id, room);
            self.lock_started_ids().remove(room_id);
        });
        run_in_parallel(&page.lost_rooms, |room_id| {
            self.endpoint.deliver_event("room.lost", room_id, &json!({"room_id": room_id}));
            self.lock_started_ids().remove(room_id);
        });
    }
}
