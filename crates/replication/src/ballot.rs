//! The orders of leaders and of logs.

use framelog_protocol::{DecodeError, Reader, Writer};

/// The low bits of an epoch, which each recovery attempt makes random.
const RANDOM_BIT_COUNT: u32 = 8;
/// The bits of an epoch below its generation.
const GENERATION_SHIFT: u32 = 32;

/// Identifies one leader. Ballots compare by epoch, then by term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ballot {
    /// 0 until the first recovery. Its high half is the generation. Each increase has random bits, because an old disk has
    /// forgotten its promises.
    pub epoch: u64,
    /// The Raft term within the epoch. Term 0 belongs to the coordinator of the recovery that started the epoch.
    pub term: u32,
}

impl Ballot {
    pub(crate) const FIRST: Self = Self { epoch: 0, term: 1 };

    pub(crate) fn get_next_term(self) -> Option<Self> {
        Some(Self { epoch: self.epoch, term: self.term.checked_add(1)? })
    }

    /// Returns the ballot of a recovery attempt by a majority.
    pub(crate) fn get_next_epoch(self, random: u64) -> Option<Self> {
        self.raise_epoch(RANDOM_BIT_COUNT, random)
    }

    /// Returns the ballot of a recovery attempt by all nodes. Its generation has at least 2^23 further epochs.
    pub(crate) fn get_next_generation(self, random: u64) -> Option<Self> {
        self.raise_epoch(GENERATION_SHIFT, random & !(1 << (GENERATION_SHIFT - 1)))
    }

    pub(crate) fn get_generation(self) -> u64 {
        self.epoch >> GENERATION_SHIFT
    }

    fn raise_epoch(self, random_bit_count: u32, random: u64) -> Option<Self> {
        let mask = (1 << random_bit_count) - 1;
        Some(Self { epoch: (self.epoch | mask).checked_add(1)? | random & mask, term: 0 })
    }

    /// Returns how many elections and epochs lead from `earlier` to this ballot, not counting abandoned epochs' terms.
    pub(crate) fn count_attempts_since(self, earlier: Self) -> u32 {
        let count_steps = |bit_count: u32| (self.epoch >> bit_count).saturating_sub(earlier.epoch >> bit_count);
        let step_count = match count_steps(GENERATION_SHIFT) {
            0 => count_steps(RANDOM_BIT_COUNT),
            generation_count => generation_count,
        };
        let recovery_count = u32::try_from(step_count).unwrap_or(u32::MAX);
        let first_term = if self.epoch == earlier.epoch { earlier.term } else { 0 };
        recovery_count.saturating_add(self.term.saturating_sub(first_term))
    }

    pub(crate) fn is_recovery(self) -> bool {
        self.term == 0
    }

    #[inline]
    pub(crate) fn encode(self, writer: &mut impl Writer) {
        writer.write_varint(u64::from(self.term) << 1 | u64::from(self.epoch != 0));
        if self.epoch != 0 {
            writer.write_varint(self.epoch);
        }
    }

    #[inline]
    pub(crate) fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let header: u64 = reader.read_varint()?;
        let term = u32::try_from(header >> 1).map_err(|_| DecodeError::Invalid("term"))?;
        let epoch = if header & 1 == 1 { reader.read_varint()? } else { 0 };
        Ok(Self { epoch, term })
    }
}

/// The end of a log prefix. Of two logs, the one with the greater position is the better one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Position {
    /// The ballot of the leader that appended the last entry of the prefix.
    pub ballot: Ballot,
    pub length: u32,
}

impl Position {
    pub fn encode(self, writer: &mut impl Writer) {
        self.ballot.encode(writer);
        writer.write_varint(self.length);
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { ballot: Ballot::decode(reader)?, length: reader.read_varint()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn elections_and_recoveries_both_count_as_attempts() {
        let committed = Ballot { epoch: 0, term: 7 };
        assert_eq!(committed.get_next_term().unwrap().count_attempts_since(committed), 1);
        let second_recovery = committed.get_next_epoch(9).unwrap().get_next_epoch(3).unwrap();
        assert_eq!(second_recovery.count_attempts_since(committed), 2);
        assert_eq!(second_recovery.get_next_term().unwrap().count_attempts_since(committed), 3);
        assert_eq!(committed.get_next_generation(9).unwrap().count_attempts_since(committed), 1);
    }
}
