//! Operations and faults that a healed cluster goes through one after the other. Unlike the random faults, each is one
//! that the service promises to survive without a pause.

use framelog_scenario::{DiskState, Errno, Expectation, Fault, FaultDirection, FaultKind, FaultPeer, RandomStream};

use super::backend::Backend;
use super::faults::create_fault;
use super::random::DrawExt;
use super::stalls::Phases;
use crate::simulation::Simulation;

const POLL_INTERVAL_US: u64 = 10_000;
/// A death this long after a server became sick must be an ordinary failover (P24).
const REPAIR_TIMEOUT_US: u64 = 30_000_000;
/// How long a dead server stays off. The rooms must resume without it.
const DEATH_DURATION_US: u64 = 6_000_000;
const MAX_DEATH_DELAY_US: u64 = 1_000_000;
const DRAIN_TIMEOUT_US: u64 = 30_000_000;
const MAX_BLOCKED_DRAIN_US: u64 = 10_000_000;
const LEARNER_POLL_INTERVAL_US: u64 = 500;
const READINESS_TIMEOUT_US: u64 = 30_000_000;
const MAX_DEPLOYED_SERVER_COUNT: usize = 4;
const MIN_SERVER_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Episode {
    Death,
    /// One server is sick, and another dies once the repair timeout has passed.
    GrayFailure(GrayFailure),
    /// Several servers get SIGTERM, together or one after the other, and never return (P34).
    ScaleIn,
    ScaleOut,
    /// Each server restarts with an empty disk as soon as the previous one is ready (P33).
    EmptyDiskDeploy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum GrayFailure {
    HungDisk,
    FullDisk,
    CrashLoop,
    LostPeerLink,
    NoInbound,
    NoOutbound,
    SmallMtu,
    NoClientPath,
    /// The server restarts, and advertises the client address of another.
    WrongAddress,
    /// The disk hangs just as the server becomes a learner.
    HungLearner,
}

const GRAY_FAILURES: [(GrayFailure, &str); 10] = [
    (GrayFailure::HungDisk, "episode.hung_disk"),
    (GrayFailure::FullDisk, "episode.full_disk"),
    (GrayFailure::CrashLoop, "episode.crash_loop"),
    (GrayFailure::LostPeerLink, "episode.lost_peer_link"),
    (GrayFailure::NoInbound, "episode.no_inbound"),
    (GrayFailure::NoOutbound, "episode.no_outbound"),
    (GrayFailure::SmallMtu, "episode.small_mtu"),
    (GrayFailure::NoClientPath, "episode.no_client_path"),
    (GrayFailure::WrongAddress, "episode.wrong_address"),
    (GrayFailure::HungLearner, "episode.hung_learner"),
];

impl Episode {
    /// An upper bound on the duration of an episode that passes.
    pub const MAX_DURATION_S: f64 = 300.0;

    pub fn draw(random: &mut RandomStream) -> Self {
        let faulty_server = Self::GrayFailure(random.choose(&GRAY_FAILURES).0);
        random.choose(&[Self::Death, Self::Death, faulty_server, Self::ScaleIn, Self::ScaleOut, Self::EmptyDiskDeploy])
    }

    fn get_name(self) -> &'static str {
        match self {
            Self::Death => "episode.death",
            Self::GrayFailure(gray_failure) => GRAY_FAILURES[gray_failure as usize].1,
            Self::ScaleIn => "episode.scale_in",
            Self::ScaleOut => "episode.scale_out",
            Self::EmptyDiskDeploy => "episode.empty_disk_deploy",
        }
    }
}

fn create_power_loss() -> FaultKind {
    FaultKind::PowerLoss { restart_after_s: None, disk: DiskState::Intact, snapshot_age_s: None }
}

fn create_graceful_restart(disk: DiskState) -> FaultKind {
    FaultKind::RollingRestart {
        batch_fraction: None,
        batch_interval_s: 0.0.into(),
        grace_s: None,
        restart_after_s: Some(0.05.into()),
        disk,
        snapshot_age_s: None,
    }
}

