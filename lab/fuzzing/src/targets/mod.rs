//! The fuzz targets. Each takes arbitrary bytes and panics if a property does not hold.
//!
//! Mutation cannot forge a tag or a checksum, so most targets add those themselves and thereby reach the parser behind.

mod cluster;
mod files;
mod messages;
mod script;

pub struct Target {
    pub name: &'static str,
    pub run_input: fn(&[u8]),
    /// Returns valid inputs, from which mutation starts.
    pub build_corpus: fn() -> Vec<Vec<u8>>,
    /// How many mutations `cargo test` runs.
    pub quick_run_count: usize,
}

pub const TARGETS: [Target; 9] = [
    Target {
        name: "token",
        run_input: files::fuzz_token,
        build_corpus: files::build_token_corpus,
        quick_run_count: 50_000,
    },
    Target {
        name: "replay",
        run_input: files::fuzz_replay,
        build_corpus: files::build_replay_corpus,
        quick_run_count: 20_000,
    },
    Target {
        name: "checkpoint",
        run_input: files::fuzz_checkpoint,
        build_corpus: files::build_checkpoint_corpus,
        quick_run_count: 20_000,
    },
    Target {
        name: "wal_segment",
        run_input: files::fuzz_wal_segment,
        build_corpus: files::build_wal_segment_corpus,
        quick_run_count: 20_000,
    },
    Target {
        name: "packet",
        run_input: messages::fuzz_packet,
        build_corpus: messages::build_packet_corpus,
        quick_run_count: 50_000,
    },
    Target {
        name: "server_messages",
        run_input: messages::fuzz_server_messages,
        build_corpus: messages::build_server_message_corpus,
        quick_run_count: 3_000,
    },
    Target {
        name: "client_messages",
        run_input: cluster::fuzz_client_messages,
        build_corpus: cluster::build_client_message_corpus,
        quick_run_count: 300,
    },
    Target {
        name: "peer_messages",
        run_input: cluster::fuzz_peer_messages,
        build_corpus: cluster::build_peer_message_corpus,
        quick_run_count: 600,
    },
    Target {
        name: "wal_batches",
        run_input: cluster::fuzz_wal_batches,
        build_corpus: cluster::build_wal_batch_corpus,
        quick_run_count: 600,
    },
];

/// Panics if there is no target of that name.
pub fn find_target(name: &str) -> &'static Target {
    TARGETS.iter().find(|target| target.name == name).unwrap_or_else(|| panic!("there is no fuzz target `{name}`"))
}
