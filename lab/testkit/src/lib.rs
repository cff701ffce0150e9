//! What the tests that step three nodes on virtual time share: the nodes' driver, a world with one room, and its players.

mod instant_driver;
mod player;
mod world;

pub use instant_driver::{InstantDriver, StepConditions, StepOutput};
pub use player::{Execution, ExtraPath, Link, PRESS_BIT, Player, PressCounts, Stats};
pub use world::{Restart, SETTINGS, World};
