//! The log on a disk that loses power, fails, fills up and rots.

use std::convert::Infallible;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use framelog_fs::{FileSystem, MemoryFileSystem, is_disk_full};
use framelog_wal::{Quarantine, RecoveryReport, Wal};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const DIRECTORY: &str = "/data/wal";
const SEGMENT_BYTES: usize = 20_000;
const SEGMENT_HEADER_BYTES: u64 = 20;
const EIO: i32 = 5;
const ENOSPC: i32 = 28;

/// Half of the bytes are zeros, so that many offsets look like the length of a record.
fn build_batch(sequence: u64) -> Vec<u8> {
    let mut random = SmallRng::seed_from_u64(sequence);
    (0..random.random_range(1..200)).map(|_| if random.random() { random.random() } else { 0 }).collect()
}

/// Checks each restored batch against `build_batch`.
fn open_wal_in(disk: &MemoryFileSystem, directory: &Path) -> (Wal, RecoveryReport) {
    let check_batch = |sequence, batch: &[u8]| {
        assert_eq!(batch, build_batch(sequence), "batch {sequence}");
        Ok::<_, Infallible>(())
    };
    Wal::open(Arc::new(disk.clone()), directory, SEGMENT_BYTES, check_batch).unwrap()
}

fn open_wal(disk: &MemoryFileSystem) -> (Wal, RecoveryReport) {
    open_wal_in(disk, Path::new(DIRECTORY))
}

fn append_batches(wal: &mut Wal, count: u64) {
    for sequence in (wal.get_next_sequence()..).take(count as usize) {
        wal.append(sequence, &build_batch(sequence)).unwrap();
    }
}

/// Returns a disk with a log of `batch_count` durable batches, and the path of its first segment.
fn create_log(batch_count: u64) -> (MemoryFileSystem, Wal, PathBuf) {
    let disk = MemoryFileSystem::default();
    let (mut wal, _) = open_wal(&disk);
    append_batches(&mut wal, batch_count);
    wal.sync().unwrap();
    let (first_path, _) = disk.list_files().remove(0);
    (disk, wal, first_path)
}

fn get_quarantine(disk: &MemoryFileSystem) -> Quarantine {
    Quarantine::new(Arc::new(disk.clone()), Path::new(DIRECTORY))
}

fn assert_quarantine_ends_with(disk: &MemoryFileSystem, sequences: Range<u64>) {
    let mut batches = Vec::new();
    get_quarantine(disk).visit_batches(|batch| batches.push(batch.to_vec())).unwrap();
    assert!(batches.ends_with(&Vec::from_iter(sequences.map(build_batch))), "{} batches", batches.len());
}

#[test]
fn every_synced_batch_survives_power_losses_and_crashes() {
    let (disk, mut random) = (MemoryFileSystem::default(), SmallRng::seed_from_u64(1));
    let mut durable_end = 1;
    for _ in 0..500 {
        let (mut wal, _) = open_wal(&disk);
        assert!(wal.get_next_sequence() >= durable_end);
        if random.random() {
            append_batches(&mut wal, random.random_range(1..300));
            wal.sync().unwrap();
            wal.release(random.random_range(0..=wal.get_next_sequence())).unwrap();
        }
        durable_end = wal.get_next_sequence();
        append_batches(&mut wal, random.random_range(0..2));
        match random.random_range(0..3) {
            0 => disk.drop_unsynced_writes(),
            1 => disk.tear_unsynced_writes(&mut random),
            _ => {}
        }
    }
    assert_eq!(get_quarantine(&disk).count_bytes().unwrap(), 0, "a torn write is no damage");
}

#[test]
fn a_flipped_bit_at_the_start_deletes_nothing() {
    for batch_count in [10, 500] {
        for bit_index in 0..8 * (SEGMENT_HEADER_BYTES + 13) {
            let (disk, _, path) = create_log(batch_count);
            disk.flip_bit(&path, bit_index);
            let (mut wal, report) = open_wal(&disk);
            assert!(report.is_quarantined && report.batch_count == 0, "bit {bit_index}: {report:?}");
            append_batches(&mut wal, 300);
            wal.release(u64::MAX).unwrap();
            disk.drop_unsynced_writes();
            assert_quarantine_ends_with(&disk, 2..batch_count + 1);

            let kept_directory = get_quarantine(&disk).get_path().join("1");
            disk.flip_bit(&kept_directory.join(path.file_name().unwrap()), bit_index);
            assert_eq!(open_wal_in(&disk, &kept_directory).1.batch_count, batch_count);
        }
    }
}

