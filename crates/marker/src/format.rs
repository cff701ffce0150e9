//! The bytes of a marker. All integers are little-endian.
//!
//! ```text
//! marker   = progress checksum:u64 run                   checksum = xxh3(run)
//! progress = write_time_us:u64 log_count:u64 (synced:u64 oldest_needed:u64)*
//! run      = version:u8 binding_hash:u64 is_outdated:u8 is_diverged:u8 log*
//! log      = id:u32 run_start:u64 restored:u64 verified_count:u32 boot_count:u32 boot_id:u64*
//! ```
//!
//! A sync overwrites only `progress`. A kill can interrupt that write between two pages, but no integer spans two, and
//! each is valid with its old or its new value.
//!
//! Version 1 has no `write_time_us`, `binding_hash`, `is_diverged` or `run_start`, and its checksum is seeded with the
//! hash of its binding.

use framelog_protocol::{BootId, DecodeError, Reader, Writer};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::marker::MarkedLog;
use crate::{LogId, Marker};

const FORMAT_VERSION: u8 = 2;
/// A file that has changed this long after its `write_time_us` was changed by another program.
const MAX_WRITE_DELAY_US: u64 = 100_000;
/// The kernel takes a file's times from a coarse clock, which lags while a virtual CPU is stopped.
const MAX_FILE_CLOCK_LAG_US: u64 = 2_000_000;

impl Marker {
    /// Appends the leading bytes of [`Self::encode`], which are all that [`Self::record_sync`] changes.
    pub fn encode_progress(&self, write_time_us: u64, bytes: &mut Vec<u8>) {
        bytes.write_u64(write_time_us);
        bytes.write_u64(self.logs.len() as u64);
        for log in &self.logs {
            bytes.write_u64(log.synced_sequence);
            bytes.write_u64(log.oldest_needed_sequence);
        }
    }

    /// `binding` identifies the marker's file and the disk, and differs for a copy of either. `write_time_us` is the Unix time.
    pub fn encode(&self, binding: &[u8], write_time_us: u64) -> Vec<u8> {
        let (mut bytes, mut run) = (Vec::new(), vec![FORMAT_VERSION]);
        run.write_u64(xxh3_64(binding));
        run.write_bool(self.is_outdated);
        run.write_bool(self.is_diverged);
        for log in &self.logs {
            run.write_u32(log.id.0);
            run.write_u64(log.run_start_sequence);
            run.write_u64(log.restored_sequence);
            run.write_u32(log.verified_boot_count as u32);
            run.write_u32(log.boot_ids.len() as u32);
            log.boot_ids.iter().for_each(|boot_id| run.write_u64(boot_id.0));
        }
        self.encode_progress(write_time_us, &mut bytes);
        bytes.write_u64(xxh3_64(&run));
        bytes.write_bytes(&run);
        bytes
    }

    /// The result verifies no disk if it was encoded with another `binding`, or if `change_time_us`, the `ctime` of its file,
    /// is not that of its last write. No program can set that time, so it exposes a copy over the original file.
    /// A marker of version 1 verifies none either; see [`Self::decode_version_1`].
    pub fn decode(bytes: &[u8], binding: &[u8], change_time_us: u64) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(bytes);
        let write_time_us = reader.read_u64()?;
        let Ok((marker, binding_hash)) = Self::decode_version(reader, FORMAT_VERSION, Some(0)) else {
            return Ok(Self::decode_version(&mut Reader::new(bytes), 1, None)?.0);
        };
        let is_unchanged = change_time_us <= write_time_us.saturating_add(MAX_WRITE_DELAY_US)
            && write_time_us <= change_time_us.saturating_add(MAX_FILE_CLOCK_LAG_US);
        Ok(Self { is_proof: is_unchanged && binding_hash == xxh3_64(binding), ..marker })
    }

    /// The result can verify a disk, so the caller must have evidence that neither the file nor the disk is a copy.
    pub fn decode_version_1(bytes: &[u8], binding: &[u8]) -> Result<Self, DecodeError> {
        let (marker, _) = Self::decode_version(&mut Reader::new(bytes), 1, Some(xxh3_64(binding)))?;
        Ok(Self { is_proof: true, ..marker })
    }

    /// Reads from `log_count` on, and ignores the checksum without a `checksum_seed`. Returns a marker that is no proof, and
    /// its `binding_hash`.
    fn decode_version(
        reader: &mut Reader,
        version: u8,
        checksum_seed: Option<u64>,
    ) -> Result<(Self, u64), DecodeError> {
        let is_current = version == FORMAT_VERSION;
        let progress = (0..reader.read_u64()?)
            .map(|_| Ok((reader.read_u64()?, reader.read_u64()?)))
            .collect::<Result<Vec<_>, DecodeError>>()?;
        let checksum = reader.read_u64()?;
        if checksum_seed.is_some_and(|seed| checksum != xxh3_64_with_seed(reader.get_remaining(), seed)) {
            return Err(DecodeError::Invalid("marker checksum"));
        }
        reader.read_version("marker", version)?;
        let binding_hash = if is_current { reader.read_u64()? } else { 0 };
        let (is_outdated, is_diverged) = (reader.read_bool()?, is_current && reader.read_bool()?);
        let read_log = |(synced_sequence, oldest_needed_sequence)| {
            Ok(MarkedLog {
                id: LogId(reader.read_u32()?),
                run_start_sequence: if is_current { reader.read_u64()? } else { u64::MAX },
                restored_sequence: reader.read_u64()?,
                verified_boot_count: reader.read_u32()? as usize,
                boot_ids: (0..reader.read_u32()?).map(|_| reader.read_u64().map(BootId)).collect::<Result<_, _>>()?,
                synced_sequence,
                oldest_needed_sequence,
            })
        };
        let logs = progress.into_iter().map(read_log).collect::<Result<_, DecodeError>>()?;
        Ok((Self { logs, is_outdated, is_diverged, is_proof: false }, binding_hash))
    }
}
