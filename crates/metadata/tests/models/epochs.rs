//! Raft with joint consensus among runs, and the recovery that starts an epoch.
//!
//! Each action is one exchange between two servers. A counted vote, acknowledgement or promise outlives its sender, which
//! models a reply in flight, so a poll is not atomic. An action that is never taken models loss, a partition or a death.
//!
//! Safety: commits agree, an epoch starts with every earlier commit unless it sweeps, and no earlier epoch commits more.

use framelog_metadata::{Decision, VoterAnswer, decide_recovery, needs_audit};
use framelog_protocol::Zone;
use stateright::{Model, Property};

use crate::{PROGRESS, SAFETY, require_condition};

/// A bit for each run. Server `index` starts with run `index`.
type RunSet = u16;
/// A bit for each server.
type ServerSet = u8;
/// The outgoing and the incoming voters. They are equal unless a change is in progress.
type Voters = [RunSet; 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    epoch: u8,
    /// 0 in the first entry of an epoch.
    term: u8,
    author_run: u8,
    voters: Voters,
    /// In the first entry of a sweep: the epoch and the index of the view from which it starts.
    swept_view: Option<(u8, u8)>,
}

/// A committed configuration. Later ones compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct View {
    epoch: u8,
    index: u8,
    voters: Voters,
    /// The epoch and the `swept_view` of the latest sweep.
    sweep: Option<(u8, (u8, u8))>,
}

