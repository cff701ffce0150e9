//! Keeps the local member table in line with the registry's.

use crate::context::Context;
use crate::members::{MemberPage, MemberTable, TableVersion};
use crate::storage::Record;

#[derive(Default)]
pub(super) struct MemberCopy {
    /// A table with another id. It replaces the local one only when it is complete.
    replacement: Option<MemberTable>,
}

impl MemberCopy {
    pub fn get_version(&self, context: &Context) -> TableVersion {
        self.replacement.as_ref().unwrap_or(&context.members).get_version()
    }

    pub fn apply_page(&mut self, context: &mut Context, page: &MemberPage) {
        let table_id = page.start.table_id;
        if table_id == context.members.table_id {
            self.replacement = None;
        } else if self.get_version(context).table_id != table_id && page.start.version == 0 {
            self.replacement = Some(MemberTable::from_rows(table_id, []));
        }
        let current = self.get_version(context);
        if current.table_id != table_id || current.version < page.start.version {
            return;
        }
        let rows = Vec::from_iter(page.rows.iter().filter(|row| row.version > current.version).copied());
        context.forget_disks(rows.iter().filter_map(|row| Some((row.info.server_id, row.forgotten_disk_id?))));
        let table = self.replacement.as_mut().unwrap_or(&mut context.members);
        rows.iter().for_each(|row| table.insert_row(*row));
        if let Some(table) = self.replacement.take_if(|_| !page.has_more) {
            let previous = std::mem::replace(&mut context.members, table);
            context.write_member_table();
            update_omitted_members(context, &previous);
        } else if self.replacement.is_none() && !rows.is_empty() {
            context.writer.write_record(&Record::MemberRows(rows));
            update_omitted_members(context, &MemberTable::default());
        }
    }
}

/// A sweep starts from one server's table, which may be older than `previous`.
fn update_omitted_members(context: &mut Context, previous: &MemberTable) {
    let stored_rows = &context.get_identity().omitted_members;
    let rows = stored_rows.iter().chain(previous.iter_rows()).filter(|row| context.members.must_await(row));
    let rows = Vec::from_iter(rows.copied());
    if rows != *stored_rows {
        context.update_identity(|identity| identity.omitted_members = rows);
    }
}
