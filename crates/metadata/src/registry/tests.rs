use framelog_protocol::{ServerAddress, Zone};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::api::{AdoptedRoom, FeedCursor, FeedPage, Key, RequestError, Retention, RoomFilter, RoomStatus};

const SENDER_ID: ServerId = ServerId(0);

fn build_key(key_hash: u128) -> Key {
    Key {
        key_hash,
        request_digest: u64::MAX,
        token_addresses: vec![ServerAddress::V4("10.0.0.1:7902".parse().unwrap()); 4],
    }
}

struct Fixture {
    registry: Registry,
    id_numbers: Range<u64>,
}

impl Fixture {
    fn new() -> Self {
        Self { registry: Registry::found(LineageId(1 << 60), &[]), id_numbers: 0..0 }
    }

    fn apply_request(&mut self, request: Request) -> Response {
        let commands = vec![Command::Request { server_id: SENDER_ID, request }];
        let Some(Outcome::Answer(result)) = self.registry.apply_batch(CommandBatch { elapsed_ms: 0, commands }).pop()
        else {
            panic!()
        };
        result.unwrap()
    }

    fn advance_clock(&mut self, duration_s: u32) {
        self.registry.apply_batch(CommandBatch { elapsed_ms: duration_s * 1000, commands: Vec::new() });
    }

    fn take_id(&mut self) -> RoomId {
        if self.id_numbers.is_empty() || self.id_numbers.start < self.registry.header.ids.watermark {
            let Outcome::Reserved(numbers) = self.registry.apply_command(Command::ReserveIds) else { panic!() };
            self.id_numbers = numbers;
        }
        get_room_id(self.id_numbers.next().unwrap())
    }

    fn register_room(&mut self, room_id: RoomId, key_hash: u128) -> Response {
        self.apply_request(Request::RegisterRoom { room_id, key: Some(build_key(key_hash)) })
    }

    fn create_room(&mut self, key_hash: u128) -> RoomId {
        let room_id = self.take_id();
        assert_eq!(self.register_room(room_id, key_hash), Response::Registered);
        room_id
    }

    fn end_room(&mut self, room_id: RoomId, retention_s: u32) {
        self.apply_request(Request::EndRoom { room_id, retention: Retention { age_s: 0, retention_s } });
    }

    fn find_room(&self, key_hash: u128) -> Option<RoomId> {
        self.registry.find_binding(Some(key_hash)).unwrap().map(|binding| binding.room_id)
    }

    fn read_feed(&self, cursor: Option<FeedCursor>) -> FeedPage {
        let Ok(Response::Feed(page)) = self.registry.answer_query(&Request::ReadFeed { cursor, limit: 1000 }, true)
        else {
            panic!()
        };
        page
    }

    fn remove_expired_rows(&mut self) {
        while self.registry.has_expired_rows() {
            self.advance_clock(0);
        }
    }
}

fn reload_registry(registry: &Registry) -> Registry {
    let mut copy = Registry::default();
    registry.clone().into_chunks().for_each(|chunk| copy.load_chunk(&chunk).unwrap());
    copy
}

#[test]
fn room_ids_are_a_permutation_that_spreads_over_the_shards() {
    let room_ids = Vec::from_iter((1 << 60..(1 << 60) + 4096).map(get_room_id));
    assert!((1 << 60..).zip(&room_ids).all(|(number, room_id)| room_ids::get_number(*room_id) == number));
    assert!(std::collections::BTreeSet::from_iter(room_ids.iter().map(|room_id| room_id.0 >> 48)).len() > 3900);
}

#[test]
fn the_first_registration_of_a_key_wins_until_five_minutes_after_the_end() {
    let mut fixture = Fixture::new();
    let (winner, loser) = (fixture.create_room(1), fixture.take_id());
    assert!(matches!(fixture.register_room(loser, 1), Response::Bound(binding) if binding.room_id == winner));
    assert_eq!(
        (fixture.register_room(winner, 1), fixture.registry.get_room_status(loser)),
        (Response::Registered, RoomStatus::Closed)
    );
    fixture.advance_clock(100_000);
    fixture.end_room(winner, 3600);
    fixture.advance_clock(299);
    assert_eq!(fixture.find_room(1), Some(winner));
    fixture.advance_clock(1);
    assert_eq!((fixture.find_room(1), fixture.registry.get_size().key_count), (None, 0));
    assert_ne!(fixture.create_room(1), winner);
}