#[test]
fn damage_is_reported_until_a_batch_is_appended() {
    for segment_index in 0..2 {
        let (disk, ..) = create_log(500);
        let mut names = disk.list_directory(DIRECTORY.as_ref()).unwrap();
        names.sort();
        disk.flip_bit(&Path::new(DIRECTORY).join(&names[segment_index]), 0);
        assert!(open_wal(&disk).1.is_quarantined);
        let (mut wal, report) = open_wal(&disk);
        assert!(report.is_quarantined, "segment {segment_index}: {report:?}");
        append_batches(&mut wal, 1);
        wal.sync().unwrap();
        assert!(!open_wal(&disk).1.is_quarantined, "segment {segment_index}");
    }
}

#[test]
fn an_unreadable_sector_ends_the_prefix_and_the_batches_after_it_are_kept() {
    let (disk, _, path) = create_log(500);
    disk.set_unreadable_offset(&path, Some(5000));
    let (mut wal, report) = open_wal(&disk);
    assert!(report.is_quarantined && report.unreadable_bytes == 4096, "{report:?}");
    assert!((4096 - 212..=4096).contains(&(SEGMENT_HEADER_BYTES + report.restored_bytes + 12 * report.batch_count)));
    append_batches(&mut wal, 1);
    wal.sync().unwrap();

    let (mut wal, second_report) = open_wal(&disk);
    assert_eq!((second_report.batch_count, second_report.is_quarantined), (report.batch_count + 1, false));
    wal.release(u64::MAX).unwrap();
    assert!(disk.open_file(&path).is_err());
    assert_quarantine_ends_with(&disk, 90..501);
    get_quarantine(&disk).remove_segments().unwrap();
    assert_eq!(disk.list_files().len(), 1);
}

#[test]
fn a_batch_whose_sync_failed_is_not_restored_from_the_page_cache() {
    let (disk, mut wal, _) = create_log(3);
    append_batches(&mut wal, 1);
    disk.set_write_errno(Some(EIO));
    wal.sync().unwrap_err();
    disk.set_write_errno(None);
    assert!(wal.sync().is_err() && wal.append(5, b"batch").is_err(), "no call succeeds after a failed one");

    let (mut wal, report) = open_wal(&disk);
    assert_eq!(report.batch_count, 3);
    append_batches(&mut wal, 5);
    wal.sync().unwrap();
    disk.drop_unsynced_writes();
    assert_eq!(open_wal(&disk).1.batch_count, 8);
}

#[test]
fn a_batch_that_a_full_disk_refused_can_be_appended_again() {
    let ((disk, mut wal, _), mut random) = (create_log(1), SmallRng::seed_from_u64(2));
    let mut refusal_count = 0;
    while wal.get_next_sequence() <= 300 {
        let sequence = wal.get_next_sequence();
        disk.set_capacity_bytes(disk.get_used_bytes() + random.random_range(0..400));
        let result = wal.append(sequence, &build_batch(sequence)).and_then(|()| {
            disk.set_write_errno(random.random_bool(0.2).then_some(ENOSPC));
            wal.sync()
        });
        disk.set_write_errno(None);
        if let Err(error) = result {
            assert!(is_disk_full(&error) && wal.get_next_sequence() == sequence);
            refusal_count += 1;
        }
    }
    disk.drop_unsynced_writes();
    let (_, report) = open_wal(&disk);
    assert!(refusal_count > 100 && report.batch_count == 300 && !report.is_quarantined, "{report:?}");
}

#[test]
fn a_damaged_log_opens_on_a_full_disk_and_is_quarantined_before_the_first_append() {
    let (disk, _, _) = create_log(800);
    let (files, used_bytes) = (disk.list_files(), disk.get_used_bytes());
    disk.flip_bit(&files[2].0, 8000);
    disk.set_capacity_bytes(used_bytes);
    let (mut wal, report) = open_wal(&disk);
    assert!(report.is_quarantined && report.batch_count > 300, "{report:?}");
    for free_bytes in [0, 100, 3 * SEGMENT_BYTES as u64 / 2] {
        disk.set_capacity_bytes(used_bytes + free_bytes);
        assert!(is_disk_full(&wal.append(report.batch_count + 1, b"batch").unwrap_err()));
        wal.release(u64::MAX).unwrap();
    }
    disk.set_capacity_bytes(2 * used_bytes);
    append_batches(&mut wal, 5);
    wal.sync().unwrap();
    disk.drop_unsynced_writes();
    assert_eq!(open_wal(&disk).1.batch_count, report.batch_count + 5);
    assert_eq!(get_quarantine(&disk).count_bytes().unwrap(), used_bytes);
    assert_quarantine_ends_with(&disk, report.batch_count + 2..801);
}
