//! Changes of the member table, and the progress of a sweep.

use framelog_protocol::{BootId, ServerId, Zone};

use super::Registry;
use super::audit::AuditState;
use super::paged_map::PagedMap;
use crate::api::{MemberInfo, MemberState, RequestError, SweepStage};
use crate::ids::{DiskId, LineageId, TableId};
use crate::members::{MemberRow, MemberTable, Presence, SweepState};

impl Registry {
    /// Returns the state of a new cluster, which imports the rooms of `imported_servers`.
    pub fn found(lineage_id: LineageId, imported_servers: &[(ServerId, Zone)]) -> Self {
        let mut registry = Self::default();
        registry.start_sweep(lineage_id, &MemberTable::default());
        imported_servers.iter().for_each(|&(server_id, zone)| registry.await_server(server_id, zone));
        registry
    }

    /// Starts a lineage after commits may have been lost. `members` is the latest known table.
    pub fn start_sweep(&mut self, lineage_id: LineageId, members: &MemberTable) {
        if self.get_lineage_id() != LineageId::default() {
            self.header.ancestors.push((self.get_lineage_id(), self.feed.header.next_sequence));
        }
        (self.header.lineage_id, self.header.lineage_started_at_s) = (lineage_id, self.get_clock_s());
        self.header.ids.start_range(lineage_id.0);
        self.header.ids.forget_audited_ranges();
        self.header.audit_state = AuditState::None;
        self.await_all_members(TableId(lineage_id.0), members);
    }

    /// Replaces the member table with `members`, in which every server that may have rooms is to report them.
    pub(super) fn await_all_members(&mut self, table_id: TableId, members: &MemberTable) {
        self.header.failure_version = 0;
        let reset_row = |row: &MemberRow| {
            let is_awaited = match row.info.state {
                MemberState::Running | MemberState::Down => true,
                // This state has the rooms of a server only if it has its loss too.
                MemberState::Lost => {
                    matches!(row.sweep_state, SweepState::Awaited(_))
                        || self.members.get_row(row.info.server_id) != Some(row)
                }
                MemberState::Left | MemberState::Forgotten => false,
            };
            MemberRow {
                sweep_state: if is_awaited { SweepState::Awaited(SweepStage::Keys) } else { SweepState::Due },
                presence: Presence { was_lost: row.info.state == MemberState::Lost, ..Presence::default() },
                ..*row
            }
        };
        self.members = MemberTable::from_rows(table_id, members.iter_rows().map(reset_row));
    }

    pub(super) fn is_sweeping(&self) -> bool {
        self.members.awaits_servers(SweepStage::Results) || self.has_lost_commits()
    }

    /// Fails while a room of `stage` may exist that no server has reported. Even one silent server may have its last copy,
    /// because a sweep follows the loss of disks.
    pub(super) fn check_sweep(&self, stage: SweepStage) -> Result<(), RequestError> {
        match self.members.awaits_servers(stage) {
            true => Err(RequestError::Sweeping { awaited_servers: self.members.list_awaited_servers(stage) }),
            // The sweep is about to start.
            false if self.has_lost_commits() => Err(RequestError::Timeout),
            false => Ok(()),
        }
    }

    pub(super) fn register_member(&mut self, info: MemberInfo) {
        self.members.add_server(info.server_id, info.zone);
        self.members.update_row(info.server_id, |row| {
            let has_left = row.info.state == MemberState::Left && row.info.boot_id == info.boot_id;
            if has_left || row.forgotten_disk_id == Some(info.disk_id) {
                return;
            }
            if row.info.disk_id != info.disk_id && row.sweep_state == SweepState::Done {
                row.sweep_state = SweepState::Due;
            }
            row.info = info;
        });
    }

