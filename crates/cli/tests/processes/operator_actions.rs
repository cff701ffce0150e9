//! Random sequences of an operator's actions. No step may deny a room or give its key a second one, and once every server
//! that has not handed over runs, no request may be refused.

mod backend;
mod manual;

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

use framelog_runner::{ApiCallError, ChildProcess};
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use serde_json::json;

use crate::hosts::Hosts;
use crate::support::wait_until;

const ALL_HOSTS: [u8; 7] = [1, 2, 3, 4, 5, 6, 7];
/// Less than the 5 minutes for which an ended room keeps its key.
const KEY_LIFETIME: Duration = Duration::from_secs(200);

#[derive(Clone, Copy, Debug)]
enum Action {
    ScaleIn,
    ScaleOut,
    RollingRestart,
    FullStop(Signal),
}

const ACTIONS: [Action; 7] = [
    Action::ScaleIn,
    Action::ScaleIn,
    Action::ScaleOut,
    Action::ScaleOut,
    Action::RollingRestart,
    Action::FullStop(Signal::TERM),
    Action::FullStop(Signal::KILL),
];

struct Run {
    servers: BTreeMap<u8, ChildProcess>,
    hosts: Hosts,
    rng: StdRng,
    /// Each with its key and the time of its creation.
    rooms: Vec<(String, String, Instant)>,
    key_count: usize,
    description: String,
}

impl Run {
    fn start_server(&mut self, host: u8) {
        let mut command = self.hosts.build_command(host, host, &ALL_HOSTS);
        command.args(["--zone", &format!("zone-{}", host % 3)]);
        command.args(["--threads", &self.rng.random_range(1..=2).to_string()]);
        self.servers.insert(host, ChildProcess::spawn(command, &[]).unwrap());
    }

    /// Returns whether all have exited with status 0.
    fn stop_servers(&mut self, hosts: &[u8], signal: Signal) -> bool {
        let mut servers = Vec::from_iter(hosts.iter().map(|host| self.servers.remove(host).unwrap()));
        servers.iter_mut().for_each(|server| server.send_signal(signal));
        wait_until(&self.description, || servers.iter_mut().all(|server| server.poll_exit().is_some()));
        servers.iter_mut().all(|server| server.poll_exit().is_some_and(|status| status.success()))
    }

    fn drain_servers(&mut self, hosts: &[u8]) {
        assert!(self.stop_servers(hosts, Signal::TERM), "{}: a drain of hosts {hosts:?} failed", self.description);
        hosts.iter().filter(|_| self.rng.random_bool(0.3)).for_each(|host| self.hosts.wipe_disk(*host));
    }

    fn create_room(&self, host: u8, key: &str) -> Result<String, ApiCallError> {
        let request = json!({"seat_count": 2, "tick_hz": 10, "input_bytes": 1, "join_timeout_ms": 1, "frame_limit": 1});
        Ok(self.hosts.get_client(host).create_room(&serde_json::from_value(request).unwrap(), Some(key))?.room_id)
    }

    fn check_rooms(&self, host: u8) {
        let check_room = |(room_id, key, created): &(String, String, Instant)| {
            let inspection = self.hosts.get_client(host).inspect_room(room_id).map(|_| room_id.clone());
            let repetition = (created.elapsed() < KEY_LIFETIME).then(|| self.create_room(host, key));
            for result in [inspection].into_iter().chain(repetition) {
                let is_valid = matches!(&result, Ok(other_id) if other_id == room_id)
                    || matches!(result, Err(ApiCallError::Refused { status: 503, .. }));
                assert!(is_valid, "{}: host {host} answers {result:?} for {room_id}", self.description);
            }
        };
        std::thread::scope(|scope| self.rooms.iter().for_each(|room| _ = scope.spawn(|| check_room(room))));
    }

    fn wait_until_api_is_complete(&mut self) {
        for host in Vec::from_iter(self.servers.keys().copied()) {
            let client = self.hosts.get_client(host);
            wait_until(&format!("host {host} refuses nothing ({})", self.description), || {
                client.is_ready()
                    && client.list_rooms(&serde_json::from_value(json!({})).unwrap()).is_ok()
                    && matches!(client.inspect_room("0123456789abcdef"), Err(ApiCallError::Refused { status: 404, .. }))
            });
            self.key_count += 1;
            let (key, mut room_id) = (format!("key-{}", self.key_count), None);
            wait_until(&format!("host {host} binds a key ({})", self.description), || {
                room_id = self.create_room(host, &key).ok();
                room_id.is_some()
            });
            self.rooms.push((room_id.unwrap(), key, Instant::now()));
            self.check_rooms(host);
        }
    }

    fn apply_action(&mut self, action: Action) {
        let mut hosts = Vec::from_iter(self.servers.keys().copied());
        hosts.shuffle(&mut self.rng);
        match action {
            Action::ScaleIn => {
                let staying_count = self.rng.random_range(3..=hosts.len());
                self.drain_servers(&hosts[staying_count..]);
            }
            Action::ScaleOut => {
                let host = ALL_HOSTS.into_iter().filter(|host| !hosts.contains(host)).choose(&mut self.rng);
                host.into_iter().for_each(|host| self.start_server(host));
            }
            Action::RollingRestart => {
                for host in hosts {
                    self.drain_servers(&[host]);
                    self.start_server(host);
                    wait_until(&self.description, || self.hosts.get_client(host).is_ready());
                }
            }
            Action::FullStop(signal) => {
                self.stop_servers(&hosts, signal);
                let (first_group, second_group) = hosts.split_at(self.rng.random_range(1..=hosts.len()));
                first_group.iter().for_each(|host| self.start_server(*host));
                wait_until(&self.description, || self.hosts.get_client(hosts[0]).fetch_status().is_ok());
                sleep(Duration::from_secs(1));
                self.check_rooms(hosts[0]);
                second_group.iter().for_each(|host| self.start_server(*host));
            }
        }
    }
}

fn run_seed(seed: u64) {
    let mut run = Run {
        servers: BTreeMap::new(),
        hosts: Hosts::new(),
        rng: StdRng::seed_from_u64(seed),
        rooms: Vec::new(),
        key_count: 0,
        description: format!("seed {seed}"),
    };
    ALL_HOSTS.into_iter().for_each(|host| run.start_server(host));
    run.wait_until_api_is_complete();
    let mut actions = ACTIONS.repeat(2);
    actions.shuffle(&mut run.rng);
    for action in actions {
        // The rooms end, and their results are copied.
        sleep(Duration::from_secs(2));
        run.description += &format!(", {action:?}");
        run.apply_action(action);
        run.wait_until_api_is_complete();
    }
}

#[test]
#[ignore = "takes 4 minutes"]
fn slow_random_operator_actions_cause_no_wrong_answer_and_no_lasting_refusal() {
    let seed_count = std::env::var("FRAMELOG_SEED_COUNT").map_or(2, |text| text.parse().unwrap());
    std::thread::scope(|scope| (0..seed_count).for_each(|seed| _ = scope.spawn(move || run_seed(seed))));
}
