//! One node's files: packing, power losses, damage, retention and migration.

use std::io;
use std::path::Path;
use std::sync::Arc;

use framelog_archive::{ArchiveFiles, ReadError};
use framelog_fs::{DiskSpace, File, FileSystem, MemoryFileSystem, write_file_atomically};
use framelog_protocol::{Replay, RoomId};
use rand::Rng;
use xxhash_rust::xxh3::xxh3_64;

use crate::network::{DIRECTORY, Network, RETENTION_MS};

/// Returns three nodes between which no message passes.
fn create_isolated_nodes(seed: u64) -> Network {
    let mut network = Network::new(3, seed);
    network.loss_probability = 1.0;
    network
}

#[test]
fn small_records_share_their_files_and_syncs() {
    let mut network = create_isolated_nodes(1);
    let room_ids = network.end_rooms(1000, 2000);
    network.wait_until(500, |network| network.has_copies(&room_ids, 3));
    assert_eq!(network.list_files(0, "pack").len(), 1);
    assert!(network.nodes[0].disk.get_sync_count() < 15);
    network.nodes[0].disk.drop_unsynced_writes();
    network.start_node(0);
    network.assert_served(0, &room_ids);
}

#[test]
fn replays_of_any_size_are_written_in_jobs_of_at_most_one_mebibyte() {
    let mut network = create_isolated_nodes(2);
    let overhead_bytes = Replay::encode(RoomId(0), &[]).len();
    let replay_sizes = [overhead_bytes, 32_767, 32_768, 32_769, 1 << 20, (1 << 20) + 1, 5_000_000, 100];
    let room_ids = replay_sizes.map(|byte_count| network.end_rooms(1, byte_count - overhead_bytes)[0]);
    network.wait_until(1000, |network| network.has_copies(&room_ids, 3));
    network.start_node(0);
    network.assert_served(0, &room_ids);
    assert_eq!(network.largest_job_bytes, 1 << 20);
}

#[test]
fn a_record_that_was_reported_as_stored_survives_full_disks_and_power_losses() {
    for seed in 0..30 {
        let (mut network, mut stored_room_ids) = (create_isolated_nodes(seed), Vec::new());
        for _ in 0..6 {
            let free_bytes = network.random.random_range(0..400_000);
            network.nodes[0].disk.set_capacity_bytes(network.nodes[0].disk.get_used_bytes() + free_bytes);
            for _ in 0..3 {
                let byte_count = network.random.random_range(0..70_000);
                let room_ids = network.end_rooms(2, byte_count);
                let duration_ms = network.random.random_range(0..600);
                network.run_for_ms(duration_ms);
                stored_room_ids
                    .extend(room_ids.iter().filter(|room_id| !network.get_archive(0).needs_entries(**room_id)));
            }
            network.nodes[0].disk.tear_unsynced_writes(&mut network.random);
            network.start_node(0);
        }
        assert!(!stored_room_ids.is_empty());
        network.assert_served(0, &stored_room_ids);
    }
}

#[test]
fn a_failed_write_is_repeated_and_the_replay_is_served_meanwhile() {
    let mut network = create_isolated_nodes(3);
    network.nodes[0].disk.set_capacity_bytes(100_000);
    let room_ids = network.end_rooms(3, 75_000);
    network.run_for_ms(3000);
    assert!(network.get_archive(0).needs_entries(room_ids[0]) && network.get_metrics(0).error_total > 0);
    network.assert_served(0, &room_ids);
    network.nodes[0].disk.set_capacity_bytes(1_000_000);
    network.wait_until(1500, |network| network.has_copies(&room_ids, 3));
}

#[test]
fn a_record_that_a_full_disk_cannot_store_counts_as_unexported() {
    let mut network = create_isolated_nodes(3);
    network.nodes[0].archive.as_mut().unwrap().require_export();
    network.nodes[0].disk.set_capacity_bytes(10_000);
    let room_ids = network.end_rooms(3, 75_000);
    network.run_for_ms(3000);
    assert!(network.get_archive(0).needs_entries(room_ids[0]));
    assert_eq!(network.get_metrics(0).unexported_count, 3);
    network.nodes[0].disk.set_capacity_bytes(1_000_000);
    network.wait_until(1500, |network| network.has_copies(&room_ids, 3));
    assert_eq!(network.get_metrics(0).unexported_count, 3);
    room_ids.iter().for_each(|room_id| network.nodes[0].archive.as_mut().unwrap().mark_exported(*room_id));
    assert_eq!(network.get_metrics(0).unexported_count, 0);
}

#[test]
fn a_corrupt_index_entry_or_block_affects_one_record() {
    for (extension, expected_error) in [("index", ReadError::UnknownRoom), ("pack", ReadError::Unreadable)] {
        let mut network = create_isolated_nodes(4);
        let room_ids = network.end_rooms(3, 1000);
        network.run_for_ms(100);
        network.nodes[0].disk.flip_bit(&network.list_files(0, extension)[0], 45);
        network.start_node(0);
        assert_eq!(network.read_replay(0, room_ids[0]), Err(expected_error));
        network.assert_served(0, &room_ids[1..]);
    }
}

