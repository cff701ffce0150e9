//! Random sequences of the operations in `docs/operate/maintenance.md`, beside a backend and its matches. Each request has
//! exactly one room, each room its true result, and every drain and start ends.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::atomic::Ordering;
use std::thread::sleep;
use std::time::{Duration, Instant};

use framelog_runner::ChildProcess;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;

use super::backend::Backend;
use crate::hosts::{API_KEY, Hosts};
use crate::support::{PROGRAM, wait_until};

const MIN_SERVER_COUNT: usize = 3;
const MAX_SERVER_COUNT: usize = 7;

#[derive(Clone, Copy, Debug)]
enum Operation {
    /// One server at a time, each with its disk or an empty one.
    Deploy,
    /// A new server starts, and an old one drains.
    Drain,
    ScaleOut,
    ScaleIn,
    /// A server dies with its disk, and its id starts again.
    Replacement,
    ReplacementUnderNewId,
    /// Each server gets the signal within 2 s, and starts again once it has exited.
    RestartOfAll(Signal),
    SecretRotation,
}

const OPERATIONS: [Operation; 11] = [
    Operation::Deploy,
    Operation::Drain,
    Operation::ScaleOut,
    Operation::ScaleIn,
    Operation::ScaleIn,
    Operation::Replacement,
    Operation::ReplacementUnderNewId,
    Operation::RestartOfAll(Signal::TERM),
    Operation::RestartOfAll(Signal::TERM),
    Operation::RestartOfAll(Signal::KILL),
    Operation::SecretRotation,
];

struct Operator<'a> {
    servers: BTreeMap<u8, ChildProcess>,
    /// The zone index of each host that belongs to the cluster. Those are the seeds.
    zones: BTreeMap<u8, u8>,
    last_host: u8,
    secret: String,
    hosts: &'a Hosts,
    backend: &'a Backend,
    rng: StdRng,
}

impl Drop for Operator<'_> {
    fn drop(&mut self) {
        self.backend.is_stopping.store(true, Ordering::Relaxed);
    }
}

impl Operator<'_> {
    fn write_secrets(&self, secrets: &str) {
        std::fs::write(self.hosts.directory.path().join("cluster-secret"), secrets).unwrap();
    }

    fn start_server(&mut self, host: u8) {
        let directory = self.hosts.directory.path();
        // Keeps the log of the previous process, if there is one.
        _ = std::fs::rename(directory.join(format!("{host}.log")), directory.join(format!("{host}.previous.log")));
        let mut command = self.hosts.build_command(host, host, &Vec::from_iter(self.zones.keys().copied()));
        command.env_remove("FRAMELOG_SEEDS").env_remove("FRAMELOG_CLUSTER_SECRET");
        command.arg("--cluster-secret-file").arg(directory.join("cluster-secret"));
        command.args(["--zone", &format!("zone-{}", self.zones[&host]), "--threads", &(1 + host % 2).to_string()]);
        self.servers.insert(host, ChildProcess::spawn(command, &[]).unwrap());
        self.backend.clients.lock().unwrap().insert(host, self.hosts.get_client(host));
    }

    fn allocate_host(&mut self, zone_index: u8) -> u8 {
        self.last_host += 1;
        self.zones.insert(self.last_host, zone_index);
        self.last_host
    }

    fn add_server(&mut self, zone_index: u8) {
        let host = self.allocate_host(zone_index);
        self.start_server(host);
    }

    fn wait_until_ready(&self) {
        for host in self.servers.keys() {
            wait_until(&format!("host {host} is ready"), || self.hosts.get_client(*host).is_ready());
        }
    }

    /// Sends each of `hosts` the signal within `max_skew_ms`, and calls `handle_exit` as each exits.
    fn stop_servers(
        &mut self,
        hosts: &[u8],
        signal: Signal,
        max_skew_ms: u64,
        handle_exit: impl Fn(&mut Self, u8, Option<i32>),
    ) {
        let mut draw_time = || Some(Instant::now() + Duration::from_millis(self.rng.random_range(0..=max_skew_ms)));
        let mut signal_times = BTreeMap::from_iter(hosts.iter().map(|host| (*host, draw_time())));
        wait_until(&format!("hosts {hosts:?} exit"), || {
            signal_times.retain(|host, signal_time| {
                let server = self.servers.get_mut(host).unwrap();
                if signal_time.take_if(|time| *time <= Instant::now()).is_some() {
                    server.send_signal(signal);
                }
                let Some(status) = server.poll_exit() else { return true };
                println!("  host {host}: {status}");
                self.servers.remove(host);
                self.backend.clients.lock().unwrap().remove(host);
                handle_exit(self, *host, status.code());
                false
            });
            signal_times.is_empty()
        });
    }

    fn remove_servers(&mut self, hosts: &[u8], max_skew_ms: u64) {
        self.stop_servers(hosts, Signal::TERM, max_skew_ms, |operator, host, code| {
            assert_eq!(code, Some(0), "the exit status of host {host}");
            operator.zones.remove(&host);
            operator.hosts.wipe_disk(host);
        });
    }

    /// A disk may be discarded after exit status 0.
    fn restart_server(&mut self, host: u8, code: Option<i32>) {
        if code == Some(0) && self.rng.random() {
            self.hosts.wipe_disk(host);
        }
        self.start_server(host);
    }

    fn forget_server(&self, host: u8) {
        let mut command = Command::new(PROGRAM);
        let client = self.hosts.get_client(self.last_host);
        command.args(["server", "forget", &host.to_string(), "--url", client.get_base_url()]);
        command.env("FRAMELOG_API_KEY", API_KEY);
        wait_until(&format!("host {host} is forgotten"), || command.output().unwrap().status.success());
    }

    fn reload_secrets(&mut self, secrets: &str) {
        self.write_secrets(secrets);
        for (host, server) in &mut self.servers {
            let count_reloads = || self.hosts.read_log(*host).matches("reloaded the credentials").count();
            let previous_count = count_reloads();
            server.send_signal(Signal::HUP);
            wait_until(&format!("host {host} reloads"), || count_reloads() > previous_count);
        }
    }

    fn rotate_secret(&mut self) {
        let new_secret = format!("{:032x}", self.rng.random::<u128>());
        let old_secret = std::mem::replace(&mut self.secret, new_secret.clone());
        self.reload_secrets(&format!("{old_secret},{new_secret}"));
        self.reload_secrets(&format!("{new_secret},{old_secret}"));
        self.backend.wait_for_earlier_matches();
        self.reload_secrets(&new_secret);
    }

    fn run_operation(&mut self, operation: Operation) {
        let mut hosts = Vec::from_iter(self.servers.keys().copied());
        hosts.shuffle(&mut self.rng);
        let max_skew_ms = [0, 400, 2000][self.rng.random_range(0..3)];
        println!("{operation:?} of hosts {hosts:?}, max_skew_ms = {max_skew_ms}");
        match operation {
            Operation::Deploy => {
                for host in hosts {
                    self.stop_servers(&[host], Signal::TERM, 0, |operator, host, code| {
                        assert_eq!(code, Some(0), "the exit status of host {host}");
                        operator.restart_server(host, code);
                    });
                    self.wait_until_ready();
                }
            }
            Operation::Drain => {
                self.add_server(self.zones[&hosts[0]]);
                self.remove_servers(&hosts[..1], max_skew_ms);
            }
            Operation::ScaleOut => {
                let server_count = self.rng.random_range(hosts.len()..=MAX_SERVER_COUNT);
                (hosts.len()..server_count).for_each(|index| self.add_server(index as u8 % 3));
            }
            Operation::ScaleIn => {
                let server_count = self.rng.random_range(MIN_SERVER_COUNT..=MIN_SERVER_COUNT.max(hosts.len() - 1));
                self.remove_servers(&hosts[server_count..], max_skew_ms);
            }
            Operation::Replacement => self.stop_servers(&hosts[..1], Signal::KILL, 0, |operator, host, _| {
                operator.hosts.wipe_disk(host);
                sleep(Duration::from_millis(3 * max_skew_ms));
                operator.start_server(host);
            }),
            Operation::ReplacementUnderNewId => {
                self.stop_servers(&hosts[..1], Signal::KILL, 0, |operator, host, _| operator.hosts.wipe_disk(host));
                let zone_index = self.zones.remove(&hosts[0]).unwrap();
                self.add_server(zone_index);
                self.wait_until_ready();
                self.forget_server(hosts[0]);
            }
            Operation::RestartOfAll(signal) => self.stop_servers(&hosts, signal, max_skew_ms, Self::restart_server),
            Operation::SecretRotation => self.rotate_secret(),
        }
        self.wait_until_ready();
    }
}

