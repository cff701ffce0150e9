//! The bytes of a marker. All integers are little-endian.
//!
//! ```text
//! marker   = progress checksum:u64 run                   checksum = xxh3(run, seed = binding)
//! progress = log_count:u64 (synced:u64 oldest_needed:u64)*
//! run      = version:u8 is_outdated:u8 is_diverged:u8 log*
//! log      = id:u32 run_start:u64 restored:u64 verified_count:u32 boot_count:u32 boot_id:u64*
//! ```
//!
//! A sync overwrites only `progress`. A kill can interrupt that write between two pages, but no integer spans two, and
//! each is valid with its old or its new value.

use framelog_protocol::{BootId, DecodeError, Reader, Writer};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::marker::MarkedLog;
use crate::{LogId, Marker};

const FORMAT_VERSION: u8 = 1;

impl Marker {
    /// Appends the leading bytes of [`Self::encode`], which are all that [`Self::record_sync`] changes.
    pub fn encode_progress(&self, bytes: &mut Vec<u8>) {
        bytes.write_u64(self.logs.len() as u64);
        for log in &self.logs {
            bytes.write_u64(log.synced_sequence);
            bytes.write_u64(log.oldest_needed_sequence);
        }
    }

    /// `binding` identifies the memory that holds the bytes, so that a copy of them is invalid.
    pub fn encode(&self, binding: &[u8]) -> Vec<u8> {
        let (mut bytes, mut run) = (Vec::new(), vec![FORMAT_VERSION]);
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
        self.encode_progress(&mut bytes);
        bytes.write_u64(xxh3_64_with_seed(&run, xxh3_64(binding)));
        bytes.write_bytes(&run);
        bytes
    }

    pub fn decode(bytes: &[u8], binding: &[u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(bytes);
        let progress = (0..reader.read_u64()?)
            .map(|_| Ok((reader.read_u64()?, reader.read_u64()?)))
            .collect::<Result<Vec<_>, DecodeError>>()?;
        if reader.read_u64()? != xxh3_64_with_seed(reader.get_remaining(), xxh3_64(binding)) {
            return Err(DecodeError::Invalid("marker checksum"));
        }
        reader.read_version("marker", FORMAT_VERSION)?;
        let (is_outdated, is_diverged) = (reader.read_bool()?, reader.read_bool()?);
        let read_log = |(synced_sequence, oldest_needed_sequence)| {
            Ok(MarkedLog {
                id: LogId(reader.read_u32()?),
                run_start_sequence: reader.read_u64()?,
                restored_sequence: reader.read_u64()?,
                verified_boot_count: reader.read_u32()? as usize,
                boot_ids: (0..reader.read_u32()?).map(|_| reader.read_u64().map(BootId)).collect::<Result<_, _>>()?,
                synced_sequence,
                oldest_needed_sequence,
            })
        };
        let logs = progress.into_iter().map(read_log).collect::<Result<_, DecodeError>>()?;
        Ok(Self { logs, is_outdated, is_diverged })
    }
}
