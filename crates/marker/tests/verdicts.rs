//! The verdicts for each way in which a disk can return to a host.

use std::collections::BTreeMap;

use framelog_marker::{DiskProof, HostMemory, LogId, Marker, RestoredLog, Verdict, start_boot};
use framelog_protocol::BootId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const OUTDATED: DiskProof = DiskProof { is_outdated: true, ..DiskProof::UNVERIFIED };
const DIVERGED: DiskProof = DiskProof { is_diverged: true, ..DiskProof::UNVERIFIED };

/// The boot that wrote each batch of each log, and the number of deleted batches at the log's start.
#[derive(Clone, Default)]
struct Disk {
    writers: [Vec<BootId>; 3],
    deleted_counts: [u64; 3],
}

#[derive(Clone, Default)]
struct Server {
    disk: Disk,
    memory: HostMemory,
    boot_count: u64,
}

impl Server {
    /// Returns a server with two logs, whose first boot has synchronized both.
    fn create(first_boot_id: u64) -> Self {
        let mut server = Self { boot_count: first_boot_id, ..Self::default() };
        assert_eq!(server.restart_and_sync(), DiskProof::UNVERIFIED);
        server
    }

    fn restore_logs(&self, log_count: usize) -> Vec<RestoredLog> {
        let restore_log = |index: usize| {
            let mut boot_ids = self.disk.writers[index].clone();
            boot_ids.dedup();
            RestoredLog {
                id: LogId(index as u32),
                boot_ids: boot_ids.split_off(boot_ids.len().saturating_sub(128)),
                new_boot_id: BootId(self.boot_count),
                first_sequence: self.disk.deleted_counts[index] + 1,
                last_sequence: self.disk.writers[index].len() as u64,
                is_corrupt: false,
            }
        };
        (0..log_count).map(restore_log).collect()
    }

    fn restart(&mut self, log_count: usize) -> Vec<DiskProof> {
        self.boot_count += 1;
        self.memory.start_server(&self.restore_logs(log_count))
    }

    fn restart_and_sync(&mut self) -> DiskProof {
        let proofs = self.restart(2);
        (0..2).for_each(|index| self.sync_batch(index, 0));
        assert_eq!(proofs[0], proofs[1]);
        proofs[0]
    }

    fn write_batch(&mut self, index: usize) {
        self.disk.writers[index].push(BootId(self.boot_count));
    }

    fn sync_batch(&mut self, index: usize, release_sequence: u64) {
        self.write_batch(index);
        self.memory.record_sync(LogId(index as u32), self.disk.writers[index].len() as u64, release_sequence);
    }
}

fn create_verified_proof(verified_boot_count: usize) -> DiskProof {
    DiskProof { verified_boot_count, ..DiskProof::UNVERIFIED }
}

#[test]
fn each_restart_extends_the_run_until_a_reboot() {
    let mut server = Server::create(0);
    assert_eq!([(); 2].map(|()| server.restart_and_sync()), [2, 3].map(create_verified_proof));
    server.memory = HostMemory::default();
    assert_eq!([(); 2].map(|()| server.restart_and_sync()), [1, 2].map(create_verified_proof));
}

#[test]
fn a_kill_before_or_within_the_first_sync_keeps_the_run() {
    let mut server = Server::create(0);
    assert_eq!(server.restart(2), [2, 2].map(create_verified_proof));
    assert_eq!(server.restart(2), [2, 2].map(create_verified_proof));
    server.write_batch(1);
    assert_eq!(server.restart(2), [2, 3].map(create_verified_proof));
}

#[test]
fn one_missing_batch_of_any_log_makes_all_logs_outdated_for_the_whole_run() {
    for index in 0..2 {
        let mut server = Server::create(0);
        let copy = server.disk.clone();
        server.sync_batch(index, 0);
        server.disk = copy;
        assert_eq!(server.restart(2), [OUTDATED; 2]);
        assert_eq!(server.restart_and_sync(), OUTDATED);
        assert_eq!(server.restart_and_sync(), DiskProof { verified_boot_count: 2, ..OUTDATED });
    }
}

