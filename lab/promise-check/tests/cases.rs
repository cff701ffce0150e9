//! The promise check on real processes.

use std::path::Path;
use std::process::Command;

#[test]
#[ignore = "takes eight minutes on four idle cores, after `cargo build -p framelog`"]
fn all_promise_cases_pass() {
    let checker = Path::new(env!("CARGO_BIN_EXE_framelog-promise-check"));
    let output_directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("promise-check");
    let mut command = Command::new(checker);
    command.args(["--jobs", "2"]).arg(checker.with_file_name("framelog")).arg(output_directory);
    assert!(command.status().unwrap().success());
}