impl View {
    fn overlooks(self, other: Self) -> bool {
        let Some((_, base)) = self.sweep.filter(|_| self.sweep != other.sweep) else { return false };
        base < other.sweep.filter(|(epoch, _)| *epoch > base.0).map_or((other.epoch, other.index), |sweep| sweep.1)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    run: u8,
    promise: u8,
    term: u8,
    log: Vec<Entry>,
    /// The index of the last configuration that is known to be committed. As in the `raft` crate, only that one applies.
    applied_index: u8,
    view: View,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Run {
    server_index: u8,
    disk_id: u8,
    is_outdated: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Promises {
    runs: RunSet,
    runs_with_log: RunSet,
    /// Those whose views overlook the coordinator's.
    competing_runs: RunSet,
    view: View,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate(RunSet),
    /// `holders[offset]` has the runs that acknowledged the uncommitted entry at `offset`.
    Leader(Vec<RunSet>),
    Coordinator(Promises),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Server {
    disk: Disk,
    role: Role,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    servers: Vec<Server>,
    runs: Vec<Run>,
    /// An earlier state of each server's disk.
    backups: Vec<Option<Disk>>,
    committed: Vec<Entry>,
    /// The log with which the highest epoch has started.
    latest_base: Vec<Entry>,
    /// The value of `fault_count` at the latest commit or start of an epoch.
    progress_fault_count: u8,
    is_violated: bool,
    damaged_servers: ServerSet,
    forgotten_servers: ServerSet,
    used_epochs: u8,
    fault_count: u8,
    campaign_count: u8,
    change_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// A process restart. The marker verifies the disk.
    Kill,
    /// The marker is lost, and the disk is intact.
    Reboot,
    EmptyDisk,
    /// An earlier copy of the disk, without a marker.
    OldDisk,
    /// An earlier copy of the disk, which the marker exposes.
    OutdatedDisk,
    /// The server starts on a copy of its disk. The original and its marker remain.
    SwitchDisk,
    /// The server returns to the original, which its marker verifies.
    ReturnToDisk,
    /// An operator forgets the server, which never runs again.
    ForgetDead,
    /// An operator forgets the server, which keeps running.
    ForgetRunning,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Campaign(usize),
    Vote {
        candidate: usize,
        voter: usize,
    },
    Replicate {
        leader: usize,
        follower: usize,
    },
    Commit(usize),
    BeginChange {
        leader: usize,
        removed_run: u8,
        added: Option<usize>,
    },
    FinishChange(usize),
    /// The snapshot may be that of any earlier configuration of the source's epoch.
    InstallSnapshot {
        source: usize,
        receiver: usize,
        index: u8,
    },
    LearnView {
        source: usize,
        receiver: usize,
    },
    Prepare {
        coordinator: usize,
        epoch: u8,
    },
    Promise {
        coordinator: usize,
        server: usize,
    },
    StartEpoch(usize),
    TakeBackup(usize),
    Inject(usize, Fault),
    Readmit {
        leader: usize,
        server: usize,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bug {
    /// A server keeps its run without a marker.
    TrustedDisk,
    /// Voters are named by disk: a leader admits an unverified boot under its earlier name.
    VotersNamedByDisk,
    OneAnswerFewer,
    PromiseIgnored,
    CoordinatorWithoutBestLog,
    OutgoingHalfIgnored,
    IncomingHalfIgnored,
    ViewIgnored,
    EmptyDiskIsLog,
    OutdatedDiskIsLog,
    SnapshotReplacesAnyLog,
    SnapshotIgnoresPromise,
    NoJointQuorum,
    ZonesIgnored,
    /// A server follows every later view, even from a sweep of former voters.
    LaterEpochWins,
}

#[derive(Clone, Copy, Debug)]
pub struct Budget {
    pub bug: Option<Bug>,
    pub server_count: usize,
    pub voter_count: usize,
    /// A letter for each server.
    pub zones: &'static str,
    pub faults: &'static [Fault],
    pub fault_count: u8,
    /// The servers that faults may hit.
    pub faulty_servers: ServerSet,
    /// How many servers may ever have a damaged or forgotten disk.
    pub damaged_count: u32,
    /// The servers that may get an old disk without a marker.
    pub old_disk_servers: ServerSet,
    /// The servers that take part in nothing.
    pub dead_servers: ServerSet,
    /// The servers that may campaign or coordinate.
    pub initiators: ServerSet,
    pub campaign_count: u8,
    pub epoch_count: u8,
    pub change_count: u8,
    pub allows_shrinking: bool,
    /// Without it, a recovery that needs a sweep is a violation.
    pub allows_sweep: bool,
    /// An audit counts as a sweep, which it becomes if it finds a loss. Otherwise it must have every commit.
    pub sweeps_after_audit: bool,
    /// Servers 3 to 5 have replaced the founders. Server 0 has missed that and knows no other member, and 1 and 2 are empty.
    pub has_former_voters: bool,
    /// A listed server with a log takes a view's commit and promise. That multiplies the states.
    pub learns_every_view: bool,
}

fn iter_bits(set: RunSet) -> impl Iterator<Item = usize> {
    (0..16).filter(move |bit| set >> bit & 1 == 1)
}

fn get_last_epoch(log: &[Entry]) -> u8 {
    log.last().map_or(0, |entry| entry.epoch)
}

fn has_sweep_since(log: &[Entry], earlier_log: &[Entry]) -> bool {
    log.iter().any(|entry| entry.swept_view.is_some() && entry.epoch > get_last_epoch(earlier_log))
}

impl Disk {
    fn get_position(&self) -> (u8, u8, usize) {
        self.log.last().map_or((0, 0, 0), |entry| (entry.epoch, entry.term, self.log.len()))
    }

    fn get_epoch(&self) -> u8 {
        self.get_position().0
    }

    fn get_voters(&self) -> Voters {
        self.log[self.applied_index as usize].voters
    }

    fn get_applied_view(&self) -> View {
        let sweep = self.log.iter().rev().find_map(|entry| Some((entry.epoch, entry.swept_view?)));
        View { epoch: self.get_epoch(), index: self.applied_index, voters: self.get_voters(), sweep }
    }

    fn get_bit(&self) -> RunSet {
        1 << self.run
    }

    fn apply_configuration(&mut self, index: u8) {
        self.applied_index = self.applied_index.max(index);
        if !self.get_applied_view().overlooks(self.view) {
            self.view = self.view.max(self.get_applied_view());
        }
    }
}

impl Server {
    fn append_entry(&mut self, voters: Voters) {
        let Role::Leader(holders) = &mut self.role else { unreachable!("only a leader appends") };
        let Disk { run, term, .. } = self.disk;
        self.disk.log.push(Entry { epoch: self.disk.get_epoch(), term, author_run: run, voters, swept_view: None });
        holders.push(1 << run);
    }
}

impl State {
    fn get_servers(&self, runs: RunSet) -> ServerSet {
        iter_bits(runs).fold(0, |servers, run| servers | 1 << self.runs[run].server_index)
    }

    fn find_run(&self, runs: RunSet, server_index: u8) -> Option<usize> {
        iter_bits(runs).find(|run| self.runs[*run].server_index == server_index)
    }

    fn start_run(&mut self, index: usize, has_new_disk: bool, is_outdated: bool) {
        let (run, previous) = (self.runs.len() as u8, self.runs[self.servers[index].disk.run as usize]);
        self.runs.push(Run { disk_id: if has_new_disk { run } else { previous.disk_id }, is_outdated, ..previous });
        self.servers[index].disk.run = run;
    }

    fn record_commit(&mut self, log: &[Entry]) {
        self.is_violated |=
            get_last_epoch(log) < get_last_epoch(&self.latest_base) && !self.latest_base.starts_with(log);
        let has_new_sweep = has_sweep_since(log, &self.committed);
        self.is_violated |= !has_new_sweep && log.iter().zip(&self.committed).any(|(left, right)| left != right);
        if has_new_sweep || log.len() > self.committed.len() {
            (self.committed, self.progress_fault_count) = (log.to_vec(), self.fault_count);
        }
    }
}

impl Budget {
    fn has_bug(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn refuses_view(&self, own_view: View, view: View) -> bool {
        view.overlooks(own_view) && !self.has_bug(Bug::LaterEpochWins)
    }

    /// No rule can keep the former voters from their own sweep, so only the current group is checked.
    fn is_of_former_voters(&self, log: &[Entry]) -> bool {
        self.has_former_voters && log.iter().any(|entry| entry.swept_view == Some((1, 0)))
    }

    fn replace_founders(state: &mut State) {
        let first = state.committed[0];
        let build_entry = |voters| Entry { term: 1, voters, ..first };
        state.committed.extend([[0b000111, 0b111000], [0b111000; 2]].map(build_entry));
        for (index, Server { disk, role }) in state.servers.iter_mut().enumerate() {
            *role = if index == 3 { Role::Leader(Vec::new()) } else { Role::Follower };
            disk.log = state.committed[..[1, 0, 0, 3, 3, 3][index]].to_vec();
            if index >= 3 {
                disk.apply_configuration(2);
            }
        }
        state.servers[3].append_entry([0b111000; 2]);
        (1..3).for_each(|index| state.start_run(index, true, false));
    }

    fn has_old_disks(&self) -> bool {
        self.faults.iter().any(|fault| matches!(fault, Fault::OldDisk | Fault::OutdatedDisk))
    }

    fn has_majority(&self, voters: Voters, runs: RunSet) -> bool {
        let halves = &voters[usize::from(self.has_bug(Bug::NoJointQuorum))..];
        halves.iter().all(|half| 2 * (half & runs).count_ones() > half.count_ones())
    }

    fn is_in_epoch(&self, disk: &Disk, epoch: u8) -> bool {
        !disk.log.is_empty()
            && disk.get_epoch() == epoch
            && (disk.promise <= epoch || self.has_bug(Bug::PromiseIgnored))
    }

    fn classify_voter(&self, state: &State, promises: Promises, listed_run: usize) -> (Zone, VoterAnswer) {
        let listed = state.runs[listed_run];
        let answer = match state.find_run(promises.runs, listed.server_index) {
            None if state.forgotten_servers >> listed.server_index & 1 == 1 => VoterAnswer::Forgotten,
            None => VoterAnswer::Missing,
            Some(run) if promises.competing_runs >> run & 1 == 1 => VoterAnswer::NoUsableLog,
            Some(run) if run == listed_run => VoterAnswer::ListedRun,
            Some(run) => {
                let Run { disk_id, is_outdated, .. } = state.runs[run];
                let has_listed_disk = disk_id == listed.disk_id && promises.runs_with_log >> run & 1 == 1;
                let is_usable = self.has_bug(Bug::EmptyDiskIsLog)
                    || has_listed_disk && (!is_outdated || self.has_bug(Bug::OutdatedDiskIsLog));
                if is_usable { VoterAnswer::UnverifiedLog } else { VoterAnswer::NoUsableLog }
            }
        };
        (Zone::from(&self.zones[listed.server_index as usize..][..1]).unwrap(), answer)
    }

    fn start_epoch(&self, state: &mut State, index: usize) -> Option<()> {
        let Server { disk, role: Role::Coordinator(promises) } = &state.servers[index] else { return None };
        let view = if self.has_bug(Bug::ViewIgnored) { disk.view } else { promises.view };
        let applied = (!disk.log.is_empty()).then(|| disk.get_applied_view());
        let view = applied.map_or(view, |applied| applied.max(view));
        let halves = match self.bug {
            Some(Bug::OutgoingHalfIgnored) => &view.voters[1..],
            Some(Bug::IncomingHalfIgnored) => &view.voters[..1],
            _ => &view.voters,
        };

        let promisers = state.get_servers(promises.runs);
        let classify_half = |half: &RunSet| {
            let mut answers = Vec::from_iter(iter_bits(*half).map(|run| self.classify_voter(state, *promises, run)));
            let missing = answers.iter_mut().find(|(_, answer)| *answer == VoterAnswer::Missing);
            missing
                .filter(|_| self.has_bug(Bug::OneAnswerFewer))
                .into_iter()
                .for_each(|voter| voter.1 = VoterAnswer::Forgotten);
            answers
        };
        let has_view_entry = (disk.get_epoch(), disk.log.len() as u8) > (view.epoch, view.index);
        let halves = Vec::from_iter(halves.iter().map(classify_half));
        let decision = decide_recovery(&halves, has_view_entry, !self.has_bug(Bug::ZonesIgnored));
        let is_audit = self.sweeps_after_audit && decision == Decision::KeepLog && needs_audit(&halves);
        let decision = if is_audit { Decision::Sweep } else { decision };
        let (is_complete, has_all_answers) = (decision == Decision::KeepLog, decision == Decision::Sweep);

        let substitute_runs = |half| {
            let find_successor =
                |run: usize| state.find_run(promises.runs, state.runs[run].server_index).unwrap_or(run);
            iter_bits(half).fold(0, |runs, run| runs | 1 << find_successor(run))
        };
        let voters = if is_complete { view.voters.map(substitute_runs) } else { [promises.runs; 2] };
        require_condition(is_complete || has_all_answers && promisers.count_ones() >= 2 && view.epoch > 0)?;
        // An automatic sweep also needs most members. In the model every server is one, but a former voter knows only three.
        let known_count = if self.has_former_voters && index == 0 { 3 } else { self.server_count as u32 };
        let member_count = known_count - state.forgotten_servers.count_ones();
        require_condition(is_complete || 2 * promisers.count_ones() > member_count)?;

        state.is_violated |= !is_complete && !self.allows_sweep;
        let Server { disk, role } = &mut state.servers[index];
        disk.log.push(Entry {
            epoch: disk.promise,
            term: 0,
            author_run: disk.run,
            voters,
            swept_view: (!is_complete).then_some((view.epoch, view.index)),
        });
        (disk.term, disk.applied_index, *role) = (0, disk.log.len() as u8 - 1, Role::Follower);
        if disk.promise > get_last_epoch(&state.latest_base) && !self.is_of_former_voters(&disk.log) {
            (state.latest_base, state.progress_fault_count) = (disk.log.clone(), state.fault_count);
            state.is_violated |=
                !has_sweep_since(&disk.log, &state.committed) && !disk.log.starts_with(&state.committed);
        }
        Some(())
    }

    fn inject_fault(&self, state: &mut State, index: usize, fault: Fault) -> Option<()> {
        let bit = 1 << index;
        require_condition(fault != Fault::OldDisk || self.old_disk_servers & bit != 0)?;
        if !matches!(fault, Fault::Kill | Fault::Reboot | Fault::SwitchDisk) {
            state.damaged_servers |= bit;
            require_condition(state.damaged_servers.count_ones() <= self.damaged_count)?;
        }
        let current = state.servers[index].disk.clone();
        let disk = match fault {
            Fault::Kill | Fault::Reboot | Fault::ForgetDead | Fault::ForgetRunning => current,
            Fault::EmptyDisk => Disk { run: current.run, ..Disk::default() },
            Fault::OldDisk | Fault::OutdatedDisk | Fault::ReturnToDisk => {
                state.backups[index].take().filter(|backup| *backup != current)?
            }
            Fault::SwitchDisk => state.backups[index].insert(current).clone(),
        };
        if fault != Fault::ForgetRunning {
            state.servers[index] = Server { disk, role: Role::Follower };
        }
        match fault {
            Fault::Kill | Fault::ReturnToDisk => {}
            Fault::Reboot | Fault::OldDisk if self.has_bug(Bug::TrustedDisk) => {}
            Fault::ForgetDead | Fault::ForgetRunning => state.forgotten_servers |= bit,
            _ => state.start_run(index, fault == Fault::EmptyDisk, fault == Fault::OutdatedDisk),
        }
        state.fault_count += 1;
        if state.fault_count == self.fault_count {
            state.backups.fill(None);
        }
        Some(())
    }

    fn add_leader_actions(&self, state: &State, leader: usize, others: &[usize], actions: &mut Vec<Action>) {
        actions.extend([Action::Commit(leader), Action::FinishChange(leader)]);
        actions.extend(others.iter().map(|&follower| Action::Replicate { leader, follower }));
        if self.has_bug(Bug::VotersNamedByDisk) {
            actions.extend(others.iter().map(|&server| Action::Readmit { leader, server }));
        }
        if state.change_count < self.change_count {
            for removed_run in iter_bits(state.servers[leader].disk.get_voters()[1]).map(|run| run as u8) {
                let additions = others.iter().copied().map(Some).chain(self.allows_shrinking.then_some(None));
                actions.extend(additions.map(|added| Action::BeginChange { leader, removed_run, added }));
            }
        }
    }
}

impl Model for Budget {
    type State = State;
    type Action = Action;

    /// Server 0 leads. Every voter has the first entry, and only the leader the second. Its backup may lack that.
    fn init_states(&self) -> Vec<State> {
        let voters = [(1 << self.voter_count) - 1; 2];
        let log = vec![Entry { epoch: 1, term: 0, author_run: 0, voters, swept_view: None }];
        let build_server = |run: u8| {
            let log = if usize::from(run) < self.voter_count { log.clone() } else { Vec::new() };
            let view = View { epoch: 1, index: 0, voters, sweep: None };
            Server { disk: Disk { run, promise: 1, term: 1, log, applied_index: 0, view }, role: Role::Follower }
        };
        let indices = 0..self.server_count as u8;
        let mut servers = Vec::from_iter(indices.clone().map(build_server));
        servers[0].role = Role::Leader(Vec::new());
        servers[0].append_entry(voters);
        let runs = indices.map(|index| Run { server_index: index, disk_id: index, is_outdated: false }).collect();
        let mut state =
            State { servers, runs, backups: vec![None; self.server_count], committed: log, ..State::default() };
        if self.has_former_voters {
            Self::replace_founders(&mut state);
        }
        let mut states = vec![state.clone(), state];
        let leader_disk = &states[0].servers[0].disk;
        let backup = Disk { log: leader_disk.log[..1].to_vec(), ..leader_disk.clone() };
        states[1].backups[0] = self.has_old_disks().then_some(backup);
        states.dedup();
        states
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let has_dead_forgotten = self.faults.contains(&Fault::ForgetDead);
        let dead_servers = self.dead_servers | if has_dead_forgotten { state.forgotten_servers } else { 0 };
        let running = Vec::from_iter((0..self.server_count).filter(|index| dead_servers >> index & 1 == 0));
        for &index in &running {
            let (server, others) =
                (&state.servers[index], Vec::from_iter(running.iter().copied().filter(|i| *i != index)));
            match server.role {
                Role::Follower => {}
                Role::Candidate(_) => {
                    actions.extend(others.iter().map(|&voter| Action::Vote { candidate: index, voter }))
                }
                Role::Leader(_) => self.add_leader_actions(state, index, &others, actions),
                Role::Coordinator(_) => {
                    actions.push(Action::StartEpoch(index));
                    actions.extend(others.iter().map(|&server| Action::Promise { coordinator: index, server }));
                }
            }
            if self.initiators >> index & 1 == 1 {
                actions.extend((state.campaign_count < self.campaign_count).then_some(Action::Campaign(index)));
                let epochs = (2..2 + self.epoch_count).filter(|epoch| state.used_epochs >> epoch & 1 == 0);
                actions.extend(epochs.map(|epoch| Action::Prepare { coordinator: index, epoch }));
            }
            for &receiver in &others {
                actions.push(Action::LearnView { source: index, receiver });
                let first_index = if self.has_former_voters { server.disk.applied_index } else { 0 };
                let indices = first_index..(server.disk.applied_index + 1).min(server.disk.log.len() as u8);
                actions.extend(indices.map(|entry| Action::InstallSnapshot { source: index, receiver, index: entry }));
            }
            if state.fault_count < self.fault_count && self.faulty_servers >> index & 1 == 1 {
                actions.extend(self.faults.iter().map(|fault| Action::Inject(index, *fault)));
                let backup_count = state.backups.iter().flatten().count() as u32;
                if self.has_old_disks() && state.backups[index].is_none() && backup_count < self.damaged_count {
                    actions.push(Action::TakeBackup(index));
                }
            }
        }
        // Six servers are too many otherwise. Each side has one coordinator, which alone spreads its state.
        actions.retain(|action| match *action {
            _ if !self.has_former_voters => true,
            Action::Campaign(index) => index == 0,
            Action::Prepare { coordinator, epoch } => (coordinator == 0) == (epoch == 2),
            Action::LearnView { source, .. } | Action::InstallSnapshot { source, .. } => {
                self.initiators >> source & 1 == 1
            }
            Action::Promise { coordinator, server } => coordinator == 0 || server >= 3,
            Action::Replicate { leader, follower } => (leader >= 3) == (follower >= 3),
            _ => true,
        });
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let get_disk = |index: usize| &previous.servers[index].disk;
        let mut state;
        match action {
            Action::Campaign(index) => {
                let disk = get_disk(index);
                require_condition(self.is_in_epoch(disk, disk.get_epoch()))?;
                require_condition(disk.get_voters().iter().any(|half| half & disk.get_bit() != 0))?;
                state = previous.clone();
                state.campaign_count += 1;
                state.servers[index].disk.term += 1;
                state.servers[index].role = Role::Candidate(disk.get_bit());
            }
            // A server votes only for a term above its own, and so at most once in each term.
            Action::Vote { candidate, voter } => {
                let (request, disk) = (get_disk(candidate), get_disk(voter));
                require_condition(self.is_in_epoch(disk, request.get_epoch()) && request.term > disk.term)?;
                require_condition(request.get_voters().iter().any(|half| half & disk.get_bit() != 0))?;
                require_condition(request.get_position() >= disk.get_position())?;
                state = previous.clone();
                state.servers[voter].disk.term = request.term;
                state.servers[voter].role = Role::Follower;
                let server = &mut state.servers[candidate];
                let Role::Candidate(votes) = &mut server.role else { return None };
                *votes |= disk.get_bit();
                if self.has_majority(request.get_voters(), *votes) {
                    server.role = Role::Leader(Vec::new());
                    server.append_entry(request.log.last()?.voters);
                }
            }
            Action::Replicate { leader, follower } => {
                let (source, disk) = (get_disk(leader), get_disk(follower));
                require_condition(self.is_in_epoch(disk, source.get_epoch()) && source.term >= disk.term)?;
                require_condition(source.log.len() > disk.applied_index as usize)?;
                state = previous.clone();
                let server = &mut state.servers[follower];
                (server.disk.log, server.disk.term, server.role) = (source.log.clone(), source.term, Role::Follower);
                if source.view.epoch == source.get_epoch() {
                    server.disk.apply_configuration(source.applied_index);
                }
                let Role::Leader(holders) = &mut state.servers[leader].role else { return None };
                holders.iter_mut().for_each(|runs| *runs |= disk.get_bit());
            }
            Action::Commit(index) => {
                let Server { disk, role: Role::Leader(holders) } = &previous.servers[index] else { return None };
                let count = holders.iter().rposition(|runs| self.has_majority(disk.get_voters(), *runs))? + 1;
                let log = &disk.log[..disk.log.len() - holders.len() + count];
                state = previous.clone();
                if !self.is_of_former_voters(log) {
                    state.record_commit(log);
                }
                let change_index = (1..log.len()).rfind(|index| log[*index].voters != log[index - 1].voters);
                state.servers[index].role = Role::Leader(holders[count..].to_vec());
                state.servers[index].disk.apply_configuration(change_index.unwrap_or(0) as u8);
            }
            Action::BeginChange { leader, removed_run, added } => {
                let [outgoing, incoming] = get_disk(leader).get_voters();
                require_condition(previous.servers[leader].role == Role::Leader(Vec::new()) && outgoing == incoming)?;
                let remaining = incoming & !(1 << removed_run);
                require_condition(added.is_none_or(|added| previous.get_servers(remaining) >> added & 1 == 0))?;
                let voters = remaining | added.map_or(0, |added| get_disk(added).get_bit());
                require_condition(voters != incoming && voters.count_ones() >= 2)?;
                state = previous.clone();
                state.servers[leader].append_entry([incoming, voters]);
                state.change_count += 1;
            }
            Action::FinishChange(index) => {
                let [outgoing, incoming] = get_disk(index).get_voters();
                require_condition(previous.servers[index].role == Role::Leader(Vec::new()) && outgoing != incoming)?;
                require_condition(incoming & get_disk(index).get_bit() != 0)?;
                state = previous.clone();
                state.servers[index].append_entry([incoming; 2]);
            }
            Action::InstallSnapshot { source, receiver, index } => {
                let (log, disk) = (&get_disk(source).log[..=index as usize], get_disk(receiver));
                let last = log[index as usize];
                require_condition(last.epoch == get_disk(source).get_epoch() && last.epoch >= disk.get_epoch())?;
                require_condition(last.term == 0 || last.voters != log[index as usize - 1].voters)?;
                require_condition(last.epoch >= disk.promise || self.has_bug(Bug::SnapshotIgnoresPromise))?;
                require_condition(!self.refuses_view(disk.view, get_disk(source).get_applied_view()))?;
                require_condition(!disk.log.starts_with(log) || self.has_bug(Bug::SnapshotReplacesAnyLog))?;
                state = previous.clone();
                let term = if last.epoch == disk.get_epoch() { disk.term.max(last.term) } else { last.term };
                let disk = Disk { promise: last.epoch, term, log: log.to_vec(), applied_index: index, ..*disk };
                state.servers[receiver] = Server { disk, role: Role::Follower };
            }
            Action::LearnView { source, receiver } => {
                let (view, disk) = (get_disk(source).view, get_disk(receiver));
                let is_listed = previous.get_servers(view.voters[0] | view.voters[1]) >> receiver & 1 == 1;
                require_condition(view > disk.view && (!is_listed || disk.log.is_empty() || self.learns_every_view))?;
                let has_lost_half = |half: &RunSet| {
                    let servers = iter_bits(previous.get_servers(*half).into());
                    2 * servers.filter(|index| get_disk(*index).view.overlooks(disk.view)).count()
                        > half.count_ones() as usize
                };
                require_condition(!self.refuses_view(disk.view, view) || disk.view.voters.iter().any(has_lost_half))?;
                state = previous.clone();
                state.servers[receiver].disk.view = view;
                state.servers[receiver].disk.promise = disk.promise.max(view.epoch);
                let is_superseded =
                    !disk.log.is_empty() && (view.epoch, view.index) > (disk.get_epoch(), disk.applied_index);
                let entry_count = usize::from(view.index) + 1;
                let has_entry = view.epoch == disk.get_epoch()
                    && disk.log.get(..entry_count).is_some_and(|log| previous.committed.starts_with(log));
                if is_listed
                    && is_superseded
                    && has_entry
                    && !matches!(previous.servers[receiver].role, Role::Leader(_))
                {
                    state.servers[receiver].disk.apply_configuration(view.index);
                    state.servers[receiver].role = Role::Follower;
                } else if !is_listed && is_superseded
                    || !disk.log.is_empty() && !is_superseded && self.refuses_view(view, disk.get_applied_view())
                {
                    let server = &mut state.servers[receiver];
                    (server.disk.log, server.disk.applied_index, server.role) = (Vec::new(), 0, Role::Follower);
                    state.start_run(receiver, false, false);
                }
            }
            Action::Prepare { coordinator, epoch } => {
                let disk = get_disk(coordinator);
                require_condition(epoch > disk.promise)?;
                state = previous.clone();
                let runs_with_log = if disk.log.is_empty() { 0 } else { disk.get_bit() };
                let promises = Promises { runs: disk.get_bit(), runs_with_log, competing_runs: 0, view: disk.view };
                state.servers[coordinator].role = Role::Coordinator(promises);
                state.servers[coordinator].disk.promise = epoch;
                state.used_epochs |= 1 << epoch;
            }
            Action::Promise { coordinator, server } => {
                let (request, disk) = (get_disk(coordinator), get_disk(server));
                require_condition(request.promise >= disk.promise)?;
                state = previous.clone();
                state.servers[server].disk.promise = request.promise;
                if !self.has_bug(Bug::PromiseIgnored) {
                    state.servers[server].role = Role::Follower;
                }
                let role = &mut state.servers[coordinator].role;
                let Role::Coordinator(promises) = role else { return None };
                require_condition(previous.get_servers(promises.runs) >> server & 1 == 0)?;
                promises.runs |= disk.get_bit();
                promises.runs_with_log |= if disk.log.is_empty() { 0 } else { disk.get_bit() };
                if self.refuses_view(promises.view, disk.view) {
                    promises.competing_runs |= disk.get_bit();
                    return Some(state);
                }
                promises.view = promises.view.max(disk.view);
                if disk.get_position() > request.get_position() && !self.has_bug(Bug::CoordinatorWithoutBestLog) {
                    *role = Role::Follower;
                }
            }
            Action::StartEpoch(index) => {
                state = previous.clone();
                self.start_epoch(&mut state, index)?;
            }
            Action::TakeBackup(index) => {
                state = previous.clone();
                state.backups[index] = Some(get_disk(index).clone());
            }
            Action::Inject(index, fault) => {
                state = previous.clone();
                self.inject_fault(&mut state, index, fault)?;
            }
            Action::Readmit { leader, server } => {
                let run = previous.find_run(get_disk(leader).get_voters()[1], server as u8)? as u8;
                // The other voters commit the admission.
                let is_current = |disk: &Disk| disk.term == get_disk(leader).term && disk.log == previous.committed;
                require_condition((0..self.voter_count).all(|index| index == server || is_current(get_disk(index))))?;
                require_condition(run != get_disk(server).run && get_disk(server).term <= get_disk(leader).term)?;
                state = previous.clone();
                state.servers[server].disk = Disk { run, ..get_disk(leader).clone() };
                state.servers[leader].append_entry(get_disk(leader).get_voters());
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |budget: &Self, state: &State| {
                let has_commits = |server: &Server| server.disk.log.starts_with(&state.committed);
                !state.is_violated && (!budget.has_former_voters || state.servers.iter().any(has_commits))
            }),
            Property::sometimes(PROGRESS, |budget: &Self, state: &State| {
                if budget.has_former_voters {
                    // The current group has started an epoch above the committed one of the former voters.
                    let former_view = state.servers[0].disk.view;
                    return former_view.sweep.is_some() && get_last_epoch(&state.latest_base) > former_view.epoch;
                }
                // Without a campaign an epoch can only start.
                let log = if budget.campaign_count == 0 { &state.latest_base } else { &state.committed };
                get_last_epoch(log) > 1 && state.progress_fault_count == budget.fault_count
            }),
        ]
    }
}
