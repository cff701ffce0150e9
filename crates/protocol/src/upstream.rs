//! The message from a client to a replica. Any may be lost: each has the client's whole state, except that a
//! steady one omits the [`LinkState`].
//!
//! A client sends one per tick to the leader, and a keepalive to the other replicas every few seconds. The leader
//! may die with inputs that it has received, so a client keeps each input until its frame is confirmed. A replica keeps
//! the first value that it gets for a frame.

mod steady;

use crate::codec::combine_flags;
use crate::{DecodeError, GapReport, InputRuns, MAX_LOSS_RUN_LENGTH, Reader, Receipt, Writer};

/// The message has the form of [`steady`], and no other flags.
const IS_STEADY: u32 = 1;
const WANTS_ENTRIES: u32 = 1 << 1;
const IS_PLAYING: u32 = 1 << 2;
const HAS_INPUTS: u32 = 1 << 3;
const HAS_CHECKSUMS: u32 = 1 << 4;
/// `loss_run_length` takes three bits.
const LOSS_RUN_LENGTH_SHIFT: u32 = 5;
const IS_LEAVING: u32 = 1 << 8;
const HAS_PREFIX_REPORT: u32 = 1 << 9;
const HAS_FINISHED: u32 = 1 << 10;
const HAS_FINAL_CHECKSUMS: u32 = 1 << 11;
const HAS_EPOCH: u32 = 1 << 12;
const WANTS_RELAY: u32 = 1 << 13;
const HAS_GAPS: u32 = 1 << 14;
const HAS_PATH_RESPONSE: u32 = 1 << 15;
const WANTS_DUPLICATES: u32 = 1 << 16;
const HAS_NARROW_DOWNLINK: u32 = 1 << 17;
const HAS_RARE_LOSS: u32 = 1 << 18;
const TOLERATES_SILENCE: u32 = 1 << 19;
const ACCEPTS_COMPACT_FORM: u32 = 1 << 20;
const HAS_ACTIONS: u32 = 1 << 21;
const AWAITS_SNAPSHOT: u32 = 1 << 22;
const IS_TRANSFER: u32 = 1 << 23;
const HAS_RECEIPT_EPOCH: u32 = 1 << 24;
const HAS_RECEIPT: u32 = 1 << 25;
// Shipped clients also set bits 26 and 27.
const HAS_CHECKSUM_HIGH_HALVES: u32 = 1 << 28;
const STEADY_FLAGS: u32 = WANTS_ENTRIES | IS_PLAYING | HAS_INPUTS;
const LINK_STATE_FLAGS: u32 = WANTS_DUPLICATES
    | ACCEPTS_COMPACT_FORM
    | HAS_RARE_LOSS
    | TOLERATES_SILENCE
    | (MAX_LOSS_RUN_LENGTH as u32) << LOSS_RUN_LENGTH_SHIFT;

/// How often a client's downlink loses datagrams, relative to the client's slack.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LossLevel {
    /// Repeats for runs of `loss_run_length` would nearly all be wasted.
    Rare,
    #[default]
    Ordinary,
    /// The client cannot wait for the next tick either, so each live span is sent twice.
    Severe,
}

/// The fields of an [`Upstream`] that seldom change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkState {
    pub loss_level: LossLevel,
    pub tolerates_silence: bool,
    pub accepts_compact_form: bool,
    pub loss_run_length: u8,
    pub replica_list_version: u8,
    pub wait_tolerance_2ms: u8,
}

/// A game's 64-bit checksum, as little-endian words. Clients of earlier releases send only `folded`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Checksum {
    /// The XOR of both halves.
    pub folded: [u8; 4],
    pub high_half: Option<[u8; 4]>,
}

impl Checksum {
    /// Returns whether both may be of the same value. This is not transitive if one lacks its `high_half`.
    pub fn matches(self, other: Self) -> bool {
        self.folded == other.folded && self.high_half.zip(other.high_half).is_none_or(|(left, right)| left == right)
    }
}

impl From<u64> for Checksum {
    fn from(value: u64) -> Self {
        let high_half = (value >> 32) as u32;
        Self { folded: (value as u32 ^ high_half).to_le_bytes(), high_half: Some(high_half.to_le_bytes()) }
    }
}