    pub(super) fn set_member_state(&mut self, server_id: ServerId, boot_id: BootId, state: MemberState) {
        let Some(&MemberRow { info, sweep_state, .. }) = self.members.get_row(server_id) else { return };
        if info.boot_id != boot_id || matches!(info.state, MemberState::Left | MemberState::Forgotten) {
            return;
        }
        // A server that an import expects has no disk yet.
        let is_lost_in_sweep = state == MemberState::Lost
            && sweep_state == SweepState::Awaited(SweepStage::Keys)
            && info.disk_id != DiskId::default();
        self.members.update_row(server_id, |row| {
            row.info.state = state;
            row.presence.was_lost |= is_lost_in_sweep;
        });
        if info.state == MemberState::Running {
            self.header.failure_version = self.members.get_version().version;
        }
        if state == MemberState::Left && matches!(sweep_state, SweepState::Awaited(_)) {
            // A drain follows the server's sweep, and leaves it no room.
            self.finish_sweep(server_id);
        }
        self.members.prune_left_rows();
    }

    pub(super) fn forget_disk(&mut self, server_id: ServerId, disk_id: DiskId) {
        if self.members.get_row(server_id).is_some_and(|row| row.info.disk_id == disk_id) {
            self.members.update_row(server_id, |row| {
                row.info.state = MemberState::Forgotten;
                row.forgotten_disk_id = Some(disk_id).filter(|id| *id != DiskId::default());
            });
            self.header.failure_version = self.members.get_version().version;
            self.finish_sweep(server_id);
        }
    }

    /// A sweep that has ended stays so.
    pub(super) fn expect_servers(&mut self, servers: &[(ServerId, Zone)]) {
        if self.is_sweeping() {
            servers.iter().for_each(|&(server_id, zone)| self.await_server(server_id, zone));
        }
    }

    pub(super) fn confirm_servers(&mut self, sender_id: ServerId, server_ids: &[ServerId]) {
        if self.is_sweeping() {
            self.members.update_row(sender_id, |row| row.presence.has_member_file = true);
            for &server_id in server_ids.iter().filter(|server_id| **server_id != sender_id) {
                self.members.update_row(server_id, |row| row.presence.is_confirmed = true);
            }
        }
    }

    /// `rows` are from a server's copy of an earlier member table.
    pub(super) fn await_members(&mut self, rows: &[MemberRow]) {
        for &MemberRow { info, .. } in Vec::from_iter(rows.iter().filter(|row| self.members.must_await(row))) {
            self.members.add_server(info.server_id, info.zone);
            self.members.update_row(info.server_id, |row| {
                row.sweep_state = SweepState::Awaited(SweepStage::Keys);
                row.presence.was_lost = info.state == MemberState::Lost;
                if row.info.state != MemberState::Running {
                    row.info = MemberInfo { state: MemberState::Down, ..info };
                }
            });
        }
    }

    pub fn await_server(&mut self, server_id: ServerId, zone: Zone) {
        self.members.add_server(server_id, zone);
        self.members.update_row(server_id, |row| {
            if row.sweep_state == SweepState::Due && !row.has_departed() {
                row.sweep_state = SweepState::Awaited(SweepStage::Keys);
            }
        });
    }

    pub(super) fn finish_key_stage(&mut self, server_id: ServerId) {
        self.members.update_row(server_id, |row| {
            if let SweepState::Awaited(stage) = &mut row.sweep_state {
                *stage = SweepStage::Results;
            }
        });
    }

    pub(super) fn finish_sweep(&mut self, server_id: ServerId) {
        let was_sweeping = self.is_sweeping();
        self.members.update_row(server_id, |row| row.sweep_state = SweepState::Done);
        if was_sweeping && !self.is_sweeping() {
            self.finish_audit();
            // Every foreign id that is not registered is closed from now on.
            let (open_range, mut closed_numbers) = (self.header.ids.get_open_range(), PagedMap::default());
            let open_numbers = self.closed_numbers.iter_from(open_range.start).take_while(|row| row.0 < open_range.end);
            open_numbers.for_each(|(number, ())| closed_numbers.insert(*number, ()));
            self.closed_numbers = closed_numbers;
            self.remove_settled_competitors(usize::MAX);
        }
    }
}
