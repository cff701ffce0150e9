//! The member table. The registry has the original, and every server a copy that follows it by version.

use std::collections::{BTreeMap, BTreeSet};

use framelog_protocol::{BootId, ServerId, Zone};
use serde::{Deserialize, Serialize};

use crate::api::{MemberInfo, MemberState, ServerList, SweepStage};
use crate::ids::{DiskId, TableId};

const MAX_PAGE_ROW_COUNT: usize = 128;
/// The rows of servers that have left are deleted once they exceed the others by this number.
const MAX_SURPLUS_LEFT_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum SweepState {
    /// The server may hold rooms that the registry lacks, and this is its first unfinished stage.
    Awaited(SweepStage),
    /// The server is to report its rooms, and nothing waits for that.
    Due,
    Done,
}

/// What the latest sweep knows of a server's past.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Presence {
    pub was_lost: bool,
    /// The server has a member file of an earlier release.
    pub has_member_file: bool,
    /// Another server's file lists it as running.
    pub is_confirmed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MemberRow {
    pub info: MemberInfo,
    pub sweep_state: SweepState,
    pub presence: Presence,
    /// The server's disk that was forgotten last.
    pub forgotten_disk_id: Option<DiskId>,
    /// The table's version at the row's latest change.
    pub version: u64,
}