#[test]
fn a_backup_from_before_a_reboot_and_a_crash_loop_is_outdated() {
    let mut server = Server::create(0);
    let backup = server.disk.clone();
    server.memory = HostMemory::default();
    (0..1000).for_each(|_| _ = server.restart_and_sync());
    server.disk = backup;
    assert_eq!(server.restart_and_sync(), OUTDATED);
}

#[test]
fn a_log_may_lack_only_released_batches_at_its_start() {
    for (deleted_count, expected) in [(2, create_verified_proof(2)), (3, OUTDATED)] {
        let mut server = Server::create(0);
        (0..4).for_each(|_| server.sync_batch(1, 3));
        server.disk.deleted_counts[1] = deleted_count;
        assert_eq!(server.restart_and_sync(), expected);
    }
}

#[test]
fn a_log_without_its_boot_list_is_outdated_without_any_marker() {
    let mut logs = Server::create(0).restore_logs(2);
    logs[0].boot_ids.clear();
    assert_eq!(start_boot(&[], &logs).proofs, [OUTDATED; 2]);
}

#[test]
fn a_longer_copy_of_an_earlier_boot_is_outdated() {
    let mut server = Server::create(0);
    let synced_disk = server.disk.clone();
    (0..10).for_each(|index| server.write_batch(index % 2));
    let copy_with_unsynced_batches = std::mem::replace(&mut server.disk, synced_disk);
    assert_eq!(server.restart_and_sync(), create_verified_proof(2));
    server.disk = copy_with_unsynced_batches;
    assert_eq!(server.restart_and_sync(), OUTDATED);
}

#[test]
fn a_disk_that_ran_on_another_host_is_unverified_and_its_earlier_state_is_then_outdated() {
    let mut server = Server::create(0);
    let (backup, memory) = (server.disk.clone(), std::mem::take(&mut server.memory));
    server.restart_and_sync();
    server.memory = memory;
    assert_eq!(server.restart_and_sync(), DiskProof::UNVERIFIED);
    server.disk = backup;
    assert_eq!(server.restart_and_sync(), OUTDATED);
}

#[test]
fn the_newest_disk_counts_as_a_log_again_after_a_run_on_its_backup() {
    let mut server = Server::create(0);
    let backup = server.disk.clone();
    server.sync_batch(0, 0);
    let newest_disk = std::mem::replace(&mut server.disk, backup);
    assert_eq!(server.restart_and_sync(), OUTDATED);
    let mut disk_of_other_run = std::mem::replace(&mut server.disk, newest_disk);
    // The other run's marker does not list a boot that came after the backup.
    assert_eq!(
        [(); 2].map(|()| server.restart_and_sync()),
        [DIVERGED, DiskProof { verified_boot_count: 2, ..DIVERGED }]
    );
    std::mem::swap(&mut server.disk, &mut disk_of_other_run);
    assert!(server.restart_and_sync().is_outdated);
}

#[test]
fn the_newest_disk_has_diverged_after_a_run_on_a_backup_of_an_earlier_boot() {
    for has_rebooted in [false, true] {
        let mut server = Server::create(0);
        let backup = server.disk.clone();
        server.restart_and_sync();
        if has_rebooted {
            server.memory = HostMemory::default();
        }
        let newest_disk = std::mem::replace(&mut server.disk, backup);
        let proofs = [(); 2].map(|()| server.restart_and_sync());
        assert_eq!(proofs[1], DiskProof { verified_boot_count: 2, ..proofs[0] });
        server.disk = newest_disk;
        let expected = [DIVERGED, DiskProof { verified_boot_count: 2, ..DIVERGED }];
        assert_eq!([(); 2].map(|()| server.restart_and_sync()), expected, "has_rebooted = {has_rebooted}");
    }
}

#[test]
fn servers_with_equal_ids_share_a_host() {
    let mut first = Server::create(0);
    let mut second = Server { memory: first.memory, boot_count: 100, ..Server::default() };
    assert_eq!([(); 2].map(|()| second.restart_and_sync()), [1, 2].map(create_verified_proof));
    first.memory = second.memory;
    assert_eq!(first.restart_and_sync(), create_verified_proof(2));
}

