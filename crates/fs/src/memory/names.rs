//! The directories of an in-memory file system, as a process sees them and as the disk holds them.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use super::content::Content;
use crate::get_parent_directory;

pub(super) type SharedContent = Arc<Mutex<Content>>;

#[derive(Clone, Debug)]
pub(super) enum Entry {
    Directory,
    File(SharedContent),
}

/// One creation, rename or removal, which reaches the disk atomically.
#[derive(Debug)]
pub(super) struct Change {
    pub path: PathBuf,
    /// `None` removes `path`.
    pub entry: Option<Entry>,
    /// The name that a rename removes.
    pub source_path: Option<PathBuf>,
}

impl Change {
    fn apply_to(&self, entries: &mut BTreeMap<PathBuf, Entry>) -> Option<Entry> {
        if let Some(source_path) = &self.source_path {
            entries.remove(source_path);
        }
        match &self.entry {
            Some(entry) => entries.insert(self.path.clone(), entry.clone()),
            None => entries.remove(&self.path),
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Names {
    entries: BTreeMap<PathBuf, Entry>,
    durable_entries: BTreeMap<PathBuf, Entry>,
    unsynced_changes: Vec<Change>,
}

impl Names {
    pub fn get_entry(&self, path: &Path) -> Option<&Entry> {
        if get_parent_directory(path) == path { Some(&Entry::Directory) } else { self.entries.get(path) }
    }

    pub fn get_file(&self, path: &Path) -> io::Result<SharedContent> {
        match self.get_entry(path).ok_or(io::ErrorKind::NotFound)? {
            Entry::File(content) => Ok(content.clone()),
            Entry::Directory => Err(io::ErrorKind::IsADirectory.into()),
        }
    }

    pub fn check_directory(&self, path: &Path) -> io::Result<()> {
        match self.get_entry(path).ok_or(io::ErrorKind::NotFound)? {
            Entry::File(_) => Err(io::ErrorKind::NotADirectory.into()),
            Entry::Directory => Ok(()),
        }
    }

    pub fn list_directory(&self, directory: &Path) -> Vec<String> {
        let paths = self.entries.range::<Path, _>((Bound::Excluded(directory), Bound::Unbounded)).map(|(path, _)| path);
        let descendants = paths.take_while(|path| path.starts_with(directory));
        let children = descendants.filter(|path| get_parent_directory(path) == directory);
        children.filter_map(|path| Some(path.file_name()?.to_str()?.to_owned())).collect()
    }

    pub fn iter_files(&self) -> impl Iterator<Item = (&Path, &SharedContent)> {
        self.entries.iter().filter_map(|(path, entry)| match entry {
            Entry::File(content) => Some((path.as_path(), content)),
            Entry::Directory => None,
        })
    }

    /// Returns the entry that `change` has replaced or removed.
    pub fn apply_change(&mut self, change: Change) -> Option<Entry> {
        let replaced_entry = change.apply_to(&mut self.entries);
        self.unsynced_changes.push(change);
        replaced_entry
    }

    pub fn sync_directory(&mut self, directory: &Path) {
        let mut remaining_changes = Vec::<Change>::new();
        for change in self.unsynced_changes.drain(..) {
            if get_parent_directory(&change.path) == directory {
                change.apply_to(&mut self.durable_entries);
                // A durable rename supersedes the creation of its source in another directory.
                remaining_changes.retain(|earlier| Some(&earlier.path) != change.source_path.as_ref());
            } else {
                remaining_changes.push(change);
            }
        }
        self.unsynced_changes = remaining_changes;
    }

    /// Undoes each unsynchronized change for which `has_reached_disk` returns false.
    pub fn undo_unsynced_changes(&mut self, mut has_reached_disk: impl FnMut() -> bool) {
        for change in self.unsynced_changes.drain(..).filter(|_| has_reached_disk()) {
            change.apply_to(&mut self.durable_entries);
        }
        self.entries.clear();
        // Parents sort first, so everything below a lost directory is lost too.
        for (path, entry) in std::mem::take(&mut self.durable_entries) {
            if self.check_directory(get_parent_directory(&path)).is_ok() {
                self.entries.insert(path, entry);
            }
        }
        self.durable_entries = self.entries.clone();
    }

    /// Returns a durable copy of what a process sees.
    pub fn copy_files(&self) -> Self {
        let mut entries = self.entries.clone();
        for entry in entries.values_mut() {
            if let Entry::File(content) = entry {
                let bytes = content.lock().unwrap().bytes.clone();
                *content = Arc::new(Mutex::new(Content::from_durable_bytes(bytes)));
            }
        }
        Self { durable_entries: entries.clone(), entries, unsynced_changes: Vec::new() }
    }
}