#[test]
fn a_late_registration_revives_no_room() {
    let mut fixture = Fixture::new();
    let (abandoned, expired) = (fixture.take_id(), fixture.create_room(2));
    fixture.end_room(abandoned, 3600);
    fixture.end_room(expired, 1);
    for _ in 0..3 {
        fixture.advance_clock(25);
        assert_eq!(
            [fixture.register_room(abandoned, 1), fixture.register_room(expired, 2)],
            [Response::RoomIdClosed, Response::RoomIdClosed]
        );
    }
    assert_eq!((fixture.registry.closed_numbers.len(), fixture.registry.get_size()), (0, RegistrySize::default()));
}

#[test]
fn each_result_keeps_its_first_retention_and_only_a_missed_one_is_a_gap() {
    let mut fixture = Fixture::new();
    let (start, [long, short]) = (fixture.read_feed(None).cursor, [1, 2].map(|key_hash| fixture.create_room(key_hash)));
    fixture.end_room(long, 90 * 86_400);
    fixture.end_room(short, 60);
    fixture.end_room(long, 60);
    let page = fixture.read_feed(Some(start));
    assert_eq!((&page.ended_rooms[..], page.has_gap), (&[long, short][..], false));
    fixture.advance_clock(60);
    assert_eq!((fixture.registry.get_room_status(short), fixture.find_room(2)), (RoomStatus::Closed, None));
    let pages = [None, Some(start), Some(page.cursor)].map(|cursor| fixture.read_feed(cursor));
    assert_eq!(
        pages.map(|page| (page.ended_rooms, page.has_gap)),
        [(vec![long], false), (vec![long], true), (vec![], false)]
    );
}

#[test]
fn an_end_that_is_reported_after_its_retention_still_reaches_the_feed() {
    let mut fixture = Fixture::new();
    let room_id = fixture.create_room(1);
    fixture.apply_request(Request::EndRoom { room_id, retention: Retention { age_s: 7200, retention_s: 3600 } });
    fixture.advance_clock(3599);
    assert_eq!(fixture.read_feed(None).ended_rooms, [room_id]);
}

#[test]
fn an_operator_expires_old_results_at_once_and_their_rows_go_in_bounded_steps() {
    let mut fixture = Fixture::new();
    let room_ids = Vec::from_iter((0..3000).map(|key_hash| fixture.create_room(key_hash)));
    room_ids[1..].iter().for_each(|room_id| fixture.end_room(*room_id, 86_400));
    fixture.advance_clock(100);
    fixture.end_room(room_ids[0], 86_400);
    fixture.apply_request(Request::ExpireResults { min_age_s: 50 });
    assert!(room_ids[1..].iter().all(|room_id| fixture.registry.get_room_status(*room_id) == RoomStatus::Closed));
    assert_eq!((fixture.find_room(0), fixture.find_room(1)), (Some(room_ids[0]), None));
    fixture.advance_clock(0);
    assert_eq!(fixture.registry.get_size().ended_room_count, 3000 - MAX_EXPIRED_ROW_COUNT);
    fixture.remove_expired_rows();
    assert_eq!(
        (fixture.read_feed(None).ended_rooms, fixture.registry.get_size().ended_room_count),
        (vec![room_ids[0]], 1)
    );
}

#[test]
fn a_lost_room_is_a_gap_and_its_result_is_delivered_at_any_later_time() {
    let mut fixture = Fixture::new();
    let [live, ended, raced] = [1, 2, 3].map(|key_hash| fixture.create_room(key_hash));
    [ended, raced].into_iter().for_each(|room_id| fixture.end_room(room_id, 3600));
    let cursor = fixture.read_feed(None).cursor;
    let searches =
        [(live, RoomStatus::Live), (ended, RoomStatus::Ended { feed_sequence: 0 }), (raced, RoomStatus::Live)];
    for (room_id, searched_status) in searches.into_iter().chain(searches) {
        fixture.apply_request(Request::MarkRoomLost { room_id, searched_status, retention_s: 3600 });
    }
    let page = fixture.read_feed(Some(cursor));
    assert_eq!((page.ended_rooms, page.lost_rooms, page.has_gap), (vec![], vec![live, ended], true));

    fixture.advance_clock(100_000);
    assert_eq!(fixture.registry.get_room_status(live), RoomStatus::Lost);
    fixture.end_room(live, 3600);
    let page = fixture.read_feed(Some(page.cursor));
    assert_eq!((page.ended_rooms, page.lost_rooms, page.has_gap), (vec![live], vec![], false));
    fixture.apply_request(Request::ExpireResults { min_age_s: 50 });
    fixture.remove_expired_rows();
    assert_eq!(
        (fixture.registry.get_room_status(ended), fixture.registry.get_size().lost_room_count),
        (RoomStatus::Closed, 0)
    );
}

