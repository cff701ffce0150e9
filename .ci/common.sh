# shellcheck shell=bash
# Functions that the checks share.

# Builds every target of the workspace, as `cargo test --workspace` does. A build of single packages would select other
# features, and replace executables that another check is running.
build_workspace() {
  cargo build --quiet --locked --workspace --all-targets
}

build_earlier_games() {
  run_at_idle_priority lab/build-release 96f8036a minimal_game && run_at_idle_priority lab/build-release 54a09d53 minimal_game
}

# Makes .ci/isolate give each command a disk of its own. The library has a new name for each run, so none is replaced in use.
enable_private_disks() {
  SYNC_DELAY_LIBRARY=$(mktemp "$PWD/target/sync-delay-XXXXXX.so")
  export SYNC_DELAY_LIBRARY
  cc -shared -fPIC -Wall -Wextra -Werror -fanalyzer -o "$SYNC_DELAY_LIBRARY" lab/sync-delay.c
}

# Runs a command under SCHED_IDLE, so that it yields the CPU to every test on real time.
run_at_idle_priority() {
  chrt --idle 0 "$@"
}

# Prints the CPUs that this process may use, one on each line.
list_allowed_cpus() {
  sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status | tr , '\n' |
    while IFS=- read -r first last; do seq "$first" "${last:-$first}"; done
}

# Prints CPU_COUNT of the allowed CPUs from FIRST_INDEX on, as a list for taskset. Takes FIRST_INDEX and CPU_COUNT.
select_cpus() {
  list_allowed_cpus | sed -n "$(($1 + 1)),$(($1 + $2))p" | paste -sd ,
}
