//! What the in-memory file system keeps through a power loss.

use std::collections::BTreeSet;
use std::path::Path;

use framelog_fs::{FileSystem, MemoryFileSystem, create_directories, read_file, write_file_atomically};
use rand::SeedableRng;
use rand::rngs::SmallRng;

const EIO: i32 = 5;

/// Returns a file system with the durable file `/a/b/file`, and that path.
fn create_disk() -> (MemoryFileSystem, &'static Path) {
    let (disk, path) = (MemoryFileSystem::default(), Path::new("/a/b/file"));
    create_directories(&disk, Path::new("/a/b")).unwrap();
    write_file_atomically(&disk, path, b"old").unwrap();
    (disk, path)
}

#[test]
fn unsynced_appends_and_overwrites_are_lost() {
    let (disk, path) = create_disk();
    disk.open_file(path).unwrap().write_at(1, b"ther").unwrap();
    assert_eq!(read_file(&disk, path).unwrap(), b"other");
    disk.drop_unsynced_writes();
    assert_eq!(read_file(&disk, path).unwrap(), b"old");
}

#[test]
fn a_name_is_durable_only_after_the_sync_of_each_directory_above_it() {
    let (disk, path) = create_disk();
    disk.create_file(Path::new("/a/new")).unwrap().sync().unwrap();
    disk.create_directory(Path::new("/c")).unwrap();
    write_file_atomically(&disk, Path::new("/c/new"), b"new").unwrap();
    disk.remove_file(path).unwrap();
    disk.drop_unsynced_writes();
    assert_eq!((disk.list_files(), disk.get_used_bytes()), (vec![(path.to_owned(), 3)], 3));
}

#[test]
fn an_unsynced_rename_is_kept_or_undone_as_a_whole() {
    let tear_rename = |seed| {
        let ((disk, path), source) = (create_disk(), Path::new("/a/source"));
        write_file_atomically(&disk, source, b"new").unwrap();
        disk.rename_file(source, path).unwrap();
        disk.tear_unsynced_writes(&mut SmallRng::seed_from_u64(seed));
        (read_file(&disk, path).unwrap(), disk.open_file(source).is_ok())
    };
    assert_eq!(BTreeSet::from_iter((0..20).map(tear_rename)), [(b"old".into(), true), (b"new".into(), false)].into());
}

#[test]
fn a_sync_after_a_failed_one_does_not_write_its_bytes() {
    let (disk, path) = create_disk();
    let mut file = disk.open_file(path).unwrap();
    file.append(b"er").unwrap();
    disk.set_write_errno(Some(EIO));
    file.sync().unwrap_err();
    disk.set_write_errno(None);
    file.sync().unwrap();
    assert_eq!(read_file(&disk, path).unwrap(), b"older");
    disk.drop_unsynced_writes();
    assert_eq!(read_file(&disk, path).unwrap(), b"old\0\0");
}
