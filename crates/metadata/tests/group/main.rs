//! Whole groups on virtual time.

mod audits;
mod availability;
mod backend;
mod checker;
mod drains;
mod founding;
mod harness;
mod operations;
mod random_faults;
mod readiness;
mod recovery;
mod scale;
mod server;
mod storage;
mod sweeps;