impl Simulation {
    /// Runs `episode`, unless too few servers are left for it.
    pub(super) fn run_episode(
        &mut self,
        episode: Episode,
        random: &mut RandomStream,
        phases: &mut Phases,
    ) -> Result<(), String> {
        let mut servers = self.get_running_servers();
        self.wait_for_readiness(&servers)?;
        self.wait_for_redundancy()?;
        random.shuffle(&mut servers);
        if matches!(episode, Episode::GrayFailure(_) | Episode::ScaleIn) && servers.len() <= MIN_SERVER_COUNT {
            return Ok(());
        }
        tracing::info!("EPISODE {episode:?}, servers in the order {servers:?}");
        self.get_invariants_mut().coverage.add_count(episode.get_name(), 1);
        phases.begin_phase(self.now_us, episode.get_name());
        let result = match episode {
            Episode::Death => self.run_death(&servers, random),
            Episode::GrayFailure(gray_failure) => {
                // The bootstrap address stands for a load balancer's, which would route around a faulty server.
                servers.sort_by_key(|&server| self.servers[server].is_bootstrap_server());
                if gray_failure == GrayFailure::HungLearner && servers.len() >= MIN_SERVER_COUNT + 2 {
                    self.start_replacement(&mut servers)?;
                }
                self.run_gray_failure(gray_failure, &servers, random, phases)
            }
            Episode::ScaleIn => {
                let removed_count = 1 + random.draw_index(servers.len() - MIN_SERVER_COUNT);
                servers.retain(|&server| !self.servers[server].is_bootstrap_server());
                self.run_scale_in(&servers[..removed_count], random)
            }
            Episode::ScaleOut => self.run_scale_out(&servers, random),
            Episode::EmptyDiskDeploy => self.run_empty_disk_deploy(&servers),
        };
        result.map_err(|failure| format!("in the episode {episode:?}: {failure}"))
    }

    fn get_running_servers(&self) -> Vec<usize> {
        self.servers.iter().filter(|server| server.is_serving()).map(|server| server.index).collect()
    }

    fn inject_survivable_fault(&mut self, kind: FaultKind, duration_us: u64, server: usize, peer: Option<usize>) {
        let fault = Fault { expect: Expectation::Failover, ..create_fault(kind, Some(duration_us as f64 / 1e6)) };
        self.plan.inject_fault(self.now_us, &fault, vec![server], peer.map(|peer| vec![peer]));
    }

    /// Runs for at least one poll interval, in which injected faults begin, and until `is_satisfied`.
    fn wait_until(
        &mut self,
        timeout_us: u64,
        problem: &str,
        is_satisfied: impl Fn(&mut Self) -> bool,
    ) -> Result<(), String> {
        let start_us = self.now_us;
        while self.now_us < start_us + timeout_us {
            self.run_checked(self.now_us + POLL_INTERVAL_US)?;
            if is_satisfied(self) {
                return Ok(());
            }
        }
        Err(format!("{problem} within {} s from {:.3}", timeout_us / 1_000_000, start_us as f64 / 1e6))
    }

    fn wait_for_readiness(&mut self, servers: &[usize]) -> Result<(), String> {
        servers.iter().try_for_each(|&server| {
            let problem = format!("server {server} is not ready");
            let result =
                self.wait_until(READINESS_TIMEOUT_US, &problem, |simulation| simulation.servers[server].is_ready());
            let cause = self.servers[server].threads.iter().find_map(|thread| thread.node.check_readiness().err());
            result.map_err(|error| cause.into_iter().fold(error, |error, cause| format!("{error}: {cause}")))
        })
    }