fn run_seed(seed: u64, hosts: &Hosts) {
    let (backend, mut rng) = (&Backend::default(), StdRng::seed_from_u64(seed));
    let (servers, zones, secret) = (BTreeMap::new(), BTreeMap::new(), format!("{:032x}", rng.random::<u128>()));
    std::thread::scope(|scope| {
        let mut operator = Operator { servers, zones, last_host: 0, secret, hosts, backend, rng };
        operator.write_secrets(&operator.secret);
        let server_count = operator.rng.random_range(MIN_SERVER_COUNT..MAX_SERVER_COUNT) as u8;
        let first_hosts = Vec::from_iter((0..server_count).map(|index| operator.allocate_host(index % 3)));
        first_hosts.into_iter().for_each(|host| operator.start_server(host));
        operator.wait_until_ready();
        let backend_thread = scope.spawn(|| backend.run());
        let mut operations = OPERATIONS;
        operations.shuffle(&mut operator.rng);
        for operation in operations {
            sleep(Duration::from_millis(operator.rng.random_range(0..3000)));
            operator.run_operation(operation);
        }
        backend.is_stopping.store(true, Ordering::Relaxed);
        println!("seed {seed}: {} rooms", backend_thread.join().unwrap());
    });
}

/// `FRAMELOG_SEEDS=FIRST..END` selects other seeds. A seed fixes the operations, and not their timing.
#[test]
#[ignore = "takes 2 minutes for each seed"]
fn deep_random_operations_of_the_manual() {
    let text = std::env::var("FRAMELOG_SEEDS").unwrap_or("0..10".to_owned());
    let (first, end) = text.split_once("..").expect("FRAMELOG_SEEDS has the form FIRST..END");
    let has_failed = |seed: &u64| {
        let hosts = Hosts::new();
        let result = std::panic::catch_unwind(|| run_seed(*seed, &hosts));
        result.inspect_err(|_| println!("seed {seed} failed; see {}", hosts.directory.keep().display())).is_err()
    };
    assert_eq!(Vec::from_iter((first.parse().unwrap()..end.parse().unwrap()).filter(has_failed)), [0; 0]);
}