/// State checksums of confirmed frames: the state after simulating each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChecksumBatch<'a> {
    pub first_frame: u32,
    /// Bit `i` is set if the batch has no checksum for `first_frame + i`.
    pub skipped_mask: u64,
    /// [`Checksum::folded`] for each frame that is not skipped.
    pub checksums: &'a [[u8; 4]],
    /// [`Checksum::high_half`] for each of `checksums`. Trailing zeros may be omitted.
    pub high_halves: Option<&'a [[u8; 4]]>,
    /// The game has simulated the last frame of the match, and has no later checksum than these.
    pub is_final: bool,
}

impl ChecksumBatch<'_> {
    /// The number of frames, from `first_frame`, that one batch can cover.
    pub const MAX_FRAME_COUNT: u32 = u64::BITS;
    /// No older checksum is compared, even after an outage of its game.
    pub const MAX_AGE_FRAMES: u32 = 8192;
    /// An upper limit on the encoded size of the flag and the length of `high_halves`.
    pub const HIGH_HALVES_HEADER_BYTES: usize = 3;

    /// Returns an upper limit on what the batch adds to [`Upstream::MAX_FIXED_BYTES`].
    pub fn count_variable_bytes(self) -> usize {
        let count_bytes = |halves: &[[u8; 4]]| Self::HIGH_HALVES_HEADER_BYTES + size_of_val(halves);
        size_of_val(self.checksums) + self.high_halves.map_or(0, count_bytes)
    }

    /// Iterates over the frames and their checksums.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = (u32, Checksum)> {
        let masks = std::iter::successors(Some(self.skipped_mask), |mask| Some(mask | mask.wrapping_add(1)));
        let offsets = masks.take_while(|mask| *mask != u64::MAX).map(u64::trailing_ones);
        let frames = offsets.map_while(move |offset| self.first_frame.checked_add(offset));
        frames.zip(self.checksums.iter().enumerate().map(move |(index, &folded)| Checksum {
            folded,
            high_half: self.high_halves.map(|halves| halves.get(index).copied().unwrap_or_default()),
        }))
    }
}

/// A client's report of its history, while its stream is interrupted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PrefixReport {
    /// The epoch that the request named, which is unique to one recovery attempt, or 0 without a request.
    pub nonce: u64,
    /// The length that `hash` is of. A server finds a hash by its length only, because old entries are on its disk.
    pub length: u32,
    /// The chain hash of the first `length` entries.
    pub hash: u64,
}