#[test]
fn a_revived_room_is_live_and_reaches_the_feed_with_its_result() {
    let mut fixture = Fixture::new();
    let room_id = fixture.create_room(1);
    fixture.apply_request(Request::MarkRoomLost { room_id, searched_status: RoomStatus::Live, retention_s: 60 });
    assert_eq!(fixture.apply_request(Request::ReviveRoom { room_id, key: None }), Response::Room(RoomStatus::Live));
    let page = fixture.read_feed(None);
    assert_eq!((page.ended_rooms, page.lost_rooms), (vec![], vec![]));
    fixture.advance_clock(100);
    fixture.apply_request(Request::ExpireResults { min_age_s: 0 });
    fixture.remove_expired_rows();
    assert_eq!(fixture.registry.get_room_status(room_id), RoomStatus::Live);
    fixture.end_room(room_id, 60);
    assert_eq!(fixture.read_feed(Some(page.cursor)).ended_rooms, [room_id]);
}

#[test]
fn a_revived_room_regains_its_key_unless_another_room_has_it() {
    for (lost_duration_s, is_key_reused) in [(10, false), (100, false), (100, true)] {
        let mut fixture = Fixture::new();
        let room_id = fixture.create_room(1);
        fixture.apply_request(Request::MarkRoomLost { room_id, searched_status: RoomStatus::Live, retention_s: 60 });
        fixture.advance_clock(lost_duration_s);
        let expected_id = if is_key_reused { fixture.create_room(1) } else { room_id };
        fixture.apply_request(Request::ReviveRoom { room_id, key: Some(build_key(1)) });
        fixture.advance_clock(1000);
        fixture.end_room(room_id, 60);
        assert_eq!(fixture.find_room(1), Some(expected_id));
        fixture.advance_clock(60);
        assert_eq!(fixture.find_room(1), is_key_reused.then_some(expected_id));
    }
}

/// The report of a room without players does not outweigh the binding from its registration.
#[test]
fn a_lost_room_that_a_sweep_reports_with_a_leader_regains_its_key() {
    let mut fixture = Fixture::new();
    let room_id = fixture.create_room(1);
    fixture.apply_request(Request::MarkRoomLost { room_id, searched_status: RoomStatus::Live, retention_s: 60 });
    fixture.start_sweep();
    fixture.apply_request(Request::AdoptRoom(AdoptedRoom { has_leader: true, ..describe_room(room_id, None) }));
    fixture.registry.finish_sweep(SENDER_ID);
    fixture.advance_clock(1000);
    assert_eq!(fixture.find_room(1), Some(room_id));
}

#[test]
fn a_server_that_has_not_reported_its_rooms_is_told_of_no_foreign_one_that_it_is_closed() {
    let mut fixture = Fixture::new();
    let [live, ended] = [1, 2].map(|key_hash| fixture.create_room(key_hash));
    fixture.end_room(ended, 60);
    fixture.advance_clock(20);
    let request = Request::GetRooms { room_ids: vec![live, ended, RoomId(1)] };
    for (has_reported, status) in [(false, RoomStatus::Unregistered), (true, RoomStatus::Closed)] {
        let statuses = vec![(RoomStatus::Live, 0), (RoomStatus::Ended { feed_sequence: 0 }, 40), (status, 0)];
        assert_eq!(fixture.registry.answer_query(&request, has_reported), Ok(Response::RoomStatuses(statuses)));
    }
}

#[test]
fn a_listing_has_each_room_in_exactly_one_page() {
    let mut fixture = Fixture::new();
    let mut rooms = Vec::from_iter((0..700).map(|key_hash| (fixture.create_room(key_hash), key_hash % 3 == 0)));
    rooms.iter().filter(|room| room.1).for_each(|room| fixture.end_room(room.0, 60));
    rooms.sort_unstable();
    for (filter, limit) in
        [(RoomFilter::All, 0), (RoomFilter::All, 100), (RoomFilter::Live, 7), (RoomFilter::Ended, usize::MAX)]
    {
        let (mut listed, mut previous_room_id) = (Vec::new(), None);
        while let Ok(Response::Rooms(page)) =
            fixture.registry.answer_query(&Request::ListRooms { previous_room_id, filter, limit }, true)
        {
            listed.extend(page.rooms);
            previous_room_id = page.last_room_id;
            if previous_room_id.is_none() {
                break;
            }
        }
        let expected = rooms.iter().filter(|room| filter != if room.1 { RoomFilter::Live } else { RoomFilter::Ended });
        assert!(listed.iter().eq(expected), "{filter:?}");
    }
}

