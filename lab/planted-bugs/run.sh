#!/usr/bin/env bash
# Applies each patch to a copy of HEAD and prints a Markdown table of which checks find the bug.
#
# Usage: run.sh [PATCH...]    (default: no patch as the control, then all patches)
# SIMULATOR_SEEDS and RANDOM_SEEDS limit the searches, and THREAD_COUNT the simulator's threads.
set -euo pipefail

script_directory=$(dirname "$(realpath "$0")")
simulator_seed_count=${SIMULATOR_SEEDS:-10000}
random_seed_count=${RANDOM_SEEDS:-30000}

patches=()
for patch in "$@"; do patches+=("$(realpath "$patch")"); done
if ((${#patches[@]} == 0)); then patches=(/dev/null "$script_directory"/*.patch); fi

# shellcheck source=lab/planted-bugs/copy-source.sh
source "$script_directory/copy-source.sh"

run_tests() {
    cargo test -q -p framelog-replication --test replication -- "$@" 2>&1 || true
}

# Reads failing seeds and prints how many seeds the first failure took.
format_seed_count() {
    sort -n | awk -v limit="$1" 'NR == 1 { print $1 + 1 } END { if (NR == 0) print "not in " limit }'
}

count_failed_tests() {
    run_tests "$@" | sed -nE 's/^test result: .* ([0-9]+) failed;.*/\1/p'
}

echo '| Bug | Scripted tests failed | Model configurations failed | Random test seeds | Simulator seeds |'
echo '|---|---|---|---|---|'
for patch in "${patches[@]}"; do
    patch -s --fuzz=0 -p1 -i "$patch"
    cargo build -q -p framelog 2>/dev/null
    scripted=$(count_failed_tests --skip model:: --skip random::)
    model=$(count_failed_tests model::)
    random=$(FRAMELOG_SEEDS=0..$random_seed_count run_tests random:: |
        sed -nE 's/^first failing seed: ([0-9]+)/\1/p' | format_seed_count "$random_seed_count")
    simulator=$({ "$CARGO_TARGET_DIR/debug/framelog" simulate --seeds "0..$simulator_seed_count" --max-failures 1 \
        --threads "${THREAD_COUNT:-8}" 2>&1 || true; } |
        sed -nE 's/^seed ([0-9]+) FAILED.*/\1/p' | format_seed_count "$simulator_seed_count")
    name=$(basename "$patch" .patch)
    echo "| ${name/#null/(none)} | $scripted | $model | $random | $simulator |"
    patch -s -R --fuzz=0 -p1 -i "$patch"
done
