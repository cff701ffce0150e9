//! One running server, and the control channel of a test server.

use std::io::BufReader;
use std::process::{ChildStdin, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use rustix::process::Signal;

use crate::child_process::ChildProcess;
use crate::json_lines::{read_json_lines, write_json_line};
use crate::test_server::{Control, Notice, Setup};

const CONTROL_TIMEOUT: Duration = Duration::from_secs(1);

pub struct ServerProcess {
    pub child: ChildProcess,
    control: Option<ControlChannel>,
    is_stopped: bool,
}

struct ControlChannel {
    stdin: ChildStdin,
    acknowledgements: Receiver<()>,
    unacknowledged_count: usize,
    client_packet_count: Arc<AtomicU64>,
}

impl ServerProcess {
    /// `command` starts a test server if there is a `setup`, and `framelog serve` otherwise.
    pub fn spawn(mut command: Command, cpus: &[usize], setup: Option<&Setup>) -> std::io::Result<Self> {
        let get_stdio = || if setup.is_some() { Stdio::piped() } else { Stdio::null() };
        command.stdin(get_stdio()).stdout(get_stdio());
        let mut child = ChildProcess::spawn(command, cpus)?;
        let control = child.take_stdin().zip(child.take_stdout()).map(|(mut stdin, stdout)| {
            // A server that has already exited is reported by its exit status.
            let _ = write_json_line(&mut stdin, &setup);
            let (acknowledgement_sender, acknowledgements) = channel();
            let client_packet_count = Arc::new(AtomicU64::new(0));
            let shared_count = client_packet_count.clone();
            std::thread::spawn(move || {
                read_json_lines(BufReader::new(stdout)).for_each(|notice| match notice {
                    Notice::Applied => _ = acknowledgement_sender.send(()),
                    Notice::ClientPacketCount(count) => shared_count.store(count, Ordering::Relaxed),
                })
            });
            ControlChannel { stdin, acknowledgements, unacknowledged_count: 0, client_packet_count }
        });
        Ok(Self { child, control, is_stopped: false })
    }

    /// Returns when `control` has taken effect. A stopped server applies it when it continues.
    pub fn send_control(&mut self, control: &Control) {
        let channel = self.control.as_mut().expect("only a cluster with `emulation` has fault controls");
        channel.unacknowledged_count += usize::from(write_json_line(&mut channel.stdin, control).is_ok());
        while !self.is_stopped
            && channel.unacknowledged_count > 0
            && channel.acknowledgements.recv_timeout(CONTROL_TIMEOUT).is_ok()
        {
            channel.unacknowledged_count -= 1;
        }
    }

    /// Sends SIGSTOP or SIGCONT if that changes the state.
    pub fn set_stopped(&mut self, is_stopped: bool) {
        if std::mem::replace(&mut self.is_stopped, is_stopped) != is_stopped {
            self.child.send_signal(if is_stopped { Signal::STOP } else { Signal::CONT });
        }
    }

    pub fn get_client_packet_count(&self) -> u64 {
        self.control.as_ref().map_or(0, |channel| channel.client_packet_count.load(Ordering::Relaxed))
    }
}
