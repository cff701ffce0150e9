//! `framelog webhooks` with a real cluster and an endpoint that fails.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Mutex};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use framelog_runner::{ChildProcess, ClusterOptions, LocalCluster};
use ring::hmac;
use serde_json::{Value, json};

use crate::live_match::LiveMatch;
use crate::support::{PROGRAM, call_api, wait_until};

const KEY: [u8; 32] = [7; 32];

#[derive(Default)]
struct Receiver {
    is_failing: bool,
    refused_count: usize,
    /// The id and the body of each accepted request.
    events: Vec<(String, Value)>,
}

fn handle_connection(stream: &TcpStream, receiver: &Mutex<Receiver>) -> std::io::Result<()> {
    let mut reader = BufReader::new(stream);
    let lines = (&mut reader)
        .lines()
        .skip(1)
        .map_while(|line| line.ok()?.split_once(": ").map(|(name, value)| (name.to_lowercase(), value.to_owned())));
    let headers = BTreeMap::from_iter(lines);
    let mut body = vec![0; headers.get("content-length").ok_or(std::io::ErrorKind::UnexpectedEof)?.parse().unwrap()];
    reader.read_exact(&mut body)?;
    let message = [format!("{}.{}.", headers["webhook-id"], headers["webhook-timestamp"]).as_bytes(), &body].concat();
    let signature = STANDARD.decode(headers["webhook-signature"].strip_prefix("v1,").unwrap()).unwrap();
    hmac::verify(&hmac::Key::new(hmac::HMAC_SHA256, &KEY), &message, &signature).unwrap();
    let mut receiver = receiver.lock().unwrap();
    if receiver.is_failing {
        receiver.refused_count += 1;
    } else {
        receiver.events.push((headers["webhook-id"].clone(), serde_json::from_slice(&body).unwrap()));
    }
    let status = if receiver.is_failing { "302 Found\r\nLocation: /" } else { "200 OK" };
    write!(reader.into_inner(), "HTTP/1.1 {status}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
}

fn build_command(directory: &Path, endpoint: &str, secret: &str, cursor_name: &str) -> Command {
    std::fs::write(directory.join("secret"), secret).unwrap();
    let mut command = Command::new(PROGRAM);
    command.current_dir(directory).args([
        "webhooks",
        "--secret-file=secret",
        "--endpoint",
        endpoint,
        "--cursor-file",
        cursor_name,
    ]);
    command
}

fn format_secret() -> String {
    format!("whsec_{}\n", STANDARD.encode(KEY))
}

#[test]
fn each_start_and_end_arrives_through_failures_of_the_endpoint_the_sender_and_a_server() {
    let mut cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let (listener, directory) = (TcpListener::bind("127.0.0.1:0").unwrap(), tempfile::tempdir().unwrap());
    let (endpoint, receiver) =
        (format!("http://{}/events", listener.local_addr().unwrap()), Arc::<Mutex<Receiver>>::default());
    let shared_receiver = receiver.clone();
    std::thread::spawn(move || {
        listener.incoming().for_each(|stream| _ = handle_connection(&stream.unwrap(), &shared_receiver))
    });
    let start_sender = |cluster: &LocalCluster| {
        let mut command = build_command(directory.path(), &endpoint, &format_secret(), "cursor");
        command
            .env("FRAMELOG_API_URL", cluster.get_api_address(0).to_string())
            .env("FRAMELOG_API_KEY", cluster.get_api_key());
        ChildProcess::spawn(command, &[]).unwrap()
    };
    let list_events = |id: String| {
        let events = &receiver.lock().unwrap().events;
        Vec::from_iter(
            events.iter().enumerate().filter(|(_, event)| event.0 == id).map(|(index, event)| (index, event.1.clone())),
        )
    };
    let create_room = |cluster: &LocalCluster| {
        let request = json!({"seat_count": 2, "tick_hz": 60, "input_bytes": 4, "players": ["ann\r\nx: 1", "bob"]});
        cluster.get_api_client(0).create_room(&serde_json::from_value(request).unwrap(), None).unwrap()
    };
    let end_room = |cluster: &LocalCluster, room_id: &str| {
        wait_until("the room ends", || {
            call_api(cluster, 0, &format!("/v1/rooms/{room_id}/end"), Some(json!({}))).0 == 200
        });
    };

    let sender = start_sender(&cluster);
    let first = create_room(&cluster);
    LiveMatch::join(&first.tokens)
        .play_until("the start arrives", || !list_events(format!("room_started_{}", first.room_id)).is_empty());
    end_room(&cluster, &first.room_id);
    wait_until("the end arrives", || !list_events(format!("room_ended_{}", first.room_id)).is_empty());

    // The sender is killed while it repeats an event, and a whole match passes without it.
    receiver.lock().unwrap().is_failing = true;
    let lobby = create_room(&cluster);
    end_room(&cluster, &lobby.room_id);
    wait_until("an event is repeated", || receiver.lock().unwrap().refused_count >= 2);
    drop(sender);
    let second = create_room(&cluster);
    LiveMatch::join(&second.tokens);
    end_room(&cluster, &second.room_id);
    cluster.kill_server(1);
    receiver.lock().unwrap().is_failing = false;
    let _sender = start_sender(&cluster);
    for (room, start_count) in [(&lobby, 0), (&second, 1), (&first, 1)] {
        wait_until("the end arrives", || !list_events(format!("room_ended_{}", room.room_id)).is_empty());
        let [starts, ends] = ["started", "ended"].map(|name| list_events(format!("room_{name}_{}", room.room_id)));
        assert_eq!((starts.len(), ends.len(), &ends[0].1["type"]), (start_count, 1, &json!("room.ended")));
        assert_eq!(ends[0].1["data"]["result"]["end_reason"], "requested");
        assert!(starts.iter().all(|(index, event)| *index < ends[0].0 && event["data"]["players"][0] == "ann\r\nx: 1"));
    }
}

#[test]
fn invalid_option_is_named() {
    let (directory, secret) = (tempfile::tempdir().unwrap(), format_secret());
    for (endpoint, secret, cursor_name, expected) in [
        ("127.0.0.1:9/events", &*secret, "cursor", "--endpoint"),
        ("http://127.0.0.1:9", "", "cursor", "--secret-file"),
        ("http://127.0.0.1:9", "whsec_c2hvcnQ=", "cursor", "--secret-file"),
        ("http://127.0.0.1:9", &secret, "missing/cursor", "--cursor-file"),
    ] {
        let output = build_command(directory.path(), endpoint, secret, cursor_name).env_clear().output().unwrap();
        let error = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.code() == Some(2) && error.contains(expected) && !error.contains("c2hv"), "{error}");
    }
}
