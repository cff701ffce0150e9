//! An input coded as its difference from the previous one: for each 8 bytes, a mask of those that changed, and then
//! their new values. A stick that moves changes two or three bytes of an input of any size.

use crate::{DecodeError, Reader, Writer};

const GROUP_BYTES: usize = u8::BITS as usize;

/// Returns the size of the difference between two inputs of equal length.
#[inline]
pub(crate) fn get_difference_size(previous: &[u8], input: &[u8]) -> usize {
    input.len().div_ceil(GROUP_BYTES) + previous.iter().zip(input).filter(|(old, new)| old != new).count()
}

pub(crate) fn write_difference(previous: &[u8], input: &[u8], writer: &mut impl Writer) {
    for (previous, group) in previous.chunks(GROUP_BYTES).zip(input.chunks(GROUP_BYTES)) {
        let changed_indices = (0..group.len()).filter(|&index| previous[index] != group[index]);
        writer.write_u8(changed_indices.clone().fold(0, |mask, index| mask | 1 << index));
        changed_indices.for_each(|index| writer.write_u8(group[index]));
    }
}

/// Reads one difference and applies it to `input`, which is partly changed after an error.
pub(crate) fn apply_difference(reader: &mut Reader, input: &mut [u8]) -> Result<(), DecodeError> {
    for group in input.chunks_mut(GROUP_BYTES) {
        let mut mask = reader.read_u8()?;
        while mask != 0 {
            let byte = group.get_mut(mask.trailing_zeros() as usize).ok_or(DecodeError::Invalid("input difference"))?;
            *byte = reader.read_u8()?;
            mask &= mask - 1;
        }
    }
    Ok(())
}
