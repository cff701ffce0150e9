use framelog_protocol::{
    Channel, ChunkRequest, KeyRing, RoomId, SeatSet, SessionId, SlotKind, SnapshotDigest, Transfer, split_entries,
};

use super::*;
use crate::test_support::*;

const PLAYER: Grant = Grant::Player { seats: SeatSet(1), generation: 0 };

/// One client's connection to a replica of a started match, whose log holds entry 0.
struct Fixture {
    delivery: Delivery,
    committed: CommittedLog,
    timers: Timers,
    replica: Replica,
    host: TestHost,
    channel: Channel,
}

fn get_client_address() -> SocketAddr {
    create_member(9).client_address.get_primary()
}

fn create_hello(grant: Grant, session_id: u64) -> Hello {
    let token = KeyRing::new([[7; 32]]).unwrap().issue_token(RoomId(1), grant, SETTINGS, []);
    Hello::new(&token, SessionId(session_id), [0; 16])
}

impl Fixture {
    /// Connects a client, which asks for entries.
    fn new(hello: Hello) -> Self {
        let ((replica, mut host), mut delivery) = (create_leader(), Delivery::default());
        let (committed, mut timers, mut datagram) = (start_match(), Timers::default(), Vec::new());
        delivery.handle_hello(0, get_client_address(), &hello, 0, 0, &mut host);
        let mut channel = hello.open_reply(host.client_datagrams.get_mut(0).unwrap().1).unwrap().1.unwrap();
        channel.seal(&mut datagram, |buffer| Upstream { wants_entries: true, ..Upstream::default() }.encode(buffer));
        let path = (get_client_address(), channel.get_connection_id());
        let (opened, message) = delivery.open(path.1, &mut datagram).unwrap();
        let upstream = &mut Upstream::decode(message).unwrap();
        delivery.receive(SECOND_US, (path.0, opened), upstream, &committed, &mut timers, &mut host);
        Self { delivery, committed, timers, replica, host, channel }
    }

    /// Returns the message that is due to the client, if any.
    fn deliver(&mut self, now_us: u64, serves_players: bool) -> Option<Downstream<'_>> {
        let view = DeliveryView {
            replica: &self.replica,
            committed: &self.committed,
            presence: &Presence::default(),
            schedule: None,
            serves_players,
            serves_spectators: !serves_players,
            status_version: 0,
            unavailable_s: 0,
        };
        self.host.client_datagrams.clear();
        self.delivery.deliver(now_us, &view, &mut self.timers, &mut self.host);
        Downstream::decode(self.channel.open(self.host.client_datagrams.get_mut(0)?.1).unwrap().1).ok()
    }
}

#[test]
fn only_a_seated_session_gets_entries_and_only_from_a_serving_replica() {
    for (session_id, serves_players, expected) in [(1, true, (true, 1)), (1, false, (true, 0)), (9, true, (false, 0))] {
        let mut fixture = Fixture::new(create_hello(PLAYER, session_id));
        let message = fixture.deliver(SECOND_US, serves_players).unwrap();
        assert_eq!((message.is_seated, message.entries.map_or(0, |span| split_entries(span.stream).count())), expected);
    }
}

#[test]
fn idle_spectator_is_told_of_a_new_member_once() {
    let mut fixture = Fixture::new(create_hello(Grant::Spectator { delay_ms: 0 }, 1));
    fixture.deliver(2 * SECOND_US, false).unwrap();
    fixture.replica =
        Replica::create(0, [0, 1, 5].map(create_member), &encode_first_entry(), &mut fixture.host).unwrap();
    for expected in [Some(true), None] {
        fixture.delivery.announce_members(3 * SECOND_US, &fixture.replica, &mut fixture.timers);
        let replicas = fixture.deliver(3 * SECOND_US, false).and_then(|message| message.replicas);
        assert_eq!(replicas.map(|list| list.addresses.contains(&create_member(5).client_address)), expected);
    }
}

#[test]
fn hellos_are_bounded_and_displace_no_established_connection() {
    let Fixture { mut delivery, mut host, channel, .. } = Fixture::new(create_hello(PLAYER, 1));
    for session_id in 2..100 {
        delivery.handle_hello(2 * SECOND_US, get_client_address(), &create_hello(PLAYER, session_id), 0, 0, &mut host);
    }
    assert_eq!(delivery.get_connection_count(), 5);
    assert!(delivery.connections.find_index(channel.get_connection_id()).is_some());
}

#[test]
fn confirmation_restores_an_evicted_connection_once_and_only_in_its_own_table() {
    let ((_, mut host), mut delivery, hello) = (create_leader(), Delivery::default(), create_hello(PLAYER, 1));
    delivery.handle_hello(0, get_client_address(), &hello, 0, 7, &mut host);
    let welcome = host.client_datagrams.get_mut(0).unwrap().1;
    let id = hello.open_reply(welcome).unwrap().1.unwrap().get_connection_id();
    let confirmation = hello.build_confirmation(welcome, id).unwrap();
    let mut session_ids = 2..;
    // Returns the connection's `claim_count` after `confirmation`, which has 10 other sessions' hellos on either side.
    let mut confirm = |delivery: &mut Delivery, confirmation: Hello| {
        for (index, session_id) in session_ids.by_ref().take(21).enumerate() {
            let hello = if index == 10 { confirmation } else { create_hello(PLAYER, session_id) };
            delivery.handle_hello(session_id, get_client_address(), &hello, 0, 9, &mut host);
        }
        delivery.connections.find_index(id).map(|index| delivery.connections.get(index).get_sender().claim_count)
    };
    let [mut other_session, mut other_claim_count] = [confirmation; 2];
    other_session.session_id = SessionId(0);
    other_claim_count.client_nonce[6] += 1;
    let results = [other_session, other_claim_count, confirmation].map(|hello| confirm(&mut delivery, hello));
    assert_eq!(results, [None, None, Some(7)]);
    delivery.remove_connection(id);
    assert_eq!(confirm(&mut delivery, confirmation), None);
    assert_eq!(confirm(&mut Delivery::default(), confirmation), None);
}

#[test]
fn spectator_sees_the_committed_entries_less_its_delay() {
    let mut committed = start_match();
    commit_frames(&mut committed, 0, 10 * SECOND_US, SlotKind::Input);
    let lengths = [0, 1000, 60_000].map(|delay_ms| spectators::get_visible_length(0, &committed, delay_ms));
    assert_eq!(
        lengths,
        [committed.get_length(), committed.get_length() - 51, committed.get_length() - committed.get_frame_count()]
    );
}

#[test]
fn snapshot_requests_of_one_connection_take_a_bounded_share_of_the_thread_budget() {
    let request = ChunkRequest { key: SnapshotDigest::compute(0, &[0]).get_key(), first_index: 0, mask: u64::MAX };
    for message in [Transfer::Query, Transfer::Request(request)] {
        for (request_count, expected_count) in [(100, 100), (20_000, 2599)] {
            let Fixture { mut delivery, mut host, channel, committed, .. } =
                Fixture::new(create_hello(Grant::Spectator { delay_ms: 0 }, 1));
            let (mut cache, id) = (SnapshotCache::default(), channel.get_connection_id());
            for now_us in (1..=request_count).map(|index| SECOND_US + index * SECOND_US / request_count) {
                cache.handle_transfer(now_us, (id, message), &mut delivery, &committed, &mut host);
            }
            assert_eq!(host.budgeted_datagram_count, expected_count, "{request_count} of {message:?}");
        }
    }
}
