//! Operations that consist of several calls of a [`FileSystem`].

use std::io;
use std::path::Path;

use crate::{FileSystem, ignore_not_found};

/// The extension of the file that an interrupted [`write_file_atomically`] leaves behind.
pub const TEMPORARY_EXTENSION: &str = "partial";

pub fn read_file(file_system: &dyn FileSystem, path: &Path) -> io::Result<Vec<u8>> {
    let file = file_system.open_file(path)?;
    file.read_at(0, file.get_length()? as usize)
}

/// Replaces the file at `path` durably. After a power loss it has either its old or its new content.
pub fn write_file_atomically(file_system: &dyn FileSystem, path: &Path, bytes: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_extension(TEMPORARY_EXTENSION);
    ignore_not_found(file_system.remove_file(&temporary_path))?;
    let mut file = file_system.create_file(&temporary_path)?;
    file.append(bytes).and_then(|()| file.sync()).inspect_err(|_| _ = file_system.remove_file(&temporary_path))?;
    file_system.rename_file(&temporary_path, path)?;
    file_system.sync_directory(get_parent_directory(path))
}

/// Creates the directory `path` and its missing ancestors, durably.
pub fn create_directories(file_system: &dyn FileSystem, path: &Path) -> io::Result<()> {
    let parent = get_parent_directory(path);
    let mut result = file_system.create_directory(path);
    if parent != path && result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
        create_directories(file_system, parent)?;
        result = file_system.create_directory(path);
    }
    match result {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        // An earlier process may have ended between the creation and the sync.
        _ => file_system.sync_directory(parent),
    }
}

/// Returns the directory that holds the name `path`. The root is its own parent.
pub fn get_parent_directory(path: &Path) -> &Path {
    match path.parent() {
        Some(parent) if parent.as_os_str().is_empty() => Path::new("."),
        parent => parent.unwrap_or(path),
    }
}
