//! No process and no temporary directory outlives the command that made it.

use std::path::Path;

use rustix::process::{Pid, Signal};

use crate::support::{start_cluster_command, wait_until};

/// Returns whether `pid` is a live process whose command line names `directory`.
fn is_server_alive(pid: Pid, directory: &Path) -> bool {
    let command_line = std::fs::read_to_string(format!("/proc/{}/cmdline", pid.as_raw_nonzero()));
    command_line.is_ok_and(|text| text.contains(directory.to_str().unwrap()))
}

fn check_cleanup_after(signal: Signal) {
    let directory = tempfile::tempdir().unwrap();
    let (mut child, lines) = start_cluster_command(directory.path());
    let parse_pid = |line: &String| Pid::from_raw(line.split_whitespace().nth(1).unwrap().parse().unwrap()).unwrap();
    let pids: Vec<Pid> = lines[1..=3].iter().map(parse_pid).collect();
    let count_servers = || pids.iter().filter(|pid| is_server_alive(**pid, directory.path())).count();
    let count_files = || directory.path().read_dir().unwrap().count();
    assert_eq!((count_servers(), count_files()), (3, 1));
    // A stopped server can react to nothing but SIGKILL.
    rustix::process::kill_process(pids[0], Signal::STOP).unwrap();
    child.send_signal(signal);
    wait_until("the command exits", || child.poll_exit().is_some());
    if signal == Signal::KILL {
        wait_until("the servers and their directory are gone", || count_servers() + count_files() == 0);
    } else {
        assert_eq!((count_servers(), count_files()), (0, 0));
    }
}

#[test]
fn ctrl_c_leaves_nothing_behind() {
    check_cleanup_after(Signal::INT);
}

#[test]
fn sigkill_leaves_nothing_behind() {
    check_cleanup_after(Signal::KILL);
}
