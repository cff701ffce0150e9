//! Runs the fuzz target that `FRAMELOG_FUZZ_TARGET` names.

#![no_main]

use std::sync::LazyLock;

use framelog_fuzzing::{Target, find_target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    find_target(&std::env::var("FRAMELOG_FUZZ_TARGET").expect("FRAMELOG_FUZZ_TARGET must name a fuzz target"))
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| (TARGET.run_input)(input));
