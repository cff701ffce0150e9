//! Recovery from real files that were torn, corrupted or removed.

use std::convert::Infallible;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use framelog_fs::RealFileSystem;
use framelog_wal::{RecoveryReport, Wal};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const SEGMENT_BYTES: usize = 200;
const SEGMENT_HEADER_BYTES: usize = 20;
const RECORD_HEADER_BYTES: usize = 12;

type Batches = Vec<(u64, Vec<u8>)>;

fn open_wal(directory: &Path) -> (Wal, Batches, RecoveryReport) {
    let mut batches = Vec::new();
    let restore_batch = |sequence, batch: &[u8]| {
        batches.push((sequence, batch.to_vec()));
        Ok::<_, Infallible>(())
    };
    let (wal, report) = Wal::open(Arc::new(RealFileSystem), directory, SEGMENT_BYTES, restore_batch).unwrap();
    (wal, batches, report)
}

fn append_batches(wal: &mut Wal, count: usize, random: &mut SmallRng) -> Batches {
    let append_batch = |_| {
        let (sequence, batch): (_, Vec<u8>) =
            (wal.get_next_sequence(), (0..random.random_range(0..60)).map(|_| random.random()).collect());
        wal.append(sequence, &batch).unwrap();
        (sequence, batch)
    };
    let batches = (0..count).map(append_batch).collect();
    wal.sync().unwrap();
    batches
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths.filter(|path| path.extension().is_some_and(|extension| extension == "wal")).collect();
    paths.sort();
    paths
}

#[test]
fn batches_survive_restarts_and_release_keeps_the_unreleased_ones() {
    let (directory, mut random) = (tempfile::tempdir().unwrap(), SmallRng::seed_from_u64(1));
    let mut expected = Vec::new();
    for _ in 0..3 {
        let (mut wal, batches, report) = open_wal(directory.path());
        assert_eq!((&batches, report.discarded_bytes), (&expected, 0));
        expected.extend(append_batches(&mut wal, 20, &mut random));
    }
    open_wal(directory.path()).0.release(40).unwrap();
    let (mut wal, batches, _) = open_wal(directory.path());
    assert!((30..=40).contains(&batches[0].0) && expected.ends_with(&batches));
    wal.release(u64::MAX).unwrap();
    assert_eq!(list_files(directory.path()).len(), 1);
    assert_eq!(open_wal(directory.path()).0.get_next_sequence(), 61);
}

#[test]
fn any_damage_yields_a_prefix_that_later_batches_extend() {
    let (directory, mut random) = (tempfile::tempdir().unwrap(), SmallRng::seed_from_u64(2));
    let mut expected = Vec::new();
    for _ in 0..60 {
        expected.extend(append_batches(&mut open_wal(directory.path()).0, 15, &mut random));
        let paths = list_files(directory.path());
        let count_earlier_batches =
            |path: &PathBuf| path.file_stem().unwrap().to_str().unwrap().parse::<usize>().unwrap() - 1;
        let file_index = random.random_range(0..paths.len());
        let (path, start) = (&paths[file_index], count_earlier_batches(&paths[file_index]));
        let end = paths.get(file_index + 1).map_or(expected.len(), count_earlier_batches);
        let mut offset = SEGMENT_HEADER_BYTES;
        let record_ends: Vec<usize> = expected[start..end]
            .iter()
            .map(|(_, batch)| {
                offset += RECORD_HEADER_BYTES + batch.len();
                offset
            })
            .collect();
        let (mut bytes, index) = (fs::read(path).unwrap(), random.random_range(0..offset));
        match random.random_range(0..4) {
            0 => bytes.truncate(index),
            1 => bytes[index] ^= 1 << random.random_range(0..8),
            _ => bytes[index..offset].iter_mut().for_each(|byte| *byte ^= random.random_range(1..=255)),
        }
        fs::write(path, bytes).unwrap();
        expected.truncate(start + record_ends.partition_point(|record_end| *record_end <= index));
        if file_index > 0 && random.random_bool(0.2) {
            fs::remove_file(path).unwrap();
            expected.truncate(start);
        }
        let (wal, batches, _) = open_wal(directory.path());
        assert_eq!(batches, expected, "after damage at byte {index} of {path:?}");
        assert_eq!(wal.get_next_sequence(), batches.len() as u64 + 1);
    }
}

#[test]
fn a_record_that_becomes_readable_again_does_not_replace_its_successor() {
    let (directory, mut random) = (tempfile::tempdir().unwrap(), SmallRng::seed_from_u64(3));
    let mut expected = append_batches(&mut open_wal(directory.path()).0, 3, &mut random);
    let path = &list_files(directory.path())[0];
    let original = fs::read(path).unwrap();
    fs::write(path, &original[..original.iter().rposition(|&byte| byte != 0).unwrap()]).unwrap();
    let (mut wal, _, report) = open_wal(directory.path());
    assert!(report.batch_count == 2 && report.discarded_bytes > 0);
    expected.splice(2.., append_batches(&mut wal, 2, &mut random));
    fs::write(path, original).unwrap();
    assert_eq!(open_wal(directory.path()).1, expected);
}

#[test]
fn another_format_version_is_an_error_and_nothing_is_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let fields = [b"FRAMEWAL".as_slice(), &9_u32.to_le_bytes()].concat();
    let checksum = xxhash_rust::xxh3::xxh3_64_with_seed(&fields, 1).to_le_bytes();
    fs::write(directory.path().join(format!("{:020}.wal", 1)), [fields, checksum.into()].concat()).unwrap();
    let error = Wal::open(Arc::new(RealFileSystem), directory.path(), SEGMENT_BYTES, |_, _| Ok::<_, Infallible>(()))
        .unwrap_err();
    assert_eq!(error.to_string(), "WAL segment 1 has format version 9, but this build reads version 2");
    assert_eq!(list_files(directory.path()).len(), 1);
}

/// An append writes the last block again. See journal/storage/rewritten-wal-block.md.
#[test]
fn a_write_that_leaves_each_sector_old_or_new_loses_no_synchronized_batch() {
    const SECTOR_BYTES: usize = 512;
    let (directory, random) = (tempfile::tempdir().unwrap(), &mut SmallRng::seed_from_u64(1));
    let restore_nothing = |_, _: &[u8]| Ok::<_, Infallible>(());
    let mut wal = Wal::open(Arc::new(RealFileSystem), directory.path(), usize::MAX, restore_nothing).unwrap().0;
    let mut synced_batches = append_batches(&mut wal, 1, random);
    let (path, mut torn_count) = (list_files(directory.path()).remove(0), 0);
    for _ in 0..20 {
        let mut bytes = fs::read(&path).unwrap();
        let new_batches = append_batches(&mut wal, 30, random);
        for (sector, new_sector) in bytes.chunks_mut(SECTOR_BYTES).zip(fs::read(&path).unwrap().chunks(SECTOR_BYTES)) {
            if random.random() {
                sector.copy_from_slice(new_sector);
            }
        }
        let torn_directory = tempfile::tempdir().unwrap();
        fs::write(torn_directory.path().join(path.file_name().unwrap()), bytes).unwrap();
        let (_, batches, _) = open_wal(torn_directory.path());
        assert!(batches.starts_with(&synced_batches));
        synced_batches.extend(new_batches);
        assert!(synced_batches.starts_with(&batches));
        torn_count += usize::from(batches.len() < synced_batches.len());
    }
    assert!(torn_count >= 10, "{torn_count}");
}
