//! A planted desync, from the games to `framelog desync`.

use std::path::Path;
use std::process::Command;

use framelog_client::{DesyncDump, Event, FrameState, Request, RequestSource, SessionConfig, UdpSession};
use framelog_runner::{ClusterOptions, LocalCluster};
use framelog_server::api::CreateRoomRequest;

use crate::support::{PROGRAM, wait_until};

const FAULTY_FRAME: u32 = 70;

struct Game {
    session: UdpSession,
    state: [u8; 64],
    slots: Vec<[u8; 64]>,
    dump: Option<DesyncDump>,
}

impl Game {
    fn connect(token: &str) -> Self {
        let config = SessionConfig { prediction_window_frames: 8, ..Default::default() };
        let session = UdpSession::connect(token, config).unwrap();
        Self { session, state: [0; _], slots: vec![[0; _]; config.get_slot_count()], dump: None }
    }

    /// The game of seat 1 changes two bytes of its own in `FAULTY_FRAME`, and the difference then spreads.
    fn run_frame(&mut self) {
        let is_faulty = self.session.get_local_seats().contains(1);
        self.session.advance();
        while let Some(request) = self.session.poll_request() {
            match request {
                Request::SaveState { slot, .. } => self.slots[slot] = self.state,
                Request::LoadState { slot, .. } => self.state = self.slots[slot],
                Request::AdvanceFrame { frame, .. } => {
                    self.state[frame as usize % 16] = frame as u8 ^ self.state[40];
                    if is_faulty && frame == FAULTY_FRAME {
                        self.state[40..42].copy_from_slice(&[0xab, 0xcd]);
                    }
                }
                Request::ReportChecksum { frame, slot } => {
                    self.session.report_checksum(frame, framelog_protocol::extend_chain_hash(0, &self.slots[slot]));
                    self.session.retain_state(frame, &self.slots[slot]).unwrap();
                }
                _ => {}
            }
        }
        while let Some(event) = self.session.poll_event() {
            if let Event::Desync { frame, .. } = event {
                assert_eq!(frame, FAULTY_FRAME);
                self.dump = self.session.create_desync_dump();
            }
        }
    }
}

/// Returns the exit status and both outputs.
fn run_command(directory: &Path, arguments: &str) -> (Option<i32>, String) {
    let output =
        Command::new(PROGRAM).arg("desync").args(arguments.split(' ')).current_dir(directory).output().unwrap();
    (output.status.code(), String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned())
}

#[test]
fn planted_desync_yields_both_states_and_the_diff_names_the_changed_bytes() {
    let cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let request = CreateRoomRequest { seat_count: 2, tick_hz: 60, input_bytes: 1, ..Default::default() };
    let room = cluster.get_api_client(0).create_room(&request, None).unwrap();
    let mut games = [0, 1].map(|seat| Game::connect(&room.tokens[seat]));
    wait_until("both games have a dump", || {
        games.iter_mut().for_each(Game::run_frame);
        games.iter().all(|game| game.dump.is_some())
    });
    let (directory, [first, second]) = (tempfile::tempdir().unwrap(), games.map(|game| game.dump.unwrap()));
    let write_dump = |name, dump: &DesyncDump| std::fs::write(directory.path().join(name), dump.to_bytes()).unwrap();
    write_dump("0", &first);
    write_dump("1", &second);
    let expected_output = format!(
        "Room {}, after frame 70: 2 of 64 bytes differ.\n\
         offset              seat 0                   seat 1                   both after frame 69\n\
         40 (0x28)           00 00                    ab cd                    00 00\n",
        room.room_id
    );
    assert_eq!(run_command(directory.path(), "diff 0 1"), (Some(1), expected_output));

    let previous_text = String::from_utf8(first.previous_state.clone().unwrap().bytes).unwrap();
    write_dump("later", &DesyncDump { state: FrameState { frame: 71, bytes: Vec::new() }, ..first.clone() });
    write_dump(
        "short",
        &DesyncDump { state: FrameState { frame: 70, bytes: vec![64] }, previous_state: None, ..first },
    );
    std::fs::write(directory.path().join("text"), "a log").unwrap();
    for (arguments, expected_status, expected_text) in [
        ("diff 0 0", 0, "0 of 64 bytes differ"),
        ("diff short 1 --max-rows 1", 1, "-- -- -- -- -- -- -- --  41 42 43 44 45 46 37 38\n7 more rows"),
        ("diff 0 later", 2, "but later has frame 71"),
        ("diff 0 text", 2, "text is not a valid desync dump"),
        ("diff 0 /dev/zero", 2, "exceeds"),
        ("extract 0 --previous", 0, &previous_text),
        ("extract short --previous", 2, "no previous state"),
    ] {
        let (status, output) = run_command(directory.path(), arguments);
        assert!(status == Some(expected_status) && output.contains(expected_text), "{arguments}: {status:?} {output}");
    }
}
