//! Fields that a peer of an earlier release neither sends nor reads.

use serde::{Deserialize, Deserializer};

/// For `#[serde(deserialize_with)]`. Returns the default if the field is absent. Only other such fields may follow it
/// in the whole message, because postcard's encoding has no field boundaries.
pub fn deserialize_trailing_field<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}
