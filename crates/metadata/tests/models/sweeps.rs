//! Whom a sweep awaits. The member table changes, one room is created, disks are wiped, and a sweep starts from any earlier
//! log and any copy of the table.
//!
//! Safety: a complete sweep has the room if a disk has it. Server 0 is never lost or wiped, and its copy is at least as new as
//! the room. Without such a server the sweep cannot know the room's holders.

use stateright::{Model, Property};

use crate::Outcome::{Forked, Safe};
use crate::{PROGRESS, SAFETY, assert_outcome, require_condition};

const SERVER_COUNT: usize = 4;
const MAX_VERSION: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Row {
    is_lost: bool,
    version: usize,
}

type Table = [Option<Row>; SERVER_COUNT];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Progress {
    Due,
    Awaited,
    Done,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Sweep {
    table: Table,
    progress: [Progress; SERVER_COUNT],
    has_room: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// The member table at each version.
    tables: Vec<Table>,
    /// The version of each server's copy.
    copy_versions: [Option<usize>; SERVER_COUNT],
    holds_room: [bool; SERVER_COUNT],
    /// The room was registered after this version, and before the next.
    room_version: Option<usize>,
    sweep: Option<Sweep>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// The server joins, is lost or returns.
    ChangeRow(usize),
    CreateRoom([usize; 2]),
    Wipe(usize),
    /// The surviving log ends with `log_version`. The coordinator's copy has `table_version`.
    StartSweep {
        table_version: usize,
        log_version: Option<usize>,
    },
    Report(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    OneServerOmitted,
    LostServersOmitted,
    CopiesIgnored,
    /// A copy adds only the servers that the sweep's table lacks.
    ReturnsIgnored,
}

#[derive(Clone, Copy, Debug)]
struct Rules(Option<Bug>);

impl Rules {
    fn is_complete(self, sweep: &Sweep) -> bool {
        let awaited_count = sweep.progress.iter().filter(|progress| **progress == Progress::Awaited).count();
        awaited_count <= usize::from(self.0 == Some(Bug::OneServerOmitted))
    }

    fn must_await(self, row: Option<Row>, earlier_row: Row) -> bool {
        self.0 != Some(Bug::CopiesIgnored)
            && row.is_none_or(|row| row.version < earlier_row.version && self.0 != Some(Bug::ReturnsIgnored))
    }
}

impl Model for Rules {
    type State = State;
    type Action = Action;

    /// The last server has not joined yet.
    fn init_states(&self) -> Vec<State> {
        let row = Some(Row { is_lost: false, version: 0 });
        vec![State {
            tables: vec![[row, row, row, None]],
            copy_versions: [Some(0), Some(0), Some(0), None],
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for index in 0..SERVER_COUNT {
            actions.extend((index > 0).then_some(Action::Wipe(index)));
            if state.sweep.is_some() {
                actions.push(Action::Report(index));
                continue;
            }
            actions.extend((index > 0 && state.tables.len() <= MAX_VERSION).then_some(Action::ChangeRow(index)));
            actions.extend((0..index).map(|other| Action::CreateRoom([other, index])));
        }
        for table_version in (0..state.tables.len()).filter(|_| state.sweep.is_none()) {
            let log_versions = (0..=table_version).map(Some).chain([None]);
            actions.extend(log_versions.map(|log_version| Action::StartSweep { table_version, log_version }));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let (mut state, version) = (previous.clone(), previous.tables.len() - 1);
        let mut table = previous.tables[version];
        match action {
            Action::ChangeRow(index) => {
                table[index] =
                    Some(Row { is_lost: table[index].is_some_and(|row| !row.is_lost), version: version + 1 });
                state.tables.push(table);
            }
            Action::CreateRoom(holders) => {
                let is_running = |index: &usize| table[*index].is_some_and(|row| !row.is_lost);
                require_condition(state.room_version.is_none() && holders.iter().all(is_running))?;
                holders
                    .into_iter()
                    .for_each(|index| (state.holds_room[index], state.copy_versions[index]) = (true, Some(version)));
                (state.room_version, state.copy_versions[0]) = (Some(version), Some(version));
            }
            Action::Wipe(index) => (state.holds_room[index], state.copy_versions[index]) = (false, None),
            Action::StartSweep { table_version, log_version } => {
                let table = previous.tables[table_version];
                let get_progress = |index: usize| {
                    let is_logged = log_version.is_some_and(|version| previous.tables[version][index] == table[index]);
                    let is_omitted = |row: Row| row.is_lost && (is_logged || self.0 == Some(Bug::LostServersOmitted));
                    if table[index].is_none_or(is_omitted) { Progress::Due } else { Progress::Awaited }
                };
                let has_room = log_version > Some(previous.room_version?);
                state.sweep = Some(Sweep { table, progress: std::array::from_fn(get_progress), has_room });
            }
            Action::Report(index) => {
                let sweep = state.sweep.as_mut().filter(|sweep| !self.is_complete(sweep))?;
                let copy =
                    previous.copy_versions[index].map_or([None; SERVER_COUNT], |version| previous.tables[version]);
                for (other, earlier_row) in copy.into_iter().enumerate() {
                    let is_omitted = earlier_row.is_some_and(|row| self.must_await(sweep.table[other], row));
                    if is_omitted && sweep.progress[other] == Progress::Due {
                        sweep.progress[other] = Progress::Awaited;
                    }
                }
                sweep.progress[index] = Progress::Done;
                sweep.has_room |= previous.holds_room[index];
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |rules: &Self, state: &State| {
                let denies_room = state.sweep.as_ref().is_some_and(|sweep| rules.is_complete(sweep) && !sweep.has_room);
                !(denies_room && state.holds_room.contains(&true))
            }),
            // A server whose loss the log has need not report.
            Property::sometimes(PROGRESS, |rules: &Self, state: &State| {
                state.sweep.as_ref().is_some_and(|sweep| rules.is_complete(sweep) && sweep.progress[1] == Progress::Due)
            }),
        ]
    }
}

#[test]
fn a_complete_sweep_has_every_surviving_room() {
    assert_outcome(Safe, Rules(None));
}

#[test]
fn finds_planted_bugs() {
    for bug in [Bug::OneServerOmitted, Bug::LostServersOmitted, Bug::CopiesIgnored, Bug::ReturnsIgnored] {
        assert_outcome(Forked, Rules(Some(bug)));
    }
}
