use std::convert::Infallible;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use framelog_fs::MemoryFileSystem;
use framelog_marker::LogId;
use framelog_net::Notifier;
use framelog_protocol::BootId;
use framelog_wal::SharedWal;
use tempfile::TempDir;

use super::*;
use crate::wal_writer::create_wal_channel;

const VERIFIED: DiskProof = DiskProof { verified_boot_count: 2, ..DiskProof::UNVERIFIED };
const OUTDATED: DiskProof = DiskProof { is_outdated: true, ..DiskProof::UNVERIFIED };

fn create_memory_directory() -> TempDir {
    tempfile::tempdir_in(DEFAULT_DIRECTORY).unwrap()
}

fn open_directory(directory: &TempDir) -> MarkerDirectory {
    MarkerDirectory::open(Some(directory.path()), ServerId(1)).unwrap().unwrap()
}

fn start_on_log(directory: &MarkerDirectory, boot_ids: &[u64], last_sequence: u64) -> (MarkerFile, DiskProof) {
    let (boot_ids, new_boot_id) = (boot_ids.iter().copied().map(BootId).collect(), BootId(rand::random()));
    let log = RestoredLog { id: LogId(0), boot_ids, new_boot_id, first_sequence: 1, last_sequence };
    let (file, proofs) = directory.start_boot(&[log]).unwrap();
    (file.unwrap(), proofs[0])
}

/// Returns the marker of boot 7, which has synchronized 5 batches.
fn run_first_boot(directory: &MarkerDirectory) -> MarkerFile {
    let log =
        RestoredLog { id: LogId(0), boot_ids: vec![], new_boot_id: BootId(7), first_sequence: 1, last_sequence: 0 };
    let mut file = directory.start_boot(&[log]).unwrap().0.unwrap();
    file.update_marker(|marker| marker.record_sync(LogId(0), 5, 0)).unwrap();
    file
}

#[test]
fn a_restart_takes_over_the_file_that_only_its_user_can_open() {
    let directory = create_memory_directory();
    let path = run_first_boot(&open_directory(&directory)).path;
    let (file, proof) = start_on_log(&open_directory(&directory), &[7], 5);
    assert_eq!((&file.path, proof), (&path, VERIFIED));
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn a_copy_of_the_disk_of_a_running_server_is_never_verified() {
    for (last_sequence, expected) in [(4, OUTDATED), (5, DiskProof::UNVERIFIED)] {
        let directory = create_memory_directory();
        let running_file = run_first_boot(&open_directory(&directory));
        let (file, proof) = start_on_log(&open_directory(&directory), &[7], last_sequence);
        assert_eq!(proof, expected);
        assert_ne!(file.path, running_file.path);
    }
}

#[test]
fn a_marker_that_is_removed_restored_linked_truncated_or_of_another_kernel_proves_nothing() {
    let changes: [fn(&mut MarkerDirectory, &Path); 5] = [
        |directory, _| directory.remove_current_marker().unwrap(),
        |_, path| {
            fs::copy(path, path.with_file_name("backup")).unwrap();
            fs::rename(path.with_file_name("backup"), path).unwrap();
        },
        |_, path| {
            fs::rename(path, path.with_file_name("target")).unwrap();
            std::os::unix::fs::symlink("target", path).unwrap();
        },
        |_, path| File::options().write(true).open(path).unwrap().set_len(30).unwrap(),
        |directory, _| directory.kernel_boot_id.push(1),
    ];
    for (index, change_marker) in changes.into_iter().enumerate() {
        let memory = create_memory_directory();
        let mut directory = open_directory(&memory);
        let path = run_first_boot(&directory).path;
        change_marker(&mut directory, &path);
        assert_eq!(start_on_log(&directory, &[7], 5).1, DiskProof::UNVERIFIED, "change {index}");
    }
}

#[test]
#[ignore = "needs root"]
fn the_file_of_another_user_is_neither_read_nor_changed() {
    let directory = create_memory_directory();
    let path = run_first_boot(&open_directory(&directory)).path;
    let bytes = fs::read(&path).unwrap();
    std::os::unix::fs::chown(&path, Some(65_534), None).unwrap();
    assert_eq!(start_on_log(&open_directory(&directory), &[7], 5).1, DiskProof::UNVERIFIED);
    assert_eq!(fs::read(path).unwrap(), bytes);
}

#[test]
fn old_markers_are_deleted_unless_their_server_runs() {
    let memory = create_memory_directory();
    let directory = open_directory(&memory);
    let (running_file, stopped_path) = (run_first_boot(&directory), run_first_boot(&directory).path);
    for path in [&running_file.path, &stopped_path] {
        File::open(path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    (0..MAX_MARKER_COUNT + 10).for_each(|_| _ = start_on_log(&directory, &[], 0));
    assert_eq!(directory.list_markers().unwrap().len(), MAX_MARKER_COUNT + 1);
    assert!(running_file.path.exists() && !stopped_path.exists());
}

#[test]
fn an_outdated_disk_does_not_start_without_a_marker() {
    let memory = create_memory_directory();
    let directory = MarkerDirectory { name_prefix: "too-long".repeat(40), ..open_directory(&memory) };
    let create_log = |last_sequence| RestoredLog {
        id: LogId(0),
        boot_ids: vec![],
        new_boot_id: BootId(7),
        first_sequence: 1,
        last_sequence,
    };
    assert!(directory.start_boot(&[create_log(0)]).unwrap().0.is_none());
    let error = directory.start_boot(&[create_log(5)]).unwrap_err();
    assert!(error.to_string().starts_with("the disk is outdated, and no marker"), "{error}");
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
        let mut marker_file = start_on_log(&open_directory(&memory), &[], 0).0;
        if !is_writable {
            marker_file.file = File::open(&marker_file.path).unwrap();
        }
        let file_system = Arc::new(MemoryFileSystem::default());
        let wal = SharedWal::open(file_system, "/wal".as_ref(), 4096, |_| Ok::<_, Infallible>(())).unwrap().0;
        let (mut handles, writer) = create_wal_channel(std::iter::once(Arc::new(Notifier::new().unwrap())));
        handles[0].submit_batch(0, 0, |_| Some(1));
        let writer = std::thread::spawn(|| writer.write_batches(wal, Some(&std::sync::Mutex::new(marker_file))));
        while !writer.is_finished() && !handles[0].has_unreported_sync() {
            std::thread::yield_now();
        }
        assert_eq!(handles.remove(0).has_unreported_sync(), is_writable);
        assert_eq!(writer.join().unwrap().is_ok(), is_writable);
    }
}