/// A message from a client. Bytes after it are padding: a replica sends an unvalidated address no more bytes than
/// it got from there, so a client that hears nothing pads its datagrams to be answered at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Upstream<'a> {
    /// The client wants this replica to stream entries to it for the next 250 ms, and a player at a reduced rate for
    /// 1.5 s more. A leader does. A follower does for a spectator, with `wants_relay`, or once the room has ended; a
    /// hedged message gets entries as soon as it leads. A replica that does not stream answers with its status.
    pub wants_entries: bool,
    /// The client has caught up and produces inputs on schedule, so the sequencer may wait for a late one.
    pub is_playing: bool,
    /// The client cannot reach the leader, and asks this follower to forward its messages and serve its entries.
    pub wants_relay: bool,
    pub loss_level: LossLevel,
    /// The client sends standby copies instead of hedges in the first [`SILENCE_GRACE_US`](crate::SILENCE_GRACE_US) of a
    /// silence, so a waiting leader may answer that much later.
    pub tolerates_silence: bool,
    /// The client decodes with [`Downstream::decode_any_form`](crate::Downstream::decode_any_form).
    pub accepts_compact_form: bool,
    /// The downlink has recently had a standing queue, so the answer to this hedge must not carry a second stream.
    pub has_narrow_downlink: bool,
    /// The player gives up the seats. Repeated until `Refusal::SeatLeft` arrives.
    pub is_leaving: bool,
    /// The game has been handed the last frame, so no relaunch needs the token any more.
    pub has_finished: bool,
    /// The number of log entries that the client has.
    pub acknowledged_length: u32,
    pub gaps: Option<GapReport<'a>>,
    /// The longest recent run of lost downstream datagrams, at most [`MAX_LOSS_RUN_LENGTH`].
    pub loss_run_length: u8,
    /// Shipped clients send the highest epoch that they have seen. Servers ignore it, and this client sends 0.
    pub epoch: u64,
    /// `ReplicaList::version` of the list that this replica last sent on this connection, or zero.
    pub replica_list_version: u8,
    /// How long after its due time a frame can close without freezing this client, in units of 2 ms.
    pub wait_tolerance_2ms: u8,
    /// The latest `Downstream::path_challenge`, sent at once and until a message without a challenge arrives.
    pub path_response: Option<u32>,
    pub prefix_report: Option<PrefixReport>,
    /// The tag of the [`Receipt`] for the prefix that `prefix_report` reports.
    pub receipt_tag: Option<u32>,
    /// The epoch of that receipt, or 0 without one.
    pub receipt_epoch: u64,
    /// Checksums not yet acknowledged. They are best sent a few frames at a time, and again to a new leader.
    pub checksums: Option<ChecksumBatch<'a>>,
    /// The receiver is to use the [`LinkState`] of an earlier message. Only a steady message is encoded so.
    pub omits_link_state: bool,
    /// This many frames directly before `inputs` repeat the latest input that is confirmed before them.
    pub unchanged_frame_count: u8,
    /// Inputs for unconfirmed frames. A long queue may be split over several messages.
    pub inputs: Option<InputRuns<'a>>,
    /// Encoded [`Action`](crate::Action)s that the client's log does not show yet.
    pub actions: &'a [u8],
    /// The client expects to join from a snapshot, so a replica that knows of any sends no entries yet.
    pub awaits_snapshot: bool,
    /// `actions` holds a [`Transfer`](crate::Transfer) instead, and the other fields have no meaning. A slice of its
    /// own would make each message slower to move.
    pub is_transfer: bool,
}

impl<'a> Upstream<'a> {
    /// An upper limit on the encoded size without `gaps`, `actions` and the bytes of `checksums` and `inputs`.
    pub const MAX_FIXED_BYTES: usize = 75 + Self::RECEIPT_EPOCH_BYTES;
    /// The encoded size of a `receipt_epoch` other than 0.
    pub const RECEIPT_EPOCH_BYTES: usize = 8;

    /// Returns whether this is a copy for the leader's successor, which gets no answer, and entries only after a takeover.
    #[inline]
    pub fn is_standby_copy(&self) -> bool {
        self.inputs.is_some() && !self.wants_entries
    }

    /// Reports `receipt` under a nonce that answers no request.
    pub fn set_unrequested_receipt(&mut self, Receipt { length, hash, tag, epoch }: Receipt) {
        self.prefix_report = Some(PrefixReport { nonce: 0, length, hash });
        (self.receipt_tag, self.receipt_epoch) = (Some(tag), epoch);
    }

    /// Returns the receipt for `prefix_report`.
    pub fn get_receipt(&self) -> Option<Receipt> {
        let (PrefixReport { length, hash, .. }, tag) = self.prefix_report.zip(self.receipt_tag)?;
        Some(Receipt { length, hash, tag, epoch: self.receipt_epoch })
    }

    #[inline]
    pub fn get_link_state(&self) -> LinkState {
        LinkState {
            loss_level: self.loss_level,
            tolerates_silence: self.tolerates_silence,
            accepts_compact_form: self.accepts_compact_form,
            loss_run_length: self.loss_run_length,
            replica_list_version: self.replica_list_version,
            wait_tolerance_2ms: self.wait_tolerance_2ms,
        }
    }

    /// Fills in `state` if the message omits its own.
    #[inline]
    pub fn restore_link_state(&mut self, state: LinkState) {
        if std::mem::take(&mut self.omits_link_state) {
            (self.loss_level, self.loss_run_length) = (state.loss_level, state.loss_run_length);
            self.tolerates_silence = state.tolerates_silence;
            self.accepts_compact_form = state.accepts_compact_form;
            (self.replica_list_version, self.wait_tolerance_2ms) =
                (state.replica_list_version, state.wait_tolerance_2ms);
        }
    }