#[test]
fn only_an_added_or_returning_log_is_unverified() {
    let mut server = Server::create(0);
    assert_eq!(server.restart(1), [create_verified_proof(2)]);
    server.sync_batch(0, 0);
    assert_eq!(server.restart(3), [3, 1, 1].map(create_verified_proof));
}

const WRITE_TIME_US: u64 = 1_800_000_000_000_000;

#[test]
fn a_marker_decodes_only_whole() {
    let mut marker = start_boot(&[], &Server::create(0).restore_logs(3)).marker;
    let (mut bytes, mut progress) = (marker.encode(b"here", 0), Vec::new());
    marker.record_sync(LogId(1), 9, 4);
    marker.encode_progress(WRITE_TIME_US, &mut progress);
    bytes[..progress.len()].copy_from_slice(&progress);
    assert_eq!(Marker::decode(&bytes, b"here", WRITE_TIME_US), Ok(marker));
    assert!((0..bytes.len()).all(|length| Marker::decode(&bytes[..length], b"here", WRITE_TIME_US).is_err()));
}

#[test]
fn a_marker_with_another_binding_or_change_time_exposes_an_old_disk_but_verifies_none() {
    let mut server = Server::create(0);
    let old_logs = server.restore_logs(2);
    server.sync_batch(0, 0);
    let bytes = server.memory.get_current_marker().encode(b"here", WRITE_TIME_US);
    for (binding, change_time_us, expected) in [
        ("here", WRITE_TIME_US + 1000, Verdict::Verified),
        ("here", WRITE_TIME_US - 10_000, Verdict::Verified),
        ("elsewhere", WRITE_TIME_US, Verdict::Unverified),
        ("here", WRITE_TIME_US + 200_000, Verdict::Unverified),
        ("here", WRITE_TIME_US - 3_000_000, Verdict::Unverified),
    ] {
        let markers = [Marker::decode(&bytes, binding.as_bytes(), change_time_us).unwrap()];
        assert_eq!(start_boot(&markers, &server.restore_logs(2)).verdict, expected, "{binding}, {change_time_us}");
        assert_eq!(start_boot(&markers, &old_logs).verdict, Verdict::Outdated);
    }
}

fn copy_marker(server: &mut Server) -> Marker {
    let bytes = server.memory.get_current_marker().encode(b"here", WRITE_TIME_US);
    Marker::decode(&bytes, b"elsewhere", WRITE_TIME_US).unwrap()
}

#[test]
fn a_copy_of_a_marker_does_not_outdate_a_disk_that_has_since_released_batches() {
    let mut server = Server::create(0);
    let copy = copy_marker(&mut server);
    server.sync_batch(0, 2);
    server.disk.deleted_counts[0] = 1;
    assert_eq!(start_boot(&[copy], &server.restore_logs(2)).verdict, Verdict::Unverified);
}

#[test]
fn a_copy_of_a_marker_does_not_hide_the_loss_that_another_marker_shows() {
    let mut server = Server::create(0);
    let (copy, old_logs) = (copy_marker(&mut server), server.restore_logs(2));
    server.memory = HostMemory::default();
    server.restart_and_sync();
    let current = server.memory.get_current_marker().clone();
    for markers in [[copy.clone(), current.clone()], [current, copy]] {
        assert_eq!(start_boot(&markers, &old_logs).verdict, Verdict::Outdated);
    }
}

/// This crate in format version 1 has encoded the file, in the second boot of a run that began on a backup.
#[test]
fn a_marker_of_version_1_exposes_an_old_disk_and_passes_on_its_loss() {
    let bytes = include_bytes!("fixtures/version-1.marker");
    let (copy, original) =
        (Marker::decode(bytes, b"", 0).unwrap(), Marker::decode_version_1(bytes, b"binding").unwrap());
    assert!(Marker::decode_version_1(bytes, b"other").is_err());
    let start_on_log = |marker: &Marker, last_sequence| {
        let (boot_ids, new_boot_id) = (Vec::from([11, 12, 13].map(BootId)), BootId(1));
        let log =
            RestoredLog { id: LogId(0), boot_ids, new_boot_id, first_sequence: 1, last_sequence, is_corrupt: false };
        start_boot(std::slice::from_ref(marker), &[log]).proofs[0]
    };
    assert_eq!(start_on_log(&copy, 30), DiskProof { boot_count_since_loss: Some(3), ..DiskProof::UNVERIFIED });
    assert_eq!(start_on_log(&original, 30), DiskProof { verified_boot_count: 3, ..OUTDATED });
    assert_eq!([&copy, &original].map(|marker| start_on_log(marker, 29)), [OUTDATED; 2]);
}