#[test]
fn a_sweep_prefers_the_room_with_players_and_revives_no_closed_room() {
    let mut fixture = Fixture::new();
    let expired = fixture.create_room(1);
    fixture.end_room(expired, 1);
    fixture.advance_clock(60);
    let members = fixture.registry.members.clone();
    fixture.registry.start_sweep(LineageId(1 << 61), &members);
    fixture.registry.await_server(SENDER_ID, Zone::new());
    let adopt_room = |fixture: &mut Fixture, room_id, key_hash, has_players| {
        let room =
            AdoptedRoom { room_id, key: Some(build_key(key_hash)), has_players, has_leader: true, retention: None };
        fixture.apply_request(Request::AdoptRoom(room));
    };
    for (room_id, key_hash, has_players) in
        [(expired, 1, true), (RoomId(1), 2, false), (RoomId(2), 2, true), (RoomId(3), 2, false)]
    {
        adopt_room(&mut fixture, room_id, key_hash, has_players);
    }
    fixture.registry.finish_key_stage(SENDER_ID);
    assert_eq!(
        (fixture.registry.get_room_status(expired), fixture.find_room(2)),
        (RoomStatus::Closed, Some(RoomId(2)))
    );
    // The end of a rival leaves the key, and a second report of it does not bring it back.
    fixture.end_room(RoomId(1), 1);
    fixture.advance_clock(400);
    adopt_room(&mut fixture, RoomId(1), 2, false);
    assert_eq!(
        (fixture.registry.get_room_status(RoomId(1)), fixture.find_room(2)),
        (RoomStatus::Closed, Some(RoomId(2)))
    );
}

/// A replica that has loaded a snapshot must go on exactly like its source, or they would serve different snapshots.
#[test]
fn a_reloaded_registry_applies_entries_like_the_original() {
    let (mut fixture, mut random, mut room_ids) = (Fixture::new(), SmallRng::seed_from_u64(1), vec![RoomId(1)]);
    let mut copy = Registry::default();
    for step in 0..600 {
        room_ids.extend(
            (0..150).map(|_| if random.random_bool(0.9) { fixture.take_id() } else { RoomId(random.random()) }),
        );
        room_ids.drain(..room_ids.len().saturating_sub(1000));
        if step % 20 == 0 || copy.header.ids.get_open_range() != fixture.registry.header.ids.get_open_range() {
            copy = reload_registry(&fixture.registry);
        }
        let draw_command = |_| {
            let (room_id, key) =
                (*room_ids.choose(&mut random).unwrap(), Some(build_key(random.random_range(0..100_000))));
            let retention = Retention { age_s: random.random_range(0..20), retention_s: random.random_range(0..200) };
            let request = match random.random_range(0..10_000) {
                0 => Request::ExpireResults { min_age_s: retention.retention_s },
                1..100 => Request::ReviveRoom { room_id, key: Some(build_key(room_id.0.into())) },
                100..500 => Request::MarkRoomLost {
                    room_id,
                    searched_status: fixture.registry.get_room_status(room_id),
                    retention_s: 30,
                },
                500..1000 => Request::AdoptRoom(AdoptedRoom {
                    room_id,
                    key,
                    has_players: random.random(),
                    has_leader: true,
                    retention: None,
                }),
                1000..1200 => Request::AdoptUncommittedRoom(AdoptedRoom { key, ..describe_room(room_id, None) }),
                1200..4000 => Request::EndRoom { room_id, retention },
                _ => Request::RegisterRoom { room_id, key },
            };
            Command::Request { server_id: SENDER_ID, request }
        };
        let batch = CommandBatch {
            commands: (0..500).map(draw_command).collect(),
            elapsed_ms: if step % 30 == 29 { 20_000 } else { 100 },
        };
        assert_eq!(copy.apply_batch(batch.clone()), fixture.registry.apply_batch(batch));
        assert_eq!(copy.get_size(), fixture.registry.get_size());
        assert!(step % 20 != 19 || copy.clone().into_chunks().eq(fixture.registry.clone().into_chunks()));
    }
}

