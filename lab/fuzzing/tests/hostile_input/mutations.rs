//! Each fuzz target on its corpus, and on seeded mutations of it.

use framelog_fuzzing::{find_target, mutate_bytes};
use rand::SeedableRng;
use rand::rngs::SmallRng;

fn run_target(name: &str) {
    let target = find_target(name);
    let corpus = (target.build_corpus)();
    assert!(!corpus.is_empty());
    let mut random = SmallRng::seed_from_u64(1);
    let mutations = corpus.iter().cycle().take(target.quick_run_count).map(|input| mutate_bytes(input, &mut random));
    for input in corpus.iter().cloned().chain(mutations) {
        assert!(std::panic::catch_unwind(|| (target.run_input)(&input)).is_ok(), "{name} failed on {input:?}");
    }
}

macro_rules! define_tests {
    ($($name:ident),*) => {
        $(#[test]
        fn $name() {
            run_target(stringify!($name));
        })*
    };
}

define_tests!(
    token,
    replay,
    checkpoint,
    wal_segment,
    packet,
    server_messages,
    client_messages,
    peer_messages,
    wal_batches
);
