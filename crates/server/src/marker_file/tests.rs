use std::convert::Infallible;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::Duration;

use framelog_fs::MemoryFileSystem;
use framelog_marker::LogId;
use framelog_net::Notifier;
use framelog_protocol::BootId;
use framelog_wal::SharedWal;
use tempfile::TempDir;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::*;
use crate::wal_writer::create_wal_channel;

const DISK_IDENTITY: DiskIdentity =
    DiskIdentity { previous_inode: Vec::new(), inode: Vec::new(), birth_time: Some(UNIX_EPOCH) };
const VERIFIED: DiskProof = DiskProof { verified_boot_count: 2, ..DiskProof::UNVERIFIED };
const OUTDATED: DiskProof = DiskProof { is_outdated: true, ..DiskProof::UNVERIFIED };

fn create_memory_directory() -> TempDir {
    tempfile::tempdir_in(DEFAULT_DIRECTORY).unwrap()
}

fn open_directory(directory: &TempDir) -> MarkerDirectory {
    MarkerDirectory::open(Some(directory.path()), ServerId(1)).unwrap().unwrap()
}

fn create_log(boot_ids: &[u64], new_boot_id: u64, last_sequence: u64) -> RestoredLog {
    let (boot_ids, new_boot_id) = (boot_ids.iter().copied().map(BootId).collect(), BootId(new_boot_id));
    RestoredLog { id: LogId(0), boot_ids, new_boot_id, first_sequence: 1, last_sequence, is_corrupt: false }
}

fn start_on_log(memory: &TempDir, boot_ids: &[u64], last_sequence: u64) -> (SharedMarkerFile, DiskProof) {
    let log = create_log(boot_ids, rand::random(), last_sequence);
    let (file, proofs) = open_directory(memory).start_boot(&[log], DISK_IDENTITY);
    (file, proofs[0])
}

/// Returns the directory of a server in boot 7, which has synchronized 5 batches. The server runs until it is dropped.
fn run_first_boot(memory: &TempDir) -> MarkerDirectory {
    let directory = open_directory(memory);
    directory.start_boot(&[create_log(&[], 7, 0)], DISK_IDENTITY);
    sync_batches(&directory, 5);
    directory
}

fn sync_batches(directory: &MarkerDirectory, sequence: u64) {
    directory.lock_current_marker().unwrap().update_marker(|marker| marker.record_sync(LogId(0), sequence, 0)).unwrap();
}

fn get_path(file: &Mutex<MarkerFile>) -> PathBuf {
    file.lock().unwrap().locked_file.as_ref().unwrap().1.clone()
}

fn get_current_path(directory: &MarkerDirectory) -> PathBuf {
    get_path(directory.current_marker.get().unwrap())
}

