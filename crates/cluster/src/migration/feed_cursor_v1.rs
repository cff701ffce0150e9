//! The first feed cursors of version 1 end after their positions.

use serde::{Deserialize, Deserializer};

/// For `#[serde(deserialize_with)]`. Returns the default if the field is absent. Only other such fields may follow it
/// in the whole cursor, because postcard's encoding has no field boundaries.
pub(crate) fn deserialize_trailing_field<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}