#[test]
fn a_corrupt_log_is_outdated_unless_a_marker_proves_that_it_has_every_synced_batch() {
    let mut server = Server::create(0);
    let mut logs = server.restore_logs(2);
    logs[1].is_corrupt = true;
    let mut markers = [server.memory.get_current_marker().clone()];
    assert_eq!(start_boot(&markers, &logs).verdict, Verdict::Verified);
    markers[0].revoke_proof();
    assert_eq!(start_boot(&markers, &logs).proofs, [OUTDATED; 2]);
    assert_eq!(start_boot(&[], &logs).proofs, [OUTDATED; 2]);
}

/// Disks are copied, restored and moved between two hosts. Whatever a boot acknowledged is recorded outside them.
#[test]
fn no_boot_is_verified_for_a_predecessor_whose_acknowledged_batch_it_lacks() {
    let (mut verified_count, mut outdated_count) = (0, 0);
    for seed in 0..2000 {
        let (mut rng, mut server) = (SmallRng::seed_from_u64(seed), Server::create(0));
        let (mut copies, mut other_memory) = (vec![Disk::default()], HostMemory::default());
        let mut acknowledged_logs = BTreeMap::new();
        for _ in 0..20 {
            match rng.random_range(0..8) {
                0 | 1 => server.disk = copies[rng.random_range(0..copies.len())].clone(),
                2 => std::mem::swap(&mut server.memory, &mut other_memory),
                3 => other_memory = HostMemory::default(),
                _ => {}
            }
            let (logs, proofs) = (server.restore_logs(2), server.restart(2));
            for (index, (log, proof)) in logs.iter().zip(proofs).enumerate() {
                outdated_count += usize::from(proof.is_outdated);
                for boot_id in log.boot_ids.iter().rev().take(proof.verified_boot_count - 1) {
                    let acknowledged = acknowledged_logs.get(&(index, *boot_id)).map_or(&[][..], Vec::as_slice);
                    assert!(server.disk.writers[index].starts_with(acknowledged), "seed {seed}");
                    verified_count += 1;
                }
            }
            for _ in 0..rng.random_range(0..5) {
                let index = rng.random_range(0..2);
                match rng.random_range(0..4) {
                    0 => copies.push(server.disk.clone()),
                    1 => server.write_batch(index),
                    _ => {
                        server.sync_batch(index, 0);
                        let log = server.disk.writers[index].clone();
                        acknowledged_logs.insert((index, BootId(server.boot_count)), log);
                    }
                }
            }
        }
    }
    assert!(verified_count > 10_000 && outdated_count > 1000, "{verified_count}, {outdated_count}");
}

#[test]
fn after_a_reboot_and_a_run_on_a_copy_only_a_longer_disk_counts_as_a_log() {
    for (added_counts, expected) in [([2, 2], DIVERGED), ([1, 2], DIVERGED), ([1, 1], OUTDATED), ([2, 0], OUTDATED)] {
        let mut server = Server::create(0);
        let mut returning_server = server.clone();
        for (index, added_count) in added_counts.into_iter().enumerate() {
            server.sync_batch(index, 0);
            (0..added_count).for_each(|_| returning_server.sync_batch(index, 0));
        }
        server.memory = HostMemory::default();
        assert_eq!([(); 3].map(|()| server.restart_and_sync()), [1, 2, 3].map(create_verified_proof));
        server.disk = returning_server.disk;
        assert_eq!(server.restart_and_sync(), expected, "{added_counts:?}");
    }
}
