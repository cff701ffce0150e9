//! The in-memory file system answers as the real one does.

use std::io;
use std::path::Path;

use framelog_fs::{File, FileSystem, MemoryFileSystem, RealFileSystem, create_directories, read_file};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// Performs a random operation on `file`, and describes its result.
fn use_file(file: &mut dyn File, random: &mut SmallRng) -> io::Result<String> {
    let length = file.get_length()?;
    match random.random_range(0..6) {
        0 => file.truncate(random.random_range(0..=length))?,
        1 => file.evict_cached_pages()?,
        _ => file.append(&Vec::from_iter((0..random.random_range(0..6000)).map(|_| random.random())))?,
    }
    let bytes = file.read_at(random.random_range(0..length + 10), random.random_range(0..20_000))?;
    Ok(format!("{} {bytes:?}", file.get_length()?))
}

/// Performs a random operation below `root`, and describes its result.
fn use_file_system(file_system: &dyn FileSystem, root: &Path, random: &mut SmallRng) -> io::Result<String> {
    let mut draw_directory = || root.join(["a", "a/b", "c"][random.random_range(0..3)]);
    let (directory, other_directory) = (draw_directory(), draw_directory());
    let [path, other_path] =
        [&directory, &other_directory].map(|path| path.join(random.random_range(0..3).to_string()));
    match random.random_range(0..10) {
        0 => create_directories(file_system, &directory)?,
        1 => file_system.create_directory(&directory)?,
        2 => file_system.rename_file(&path, &other_path)?,
        3 => file_system.remove_file(&path)?,
        4 | 5 => return use_file(&mut *file_system.create_file(&path)?, random),
        6 => return use_file(&mut *file_system.open_file(&path)?, random),
        7 => return Ok(format!("{:?}", read_file(file_system, &path)?)),
        8 => file_system.open_file(&path)?.write_at(random.random_range(0..8000), &[random.random(); 100])?,
        _ => {}
    }
    Ok(file_system.list_directory(&directory)?.join(" "))
}

#[test]
fn random_operations_have_the_same_results() {
    for seed in 0..5 {
        let (directory, memory) = (tempfile::tempdir().unwrap(), MemoryFileSystem::default());
        for step in 0..200 {
            let [actual, expected] =
                [(&memory as &dyn FileSystem, Path::new("/")), (&RealFileSystem, directory.path())].map(
                    |(file_system, root)| {
                        let mut random = SmallRng::seed_from_u64(seed * 1000 + step);
                        use_file_system(file_system, root, &mut random).map_err(|error| error.kind())
                    },
                );
            assert_eq!(actual, expected, "seed {seed}, step {step}");
        }
        assert_eq!(memory.get_used_bytes(), memory.list_files().iter().map(|(_, length)| length).sum());
    }
}

#[test]
fn a_log_file_has_the_content_of_an_ordinary_file_followed_by_zeros() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("log");
    let mut log_file = RealFileSystem.create_log_file(&path).unwrap();
    let mut ordinary_file = MemoryFileSystem::default().create_file(Path::new("/file")).unwrap();
    for seed in 0..200 {
        let [actual, expected] = [&mut log_file, &mut ordinary_file]
            .map(|file| use_file(&mut **file, &mut SmallRng::seed_from_u64(seed)).unwrap());
        assert_eq!(actual, expected, "seed {seed}");
    }
    let content = read_file(&RealFileSystem, &path).unwrap();
    let padding = content.strip_prefix(ordinary_file.read_at(0, usize::MAX).unwrap().as_slice()).unwrap();
    assert!(padding.iter().all(|&byte| byte == 0));
}

#[test]
fn the_sync_of_a_deleted_file_fails() {
    let (directory, memory) = (tempfile::tempdir().unwrap(), MemoryFileSystem::default());
    for (file_system, root) in [(&memory as &dyn FileSystem, Path::new("/")), (&RealFileSystem, directory.path())] {
        let mut file = file_system.create_log_file(&root.join("log")).unwrap();
        file.append(b"first").and_then(|()| file.sync()).unwrap();
        file_system.remove_file(&root.join("log")).unwrap();
        file.append(b"second").unwrap();
        assert_eq!(file.sync().unwrap_err().kind(), io::ErrorKind::NotFound);
    }
}

/// Fault injection sits above the real file system, so only this test fails if that omits a system call. The kernel
/// rejects `fsync` and `fdatasync` of a FIFO, and nothing else that these methods do.
#[cfg(target_os = "linux")]
#[test]
fn real_syncs_reach_the_kernel() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("fifo");
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
    let mut file = RealFileSystem.open_file(&path).unwrap();
    assert_eq!(file.sync().unwrap_err().kind(), io::ErrorKind::InvalidInput);
    assert_eq!(RealFileSystem.sync_directory(&path).unwrap_err().kind(), io::ErrorKind::InvalidInput);
    assert_eq!(file.evict_cached_pages().unwrap_err().kind(), io::ErrorKind::NotSeekable);
}
