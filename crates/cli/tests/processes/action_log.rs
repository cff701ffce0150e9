//! The audit lines of the API requests that change something.

use crate::directory::build_room_request;
use crate::hosts::Hosts;
use crate::support::wait_until;

#[test]
fn changes_are_logged_with_their_key_caller_and_status() {
    let (hosts, all_hosts) = (Hosts::new(), [1, 2, 3]);
    let _servers = all_hosts.map(|host| hosts.start_server(host, host, &all_hosts));
    hosts.wait_for_cluster(&all_hosts);
    let (client, mut room) = (hosts.get_client(1), None);
    wait_until("a room is created", || {
        room = client.create_room(&build_room_request(), None).ok();
        room.is_some()
    });
    let room_id = room.unwrap().room_id;
    client.kick_seat(room_id.parse().unwrap(), 1, Some(5)).unwrap_err();
    wait_until("the kick succeeds", || client.kick_seat(room_id.parse().unwrap(), 1, Some(0)).is_ok());
    let token = client.create_seat_token(room_id.parse().unwrap(), 0, false).unwrap().token;
    wait_until("the room ends", || client.end_room(&room_id).is_ok());
    for [action, detail, status] in [
        [r#"path="/v1/rooms""#, "location=", "status=201"],
        ["/seats/1/kick", r#"generation\": 5"#, "status=400"],
        ["/seats/1/kick", r#"generation\": 0"#, "status=200"],
        ["/seats/0/tokens", r#"backfill\": false"#, "status=201"],
        ["/end", "", "status=200"],
    ] {
        let parts = ["audit", action, detail, status, "caller=127.", r#"key="api-key[0]""#, &room_id];
        let is_expected = |line: &str| parts.iter().all(|part| line.contains(part));
        wait_until(&format!("a line has {parts:?}"), || hosts.read_log(1).lines().any(is_expected));
    }
    assert!(!hosts.read_log(1).contains(&token));
}
