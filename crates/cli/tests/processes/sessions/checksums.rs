//! What the HTTP result says about games that differ.

use framelog_runner::{ClusterOptions, LocalCluster};
use serde_json::json;

use crate::sessions::{ChecksumMapping, Client, create_room, play_until};
use crate::support::PROGRAM;

const FRAME_LIMIT: u32 = 120;

#[test]
fn the_result_names_the_seats_that_differed_or_were_silent() {
    let correct: ChecksumMapping = |_, checksum| Some(checksum);
    let wrong_early: ChecksumMapping = |frame, checksum| Some(checksum ^ u64::from(frame >= 30));
    let wrong_last: ChecksumMapping = |frame, checksum| Some(checksum ^ u64::from(frame == FRAME_LIMIT - 1));
    let sparse: ChecksumMapping = |frame, checksum| (frame % 2 == 1).then_some(checksum);
    let sparse_wrong: ChecksumMapping = |frame, checksum| (frame % 2 == 1).then_some(checksum ^ u64::from(frame == 61));
    let cases = [
        ([correct; 4], json!(["agreed", [], []])),
        ([correct, correct, correct, wrong_last], json!(["disagreed", [3], []])),
        ([correct, correct, |_, _| None, correct], json!(["unreported", [], [2]])),
        ([sparse, sparse_wrong, sparse, sparse], json!(["disagreed", [1], []])),
        ([wrong_early, correct, correct, wrong_last], json!(["disagreed", [0, 3], []])),
    ];
    let cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let mut clients = Vec::new();
    let rooms = cases.map(|(mappings, expected)| {
        let room = create_room(&cluster, FRAME_LIMIT, Vec::new());
        for (token, map_checksum) in room.tokens.iter().zip(mappings) {
            let mut client = Client::connect(token);
            client.map_checksum = map_checksum;
            clients.push(client);
        }
        (room.room_id, expected)
    });
    play_until(&mut clients, "the matches end", |client| client.session.is_closed());
    for (room_id, expected) in rooms {
        let result = json!(cluster.get_api_client(1).inspect_room(&room_id).unwrap().result);
        assert_eq!(json!([result["checksum_agreement"], result["differing_seats"], result["silent_seats"]]), expected);
    }
}
