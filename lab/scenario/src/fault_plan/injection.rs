//! How each kind of fault selects its targets and begins.

use super::{
    CpuQuota, FaultOccurrence, FaultPlan, Impairment, PacketEffect, Process, RemoteSet, Restart, RestartDisk,
    ServerAction, Step,
};
use crate::{Distribution, Fault, FaultKind, FaultPeer, FaultTarget, convert_ms_to_us};

impl FaultPlan {
    /// Injects `fault` now into the given `targets`, in addition to the scenario's faults. Its `at_s`, `target` and
    /// repeats are ignored. `peer_servers`, if given, replaces the `peer` of a network fault.
    pub fn inject_fault(&mut self, now_us: u64, fault: &Fault, targets: Vec<usize>, peer_servers: Option<Vec<usize>>) {
        self.begin_occurrence(now_us, fault, targets, peer_servers, usize::MAX);
    }

    pub(super) fn begin_scheduled_fault(&mut self, now_us: u64, fault_index: usize, snapshot_id: usize) {
        let fault = self.faults[fault_index].clone();
        let mut targets = self.select_targets(&fault);
        let (FaultKind::RemoveServers { batch_fraction, .. } | FaultKind::RollingRestart { batch_fraction, .. }) =
            fault.kind
        else {
            return self.begin_occurrence(now_us, &fault, targets, None, snapshot_id);
        };
        let batch_size = ((targets.len() as f64 * batch_fraction.unwrap_or(1.0)).round() as usize).max(1);
        targets.sort_by_key(|server| server % self.zone_count);
        let zones = targets.chunk_by(|first, second| first % self.zone_count == second % self.zone_count);
        let batches = zones.flat_map(|zone| zone.chunks(batch_size)).map(<[usize]>::to_vec).collect();
        self.schedule_step(now_us, Step::BeginBatch { fault_index, snapshot_id, batches });
    }

    /// Returns the sorted indices of the servers that `fault` hits.
    fn select_targets(&mut self, fault: &Fault) -> Vec<usize> {
        let is_eligible = |server: &usize| match fault.kind {
            FaultKind::AddServers {} => self.servers[*server].is_absent(),
            _ => self.servers[*server].process == Process::Running,
        };
        let mut candidates: Vec<usize> = (0..self.servers.len()).filter(is_eligible).collect();
        let get_packet_count = |server: usize| self.traffic.get_packet_count(server);
        match &fault.target {
            FaultTarget::Busiest => {
                candidates = Vec::from_iter(candidates.into_iter().max_by_key(|server| get_packet_count(*server)));
            }
            FaultTarget::Successor => {
                let previous_targets = self.occurrences.last().map_or(&[][..], |occurrence| &occurrence.targets);
                let successor = candidates.into_iter().max_by_key(|server| {
                    let gain = get_packet_count(*server) - self.servers[*server].packet_count_before_fault;
                    (!previous_targets.contains(server), gain)
                });
                candidates = Vec::from_iter(successor);
            }
            FaultTarget::Random { count } => {
                while candidates.len() > *count {
                    candidates.swap_remove(self.stream.draw_below(candidates.len() as u64) as usize);
                }
                candidates.sort_unstable();
            }
            FaultTarget::Zones(zones) => candidates.retain(|server| zones.contains(&(server % self.zone_count))),
            FaultTarget::All => {}
            FaultTarget::Spares => candidates.retain(|server| *server >= self.initial_server_count),
            // framelog has no process other than its room servers.
            FaultTarget::Auxiliary => candidates.clear(),
        }
        candidates
    }

    pub(super) fn begin_occurrence(
        &mut self,
        now_us: u64,
        fault: &Fault,
        targets: Vec<usize>,
        peer_servers: Option<Vec<usize>>,
        snapshot_id: usize,
    ) {
        for (index, server) in self.servers.iter_mut().enumerate() {
            server.packet_count_before_fault = self.traffic.get_packet_count(index);
        }
        let occurrence = self.occurrences.len();
        let impairment = self.build_impairment(&fault.kind, &targets, peer_servers);
        let drops_client_packets = matches!(
            &impairment,
            Some(Impairment::Network {
                remotes: RemoteSet::Clients { .. },
                effect: PacketEffect::Drop { .. } | PacketEffect::DropAbove { .. },
                ..
            })
        );
        self.occurrences.push(FaultOccurrence {
            kind: fault.kind.get_name(),
            expect: fault.expect,
            targets: targets.clone(),
            start_us: now_us,
            heal_us: None,
            drops_client_packets,
        });
        self.open_effect_counts.push(1);
        let heal_us = self.sample_duration_us(&fault.duration_s).map_or(self.end_us, |delay_us| now_us + delay_us);
        let heal_us = heal_us.min(self.end_us);
        for server in targets {
            if let Some(impairment) = &impairment {
                self.servers[server].impairments.push((occurrence, impairment.clone()));
                self.emit_impairments(server);
                self.open_effect_counts[occurrence] += 1;
                self.schedule_step(heal_us, Step::RemoveImpairment { server, occurrence });
            }
            self.begin_process_effect(now_us, &fault.kind, server, heal_us, snapshot_id);
        }
        self.close_effect(now_us, occurrence);
    }