#[test]
fn a_restart_takes_over_the_file_that_only_its_user_can_open() {
    let memory = create_memory_directory();
    let path = get_current_path(&run_first_boot(&memory));
    let (file, proof) = start_on_log(&memory, &[7], 5);
    assert_eq!((&get_path(&file), proof), (&path, VERIFIED));
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn a_copy_of_the_disk_of_a_running_server_is_never_verified() {
    for (last_sequence, expected) in [(4, OUTDATED), (5, DiskProof::UNVERIFIED)] {
        let memory = create_memory_directory();
        let running_directory = run_first_boot(&memory);
        let (file, proof) = start_on_log(&memory, &[7], last_sequence);
        assert_eq!(proof, expected);
        assert_ne!(get_path(&file), get_current_path(&running_directory));
    }
}

#[test]
fn a_marker_that_is_removed_restored_linked_or_truncated_proves_nothing() {
    let changes: [fn(&MarkerDirectory, &Path); 4] = [
        |directory, _| {
            directory.remove_current_marker().unwrap();
            assert_eq!(directory.repair_marker(), Some(false));
        },
        |_, path| {
            fs::copy(path, path.with_file_name("backup")).unwrap();
            fs::rename(path.with_file_name("backup"), path).unwrap();
        },
        |_, path| {
            fs::rename(path, path.with_file_name("target")).unwrap();
            std::os::unix::fs::symlink("target", path).unwrap();
        },
        |_, path| File::options().write(true).open(path).unwrap().set_len(30).unwrap(),
    ];
    for (index, change_marker) in changes.into_iter().enumerate() {
        let memory = create_memory_directory();
        let directory = run_first_boot(&memory);
        change_marker(&directory, &get_current_path(&directory));
        drop(directory);
        assert_eq!(start_on_log(&memory, &[7], 5).1, DiskProof::UNVERIFIED, "change {index}");
    }
}

#[test]
fn a_backup_that_overwrites_its_marker_in_place_proves_nothing() {
    let memory = create_memory_directory();
    let directory = run_first_boot(&memory);
    let path = get_current_path(&directory);
    let (bytes, modification_time) = (fs::read(&path).unwrap(), path.metadata().unwrap().modified().unwrap());
    std::thread::sleep(Duration::from_millis(300));
    sync_batches(&directory, 9);
    drop(directory);
    fs::write(&path, bytes).unwrap();
    File::open(&path).unwrap().set_modified(modification_time).unwrap();
    assert_eq!(start_on_log(&memory, &[7], 5).1, DiskProof::UNVERIFIED);
}

#[test]
#[ignore = "needs root"]
fn a_copy_with_the_same_inode_number_on_a_new_tmpfs_proves_nothing() {
    let memory = create_memory_directory();
    let run_command = |command: &[&str]| {
        assert!(Command::new(command[0]).args(&command[1..]).arg(memory.path()).status().unwrap().success());
    };
    run_command(&["mount", "-t", "tmpfs", "tmpfs"]);
    let path = get_current_path(&run_first_boot(&memory));
    let bytes = fs::read(&path).unwrap();
    run_command(&["mount", "-t", "tmpfs", "tmpfs"]);
    fs::write(&path, bytes).unwrap();
    let proof = start_on_log(&memory, &[7], 5).1;
    (0..2).for_each(|_| run_command(&["umount", "--lazy"]));
    assert_eq!(proof, DiskProof::UNVERIFIED);
}

/// Writes the marker of format version 1 that boot 7 has after 5 batches, 200 ms after the creation of its file.
fn write_version_1_marker(path: &Path) {
    let file = File::create_new(path).unwrap();
    let (boot_id, inode) = (fs::read("/proc/sys/kernel/random/boot_id").unwrap(), file.metadata().unwrap().ino());
    let binding_hash = xxh3_64(&[&boot_id[..], &inode.to_le_bytes()].concat());
    let run = [&[1, 0][..], &[0; 12], &1u32.to_le_bytes(), &1u32.to_le_bytes(), &7u64.to_le_bytes()].concat();
    let header = [1, 5, 1, xxh3_64_with_seed(&run, binding_hash)].map(u64::to_le_bytes);
    std::thread::sleep(Duration::from_millis(200));
    file.write_all_at(&[header.as_flattened(), &run].concat(), 0).unwrap();
}

#[test]
fn a_marker_of_version_1_is_replaced_and_verifies_only_if_neither_it_nor_the_disk_is_restored() {
    for (is_file_restored, is_disk_restored) in [(false, false), (true, false), (false, true)] {
        let memory = create_memory_directory();
        let path = memory.path().join("framelog-marker-1-0");
        write_version_1_marker(&path);
        let metadata = path.metadata().unwrap();
        let write_time = metadata.modified().unwrap();
        if is_file_restored {
            File::open(&path).unwrap().set_modified(write_time - Duration::from_millis(1)).unwrap();
        }
        let birth_time = Some(if is_disk_restored { write_time } else { UNIX_EPOCH });
        let disk_identity = DiskIdentity { birth_time, ..DISK_IDENTITY };
        let (file, proofs) = open_directory(&memory).start_boot(&[create_log(&[7], 8, 5)], disk_identity);
        // `tmpfs` has birth times from Linux 5.18 on.
        let is_proof = !is_file_restored && !is_disk_restored && metadata.created().is_ok();
        assert_eq!((get_path(&file), proofs[0]), (path, if is_proof { VERIFIED } else { DiskProof::UNVERIFIED }));
    }
}

#[test]
fn a_running_server_stores_a_deleted_moved_or_truncated_marker_again() {
    let changes: [fn(&Path); 4] = [
        |path| fs::remove_file(path).unwrap(),
        |path| fs::remove_dir_all(path.parent().unwrap()).unwrap(),
        |path| fs::rename(path, path.with_extension("old")).unwrap(),
        |path| fs::write(path, []).unwrap(),
    ];
    for (index, change_marker) in changes.into_iter().enumerate() {
        let memory = create_memory_directory();
        let directory = run_first_boot(&memory);
        change_marker(&get_current_path(&directory));
        assert_eq!(directory.repair_marker(), Some(true));
        sync_batches(&directory, 9);
        drop(directory);
        assert_eq!(start_on_log(&memory, &[7], 9).1, VERIFIED, "change {index}");
    }
}

#[test]
#[ignore = "needs root"]
fn the_file_of_another_user_is_neither_read_nor_changed() {
    let memory = create_memory_directory();
    let path = get_current_path(&run_first_boot(&memory));
    let bytes = fs::read(&path).unwrap();
    std::os::unix::fs::chown(&path, Some(65_534), None).unwrap();
    assert_eq!(start_on_log(&memory, &[7], 5).1, DiskProof::UNVERIFIED);
    assert_eq!(fs::read(path).unwrap(), bytes);
}

/// Root is refused the file because of its owner, and any other user because of its mode.
#[test]
fn a_marker_that_cannot_be_opened_stops_no_start_and_voids_the_proof_of_older_ones() {
    for (is_newer, expected) in [(true, DiskProof::UNVERIFIED), (false, VERIFIED)] {
        let memory = create_memory_directory();
        let path = get_current_path(&run_first_boot(&memory));
        let file = File::options().write(true).create_new(true).mode(0o000).open(path.with_extension("other")).unwrap();
        if rustix::process::geteuid().is_root() {
            std::os::unix::fs::fchown(&file, Some(65_534), None).unwrap();
        }
        let later_time = path.metadata().unwrap().modified().unwrap() + Duration::from_secs(1);
        file.set_modified(if is_newer { later_time } else { UNIX_EPOCH }).unwrap();
        assert_eq!(start_on_log(&memory, &[7], 5).1, expected);
    }
}

#[test]
fn old_markers_are_deleted_unless_their_server_runs() {
    let memory = create_memory_directory();
    let running_directory = run_first_boot(&memory);
    let (running_path, stopped_path) =
        (get_current_path(&running_directory), get_current_path(&run_first_boot(&memory)));
    for path in [&running_path, &stopped_path] {
        File::open(path).unwrap().set_modified(UNIX_EPOCH).unwrap();
    }
    (0..MAX_MARKER_COUNT + 10).for_each(|_| _ = start_on_log(&memory, &[], 0));
    assert_eq!(running_directory.list_markers().unwrap().len(), MAX_MARKER_COUNT + 1);
    assert!(running_path.exists() && !stopped_path.exists());
}

#[test]
fn a_marker_that_cannot_be_stored_keeps_its_verdict_and_is_stored_later() {
    let memory = create_memory_directory();
    let mut directory = MarkerDirectory { name_prefix: "too-long".repeat(40), ..open_directory(&memory) };
    assert_eq!(directory.start_boot(&[create_log(&[], 7, 5)], DISK_IDENTITY).1, [OUTDATED]);
    sync_batches(&directory, 9);
    assert_eq!(directory.repair_marker(), Some(false));
    directory.name_prefix = open_directory(&memory).name_prefix;
    assert_eq!(directory.repair_marker(), Some(true));
    drop(directory);
    assert_eq!(start_on_log(&memory, &[7], 9).1, DiskProof { is_outdated: true, ..VERIFIED });
}

#[test]
fn a_configured_directory_outside_tmpfs_is_refused() {
    let error = MarkerDirectory::open(Some("/proc/framelog".as_ref()), ServerId(1)).unwrap_err();
    assert_eq!(format!("{error:#}"), "cannot use --marker-directory /proc/framelog: it is not on a tmpfs file system");
}

#[test]
fn no_batch_is_reported_as_durable_before_the_marker_names_it() {
    for is_writable in [true, false] {
        let memory = create_memory_directory();
        let marker_file = start_on_log(&memory, &[], 0).0;
        if !is_writable {
            let path = get_path(&marker_file);
            marker_file.lock().unwrap().locked_file = Some((File::open(&path).unwrap(), path));
        }
        let file_system = Arc::new(MemoryFileSystem::default());
        let wal = SharedWal::open(file_system, "/wal".as_ref(), 4096, |_| Ok::<_, Infallible>(())).unwrap().0;
        let (mut handles, writer) = create_wal_channel(std::iter::once(Arc::new(Notifier::new().unwrap())));
        handles[0].submit_batch(0, 0, |_| Some(1));
        let writer = std::thread::spawn(move || writer.write_batches(wal, Some(&marker_file)));
        while !writer.is_finished() && !handles[0].has_unreported_sync() {
            std::thread::yield_now();
        }
        assert_eq!(handles.remove(0).has_unreported_sync(), is_writable);
        assert_eq!(writer.join().unwrap().is_ok(), is_writable);
    }
}
