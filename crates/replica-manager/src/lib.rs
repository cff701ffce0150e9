//! Decides where the replicas and the leadership of a node's rooms go, and when the node may start to serve or exit.
//!
//! [`ReplicaManager`] reads a [`NodeView`] and the cluster, and returns [`Action`]s. It changes no room and sends nothing
//! itself, and no frame passes through it.
//!
//! | Module | Decides |
//! |---|---|
//! | `redundancy` | Which copies of a room count |
//! | `repair` | Which replicas and leaderships leave a failing or draining node, and where they go |
//! | `balance` | Which leaderships move for load or for a preference |
//! | `drain` | What a draining node still holds alone |
//! | `readiness` | Whether the rooms have their copies again after a start |
//! | `leaderless_rooms` | Which replicas without a leader are obsolete or lost |

mod action;
mod balance;
mod drain;
mod leaderless_rooms;
mod manager;
mod message;
mod readiness;
mod redundancy;
mod repair;
mod room_limit;
mod room_summary;
mod view;

pub use action::Action;
pub use drain::DrainError;
pub use leaderless_rooms::{describe_stuck_replica, is_room_lost, must_refuse_clients};
pub use manager::ReplicaManager;
pub use message::RepairMessage;
pub use readiness::{ReadinessBlocker, ReadinessError};
pub use redundancy::PLAYER_SILENCE_TIMEOUT_US;
pub use room_summary::{LengthSamples, RoomSummary};
pub use view::{NodeView, Rooms};
