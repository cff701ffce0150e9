//! The floor's datagrams. Each is a nonce of 8 bytes, a sealed body and a tag.
//!
//! | Datagram | Nonce | Body |
//! |---|---|---|
//! | Input | Frame, player index | The input |
//! | Delivery | Last frame, `DELIVERY` or `PAIR_DELIVERY` | The chain hash, and one or two entries |
//! | Append, acknowledgement | Batch number, kind and server index | Room indexes and entries; nothing |

use aegis::aegis128l::Aegis128L;

use crate::relay::{INPUT_BYTES, SEAT_COUNT};

pub const DELIVERY: u32 = u32::MAX;
pub const PAIR_DELIVERY: u32 = u32::MAX - 1;
const NONCE_BYTES: usize = 8;
const TAG_BYTES: usize = 16;

pub type Key = [u8; 16];
pub type Inputs = [[u8; INPUT_BYTES]; SEAT_COUNT];

/// The keys are public. The floor only has to pay for the cipher.
pub fn derive_key(index: u32) -> Key {
    (u128::from(index) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15_d6e8_feb8_6659_fd93).to_le_bytes()
}

fn create_cipher(key: &Key, nonce: [u32; 2]) -> Aegis128L<TAG_BYTES> {
    Aegis128L::new(key, &(u128::from(nonce[0]) | u128::from(nonce[1]) << 32).to_le_bytes())
}

/// Appends a datagram whose body is the concatenation of `parts`.
pub fn seal_datagram(buffer: &mut Vec<u8>, key: &Key, nonce: [u32; 2], parts: &[&[u8]]) {
    buffer.extend_from_slice(nonce.map(u32::to_le_bytes).as_flattened());
    let body_start = buffer.len();
    parts.iter().for_each(|part| buffer.extend_from_slice(part));
    let tag = create_cipher(key, nonce).encrypt_in_place(&mut buffer[body_start..], &[]);
    buffer.extend_from_slice(&tag);
}

pub fn parse_nonce(datagram: &[u8]) -> Option<[u32; 2]> {
    let nonce = u64::from_le_bytes(*datagram.first_chunk()?);
    Some([nonce as u32, (nonce >> 32) as u32])
}

pub fn open_datagram<'a>(datagram: &'a mut [u8], key: &Key) -> Option<&'a [u8]> {
    let cipher = create_cipher(key, parse_nonce(datagram)?);
    let (body, tag) = datagram[NONCE_BYTES..].split_last_chunk_mut()?;
    cipher.decrypt_in_place(body, tag, &[]).ok()?;
    Some(body)
}

/// Appends an entry: a bit for each seat whose input has changed, and those inputs. Returns the bits.
pub fn encode_entry(log: &mut Vec<u8>, old_inputs: &Inputs, inputs: &Inputs) -> u8 {
    let list_changed_seats = || (0..SEAT_COUNT).filter(|&seat| inputs[seat] != old_inputs[seat]);
    let changed_seats = list_changed_seats().map(|seat| 1 << seat).sum();
    log.push(changed_seats);
    list_changed_seats().for_each(|seat| log.extend_from_slice(&inputs[seat]));
    changed_seats
}

/// Applies the first entry of `bytes` to `inputs`, and returns the rest.
pub fn apply_entry<'a>(bytes: &'a [u8], inputs: &mut Inputs) -> Option<&'a [u8]> {
    let (changed_seats, mut rest) = bytes.split_first()?;
    for seat in (0..SEAT_COUNT).filter(|seat| changed_seats >> seat & 1 == 1) {
        (inputs[seat], rest) = rest.split_first_chunk().map(|(input, rest)| (*input, rest))?;
    }
    Some(rest)
}

pub fn extend_hash(hash: u64, inputs: &Inputs) -> u64 {
    let mix_input =
        |hash: u64, input| (hash.rotate_left(29) ^ u64::from_le_bytes(input)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    inputs.iter().copied().fold(hash, mix_input)
}
