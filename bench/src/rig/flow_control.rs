//! The threads that move the players' packets through the switch, no faster than each server empties its ring.
//!
//! A packet without room waits in the qdisc of the players' link. The server thus sees a card with a large ring.

use std::fs::File;
use std::io::{Read, Seek};
use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::sockets::set_polling_options;
use super::switch_program::{MAX_SERVER_FRAME_COUNT, PortCounters, SwitchProgram};

/// A read of an empty socket polls the link once or twice, for up to this many packets each time.
const POLL_BUDGET: i32 = 16;
/// It leaves room for one more read, and for the other servers' packets.
const MAX_OUTSTANDING_COUNT: u64 = MAX_SERVER_FRAME_COUNT - 2 * POLL_BUDGET as u64 - 8;
/// The interfaces' counters are read once a ring may hold this many packets.
const REFRESH_OUTSTANDING_COUNT: u64 = 64;
/// Columns of /proc/net/dev. veth counts a packet as transmitted when the other end takes it from the ring.
const TRANSMITTED_COLUMN: usize = 9;
const DROPPED_COLUMN: usize = 11;

/// The packets that the switch has sent to the servers.
#[derive(Clone, Copy, Debug, Default)]
pub struct SwitchCounts {
    sent_count: u64,
    queued_count: u64,
}

impl SwitchCounts {
    /// Returns the share of packets that took the kernel's forwarding. A server pays more for those.
    pub fn get_queued_share_since(self, start: Self) -> f64 {
        (self.queued_count - start.queued_count) as f64 / (self.sent_count - start.sent_count).max(1) as f64
    }
}

/// The link from the players of one server.
pub struct Uplink {
    /// It has received a datagram from the link, so reading it polls the link.
    pub socket: UdpSocket,
    /// /proc/net/dev of the switch.
    pub counter_file: File,
    pub cpu: usize,
}

struct SharedState {
    program: SwitchProgram,
    port_names: Vec<String>,
    is_stopped: AtomicBool,
}

pub struct FlowControl {
    state: Arc<SharedState>,
    threads: Vec<JoinHandle<Result<()>>>,
}

impl FlowControl {
    pub fn start(program: SwitchProgram, port_names: Vec<String>, uplinks: Vec<Uplink>, interval: Duration) -> Self {
        let state = Arc::new(SharedState { program, port_names, is_stopped: AtomicBool::new(false) });
        let spawn_thread = |(server_index, uplink)| {
            let state = state.clone();
            std::thread::spawn(move || state.forward_packets(server_index, uplink, interval))
        };
        Self { threads: uplinks.into_iter().enumerate().map(spawn_thread).collect(), state }
    }

    pub fn count_packets(&self) -> Result<SwitchCounts> {
        ensure!(!self.threads.iter().any(JoinHandle::is_finished), "the switch's flow control has failed");
        let server_ports = || self.state.program.get_counters().iter().step_by(2);
        Ok(SwitchCounts {
            sent_count: server_ports().map(|port| port.sent_count.load(Ordering::Relaxed)).sum(),
            queued_count: server_ports().map(|port| port.queued_count.load(Ordering::Relaxed)).sum(),
        })
    }
}

impl Drop for FlowControl {
    fn drop(&mut self) {
        self.state.is_stopped.store(true, Ordering::Relaxed);
        for error in self.threads.drain(..).filter_map(|thread| thread.join().ok()?.err()) {
            eprintln!("the switch's flow control has failed: {error:#}");
        }
    }
}

fn count_outstanding(port: &PortCounters) -> u64 {
    port.sent_count.load(Ordering::Relaxed).saturating_sub(port.consumed_count.load(Ordering::Relaxed))
}

impl SharedState {
    fn forward_packets(&self, server_index: usize, mut uplink: Uplink, interval: Duration) -> Result<()> {
        super::pin_thread(None, &[uplink.cpu])?;
        framelog_net::request_short_time_slice();
        framelog_net::set_timer_slack(Duration::from_micros(1));
        set_polling_options(&uplink.socket, POLL_BUDGET)?;
        uplink.socket.set_nonblocking(true)?;
        let (ports, mut text) = (&self.program.get_counters()[2 * server_index..][..2], String::new());
        while !self.is_stopped.load(Ordering::Relaxed) {
            if ports.iter().any(|port| count_outstanding(port) >= REFRESH_OUTSTANDING_COUNT) {
                text.clear();
                uplink.counter_file.rewind()?;
                uplink.counter_file.read_to_string(&mut text)?;
                for (name, port) in self.port_names[2 * server_index..].iter().zip(ports) {
                    let count = parse_consumed_count(&text, name).with_context(|| format!("no counters for {name}"))?;
                    port.consumed_count.store(count, Ordering::Relaxed);
                }
            }
            let mut is_busy = false;
            while count_outstanding(&ports[0]) <= MAX_OUTSTANDING_COUNT {
                let old_count = ports[0].sent_count.load(Ordering::Relaxed);
                _ = uplink.socket.recv(&mut []);
                is_busy = ports[0].sent_count.load(Ordering::Relaxed) > old_count;
                if !is_busy {
                    break;
                }
            }
            if !is_busy {
                std::thread::sleep(interval);
            }
        }
        Ok(())
    }
}

fn parse_consumed_count(text: &str, interface: &str) -> Option<u64> {
    let values = text.split_once(interface)?.1.strip_prefix(':')?;
    let parse_column = |column| values.split_whitespace().nth(column)?.parse::<u64>().ok();
    Some(parse_column(TRANSMITTED_COLUMN)? + parse_column(DROPPED_COLUMN)?)
}
