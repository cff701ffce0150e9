//! What the tests that step three nodes on virtual time share.

mod instant_driver;

pub use instant_driver::{InstantDriver, StepConditions, StepOutput};