    /// Moves the first run of `inputs` into `unchanged_frame_count`, unless a later run depends on it. That run must
    /// repeat the latest confirmed input, of `input_bytes`.
    #[inline]
    pub fn omit_first_input(&mut self, input_bytes: usize) {
        if let Some((frame_count, later_runs)) = self.inputs.and_then(|runs| runs.split_first_run(input_bytes)) {
            (self.unchanged_frame_count, self.inputs) = (frame_count, Some(later_runs));
        }
    }

    #[inline]
    pub fn encode(&self, writer: &mut impl Writer) {
        let high_halves = self.checksums.and_then(|batch| batch.high_halves);
        let flags = [
            (self.wants_entries, WANTS_ENTRIES),
            (self.is_playing, IS_PLAYING),
            (self.inputs.is_some(), HAS_INPUTS),
            (self.checksums.is_some(), HAS_CHECKSUMS),
            (self.checksums.is_some_and(|batch| batch.is_final), HAS_FINAL_CHECKSUMS),
            (high_halves.is_some(), HAS_CHECKSUM_HIGH_HALVES),
            (self.epoch != 0, HAS_EPOCH),
            (self.path_response.is_some(), HAS_PATH_RESPONSE),
            (self.wants_relay, WANTS_RELAY),
            (self.loss_level == LossLevel::Severe, WANTS_DUPLICATES),
            (self.loss_level == LossLevel::Rare, HAS_RARE_LOSS),
            (self.tolerates_silence, TOLERATES_SILENCE),
            (self.accepts_compact_form, ACCEPTS_COMPACT_FORM),
            (self.has_narrow_downlink, HAS_NARROW_DOWNLINK),
            (self.is_leaving, IS_LEAVING),
            (self.has_finished, HAS_FINISHED),
            (self.prefix_report.is_some(), HAS_PREFIX_REPORT),
            (self.receipt_tag.is_some(), HAS_RECEIPT),
            (self.receipt_epoch != 0, HAS_RECEIPT_EPOCH),
            (self.gaps.is_some(), HAS_GAPS),
            (!self.actions.is_empty(), HAS_ACTIONS),
            (self.awaits_snapshot, AWAITS_SNAPSHOT),
            (self.is_transfer, IS_TRANSFER),
            (true, u32::from(self.loss_run_length.min(MAX_LOSS_RUN_LENGTH)) << LOSS_RUN_LENGTH_SHIFT),
        ];
        let flags = combine_flags(flags);
        if self.omits_link_state
            && flags & !LINK_STATE_FLAGS == STEADY_FLAGS
            && self.inputs.is_some_and(|runs| steady::encode(self, runs, writer))
        {
            return;
        }
        writer.write_varint(flags);
        writer.write_varint(self.acknowledged_length);
        writer.write_bytes(&[self.replica_list_version, self.wait_tolerance_2ms]);
        if self.epoch != 0 {
            writer.write_varint(self.epoch);
        }
        if let Some(path_response) = self.path_response {
            writer.write_u32(path_response);
        }
        if let Some(prefix_report) = self.prefix_report {
            writer.write_u64(prefix_report.nonce);
            writer.write_varint(prefix_report.length);
            writer.write_u64(prefix_report.hash);
        }
        if let Some(report) = self.gaps {
            report.encode(writer);
        }
        if let Some(batch) = self.checksums {
            writer.write_varint(batch.first_frame);
            writer.write_varint(batch.skipped_mask);
            writer.write_prefixed(batch.checksums.as_flattened());
        }
        if let Some(runs) = self.inputs {
            writer.write_u8(self.unchanged_frame_count);
            // Nearly all entries are frames, so the difference takes one byte.
            writer.write_signed_varint(runs.first_frame.wrapping_sub(self.acknowledged_length).cast_signed().into());
            writer.write_prefixed(runs.bytes);
        }
        if !self.actions.is_empty() {
            writer.write_prefixed(self.actions);
        }
        if let Some(tag) = self.receipt_tag {
            writer.write_u32(tag);
        }
        if self.receipt_epoch != 0 {
            writer.write_u64(self.receipt_epoch);
        }
        if let Some(halves) = high_halves {
            writer.write_prefixed(halves.as_flattened());
        }
    }