#[test]
fn a_transient_read_error_does_not_condemn_the_only_copy() {
    let mut network = create_isolated_nodes(5);
    let room_ids = network.end_rooms(1, 1000);
    network.run_for_ms(100);
    network.start_node(0);
    let path = network.list_files(0, "pack").remove(0);
    network.nodes[0].disk.set_unreadable_offset(&path, Some(0));
    assert_eq!(network.read_replay(0, room_ids[0]), Err(ReadError::Unreadable));
    network.nodes[0].disk.set_unreadable_offset(&path, None);
    network.run_for_ms(11_000);
    network.assert_served(0, &room_ids);
}

#[test]
fn retention_adds_up_running_time_and_only_an_expiry_frees_the_disk() {
    let mut network = create_isolated_nodes(6);
    let room_ids = network.end_rooms(2, 1000);
    network.run_for_ms(RETENTION_MS / 2);
    network.stop_node(0);
    network.now_us += 7_200_000_000;
    network.start_node(0);
    network.run_for_ms(RETENTION_MS / 2 - 100);
    assert!(
        network
            .get_archive(0)
            .get_lifetime_us(room_ids[0])
            .is_some_and(|lifetime_us| (1..1_200_000).contains(&lifetime_us))
    );
    network.run_for_ms(RETENTION_MS);
    network.assert_served(0, &room_ids);
    network.expire_rooms(0, &room_ids);
    network.run_for_ms(2500);
    assert_eq!(network.read_replay(0, room_ids[0]), Err(ReadError::UnknownRoom));
    assert_eq!(network.nodes[0].disk.get_used_bytes(), 0);
}

#[test]
fn a_pack_with_an_unreadable_index_is_deleted_after_one_retention() {
    let mut network = create_isolated_nodes(10);
    network.end_rooms(2, 1000);
    network.run_for_ms(500);
    network.nodes[0].disk.set_unreadable_offset(&network.list_files(0, "index")[0], Some(0));
    network.start_node(0);
    network.run_for_ms(RETENTION_MS - 1000);
    assert_eq!((network.get_metrics(0).record_count, network.list_files(0, "pack").len()), (0, 1));
    network.run_for_ms(3000);
    assert_eq!(network.nodes[0].disk.get_used_bytes(), 0);
}

#[test]
fn files_of_the_released_format_move_into_a_pack_and_corrupt_ones_stay() {
    let mut network = create_isolated_nodes(7);
    let result = [1; 248];
    let replays = [0, 10, 3_000_000, 10, 10].map(|byte_count| Replay::encode(RoomId(0), &vec![7; byte_count]));
    let get_path = |index: usize| Path::new(DIRECTORY).join(format!("{}.replay", RoomId(index as u64)));
    for (index, replay) in replays.iter().enumerate() {
        let file = [&result[..], &xxh3_64(&result).to_le_bytes(), replay].concat();
        write_file_atomically(&network.nodes[0].disk, &get_path(index), &file).unwrap();
    }
    network.nodes[0].disk.flip_bit(&get_path(3), 8 * 100);
    network.nodes[0].disk.flip_bit(&get_path(4), 8 * 280);
    for _ in 0..2 {
        network.start_node(0);
        for (room_id, replay) in (0..3).map(RoomId).zip(&replays) {
            assert!(network.read_replay(0, room_id).as_ref() == Ok(replay));
            assert_eq!(network.get_archive(0).get_result(room_id), Some(&result[..]));
        }
        assert_eq!(network.get_metrics(0).record_count, 3);
        assert_eq!(network.list_files(0, "replay"), [get_path(3), get_path(4)]);
        network.nodes[0].disk.drop_unsynced_writes();
    }
}

const REMOVED_DIRECTORY: &str = "/removed";

fn move_to_removed_directory(disk: &MemoryFileSystem) {
    disk.create_directory(Path::new(REMOVED_DIRECTORY)).unwrap();
    for (path, _) in disk.list_files() {
        disk.rename_file(&path, &Path::new(REMOVED_DIRECTORY).join(path.file_name().unwrap())).unwrap();
    }
}

/// Restarts node 0 as the successor of the thread that owned `REMOVED_DIRECTORY`.
fn adopt_removed_records(network: &mut Network) {
    let disk = &network.nodes[0].disk;
    let removed = ArchiveFiles::open(disk, Path::new(REMOVED_DIRECTORY)).unwrap();
    ArchiveFiles::open(disk, Path::new(DIRECTORY)).unwrap().adopt_records(disk, removed).unwrap();
    network.start_node(0);
}

#[test]
fn a_pack_with_a_corrupt_record_is_adopted_only_once() {
    let mut network = create_isolated_nodes(8);
    let room_ids = network.end_rooms(3, 50_000);
    network.run_for_ms(2000);
    network.nodes[0].disk.flip_bit(&network.list_files(0, "pack")[0], 8 * 1000);
    move_to_removed_directory(&network.nodes[0].disk);
    adopt_removed_records(&mut network);
    network.expire_rooms(0, &room_ids);
    network.run_for_ms(5000);
    assert_eq!(network.get_metrics(0).record_count, 0);
    adopt_removed_records(&mut network);
    assert_eq!(network.get_metrics(0).record_count, 0, "expired records were adopted again");
}