impl MemberRow {
    /// Such a server holds no room.
    pub fn has_departed(&self) -> bool {
        matches!(self.info.state, MemberState::Left | MemberState::Forgotten)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableVersion {
    pub(crate) table_id: TableId,
    pub(crate) version: u64,
}

/// The rows that have changed after `start`, in the order of their versions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct MemberPage {
    pub start: TableVersion,
    pub rows: Vec<MemberRow>,
    pub has_more: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct MemberTable {
    pub table_id: TableId,
    rows: BTreeMap<ServerId, MemberRow>,
    server_ids_by_version: BTreeMap<u64, ServerId>,
    /// For each stage, the servers that have not finished it.
    awaited_server_ids: [BTreeSet<ServerId>; 2],
    left_count: usize,
}

impl MemberTable {
    pub fn from_rows(table_id: TableId, rows: impl IntoIterator<Item = MemberRow>) -> Self {
        let mut table = Self { table_id, ..Self::default() };
        rows.into_iter().for_each(|row| table.insert_row(row));
        table
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn get_row(&self, server_id: ServerId) -> Option<&MemberRow> {
        self.rows.get(&server_id)
    }

    pub fn iter_rows(&self) -> impl Iterator<Item = &MemberRow> {
        self.rows.values()
    }

    /// Iterates over the servers that were running or had failed only recently.
    pub fn iter_recent_server_ids(&self) -> impl Iterator<Item = ServerId> {
        let members = self.iter_rows().map(|row| row.info);
        members.filter(|info| matches!(info.state, MemberState::Running | MemberState::Down)).map(|info| info.server_id)
    }

    /// Counts the failed servers too.
    pub fn has_three_zones(&self) -> bool {
        BTreeSet::from_iter(self.iter_rows().filter(|row| !row.has_departed()).map(|row| row.info.zone)).len() >= 3
    }

    pub fn get_version(&self) -> TableVersion {
        let version = self.server_ids_by_version.last_key_value().map_or(0, |(version, _)| *version);
        TableVersion { table_id: self.table_id, version }
    }

    /// Inserts `row` with the version that it has.
    pub fn insert_row(&mut self, row: MemberRow) {
        let server_id = row.info.server_id;
        if let Some(previous) = self.rows.insert(server_id, row) {
            self.server_ids_by_version.remove(&previous.version);
            self.left_count -= usize::from(previous.info.state == MemberState::Left);
        }
        self.server_ids_by_version.insert(row.version, server_id);
        self.left_count += usize::from(row.info.state == MemberState::Left);
        for (stage, server_ids) in [SweepStage::Keys, SweepStage::Results].into_iter().zip(&mut self.awaited_server_ids)
        {
            if matches!(row.sweep_state, SweepState::Awaited(first_stage) if first_stage <= stage) {
                server_ids.insert(server_id);
            } else {
                server_ids.remove(&server_id);
            }
        }
    }

    /// Gives the row a new version if `change` changes it.
    pub fn update_row(&mut self, server_id: ServerId, change: impl FnOnce(&mut MemberRow)) {
        let Some(&previous) = self.get_row(server_id) else { return };
        let mut row = previous;
        change(&mut row);
        if row != previous {
            self.insert_row(MemberRow { version: self.get_version().version + 1, ..row });
        }
    }

    /// Adds a server that is down and has an unknown disk, unless it has a row.
    pub fn add_server(&mut self, server_id: ServerId, zone: Zone) {
        if !self.rows.contains_key(&server_id) {
            let (disk_id, boot_id, version) = (DiskId::default(), BootId::UNKNOWN, self.get_version().version + 1);
            let info = MemberInfo { server_id, zone, disk_id, boot_id, state: MemberState::Down };
            let presence = Presence::default();
            self.insert_row(MemberRow {
                info,
                sweep_state: SweepState::Due,
                presence,
                forgotten_disk_id: None,
                version,
            });
        }
    }

    pub fn prune_left_rows(&mut self) {
        if 2 * self.left_count > self.len() + MAX_SURPLUS_LEFT_COUNT {
            // The latest row stays, so that the version does not fall.
            let version = self.get_version().version;
            let rows = self.iter_rows().filter(|row| row.info.state != MemberState::Left || row.version == version);
            *self = Self::from_rows(TableId(self.table_id.0.wrapping_add(1)), rows.copied());
        }
    }

    pub fn read_page(&self, copy_version: TableVersion) -> MemberPage {
        let version = if copy_version.table_id == self.table_id { copy_version.version } else { 0 };
        let mut server_ids = self.server_ids_by_version.range(version.saturating_add(1)..);
        let rows = server_ids.by_ref().take(MAX_PAGE_ROW_COUNT).map(|(_, server_id)| self.rows[server_id]).collect();
        MemberPage {
            start: TableVersion { table_id: self.table_id, version },
            rows,
            has_more: server_ids.next().is_some(),
        }
    }

    pub fn awaits_servers(&self, stage: SweepStage) -> bool {
        !self.awaited_server_ids[stage as usize].is_empty()
    }

    pub fn list_awaited_servers(&self, stage: SweepStage) -> ServerList {
        let server_ids = &self.awaited_server_ids[stage as usize];
        let first_server_ids = server_ids.iter().copied().take(ServerList::MAX_LENGTH).collect();
        ServerList { server_count: server_ids.len(), first_server_ids }
    }

    /// Returns whether the cluster had gone on without the server before the sweep, so that its replicas may be of rooms
    /// whose results have expired. In an import that is possible until every server has reported its keys.
    pub fn may_have_been_absent(&self, server_id: ServerId) -> bool {
        let has_other_file = |row: &MemberRow| row.presence.has_member_file && row.info.server_id != server_id;
        self.get_row(server_id).is_some_and(|MemberRow { presence, .. }| {
            presence.was_lost
                || presence.has_member_file
                    && !presence.is_confirmed
                    && (self.awaits_servers(SweepStage::Keys) || self.iter_rows().any(has_other_file))
        })
    }

    /// Returns whether this table's open sweep omits a server that may have rooms, as `earlier_row` from before the sweep
    /// shows. A sweep keeps the versions of the rows.
    pub fn must_await(&self, earlier_row: &MemberRow) -> bool {
        let is_omitted = |row: &MemberRow| {
            let is_recent = matches!(row.info.state, MemberState::Running | MemberState::Down);
            row.sweep_state == SweepState::Due && (is_recent || row.version < earlier_row.version)
        };
        self.awaits_servers(SweepStage::Results)
            && !earlier_row.has_departed()
            && self.get_row(earlier_row.info.server_id).is_none_or(is_omitted)
    }
}
