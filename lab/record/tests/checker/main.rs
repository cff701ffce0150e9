//! Proves the checker on scripted records: a correct one passes, and each planted violation fails it.

mod freezes;
mod measurements;
mod planted_violations;
mod saved_records;
mod scripted_match;
mod stalls;