    /// Powers off one of `servers`, the leader of a room if there is one, at a random moment of its frames.
    fn run_death(&mut self, servers: &[usize], random: &mut RandomStream) -> Result<(), String> {
        self.run_checked(self.now_us + random.draw_below(MAX_DEATH_DELAY_US))?;
        // A real bootstrap address outlives any one server.
        let servers =
            Vec::from_iter(servers.iter().copied().filter(|&server| !self.servers[server].is_bootstrap_server()));
        let leaders = self.get_live_rooms().filter_map(|(room_id, _)| self.find_leader(room_id));
        let leader = leaders.map(|(id, _)| id.node_id.server_id.0 as usize).find(|leader| servers.contains(leader));
        let restart_us = self.now_us + DEATH_DURATION_US;
        self.inject_survivable_fault(create_power_loss(), DEATH_DURATION_US, leader.unwrap_or(servers[0]), None);
        // Frames that the dead server had sent may still commit in the first round trips.
        self.run_checked(self.now_us + 500_000)?;
        self.wait_for_resumption()?;
        self.run_checked(self.now_us.max(restart_us) + POLL_INTERVAL_US)
    }

    /// Starts a graceful restart of the first of `servers` and removes it. Returns as soon as another one is a learner,
    /// which then is the first, or else when the restarted server is ready.
    fn start_replacement(&mut self, servers: &mut Vec<usize>) -> Result<(), String> {
        let (draining_server, end_us) = (servers.remove(0), self.now_us + DRAIN_TIMEOUT_US);
        self.inject_survivable_fault(create_graceful_restart(DiskState::Intact), 0, draining_server, None);
        while self.now_us < end_us && !self.servers[draining_server].threads.is_empty() {
            self.run_checked(self.now_us + LEARNER_POLL_INTERVAL_US)?;
            if let Some(learner) = self.find_learner_server() {
                servers.sort_by_key(|&server| server != learner);
                self.get_invariants_mut().coverage.add_count("fault.hung_learner", 1);
                return Ok(());
            }
        }
        self.wait_for_readiness(&[draining_server])
    }

    fn find_learner_server(&self) -> Option<usize> {
        let replicas = self.get_live_rooms().flat_map(|(room_id, _)| self.get_replicas(room_id));
        let learners = replicas.filter_map(|(_, replica)| replica.get_replacement());
        let mut servers = learners.map(|(_, learner)| learner.id.node_id.server_id.0 as usize);
        servers.find(|&server| !self.servers[server].is_bootstrap_server())
    }

    fn run_gray_failure(
        &mut self,
        gray_failure: GrayFailure,
        servers: &[usize],
        random: &mut RandomStream,
        phases: &mut Phases,
    ) -> Result<(), String> {
        let (faulty_server, start_us) = (servers[0], self.now_us);
        let partition = |peer, direction| FaultKind::Partition { peer, direction };
        let kind = match gray_failure {
            GrayFailure::HungDisk | GrayFailure::HungLearner => {
                FaultKind::SlowDisk { fsync_ms: (Episode::MAX_DURATION_S * 1e3).into() }
            }
            GrayFailure::FullDisk => FaultKind::DiskError {
                errno: Errno::Enospc,
                restart_after_s: Some(1.0.into()),
                disk: DiskState::Intact,
                snapshot_age_s: None,
            },
            GrayFailure::CrashLoop | GrayFailure::WrongAddress => create_power_loss(),
            GrayFailure::LostPeerLink => partition(FaultPeer::OtherServers, FaultDirection::Both),
            GrayFailure::NoInbound => partition(FaultPeer::OtherServers, FaultDirection::Inbound),
            GrayFailure::NoOutbound => partition(FaultPeer::OtherServers, FaultDirection::Outbound),
            GrayFailure::SmallMtu => FaultKind::MtuBlackhole {
                peer: FaultPeer::OtherServers,
                direction: FaultDirection::Both,
                mtu_bytes: random.choose(&[576, 1000]),
            },
            GrayFailure::NoClientPath => partition(FaultPeer::Clients { fraction: 1.0 }, FaultDirection::Both),
        };
        let peer = (gray_failure == GrayFailure::LostPeerLink).then(|| servers[1]);
        self.set_healthy_servers(servers[1 + usize::from(peer.is_some())..].to_vec());
        if gray_failure == GrayFailure::CrashLoop {
            self.run_crash_loop(faulty_server, start_us + REPAIR_TIMEOUT_US, random)?;
        }
        let death_us = self.now_us.max(start_us + REPAIR_TIMEOUT_US);
        let end_us = death_us + MAX_DEATH_DELAY_US + DEATH_DURATION_US;
        let has_wrong_address = gray_failure == GrayFailure::WrongAddress;
        self.servers[faulty_server].advertised_server = has_wrong_address.then_some(servers[1]);
        let duration_us = if has_wrong_address { POLL_INTERVAL_US } else { end_us - self.now_us };
        self.inject_survivable_fault(kind, duration_us, faulty_server, peer);
        self.run_checked(death_us)?;
        self.set_healthy_servers(Vec::new());
        phases.begin_phase(self.now_us, "episode.death_after_degradation");
        self.run_death(&servers[1..], random)?;
        self.run_checked(self.now_us.max(end_us))?;
        phases.begin_phase(self.now_us, "episode.reboot_after_degradation");
        self.servers[faulty_server].advertised_server = None;
        if peer.is_some() {
            // A server that lacks one link keeps replicas, so its reboot must not overlap the dead server's catch-up.
            self.wait_for_readiness(&servers[1..])?;
        }
        // The operator reboots the machine, which also ends a sync that is still hanging.
        self.inject_survivable_fault(create_power_loss(), POLL_INTERVAL_US, faulty_server, None);
        self.wait_until(READINESS_TIMEOUT_US, "the sick server does not restart", |simulation| {
            simulation.servers[faulty_server].is_serving()
        })
    }

