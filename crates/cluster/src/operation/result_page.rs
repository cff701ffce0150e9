//! A page of the result feed. The registry has the order, and the holders have the results. A result that no holder
//! supplies is *deferred*: the cursor names it, and later pages try again until it is found, lost or expired.

use framelog_metadata::{FeedPage, MAX_ROOM_BATCH_COUNT, Request, Response, RoomStatus};
use framelog_protocol::RoomId;

use super::batch_lookup::{BatchLookup, FoundRoom, LookupGoal};
use super::room_page::PageDeadlines;
use super::{Operation, Outcome, Round};
use crate::feed_cursor::MAX_DEFERRED_COUNT;
use crate::message::Context;
use crate::view::View;
use crate::{ApiResponse, FeedCursor, ResultPage};

enum Step {
    Lookup,
    ReadFeed,
    /// Asks whether the first of `missing_room_ids` are still in the registry.
    CheckMissing,
}

pub(crate) struct ResultPageQuery {
    request_id: u64,
    deadlines: PageDeadlines,
    limit: usize,
    step: Step,
    lookup: BatchLookup,
    page: ResultPage,
    /// The deferred results of the request's cursor, and how many of them this page does not try.
    deferred_count: usize,
    untried_count: usize,
    missing_room_ids: Vec<RoomId>,
    is_first_page: bool,
    has_read_feed: bool,
}

impl ResultPageQuery {
    pub fn new(now_us: u64, request_id: u64, cursor: Option<FeedCursor>, limit: usize) -> Self {
        let (is_first_page, mut cursor) = (cursor.is_none(), cursor.unwrap_or_default());
        let (deadlines, deferred_count) = (PageDeadlines::new(now_us), cursor.deferred_room_ids.len());
        let mut lookup = BatchLookup::new(LookupGoal::Result, deadlines.lookup_us);
        lookup.add_rooms(cursor.deferred_room_ids.drain(..deferred_count.min(MAX_ROOM_BATCH_COUNT)));
        let (has_missed_results, untried_count) = (std::mem::take(&mut cursor.has_gap), cursor.deferred_room_ids.len());
        let (rooms, lost_room_ids) = (Vec::new(), Vec::new());
        Self {
            request_id,
            deadlines,
            limit,
            step: Step::Lookup,
            lookup,
            page: ResultPage {
                rooms,
                lost_room_ids,
                cursor,
                has_more: true,
                is_complete: false,
                has_gap: false,
                has_missed_results,
            },
            deferred_count,
            untried_count,
            missing_room_ids: Vec::new(),
            is_first_page,
            has_read_feed: false,
        }
    }

    fn add_results(&mut self, rooms: Vec<FoundRoom>) {
        for FoundRoom { room_id, result, .. } in rooms {
            match result {
                Some(result) if self.page.rooms.len() < self.limit => self.page.rooms.push(result),
                Some(_) => self.page.cursor.deferred_room_ids.push_front(room_id),
                None => self.missing_room_ids.push(room_id),
            }
        }
    }

    fn add_feed_page(&mut self, feed: FeedPage) {
        let page = &mut self.page;
        page.lost_room_ids.extend(feed.lost_rooms);
        // Results go on expiring while the first page is filled, which is no gap yet.
        page.has_missed_results |= feed.has_missed_rows && !self.is_first_page;
        (page.cursor.position, page.has_more, page.is_complete) = (Some(feed.cursor), feed.has_more, feed.is_complete);
        self.lookup.add_rooms(feed.ended_rooms);
        self.has_read_feed = true;
    }

    fn count_free_deferrals(&self) -> usize {
        MAX_DEFERRED_COUNT.saturating_sub(self.page.cursor.deferred_room_ids.len() + self.missing_room_ids.len())
    }

    fn start_next_step(&mut self, round: &mut Round, context: &mut Context) -> Option<Outcome> {
        let page = &self.page;
        let limit = (self.limit - page.rooms.len() - page.lost_room_ids.len()).min(self.count_free_deferrals());
        let has_time = !self.has_read_feed || context.now_us < self.deadlines.fill_us;
        let request;
        (self.step, request) = if page.has_more && limit > 0 && has_time {
            (Step::ReadFeed, Request::ReadFeed { cursor: page.cursor.position, limit })
        } else if !self.missing_room_ids.is_empty() {
            let room_ids = self.missing_room_ids.iter().copied().take(MAX_ROOM_BATCH_COUNT).collect();
            (Step::CheckMissing, Request::GetRooms { room_ids })
        } else {
            return Some(self.finish_page(&[]));
        };
        round.ask_registry(context, request, self.deadlines.registry_us);
        None
    }

    /// `statuses` are those of the first missing rooms.
    fn finish_page(&mut self, statuses: &[(RoomStatus, u32)]) -> Outcome {
        let mut suspect_room_ids = Vec::new();
        for (room_id, (status, _)) in self.missing_room_ids.drain(..statuses.len()).zip(statuses) {
            match status {
                RoomStatus::Closed => self.page.has_missed_results |= !self.is_first_page,
                // Its loss has a row of its own in the feed.
                RoomStatus::Lost => self.page.has_more = true,
                _ => suspect_room_ids.push(room_id),
            }
        }
        let deferred_room_ids = &mut self.page.cursor.deferred_room_ids;
        deferred_room_ids.extend(self.missing_room_ids.drain(..).chain(suspect_room_ids.iter().copied()));
        let deferred_count = deferred_room_ids.len();
        // The reader repeats a request at once only if that can make progress.
        self.page.has_more &= deferred_count < MAX_DEFERRED_COUNT;
        self.page.has_more |= self.untried_count > 0 && deferred_count < self.deferred_count;
        self.page.is_complete &= !self.page.has_more && deferred_count == 0;
        self.page.has_gap = self.page.has_missed_results || !self.page.lost_room_ids.is_empty();
        let page = ResultPage { rooms: std::mem::take(&mut self.page.rooms), ..self.page.clone() };
        let (request_id, response) = (self.request_id, ApiResponse::Results(page));
        Outcome::ResponseWithMissingRooms { request_id, response, missing_room_ids: suspect_room_ids }
    }
}

impl Operation for ResultPageQuery {
    fn poll(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Option<Outcome> {
        if !matches!(self.step, Step::Lookup) {
            match self.deadlines.poll_registry(round, context)? {
                Ok(Response::Feed(feed)) => self.add_feed_page(feed),
                Ok(Response::RoomStatuses(statuses)) => return Some(self.finish_page(&statuses)),
                Ok(response) => unreachable!("{response:?} answers no request of a page"),
                Err(_) if self.has_read_feed => return Some(self.finish_page(&[])),
                Err(error) => {
                    return Some(Outcome::Response {
                        request_id: self.request_id,
                        response: ApiResponse::Error(error),
                    });
                }
            }
            self.step = Step::Lookup;
        }
        let rooms = self.lookup.poll(round, context, view)?;
        self.add_results(rooms);
        self.start_next_step(round, context)
    }
}
