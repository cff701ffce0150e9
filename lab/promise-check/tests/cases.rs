//! The promise check on real processes.

use std::path::Path;
use std::process::Command;

/// Runs a third of the cases, so that three tests run all of them in parallel.
fn check_shard(shard_index: usize) {
    let checker = Path::new(env!("CARGO_BIN_EXE_framelog-promise-check"));
    let output_directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("promise-check");
    let mut command = Command::new(checker);
    command.args(["--jobs", "2", "--shard-count", "3", "--shard-index", &shard_index.to_string()]);
    assert!(command.arg(checker.with_file_name("framelog")).arg(output_directory).status().unwrap().success());
}

#[test]
#[ignore = "takes three minutes on four idle cores, after `cargo build -p framelog`"]
fn timed_promise_cases_of_shard_0_pass() {
    check_shard(0);
}

#[test]
#[ignore = "takes three minutes on four idle cores, after `cargo build -p framelog`"]
fn timed_promise_cases_of_shard_1_pass() {
    check_shard(1);
}

#[test]
#[ignore = "takes three minutes on four idle cores, after `cargo build -p framelog`"]
fn timed_promise_cases_of_shard_2_pass() {
    check_shard(2);
}
