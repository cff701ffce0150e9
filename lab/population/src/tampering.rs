//! The protocol violations of a faulty client. They edit a message before it is encrypted, so it stays authentic.

use framelog_protocol::{ClientKey, Grant, InputRuns, InputRunsWriter, SeatSet, Token, Upstream};
use framelog_record::ClientEvent;
use framelog_scenario::{InvalidInputVariant, RandomStream};

use crate::observer::ClientLog;

/// The distance of a `far_future_frame` input or an `ack_beyond_confirmed` acknowledgement from the true value.
const FAR_OFFSET: u32 = 100_000;
/// Edited input runs stay within this size, so that the message still fits a datagram.
const MAX_RUNS_BYTES: usize = 1100;

#[derive(Debug)]
pub(crate) struct Tampering {
    input_bytes: usize,
    stream: RandomStream,
    pub is_ack_stuck: bool,
    stuck_length: Option<u32>,
    is_truncating: bool,
    /// Applied to the next message that has inputs.
    pub pending_variant: Option<InvalidInputVariant>,
}

impl Tampering {
    pub fn new(input_bytes: usize, stream: RandomStream) -> Self {
        Self {
            input_bytes,
            stream,
            is_ack_stuck: false,
            stuck_length: None,
            is_truncating: false,
            pending_variant: None,
        }
    }

    /// Appends `original`, edited, to `buffer`.
    pub fn encode_upstream(&mut self, original: Upstream<'_>, buffer: &mut Vec<u8>, log: &mut ClientLog) {
        let mut upstream = original;
        if self.is_ack_stuck && (upstream.inputs.is_some() || self.stuck_length.is_some()) {
            upstream.acknowledged_length = *self.stuck_length.get_or_insert(upstream.acknowledged_length);
        }
        let (mut forged_runs, mut oversize_bytes) = (InputRunsWriter::default(), Vec::new());
        if let Some(runs) = upstream.inputs {
            match self.pending_variant.take() {
                Some(variant @ (InvalidInputVariant::ChangedResend | InvalidInputVariant::FarFutureFrame)) => {
                    let frame =
                        runs.first_frame + FAR_OFFSET * u32::from(variant == InvalidInputVariant::FarFutureFrame);
                    let input: Vec<u8> = (0..self.input_bytes).map(|_| self.stream.draw_u64() as u8).collect();
                    log.record(ClientEvent::InputInjected { frame, bytes: &input });
                    forged_runs.reset(frame);
                    forged_runs.push(Some(&input), MAX_RUNS_BYTES);
                    upstream.inputs = forged_runs.get_runs();
                }
                Some(InvalidInputVariant::Oversize) => {
                    // The excess bytes are no valid run header, so they cannot be read as further inputs.
                    oversize_bytes.extend_from_slice(runs.bytes);
                    oversize_bytes.resize(runs.bytes.len().max(MAX_RUNS_BYTES), 0xff);
                    upstream.inputs = Some(InputRuns { bytes: &oversize_bytes, ..runs });
                    (upstream.checksums, upstream.gaps) = (None, None);
                }
                Some(InvalidInputVariant::Truncated) => self.is_truncating = true,
                Some(InvalidInputVariant::AckBeyondConfirmed) => upstream.acknowledged_length += FAR_OFFSET,
                Some(InvalidInputVariant::OtherSeat | InvalidInputVariant::TokenOfEndedMatch) | None => {}
            }
        }
        upstream.encode(buffer);
    }

    /// Truncation follows the padding, which would otherwise complete a cut input with zeros.
    pub fn choose_message_size(&mut self, byte_count: usize) -> usize {
        match std::mem::take(&mut self.is_truncating) {
            true => self.stream.draw_below(byte_count as u64) as usize,
            false => byte_count,
        }
    }
}

/// Returns `token` edited to name the next seat, which its key does not open.
pub(crate) fn forge_other_seat_token(token: &Token) -> Option<Token> {
    let seat = token.grant.get_seats().iter().next()?;
    let seats = SeatSet::from_seat((seat + 1) % token.settings.seat_count);
    (seats != token.grant.get_seats()).then(|| Token { grant: Grant::Player { seats, generation: 0 }, ..token.clone() })
}

/// Returns `token` with the key of an ended match, or with an arbitrary key if no match has ended yet.
pub(crate) fn forge_ended_match_token(token: &Token, ended_token: Option<&Token>) -> Token {
    Token { client_key: ended_token.map_or(ClientKey([1; 32]), |ended| ended.client_key), ..token.clone() }
}