    #[inline]
    pub fn decode(message: &'a [u8]) -> Result<Self, DecodeError> {
        Self::decode_steady_form(message).unwrap_or_else(|| Self::decode_full_form(message))
    }

    /// Like [`Self::decode`], but returns `None` unless `message` has the short form of a playing client.
    #[inline(always)]
    pub fn decode_steady_form(message: &'a [u8]) -> Option<Result<Self, DecodeError>> {
        if message.first()? & IS_STEADY as u8 == 0 { None } else { Some(steady::decode(message)) }
    }

    /// Ignores unknown flags, and the bytes after the known fields, where later versions put their optional ones.
    fn decode_full_form(message: &'a [u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(message);
        let flags = reader.read_varint::<u64>()? as u32;
        let has_flag = |flag| flags & flag != 0;
        let acknowledged_length: u32 = reader.read_varint()?;
        let mut message = Self {
            wants_entries: has_flag(WANTS_ENTRIES),
            is_playing: has_flag(IS_PLAYING),
            wants_relay: has_flag(WANTS_RELAY),
            loss_level: match (has_flag(WANTS_DUPLICATES), has_flag(HAS_RARE_LOSS)) {
                (true, _) => LossLevel::Severe,
                (false, true) => LossLevel::Rare,
                (false, false) => LossLevel::Ordinary,
            },
            tolerates_silence: has_flag(TOLERATES_SILENCE),
            accepts_compact_form: has_flag(ACCEPTS_COMPACT_FORM),
            has_narrow_downlink: has_flag(HAS_NARROW_DOWNLINK),
            is_leaving: has_flag(IS_LEAVING),
            has_finished: has_flag(HAS_FINISHED),
            acknowledged_length,
            loss_run_length: (flags >> LOSS_RUN_LENGTH_SHIFT) as u8 & MAX_LOSS_RUN_LENGTH,
            replica_list_version: reader.read_u8()?,
            wait_tolerance_2ms: reader.read_u8()?,
            epoch: reader.read_if(has_flag(HAS_EPOCH), Reader::read_varint)?.unwrap_or(0),
            path_response: reader.read_if(has_flag(HAS_PATH_RESPONSE), Reader::read_u32)?,
            prefix_report: reader.read_if(has_flag(HAS_PREFIX_REPORT), |reader| {
                Ok(PrefixReport { nonce: reader.read_u64()?, length: reader.read_varint()?, hash: reader.read_u64()? })
            })?,
            gaps: reader.read_if(has_flag(HAS_GAPS), GapReport::decode)?,
            checksums: reader.read_if(has_flag(HAS_CHECKSUMS), |reader| {
                Ok(ChecksumBatch {
                    first_frame: reader.read_varint()?,
                    skipped_mask: reader.read_varint()?,
                    checksums: reader.read_prefixed()?.as_chunks().0,
                    high_halves: None,
                    is_final: has_flag(HAS_FINAL_CHECKSUMS),
                })
            })?,
            omits_link_state: false,
            unchanged_frame_count: reader.read_if(has_flag(HAS_INPUTS), Reader::read_u8)?.unwrap_or(0),
            inputs: reader.read_if(has_flag(HAS_INPUTS), |reader| {
                let first_frame = acknowledged_length.wrapping_add(reader.read_signed_varint()? as u32);
                Ok(InputRuns { first_frame, bytes: reader.read_prefixed()? })
            })?,
            actions: reader.read_if(has_flag(HAS_ACTIONS), Reader::read_prefixed)?.unwrap_or_default(),
            receipt_tag: reader.read_if(has_flag(HAS_RECEIPT), Reader::read_u32)?,
            receipt_epoch: reader.read_if(has_flag(HAS_RECEIPT_EPOCH), Reader::read_u64)?.unwrap_or(0),
            awaits_snapshot: has_flag(AWAITS_SNAPSHOT),
            is_transfer: has_flag(IS_TRANSFER),
        };
        if let Some(batch) = message.checksums.as_mut().filter(|_| has_flag(HAS_CHECKSUM_HIGH_HALVES)) {
            batch.high_halves = Some(reader.read_prefixed()?.as_chunks().0);
        }
        Ok(message)
    }
}