#[test]
fn adopted_records_keep_their_age() {
    let mut network = create_isolated_nodes(8);
    let room_ids = network.end_rooms(3, 50_000);
    network.run_for_ms(30_500);
    move_to_removed_directory(&network.nodes[0].disk);
    adopt_removed_records(&mut network);
    assert_eq!(network.get_archive(0).get_lifetime_us(room_ids[0]), Some(70_000_000));
    assert_eq!(network.list_files(0, "pack"), [Path::new(DIRECTORY).join("0.pack")]);
    network.assert_served(0, &room_ids);
}

/// A file system on which at most `limit` files are open at once.
#[derive(Debug)]
struct LimitedDescriptors {
    disk: MemoryFileSystem,
    limit: usize,
    /// Each open file holds a clone.
    token: Arc<()>,
}

#[derive(Debug)]
struct CountedFile {
    file: Box<dyn File>,
    _token: Arc<()>,
}

impl LimitedDescriptors {
    fn count_file(&self, open_file: impl FnOnce() -> io::Result<Box<dyn File>>) -> io::Result<Box<dyn File>> {
        if Arc::strong_count(&self.token) > self.limit {
            return Err(io::Error::other("too many open files"));
        }
        Ok(Box::new(CountedFile { file: open_file()?, _token: self.token.clone() }))
    }
}

impl FileSystem for LimitedDescriptors {
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        self.count_file(|| self.disk.create_file(path))
    }

    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        self.count_file(|| self.disk.open_file(path))
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        self.disk.rename_file(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.disk.remove_file(path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.disk.create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.disk.list_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.disk.sync_directory(path)
    }

    fn get_disk_space(&self, path: &Path) -> io::Result<DiskSpace> {
        self.disk.get_disk_space(path)
    }
}

impl File for CountedFile {
    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn read_at(&self, offset: u64, byte_count: usize) -> io::Result<Vec<u8>> {
        self.file.read_at(offset, byte_count)
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_at(offset, bytes)
    }

    fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.file.truncate(length)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.sync()
    }

    fn evict_cached_pages(&mut self) -> io::Result<()> {
        self.file.evict_cached_pages()
    }
}

#[test]
fn a_start_needs_three_open_files_and_fails_rather_than_skip_a_replay() {
    let (result, replay) = ([1; 248], Replay::encode(RoomId(0), &[7; 100_000]));
    let file = [&result[..], &xxh3_64(&result).to_le_bytes(), &replay].concat();
    for limit in 0..=3 {
        let mut network = create_isolated_nodes(9);
        let disk = network.nodes[0].disk.clone();
        for room_id in (0..70).map(RoomId) {
            write_file_atomically(&disk, &Path::new(DIRECTORY).join(format!("{room_id}.replay")), &file).unwrap();
        }
        let limited_disk = LimitedDescriptors { disk, limit, token: Arc::default() };
        let open_result = ArchiveFiles::open(&limited_disk, Path::new(DIRECTORY));
        assert!(open_result.is_ok() || limit < 3, "{open_result:?}");
        assert_eq!(open_result.is_ok(), network.list_files(0, "replay").is_empty(), "limit {limit}");
        network.start_node(0);
        assert_eq!(network.get_metrics(0).record_count, 70);
        let error = ArchiveFiles::open(&LimitedDescriptors { limit: 0, ..limited_disk }, Path::new(DIRECTORY));
        assert!(error.unwrap_err().to_string().ends_with("too many open files"));
    }
}

#[test]
fn a_missing_directory_on_a_full_disk_is_an_empty_archive() {
    let disk = MemoryFileSystem::default();
    disk.set_write_errno(Some(28));
    ArchiveFiles::open(&disk, Path::new(DIRECTORY)).unwrap();
    disk.set_write_errno(Some(5));
    ArchiveFiles::open(&disk, Path::new(DIRECTORY)).unwrap_err();
}

#[test]
fn a_deleted_clock_file_is_created_again_and_the_node_takes_copies() {
    let mut network = Network::new(3, 30);
    let room_ids = network.end_rooms(3, 1000);
    network.wait_until(2000, |network| network.has_copies(&room_ids, 3));
    network.run_for_ms(2000);
    let list_clock_files = |network: &Network| network.list_files(0, "clock");
    assert_eq!(list_clock_files(&network).len(), 1);
    list_clock_files(&network).iter().for_each(|path| network.nodes[0].disk.remove_file(path).unwrap());
    network.run_for_ms(5000);
    network.begin_drain(1);
    network.stop_node(2);
    network.wait_until(10_000, |network| network.is_handed_over(1));
    assert_eq!((list_clock_files(&network).len(), network.get_metrics(0).error_total), (1, 0));
}
