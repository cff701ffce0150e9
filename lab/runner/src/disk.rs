//! What faults do to the data directory of a server that is not running.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::Rng;

/// The extension of the file that holds a WAL segment's synchronized length, as 8 little-endian bytes. An empty file
/// means that the segment was never synchronized.
pub const SYNCED_LENGTH_EXTENSION: &str = "synced";
/// The unit in which a disk applies or loses a write.
const SECTOR_BYTES: u64 = 512;

/// Returns the directory of one server thread's WAL.
pub fn get_wal_directory(data_directory: &Path, thread_index: u16) -> PathBuf {
    data_directory.join("wal").join(thread_index.to_string())
}

/// Removes every write that the server had not synchronized.
pub fn drop_unsynced_writes(data_directory: &Path) -> io::Result<()> {
    for (segment_path, synced_length) in take_synced_lengths(data_directory)? {
        match synced_length {
            0 => fs::remove_file(segment_path)?,
            _ => File::options().write(true).open(segment_path)?.set_len(synced_length)?,
        }
    }
    Ok(())
}

/// Keeps a random prefix of each segment's unsynchronized writes and zeroes random sectors of that prefix.
pub fn tear_unsynced_writes(data_directory: &Path, rng: &mut impl Rng) -> io::Result<()> {
    for (segment_path, synced_length) in take_synced_lengths(data_directory)? {
        let segment = File::options().write(true).open(segment_path)?;
        let kept_length = rng.random_range(synced_length..=segment.metadata()?.len().max(synced_length));
        segment.set_len(kept_length)?;
        let mut offset = synced_length;
        while offset < kept_length {
            let sector_end = (offset + 1).next_multiple_of(SECTOR_BYTES).min(kept_length);
            if rng.random_bool(0.5) {
                segment.write_all_at(&[0; SECTOR_BYTES as usize][..(sector_end - offset) as usize], offset)?;
            }
            offset = sector_end;
        }
    }
    Ok(())
}

/// Returns each tracked segment with its synchronized length, and ends the tracking.
fn take_synced_lengths(data_directory: &Path) -> io::Result<Vec<(PathBuf, u64)>> {
    let mut segments = Vec::new();
    let directories = (0..).map(|thread_index| get_wal_directory(data_directory, thread_index));
    for directory in directories.take_while(|directory| directory.exists()) {
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == SYNCED_LENGTH_EXTENSION) {
                let synced_length = fs::read(&path)?.try_into().map_or(0, u64::from_le_bytes);
                fs::remove_file(&path)?;
                segments.push((path.with_extension("wal"), synced_length));
            }
        }
    }
    segments.retain(|(segment_path, _)| segment_path.exists());
    Ok(segments)
}

/// Removes a directory tree if it exists.
pub fn remove_directory(directory: &Path) -> io::Result<()> {
    ignore_not_found(fs::remove_dir_all(directory))
}

/// Copies a directory tree. Files that a running server deletes meanwhile are left out.
pub fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir_all(destination)?;
    ignore_not_found(fs::read_dir(source).and_then(|mut entries| {
        entries.try_for_each(|entry| {
            let entry = entry?;
            let (entry_source, entry_destination) = (entry.path(), destination.join(entry.file_name()));
            match entry_source.is_dir() {
                true => copy_directory(&entry_source, &entry_destination),
                false => ignore_not_found(fs::copy(entry_source, entry_destination).map(drop)),
            }
        })
    }))
}

fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    /// Writes a 3,000-byte segment and returns its path.
    fn write_segment(data_directory: &Path, segment_id: u64, synced_length: Option<u64>) -> PathBuf {
        let path = get_wal_directory(data_directory, 0).join(format!("{segment_id:020}.wal"));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, [7; 3000]).unwrap();
        let length_bytes = synced_length.map_or(Vec::new(), |length| length.to_le_bytes().to_vec());
        fs::write(path.with_extension(SYNCED_LENGTH_EXTENSION), length_bytes).unwrap();
        path
    }

    #[test]
    fn power_loss_keeps_exactly_the_synced_bytes() {
        let directory = tempfile::tempdir().unwrap();
        let partly_synced = write_segment(directory.path(), 1, Some(1000));
        let never_synced = write_segment(directory.path(), 2, None);
        drop_unsynced_writes(directory.path()).unwrap();
        assert_eq!(fs::read(partly_synced).unwrap(), [7; 1000]);
        assert!(!never_synced.exists());
    }

    #[test]
    fn torn_tail_damages_only_unsynced_bytes() {
        let mut damaged_count = 0;
        for seed in 0..20 {
            let directory = tempfile::tempdir().unwrap();
            let path = write_segment(directory.path(), 1, Some(1000));
            tear_unsynced_writes(directory.path(), &mut SmallRng::seed_from_u64(seed)).unwrap();
            let bytes = fs::read(path).unwrap();
            assert_eq!(bytes[..1000], [7; 1000]);
            damaged_count += usize::from(bytes.contains(&0));
        }
        assert!(damaged_count > 0);
    }
}
