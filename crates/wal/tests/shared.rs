//! The log of several threads: power losses, the release of segments, and the migration of the threads' own logs.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use framelog_fs::{FileSystem, MemoryFileSystem, create_directories, write_file_atomically};
use framelog_wal::{Batch, BatchGroup, OpenError, Quarantine, SharedWal};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const SEGMENT_BYTES: usize = 2000;
const SNAPSHOT: &[u8] = b"snapshot";

/// The sequences of each thread.
type Restored = BTreeMap<u16, RangeInclusive<u64>>;

fn build_batch(thread_index: u16, sequence: u64) -> Vec<u8> {
    format!("{thread_index:50}{sequence:50}").into()
}

fn open_wal(disk: &MemoryFileSystem) -> Result<(SharedWal, Restored), OpenError<Infallible>> {
    let mut restored = Restored::new();
    let (wal, _) = SharedWal::open(Arc::new(disk.clone()), "/wal".as_ref(), SEGMENT_BYTES, |batch| {
        assert!(batch.bytes == build_batch(batch.thread_index, batch.sequence) || batch.bytes == SNAPSHOT);
        let sequences = restored.entry(batch.thread_index).or_insert(batch.sequence..=batch.sequence - 1);
        assert_eq!(batch.sequence, sequences.end() + 1);
        *sequences = *sequences.start()..=batch.sequence;
        Ok(())
    })?;
    Ok((wal, restored))
}

/// Adds the thread's next batch, and returns its sequence.
fn add_batch(wal: &mut SharedWal, thread_index: u16) -> u64 {
    let (mut group, sequence) = (BatchGroup::default(), wal.get_synced_sequence(thread_index) + 1);
    group.push(Batch { thread_index, sequence, bytes: &build_batch(thread_index, sequence) });
    wal.add_batches(&mut group);
    sequence
}

/// Writes a segment of format version 1.
fn write_thread_segment(disk: &MemoryFileSystem, thread_index: u16, sequences: RangeInclusive<u64>) {
    let path = format!("/wal/{thread_index}/{:020}.wal", sequences.start());
    let mut bytes = b"FRAMEWAL\x01\0\0\0".to_vec();
    bytes.extend(xxh3_64_with_seed(&bytes, *sequences.start()).to_le_bytes());
    for sequence in sequences {
        let batch = build_batch(thread_index, sequence);
        bytes.extend((batch.len() as u32).to_le_bytes());
        bytes.extend(xxh3_64_with_seed(&batch, sequence).to_le_bytes());
        bytes.extend(batch);
    }
    create_directories(disk, Path::new(&path).parent().unwrap()).unwrap();
    write_file_atomically(disk, path.as_ref(), &bytes).unwrap();
}

fn create_thread_logs() -> MemoryFileSystem {
    let disk = MemoryFileSystem::default();
    for (thread_index, sequences) in [(0, 1..=30), (1, 41..=60), (1, 61..=70)] {
        write_thread_segment(&disk, thread_index, sequences);
    }
    disk
}

#[test]
fn each_thread_keeps_its_unreleased_durable_batches_through_power_losses() {
    let (disk, mut random) = (MemoryFileSystem::default(), SmallRng::seed_from_u64(1));
    let (mut wal, mut required) = open_wal(&disk).unwrap();
    for _ in 0..3000 {
        let indices = Vec::from_iter((0..3).filter(|index| random.random_ratio(1, 1 + 4 * u32::from(*index))));
        let sequences = Vec::from_iter(indices.iter().map(|index| add_batch(&mut wal, *index)));
        wal.write_group().unwrap();
        if random.random_ratio(1, 30) {
            disk.tear_unsynced_writes(&mut random);
            let restored;
            (wal, restored) = open_wal(&disk).unwrap();
            // A quarantine makes the disk outdated, which a power loss must never do.
            assert_eq!(Quarantine::new(Arc::new(disk.clone()), "/wal".as_ref()).count_bytes().unwrap(), 0);
            for (index, sequences) in &required {
                assert!(restored[index].contains(sequences.start()) && restored[index].contains(sequences.end()));
            }
            continue;
        }
        wal.sync_group().unwrap();
        for (index, sequence) in indices.into_iter().zip(sequences) {
            required.insert(index, sequence.saturating_sub(5).max(1)..=sequence);
            wal.set_release_sequence(index, *required[&index].start());
        }
        wal.release_segments().unwrap();
        assert!(wal.get_segment_count() < 25);
    }
}

#[test]
fn an_idle_thread_is_asked_to_release_and_a_removed_one_is_replaced_by_its_snapshot() {
    let disk = MemoryFileSystem::default();
    let (mut wal, mut request_count) = (open_wal(&disk).unwrap().0, 0);
    [1, 2].into_iter().for_each(|index| _ = add_batch(&mut wal, index));
    wal.set_snapshot(2, SNAPSHOT.into());
    for _ in 0..1000 {
        let sequence = add_batch(&mut wal, 0);
        wal.set_release_sequence(0, sequence);
        if wal.find_overdue_release(1).is_some() {
            let sequence = add_batch(&mut wal, 1);
            wal.set_release_sequence(1, sequence);
            request_count += 1;
        }
        wal.sync_group().unwrap();
        wal.release_segments().unwrap();
        assert!(wal.get_segment_count() <= 4);
        assert_eq!(open_wal(&disk.copy_files()).unwrap().1.len(), 3);
    }
    assert!((10..50).contains(&request_count), "{request_count}");
}

#[test]
fn a_migration_that_is_interrupted_at_any_size_loses_and_repeats_nothing() {
    let (expected, mut failure_count) = (Restored::from([(0, 1..=30), (1, 41..=70)]), 0);
    for free_bytes in (0..5000).step_by(50) {
        let disk = create_thread_logs();
        disk.set_capacity_bytes(disk.get_used_bytes() + free_bytes);
        match open_wal(&disk) {
            Ok((_, restored)) => assert_eq!(restored, expected),
            Err(_) => failure_count += 1,
        }
        disk.drop_unsynced_writes();
        disk.set_capacity_bytes(1 << 30);
        assert_eq!(open_wal(&disk).unwrap().1, expected);
        // This is what a crash between the deletions of two segments leaves.
        write_thread_segment(&disk, 1, 41..=60);
        assert_eq!(open_wal(&disk).unwrap().1, expected);
        assert!(disk.list_directory("/wal/1".as_ref()).unwrap().is_empty());
    }
    assert!((50..100).contains(&failure_count), "{failure_count}");
}

#[test]
fn a_damaged_thread_log_is_migrated_up_to_the_damage_and_quarantined() {
    let disk = create_thread_logs();
    disk.flip_bit(format!("/wal/1/{:020}.wal", 41).as_ref(), 8 * 600);
    assert_eq!(open_wal(&disk).unwrap().1, Restored::from([(0, 1..=30), (1, 41..=45)]));
    disk.flip_bit(format!("/wal/{:020}.wal", 1).as_ref(), 8 * 600);
    assert_eq!(open_wal(&disk).unwrap().1, Restored::from([(0, 1..=3)]));
    let count_batches = |quarantine: Quarantine| {
        let mut batch_counts = [0; 2];
        quarantine.visit_thread_batches(|index, _| batch_counts[usize::from(index)] += 1).unwrap();
        batch_counts
    };
    let quarantines = Quarantine::list_all(Arc::new(disk), "/wal".as_ref()).unwrap();
    assert_eq!(Vec::from_iter(quarantines.into_iter().map(count_batches)), [[27, 5], [0, 0], [0, 29]]);
}
