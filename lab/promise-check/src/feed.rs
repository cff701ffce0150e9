//! A backend that follows the result feed through a whole case.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use serde::Deserialize;

use crate::api::{LoadBalancer, Post};
use crate::record::{FeedRecord, MatchResult, sleep_ms};

const POLL_INTERVAL_MS: u64 = 500;
/// The polls after the last room has ended. A result enters the feed within 3 s.
const FINAL_POLL_COUNT: usize = 7;

#[derive(Deserialize)]
struct EndedRoom {
    room_id: String,
    result: MatchResult,
}

#[derive(Deserialize)]
struct Page {
    rooms: Vec<EndedRoom>,
    lost_rooms: Vec<String>,
    next_cursor: String,
    has_gap: bool,
}

pub fn follow_feed(api: &LoadBalancer, are_rooms_finished: &AtomicBool) -> Result<FeedRecord> {
    let (mut record, mut cursor, mut final_poll_count) = (FeedRecord::default(), None, 0);
    while final_poll_count < FINAL_POLL_COUNT {
        sleep_ms(POLL_INTERVAL_MS);
        final_poll_count += usize::from(are_rooms_finished.load(Ordering::Relaxed));
        let post = Post { idempotency_key: "feed".into(), body: serde_json::json!({ "cursor": cursor }).to_string() };
        let Some(body) = api.call_once("/v1/results/read", Some(&post), &mut record.calls) else { continue };
        let page: Page = serde_json::from_slice(&body)?;
        for EndedRoom { room_id, result } in page.rooms {
            record.results.entry(room_id).or_default().insert(result);
        }
        record.lost_room_ids.extend(page.lost_rooms);
        record.has_gap |= page.has_gap;
        cursor = Some(page.next_cursor);
    }
    Ok(record)
}
