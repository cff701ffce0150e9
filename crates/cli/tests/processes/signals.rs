//! What signals do to a server, whether processes or the terminal send them.

use std::fs::File;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use framelog_runner::ChildProcess;
use rustix::process::{Pid, Signal, kill_process};
use rustix::pty::{OpenptFlags, grantpt, openpt, ptsname, unlockpt};

use crate::directory::build_room_request;
use crate::hosts::Hosts;
use crate::support::{PROGRAM, wait_until};

const SEED_HOSTS: [u8; 3] = [1, 2, 3];
/// A server that stops exits within this time.
const EXIT_DURATION: Duration = Duration::from_millis(300);
const CTRL_C: &[u8] = b"\x03";

/// Starts host 1 with `command` and two more servers, creates a room and kills those two, so that no drain can finish.
fn start_last_server_of_room(hosts: &Hosts, command: Command) -> ChildProcess {
    let server = ChildProcess::spawn(command, &[]).unwrap();
    let _other_servers = [2, 3].map(|host| hosts.start_server(host, host, &SEED_HOSTS));
    hosts.wait_for_cluster(&SEED_HOSTS);
    wait_until("a room is created", || hosts.get_client(1).create_room(&build_room_request(), None).is_ok());
    server
}

#[test]
fn signals_of_processes_start_one_drain_and_never_end_it() {
    let hosts = Hosts::new();
    let mut server = start_last_server_of_room(&hosts, hosts.build_command(1, 1, &SEED_HOSTS));
    for (signals, expected_drain_count) in
        [([Signal::HUP, Signal::USR1, Signal::USR2], 0), ([Signal::TERM, Signal::INT, Signal::QUIT], 1)]
    {
        for signal in signals.into_iter().flat_map(|signal| [signal; 2]) {
            server.send_signal(signal);
            sleep(EXIT_DURATION);
            assert_eq!(server.poll_exit(), None, "after {signal:?}: {}", hosts.read_log(1));
        }
        assert_eq!(hosts.read_metric(1, "framelog_draining"), f64::from(expected_drain_count));
    }
}

#[test]
fn a_sigterm_during_the_reading_of_the_options_drains_a_server_that_inherited_a_blocked_signal() {
    let hosts = Hosts::new();
    let _servers = SEED_HOSTS.map(|host| hosts.start_server(host, host, &SEED_HOSTS));
    hosts.wait_for_cluster(&SEED_HOSTS);
    for mask_arguments in [&[][..], &["--block-signal=TERM"]] {
        // Opening a FIFO for writing returns only once the server reads its options.
        let key_path = hosts.directory.path().join(format!("key-{}", mask_arguments.len()));
        assert!(Command::new("mkfifo").arg(&key_path).status().unwrap().success());
        let server_command = hosts.build_command(4, 4, &SEED_HOSTS);
        let mut command = Command::new("env");
        command.args(mask_arguments).arg(server_command.get_program()).args(server_command.get_args());
        command.envs(server_command.get_envs().filter_map(|(name, value)| Some((name, value?))));
        command
            .arg("--api-key-file")
            .arg(&key_path)
            .stderr(File::create(hosts.directory.path().join("4.log")).unwrap());
        let mut server = ChildProcess::spawn(command, &[]).unwrap();
        let mut key_file = File::options().write(true).open(&key_path).unwrap();
        server.send_signal(Signal::TERM);
        key_file.write_all(b"0123456789abcdef").unwrap();
        drop(key_file);
        wait_until("the server exits", || server.poll_exit().is_some());
        assert_eq!(server.poll_exit().unwrap().code(), Some(0), "{mask_arguments:?}: {}", hosts.read_log(4));
    }
}

#[test]
fn a_sigterm_stays_pending_while_the_arguments_of_a_server_are_parsed() {
    // The parser prints the help, and so waits for this full socket.
    let (mut reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0; 4096]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let mut child = Command::new(PROGRAM).args(["serve", "--help"]).stdout(OwnedFd::from(writer)).spawn().unwrap();
    wait_until("the process writes to its standard output", || {
        let system_call = std::fs::read_to_string(format!("/proc/{}/syscall", child.id())).unwrap();
        system_call.split(' ').nth(1) == Some("0x1")
    });
    kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
    std::io::copy(&mut reader, &mut std::io::sink()).unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(0));
}

#[test]
fn the_second_ctrl_c_ends_a_drain_and_a_forwarded_one_does_not() {
    let controller = openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC).unwrap();
    grantpt(&controller).and_then(|()| unlockpt(&controller)).unwrap();
    let terminal_path = ptsname(&controller, Vec::new()).unwrap().into_string().unwrap();
    let (hosts, mut keyboard) = (Hosts::new(), File::from(controller));
    let server_command = hosts.build_command(1, 1, &SEED_HOSTS);
    // The leader of a new session adopts the first terminal that it opens. `setsid` forks to become one.
    let mut command = Command::new("setsid");
    command.args(["--wait", "setpriv", "--pdeathsig=KILL", "sh", "-c", r#"echo $$ > pid; exec "$@" < "$0""#]);
    command.arg(terminal_path).arg(server_command.get_program()).args(server_command.get_args());
    command.envs(server_command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    command.current_dir(&hosts.directory).stderr(File::create(hosts.directory.path().join("1.log")).unwrap());
    let mut server = start_last_server_of_room(&hosts, command);
    let pid = std::fs::read_to_string(hosts.directory.path().join("pid")).unwrap().trim().parse().unwrap();

    keyboard.write_all(CTRL_C).unwrap();
    wait_until("the server drains", || hosts.read_metric(1, "framelog_draining") == 1.0);
    rustix::process::kill_process(rustix::process::Pid::from_raw(pid).unwrap(), Signal::INT).unwrap();
    sleep(EXIT_DURATION);
    assert_eq!(server.poll_exit(), None, "{}", hosts.read_log(1));
    keyboard.write_all(CTRL_C).unwrap();
    wait_until("the server exits", || server.poll_exit().is_some());
    assert_eq!(server.poll_exit().unwrap().code(), Some(2));
    assert!(hosts.read_log(1).contains("told to stop"), "{}", hosts.read_log(1));
}
