//! The C example, compiled against the generated header and the shared library.

use std::io::read_to_string;
use std::path::Path;
use std::process::{Command, Stdio};

use framelog_runner::{ChildProcess, ClusterOptions, LocalCluster};
use framelog_server::api::CreateRoomRequest;

use crate::support::{PROGRAM, wait_until};

const FRAME_LIMIT: u32 = 360;

/// Compiles the example that has the file name of `program`.
pub fn compile_example(program: &Path) {
    let ffi_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../ffi");
    // Cargo builds the library, a dev-dependency, beside the test executable.
    let library_directory = std::env::current_exe().unwrap().parent().unwrap().display().to_string();
    let status = Command::new("cc")
        .current_dir(ffi_directory)
        .args([
            "-std=c11",
            "-Wall",
            "-Wextra",
            "-Wconversion",
            "-Werror",
            "-pedantic",
            "-Iinclude",
            &format!("examples/{}.c", program.file_name().unwrap().display()),
        ])
        .args([format!("-L{library_directory}"), format!("-Wl,-rpath,{library_directory}")])
        .args(["-lframelog_ffi", "-o"])
        .arg(program)
        .status();
    assert!(status.unwrap().success());
}

pub fn spawn_example(program: &Path, arguments: &[&str]) -> ChildProcess {
    let mut command = Command::new(program);
    command.args(arguments).env_remove("LD_LIBRARY_PATH").stdout(Stdio::piped());
    ChildProcess::spawn(command, &[]).unwrap()
}

pub fn collect_output(mut process: ChildProcess) -> String {
    wait_until("the C example exits", || process.poll_exit().is_some());
    let output = read_to_string(process.take_stdout().unwrap()).unwrap();
    assert!(process.poll_exit().unwrap().success(), "{output}");
    output
}

#[test]
fn c_clients_agree_through_a_failover_and_with_the_replay() {
    let directory = tempfile::tempdir().unwrap();
    let program = directory.path().join("play_match");
    compile_example(&program);
    let mut cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let request = CreateRoomRequest {
        seat_count: 3,
        tick_hz: 60,
        input_bytes: 2,
        join_timeout_ms: None,
        max_wait_ms: None,
        frame_limit: Some(FRAME_LIMIT),
        seat_groups: vec![vec![1, 2]],
        ..Default::default()
    };
    let room = cluster.get_api_client(0).create_room(&request, None).unwrap();
    let players: Vec<_> = room.tokens[..2].iter().map(|token| spawn_example(&program, &[token])).collect();

    let mut leader_index = None;
    wait_until("the match is under way", || {
        let state = cluster.get_api_client(0).inspect_room(&room.room_id).ok().filter(|state| state.frame_count >= 30);
        leader_index = state.and_then(|state| state.leader).map(|leader| leader.server_id as usize);
        leader_index.is_some()
    });
    cluster.kill_server(leader_index.unwrap());

    let outputs: Vec<_> = players.into_iter().map(collect_output).collect();
    let result_line = outputs[0].lines().last().unwrap();
    assert!(result_line.starts_with(&format!("frames {FRAME_LIMIT} hash")), "{result_line}");
    for output in &outputs {
        assert!(output.matches("leader ").count() >= 2, "{output}");
        assert!(!output.contains("desync") && !output.contains("rollbacks 0\n"), "{output}");
        assert_eq!(output.lines().last(), Some(result_line));
    }

    let replay_path = directory.path().join("replay");
    let url = format!(
        "{}/v1/rooms/{}/replay",
        cluster.get_api_client((leader_index.unwrap() + 1) % 3).get_base_url(),
        room.room_id
    );
    wait_until("the replay is available", || {
        let response = ureq::get(&url).header("Authorization", format!("Bearer {}", cluster.get_api_key())).call();
        response
            .map(|mut response| std::fs::write(&replay_path, response.body_mut().read_to_vec().unwrap()).unwrap())
            .is_ok()
    });
    let output = collect_output(spawn_example(&program, &["--replay", replay_path.to_str().unwrap()]));
    assert_eq!(output.lines().last(), Some(result_line));
}

#[test]
fn c_clients_deliver_each_press_once_at_any_render_rate_and_choose_a_delay() {
    let directory = tempfile::tempdir().unwrap();
    let program = directory.path().join("play_match");
    compile_example(&program);
    let cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let request = r#"{"seat_count": 4, "tick_hz": 60, "input_bytes": 1, "frame_limit": 240}"#;
    let room = cluster.get_api_client(0).create_room(&serde_json::from_str(request).unwrap(), None).unwrap();
    let options: [&[&str]; 4] = [&["10"], &["30"], &["58", "0"], &["144"]];
    let players: Vec<_> = (room.tokens.iter().zip(options))
        .map(|(token, options)| spawn_example(&program, &[&[token.as_str()], options].concat()))
        .collect();

    for (output, options) in players.into_iter().map(collect_output).zip(options) {
        assert!(output.contains("jumps 40\n") && !output.contains("desync"), "{output}");
        let has_budget = options.len() == 2;
        assert_eq!(output.contains("input delay 0\n"), !has_budget, "{output}");
    }
}