/// Prints the size of the state at 8,300 rooms a second, with matches of 3 minutes and a retention of one hour.
#[test]
#[ignore = "needs 3 GB and up to 20 minutes"]
fn deep_state_of_a_million_and_a_half_rooms() {
    let read_resident_mb = || {
        let pages = std::fs::read_to_string("/proc/self/statm").unwrap().split(' ').nth(1).unwrap().parse::<u64>();
        pages.unwrap() * 4096 / 1_000_000
    };
    let (mut fixture, mut live_room_ids, first_mb) =
        (Fixture::new(), std::collections::VecDeque::new(), read_resident_mb());
    let mut started = std::time::Instant::now();
    for second in 0..3900u128 {
        for index in 0..8333 {
            live_room_ids
                .push_back(fixture.create_room((second * 10_000 + index).wrapping_mul(u128::MAX / 0xffff_fffb)));
            if second >= 180 {
                fixture.end_room(live_room_ids.pop_front().unwrap(), 3600);
            }
        }
        fixture.advance_clock(1);
        if second == 3799 {
            started = std::time::Instant::now();
        }
    }
    let (size, apply_time, resident_mb) =
        (fixture.registry.get_size(), started.elapsed() / 100, read_resident_mb() - first_mb);
    assert_eq!((size.live_room_count, size.ended_room_count / 1_000_000), (180 * 8333, 29));
    let started = std::time::Instant::now();
    let (chunks, clone_time) = (fixture.registry.clone().into_chunks(), started.elapsed());
    let (snapshot_mb, encode_time) = (chunks.map(|chunk| chunk.len()).sum::<usize>() / 1_000_000, started.elapsed());
    println!("{size:?}: {resident_mb} MB resident, {apply_time:?} to apply a second");
    println!("snapshot: {snapshot_mb} MB, taken in {clone_time:?}, encoded in {encode_time:?}");
}

impl Fixture {
    /// Starts a sweep that awaits `SENDER_ID`.
    fn start_sweep(&mut self) {
        let members = self.registry.members.clone();
        self.registry.start_sweep(LineageId(1 << 61), &members);
        self.registry.await_server(SENDER_ID, Zone::new());
    }

    /// Reports a room with players. It has ended if it has an `age_s`.
    fn adopt_room(&mut self, room_id: RoomId, key_hash: u128, age_s: Option<u32>) {
        let (key, retention) = (Some(build_key(key_hash)), age_s.map(|age_s| Retention { age_s, retention_s: 3600 }));
        let room = AdoptedRoom { room_id, key, has_players: true, has_leader: false, retention };
        self.apply_request(Request::AdoptRoom(room));
    }
}

#[test]
fn an_expiry_from_before_an_outage_closes_no_adopted_result() {
    let mut fixture = Fixture::new();
    fixture.apply_request(Request::ExpireResults { min_age_s: 60 });
    fixture.start_sweep();
    fixture.adopt_room(RoomId(1), 1, Some(590));
    fixture.advance_clock(3599);
    assert_eq!(fixture.read_feed(None).ended_rooms, [RoomId(1)]);
    fixture.advance_clock(1);
    assert_eq!(fixture.registry.get_room_status(RoomId(1)), RoomStatus::Closed);
}

/// A holder's clock has run through the outage, in which no reader could get the result.
#[test]
fn a_sweep_keeps_a_result_that_is_older_than_its_retention() {
    let mut fixture = Fixture::new();
    fixture.start_sweep();
    fixture.adopt_room(RoomId(1), 1, Some(5000));
    assert_eq!(fixture.read_feed(None).ended_rooms, [RoomId(1)]);
}

/// The clock of a stopped server stands still.
#[test]
fn a_disk_that_comes_after_a_sweep_restores_no_deleted_result() {
    for is_expired_by_operator in [false, true] {
        let mut fixture = Fixture::new();
        fixture.start_sweep();
        fixture.adopt_room(RoomId(1), 1, Some(0));
        fixture.registry.finish_sweep(SENDER_ID);
        fixture.advance_clock(1000);
        fixture.adopt_room(RoomId(2), 2, Some(0));
        assert_eq!(fixture.read_feed(None).ended_rooms, [RoomId(1), RoomId(2)]);
        match is_expired_by_operator {
            true => _ = fixture.apply_request(Request::ExpireResults { min_age_s: 900 }),
            false => fixture.advance_clock(2600),
        }
        fixture.remove_expired_rows();
        fixture.adopt_room(RoomId(1), 1, Some(0));
        assert_eq!((fixture.read_feed(None).ended_rooms, fixture.find_room(1)), (vec![], None));
    }
}

