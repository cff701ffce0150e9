//! Keeps each record on three servers, in as many zones as are running.
//!
//! Every holder acts alone. It remembers which other nodes have acknowledged a copy, and *offers* the record to those
//! that should have one and have not. The receiver acknowledges what it has verified, and pulls the rest from the first
//! node that offered it, at a rate that it sets. All holders rank new nodes alike, so they choose the same ones.

mod chunk_buffer;
mod download;
mod fetch_window;
mod holders;
mod message;
mod offer_queue;
mod plan;
mod tracker;
mod upload;

pub(crate) use download::Downloads;
pub(crate) use holders::{Evidence, Holders};
pub use message::Message;
pub(crate) use message::{Body, Offer, RoomMask};
pub(crate) use offer_queue::{OfferQueue, ReceivedOffer};
pub(crate) use tracker::Tracker;
pub(crate) use upload::Uploads;

/// A transfer is abandoned when its receiver has been silent, or has received nothing new, for this long.
const TRANSFER_TIMEOUT_US: u64 = 3_000_000;
/// The transfers that a node sends at a time, and those that it receives. Each holds at most one chunk in memory.
const MAX_TRANSFER_COUNT: usize = 8;