    /// Crashes `server` again and again. Returns when its first crash after `end_us` is due.
    fn run_crash_loop(&mut self, server: usize, end_us: u64, random: &mut RandomStream) -> Result<(), String> {
        let [down_us, up_us] = [(); 2].map(|()| random.draw_log_uniform(1e5, 4e6) as u64);
        while self.now_us < end_us {
            self.inject_survivable_fault(create_power_loss(), down_us, server, None);
            self.run_checked(self.now_us + down_us + up_us)?;
        }
        Ok(())
    }

    fn run_scale_in(&mut self, servers: &[usize], random: &mut RandomStream) -> Result<(), String> {
        let max_gap_us = random.choose(&[0, 0, 20_000, 1_000_000]);
        for &server in servers {
            let kind = FaultKind::RemoveServers { batch_fraction: None, batch_interval_s: 0.0.into(), grace_s: None };
            self.inject_survivable_fault(kind, 0, server, None);
            self.run_checked(self.now_us + random.draw_below(max_gap_us))?;
        }
        if self.backend.as_ref().is_some_and(|backend| backend.keeps_rooms_open) {
            // A drain may wait for capacity. It must lose nothing meanwhile, and complete once capacity is free.
            self.run_checked(self.now_us + POLL_INTERVAL_US + random.draw_below(MAX_BLOCKED_DRAIN_US))?;
            self.backend.iter_mut().for_each(Backend::release_capacity);
        }
        self.wait_until(DRAIN_TIMEOUT_US, "the drains do not complete", |simulation| {
            servers.iter().all(|server| simulation.servers[*server].threads.is_empty())
        })
    }

    fn run_scale_out(&mut self, running_servers: &[usize], random: &mut RandomStream) -> Result<(), String> {
        let added_servers = Vec::from_iter((0..self.servers.len()).filter(|server| !running_servers.contains(server)));
        for &server in &added_servers {
            self.inject_survivable_fault(FaultKind::AddServers {}, 0, server, None);
        }
        self.wait_for_readiness(&added_servers)?;
        // The backend goes on asking while the directory moves to its new owners.
        self.run_checked(self.now_us + random.draw_log_uniform(1e5, 25e6) as u64)
    }

    fn run_empty_disk_deploy(&mut self, servers: &[usize]) -> Result<(), String> {
        for &server in servers.iter().take(MAX_DEPLOYED_SERVER_COUNT) {
            self.inject_survivable_fault(create_graceful_restart(DiskState::Empty), 0, server, None);
            let problem = format!("the drain of server {server} does not complete");
            self.wait_until(DRAIN_TIMEOUT_US, &problem, |simulation| simulation.servers[server].is_serving())?;
            self.wait_for_readiness(&[server])?;
        }
        Ok(())
    }
}