#[test]
fn a_key_of_a_live_and_an_ended_room_without_players_is_refused_until_it_has_expired_for_the_ended_one() {
    let (live, ended) = ((RoomId(1), None), (RoomId(2), Some(Retention { age_s: 1, retention_s: 60 })));
    for reports in [[live, ended], [ended, live]] {
        let mut fixture = Fixture::new();
        fixture.start_sweep();
        for (room_id, retention) in reports {
            let room =
                AdoptedRoom { room_id, key: Some(build_key(1)), has_players: false, has_leader: false, retention };
            fixture.apply_request(Request::AdoptRoom(room));
        }
        fixture.registry.finish_sweep(SENDER_ID);
        fixture.advance_clock(59);
        assert_eq!(fixture.registry.find_binding(Some(1)), Err(RequestError::KeyContested));
        fixture.advance_clock(1);
        assert_eq!((fixture.find_room(1), fixture.registry.competing_keys.len()), (Some(live.0), 0));
    }
}

#[test]
fn a_sweep_gives_a_key_to_its_later_room_in_any_order_of_the_reports() {
    let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    for (order, is_logged, later_age_s) in orders.into_iter().flat_map(|order| {
        [(true, None), (true, Some(100)), (false, None), (false, Some(100))].map(|case| (order, case.0, case.1))
    }) {
        let mut fixture = Fixture::new();
        let earlier = if is_logged { fixture.create_room(1) } else { RoomId(1) };
        fixture.start_sweep();
        // A stale replica reports the earlier room as live.
        let reports = [(earlier, None), (earlier, Some(500)), (RoomId(2), later_age_s)];
        for (room_id, age_s) in order.map(|index| reports[index]) {
            assert!(fixture.registry.find_binding(Some(1)).is_err());
            fixture.adopt_room(room_id, 1, age_s);
            fixture.registry = reload_registry(&fixture.registry);
        }
        fixture.registry.finish_sweep(SENDER_ID);
        assert_eq!(fixture.find_room(1), Some(RoomId(2)), "{order:?}, {is_logged}, {later_age_s:?}");
        fixture.advance_clock(400);
        assert_eq!(fixture.find_room(1), later_age_s.is_none().then_some(RoomId(2)));
    }
}

#[test]
fn a_sweep_adopts_an_id_that_is_close_to_the_lineages_own() {
    let (mut fixture, room_id) = (Fixture::new(), get_room_id((1 << 61) + (1 << 47)));
    fixture.start_sweep();
    fixture.adopt_room(room_id, 1, Some(0));
    assert_eq!(fixture.read_feed(None).ended_rooms, [room_id]);
}

#[test]
fn quota_holds_among_concurrent_creations_and_in_a_snapshot() {
    let mut fixture = Fixture::new();
    let namespace = Some(crate::Namespace { id: 7, max_live_room_count: Some(2) });
    let register_room = |fixture: &mut Fixture, room_id, key_hash| {
        let request = Request::RegisterRoom { room_id, key: Some(build_key(key_hash)) };
        fixture.apply_request(request.wrap_in_namespace(namespace))
    };
    let ids = [(); 5].map(|()| fixture.take_id());
    fixture.create_room(100);
    let responses = [0, 1, 1, 2].map(|index| register_room(&mut fixture, ids[index], index as u128));
    assert_eq!(responses, [Response::Registered, Response::Registered, Response::Registered, Response::QuotaExceeded]);
    assert!(matches!(register_room(&mut fixture, ids[3], 0), Response::Bound(_)));

    for chunk in std::mem::take(&mut fixture.registry).into_chunks() {
        fixture.registry.load_chunk(&chunk).unwrap();
    }
    assert!(fixture.registry.namespaces.is_full(namespace));
    fixture.end_room(ids[0], 60);
    assert_eq!(register_room(&mut fixture, ids[2], 2), Response::RoomIdClosed);
    assert_eq!(register_room(&mut fixture, ids[4], 4), Response::Registered);
    fixture.advance_clock(61);
    assert_eq!(fixture.registry.namespaces.rows.len(), 2);
}

fn start_sweep() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.registry.await_server(SENDER_ID, Zone::new());
    fixture
}

fn describe_room(room_id: RoomId, retention: Option<Retention>) -> AdoptedRoom {
    AdoptedRoom { room_id, key: Some(build_key(1)), has_players: false, has_leader: false, retention }
}