    fn begin_process_effect(&mut self, now_us: u64, kind: &FaultKind, server: usize, heal_us: u64, snapshot_id: usize) {
        let occurrence = self.occurrences.len() - 1;
        let is_running = self.servers[server].process == Process::Running;
        let plan_restart = |plan: &mut Self, restart_after_s, state, default_us| Restart {
            delay_us: plan.sample_duration_us(restart_after_s),
            default_us,
            disk: RestartDisk { state, snapshot_id },
        };
        match kind {
            FaultKind::Kill { restart_after_s, disk, .. } | FaultKind::PowerLoss { restart_after_s, disk, .. }
                if is_running =>
            {
                let restart = plan_restart(self, restart_after_s, *disk, heal_us);
                self.expect_exit(server, occurrence, Some(restart));
                let is_kill = matches!(kind, FaultKind::Kill { .. });
                self.emit_action(server, if is_kill { ServerAction::Kill } else { ServerAction::PowerOff });
                self.finish_exit(now_us, server);
            }
            FaultKind::RollingRestart { grace_s, restart_after_s, disk, .. } if is_running => {
                let restart = plan_restart(self, restart_after_s, *disk, 0);
                self.expect_exit(server, occurrence, Some(restart));
                self.terminate_server(now_us, server, grace_s);
            }
            FaultKind::RemoveServers { grace_s, .. } if is_running => {
                self.expect_exit(server, occurrence, None);
                self.terminate_server(now_us, server, grace_s);
            }
            FaultKind::DiskError { restart_after_s, disk, .. } => {
                let restart = plan_restart(self, restart_after_s, *disk, heal_us);
                self.servers[server].disk_errors.push((occurrence, restart));
            }
            FaultKind::Pause { freeze_monotonic_clock } if is_running => {
                self.begin_pause(server, occurrence, *freeze_monotonic_clock);
                self.open_effect_counts[occurrence] += 1;
                self.schedule_step(heal_us, Step::EndPause { server, occurrence });
            }
            FaultKind::ClockStep { step_s } => {
                let step_us = (step_s.sample(&mut self.stream) * 1e6) as i64;
                self.emit_action(server, ServerAction::StepClock { step_us });
            }
            FaultKind::AddServers {} if self.servers[server].is_absent() => {
                self.start_server(now_us, server, RestartDisk::default());
            }
            _ => {}
        }
    }

    fn terminate_server(&mut self, now_us: u64, server: usize, grace_s: &Option<Distribution>) {
        self.emit_action(server, ServerAction::Terminate);
        if let Some(grace_us) = self.sample_duration_us(grace_s) {
            let start_count = self.servers[server].start_count;
            self.schedule_step(now_us + grace_us, Step::EndGrace { server, start_count });
        }
    }

    fn build_impairment(
        &mut self,
        kind: &FaultKind,
        targets: &[usize],
        peer_servers: Option<Vec<usize>>,
    ) -> Option<Impairment> {
        let (peer, direction, effect) = match kind.clone() {
            FaultKind::Partition { peer, direction } => (peer, direction, PacketEffect::Drop { probability: 1.0 }),
            FaultKind::PacketLoss { peer, direction, loss_probability } => {
                (peer, direction, PacketEffect::Drop { probability: loss_probability })
            }
            FaultKind::DelayPackets { peer, direction, delay_ms } => {
                (peer, direction, PacketEffect::Delay { delay_ms })
            }
            FaultKind::MtuBlackhole { peer, direction, mtu_bytes } => {
                (peer, direction, PacketEffect::DropAbove { mtu_bytes })
            }
            FaultKind::SlowDisk { fsync_ms } => return Some(Impairment::SlowDisk { fsync_ms }),
            FaultKind::DiskError { errno, .. } => return Some(Impairment::DiskError { errno: errno as i32 }),
            FaultKind::LimitLink { link } => return Some(Impairment::LinkLimit(link)),
            FaultKind::CpuThrottle { quota_ms, period_ms } => {
                let (quota_us, period_us) = (convert_ms_to_us(quota_ms).max(1), convert_ms_to_us(period_ms).max(1));
                return Some(Impairment::CpuThrottle(CpuQuota { quota_us, period_us }));
            }
            _ => return None,
        };
        let servers = 0..self.servers.len();
        let remotes = match (peer_servers, peer) {
            (Some(mut peer_servers), _) => {
                peer_servers.sort_unstable();
                RemoteSet::Servers(peer_servers)
            }
            (None, FaultPeer::OtherServers) => {
                // The targets stay connected to each other, unless no other server runs.
                let is_other = |server: &usize| !targets.contains(server);
                let mut others = servers.clone().filter(is_other);
                let has_others = others.any(|server| self.servers[server].process == Process::Running);
                RemoteSet::Servers(servers.filter(|server| !has_others || is_other(server)).collect())
            }
            (None, FaultPeer::Zone(zone)) => {
                RemoteSet::Servers(servers.filter(|server| server % self.zone_count == zone).collect())
            }
            (None, FaultPeer::Clients { fraction }) => RemoteSet::Clients { fraction, salt: self.stream.draw_u64() },
        };
        Some(Impairment::Network { remotes, direction, effect })
    }

    fn sample_duration_us(&mut self, duration_s: &Option<Distribution>) -> Option<u64> {
        duration_s.as_ref().map(|duration_s| duration_s.sample_s_as_us(&mut self.stream))
    }
}
