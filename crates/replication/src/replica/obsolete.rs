//! The entry points of the removed recovery by witnesses. They have no effect, and remain only until their callers are gone.

use framelog_protocol::{Member, MemberId, Reader, Writer};

use super::Replica;
use crate::{Host, Log};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct WitnessReport {
    pub length: u32,
    pub chain_hash: u64,
    pub highest_epoch: u64,
}

impl WitnessReport {
    pub fn is_loaded(&self, log: &Log) -> bool {
        self.length >= log.get_tail_start() || log.get_hash(self.length).is_some()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WitnessOutcome {
    Accepted,
    Continued,
    Superseded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct HistoryCheck {
    pub is_disk_lost: bool,
}

impl Replica {
    pub fn get_stable_length(&self) -> u32 {
        self.commit_length
    }

    pub fn get_shared_stable_length(&self) -> u32 {
        let super::RoleState::Leader(leader) = &self.role else { return self.commit_length };
        leader.peers.iter().map(|peer| peer.acknowledged_commit_length.min(self.commit_length)).max().unwrap_or(0)
    }

    pub fn mark_stable(&mut self, _: u32) -> bool {
        false
    }

    pub fn announce_lengths(&mut self) {
        self.announce_commit_length();
    }

    pub fn write_stable_length(&self, host: &mut impl Host) {
        self.write_commit_length(host);
    }

    pub fn get_awaited_receipt(&self) -> Option<u32> {
        None
    }

    pub fn get_witness_request(&self) -> Option<u64> {
        None
    }

    pub fn get_history_check(&self) -> Option<HistoryCheck> {
        None
    }

    pub fn finish_history_check(&mut self, _: u64, _: bool, _: &mut impl Host) {}

    pub fn load_reported_entries<'a>(&self, _: impl IntoIterator<Item = &'a WitnessReport>, _: &mut impl Host) -> bool {
        true
    }

    pub fn submit_witness_reports(&mut self, _: u64, _: u64, _: &[WitnessReport], _: &mut impl Host) -> WitnessOutcome {
        WitnessOutcome::Superseded
    }

    pub fn exceed_epoch(&mut self, _: u64, _: u64, _: &mut impl Host) -> bool {
        false
    }

    pub fn extend_promise(&mut self, _: u64, _: MemberId, _: u64, _: &impl Host) -> bool {
        false
    }

    pub fn set_may_have_witnesses(&mut self, _: bool) {}

    pub fn get_supporters(&self) -> impl Iterator<Item = &Member> {
        std::iter::empty()
    }

    pub fn are_peer_logs_intact(&self) -> bool {
        false
    }

    pub fn take_truncated_length(&mut self) -> Option<u32> {
        None
    }

    fn iter_notes(&self) -> impl Iterator<Item = u32> {
        let mut reader = Reader::new(self.get_notes());
        std::iter::from_fn(move || reader.read_varint().ok())
    }

    pub fn get_note(&self, index: usize) -> u32 {
        self.iter_notes().nth(index).unwrap_or(0)
    }

    pub fn set_note(&mut self, index: usize, value: u32, host: &mut impl Host) {
        self.set_notes(index, [value], host);
    }

    pub fn set_notes(&mut self, first_index: usize, values: impl IntoIterator<Item = u32>, host: &mut impl Host) {
        let (mut notes, mut bytes) = (Vec::from_iter(self.iter_notes()), Vec::new());
        for (index, value) in (first_index..).zip(values).filter(|(index, value)| self.get_note(*index) != *value) {
            notes.resize(notes.len().max(index + 1), 0);
            notes[index] = value;
        }
        notes.into_iter().for_each(|note| bytes.write_varint(note));
        self.set_encoded_notes(&bytes, host);
    }
}