const RETENTION: Retention = Retention { age_s: 0, retention_s: 3600 };

/// The live report of the extra room is that of a replica which lacks its end.
#[test]
fn a_sweep_drops_a_discarded_room_in_any_order_of_the_reports() {
    let (room_id, extra_id) = (RoomId(1), RoomId(2));
    for (order, retention) in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]]
        .into_iter()
        .flat_map(|order| [(order, None), (order, Some(RETENTION))])
    {
        let requests = [
            Request::AdoptRoom(describe_room(room_id, retention)),
            Request::AdoptRoom(describe_room(extra_id, None)),
            Request::DiscardRoom { room_id: extra_id, retention: RETENTION },
        ];
        let mut fixture = start_sweep();
        order.into_iter().for_each(|index| _ = fixture.apply_request(requests[index].clone()));
        fixture.registry.finish_sweep(SENDER_ID);
        assert_eq!(fixture.find_room(1), Some(room_id), "{order:?}");
        assert_eq!(fixture.registry.get_room_status(extra_id), RoomStatus::Closed, "{order:?}");
        assert_eq!(fixture.read_feed(None).ended_rooms, Vec::from_iter(retention.map(|_| room_id)), "{order:?}");
    }
}

#[test]
fn a_discarded_room_reaches_the_feed_if_its_key_may_have_returned_it() {
    let mut fixture = start_sweep();
    fixture.apply_request(Request::AdoptRoom(describe_room(RoomId(1), None)));
    fixture.registry.finish_sweep(SENDER_ID);
    fixture.apply_request(Request::DiscardRoom { room_id: RoomId(1), retention: RETENTION });
    assert_eq!((fixture.find_room(1), fixture.read_feed(None).ended_rooms), (Some(RoomId(1)), vec![RoomId(1)]));
}

#[test]
fn a_contested_key_goes_to_the_room_that_is_joined_or_not_discarded() {
    for (room_id, extra_id) in [(RoomId(1), RoomId(2)), (RoomId(2), RoomId(1))] {
        let joined = Request::AdoptRoom(AdoptedRoom { has_players: true, ..describe_room(room_id, None) });
        for request in [joined, Request::DiscardRoom { room_id: extra_id, retention: RETENTION }] {
            let mut fixture = start_sweep();
            (1..=2).for_each(|id| _ = fixture.apply_request(Request::AdoptRoom(describe_room(RoomId(id), None))));
            fixture.registry.finish_sweep(SENDER_ID);
            fixture.registry = reload_registry(&fixture.registry);
            assert_eq!(fixture.registry.find_binding(Some(1)), Err(RequestError::KeyContested));
            fixture.apply_request(request.clone());
            assert_eq!((fixture.find_room(1), fixture.read_feed(None).ended_rooms), (Some(room_id), Vec::new()));
        }
    }
}

#[test]
fn a_contested_key_stays_so_while_its_rooms_end() {
    for room_ids in [[RoomId(1), RoomId(2)], [RoomId(2), RoomId(1)]] {
        let mut fixture = start_sweep();
        (1..=2).for_each(|id| _ = fixture.apply_request(Request::AdoptRoom(describe_room(RoomId(id), None))));
        fixture.registry.finish_sweep(SENDER_ID);
        for room_id in room_ids {
            fixture.end_room(room_id, 3600);
            fixture.advance_clock(1);
            assert_eq!(fixture.registry.find_binding(Some(1)), Err(RequestError::KeyContested), "{room_ids:?}");
        }
        fixture.advance_clock(300);
        assert_eq!((fixture.find_room(1), fixture.registry.competing_keys.len()), (None, 0));
    }
}

#[test]
fn a_room_is_lost_only_if_some_replica_has_known_of_its_commit() {
    let room = describe_room(RoomId(1), None);
    let (uncommitted, committed) = (&Request::AdoptUncommittedRoom(room.clone()), &Request::AdoptRoom(room));
    for requests in [vec![uncommitted], vec![uncommitted, committed], vec![committed, uncommitted]] {
        let (mut fixture, is_committed) = (start_sweep(), requests.len() == 2);
        requests.into_iter().for_each(|request| _ = fixture.apply_request(request.clone()));
        fixture.registry.finish_sweep(SENDER_ID);
        fixture.registry = reload_registry(&fixture.registry);
        assert_eq!(fixture.registry.find_binding(Some(1)).is_ok(), is_committed);
        for searched_status in [RoomStatus::Live, RoomStatus::Uncommitted] {
            fixture.apply_request(Request::MarkRoomLost { room_id: RoomId(1), searched_status, retention_s: 60 });
        }
        let expected_id = is_committed.then_some(RoomId(1));
        assert_eq!(
            (fixture.find_room(1), fixture.read_feed(None).lost_rooms),
            (expected_id, Vec::from_iter(expected_id))
        );
    }
}

