//! The control planes of many nodes on virtual time, over a model of rooms that stands in for the replicated log.

mod answers;
mod archive_copies;
mod creation_latency;
mod creation_overload;
mod denials;
mod handover;
mod harness;
mod idempotency;
mod key_outages;
mod lifecycle;
mod lost_keys;
mod members;
mod membership;
mod operator_actions;
mod pages;
mod placement;
mod random_faults;
mod refusals;
mod registry;
mod reserve;
mod rival_rooms;
mod room_api;
mod scaling;