#[test]
fn a_partial_replay_restores_a_lost_room_and_its_key_unless_the_room_has_a_leader() {
    let lost = Request::AdoptLostRoom(describe_room(RoomId(1), Some(RETENTION)));
    let led = Request::AdoptRoom(AdoptedRoom { has_leader: true, ..describe_room(RoomId(1), None) });
    for (requests, expected_status) in
        [(vec![&lost], RoomStatus::Lost), (vec![&lost, &led], RoomStatus::Live), (vec![&led, &lost], RoomStatus::Live)]
    {
        let mut fixture = start_sweep();
        requests.into_iter().for_each(|request| _ = fixture.apply_request(request.clone()));
        fixture.registry.finish_sweep(SENDER_ID);
        assert_eq!(
            (fixture.registry.get_room_status(RoomId(1)), fixture.find_room(1)),
            (expected_status, Some(RoomId(1)))
        );
        fixture.advance_clock(301);
        assert_eq!(fixture.find_room(1).is_some(), expected_status == RoomStatus::Live);
    }
}

#[test]
fn only_an_unregistered_id_of_this_registry_can_be_closed() {
    let mut fixture = Fixture::new();
    let (registered_id, unregistered_id) = (fixture.create_room(1), fixture.take_id());
    let responses = [registered_id, unregistered_id, RoomId(1)]
        .map(|room_id| fixture.apply_request(Request::CloseRoomId { room_id }));
    assert_eq!(
        responses,
        [Response::Room(RoomStatus::Live), Response::RoomIdClosed, Response::Room(RoomStatus::Closed)]
    );
    assert_eq!(fixture.register_room(unregistered_id, 2), Response::RoomIdClosed);
}

/// The sender reports a replica without a leader to an import, and the room is then found lost.
#[test]
fn an_import_drops_a_lost_room_only_if_its_single_log_is_on_a_server_that_another_had_given_up() {
    let (room_id, other_id) = (RoomId(7), ServerId(1));
    let report = AdoptedRoom { room_id, key: None, has_players: true, has_leader: false, retention: None };
    let confirm_servers = |server_ids: &[ServerId]| Request::ConfirmServers(server_ids.to_vec());
    for (other_requests, expected) in [
        (vec![confirm_servers(&[other_id])], RoomStatus::Closed),
        (vec![confirm_servers(&[other_id, SENDER_ID])], RoomStatus::Lost),
        (vec![confirm_servers(&[other_id]), Request::AdoptRoom(report.clone())], RoomStatus::Lost),
        (Vec::new(), RoomStatus::Lost),
    ] {
        let mut fixture = Fixture::new();
        fixture.registry = Registry::found(LineageId(1 << 60), &[(SENDER_ID, Zone::new()), (other_id, Zone::new())]);
        let finish = Request::FinishSweep { lineage_id: LineageId(1 << 60), stage: SweepStage::Results };
        let mark_lost = Request::MarkRoomLost { room_id, searched_status: RoomStatus::Live, retention_s: 60 };
        for request in [confirm_servers(&[SENDER_ID, other_id]), Request::AdoptRoom(report.clone()), finish.clone()] {
            fixture.apply_request(request);
        }
        assert_eq!(fixture.apply_request(mark_lost.clone()), Response::Room(RoomStatus::Live));
        for request in other_requests.into_iter().chain([finish]) {
            fixture.registry.apply_command(Command::Request { server_id: other_id, request });
        }
        fixture.registry = reload_registry(&fixture.registry);
        let status = if expected == RoomStatus::Lost { RoomStatus::Live } else { RoomStatus::Uncommitted };
        let result = fixture.registry.answer_query(&Request::GetRooms { room_ids: vec![room_id] }, true);
        assert_eq!(result, Ok(Response::RoomStatuses(vec![(status, 0)])));
        assert_eq!(fixture.apply_request(mark_lost), Response::Room(expected));
        assert_eq!(fixture.read_feed(None).lost_rooms.len(), usize::from(expected == RoomStatus::Lost));
    }
}
