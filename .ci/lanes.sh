# shellcheck shell=bash
# Runs steps in parallel lanes. Each step has a log in target/ci, and its time is printed when it ends.

readonly LOG_DIRECTORY=$PWD/target/ci
# The CPU ranges of .ci/run cover this many CPUs. With fewer, the lanes run one after another, on all CPUs.
readonly PARALLEL_CPU_COUNT=32
declare -A lane_pids=()

rm -rf "$LOG_DIRECTORY"
mkdir -p "$LOG_DIRECTORY"

# Takes NAME and a command. A failure is recorded, and does not stop the lane.
run_step() {
  local name=$1 start_s=$SECONDS result=ok
  shift
  "$@" > "$LOG_DIRECTORY/$name.log" 2>&1 < /dev/null || { result=FAILED; echo "$name" >> "$LOG_DIRECTORY/failed-steps"; }
  printf '%-22s %-6s in %4d s, at %4d s\n' "$name" "$result" $((SECONDS - start_s)) "$SECONDS"
}

# Takes the name of a function, the index of its first CPU and its CPU count.
start_lane() {
  if (($(nproc) < PARALLEL_CPU_COUNT)); then
    "$1"
    return
  fi
  local cpus
  cpus=$(select_cpus "$2" "$3")
  { taskset -cp "$cpus" "$BASHPID" > /dev/null && "$1"; } &
  lane_pids[$1]=$!
}

wait_for_lanes() {
  local lane
  for lane in "$@"; do [[ ! -v lane_pids[$lane] ]] || wait "${lane_pids[$lane]}"; done
}

# Prints the end of each failed step's log, and exits, if any step has failed.
exit_if_failed() {
  [[ -e $LOG_DIRECTORY/failed-steps ]] || return 0
  local name
  while read -r name; do
    echo "== $name failed; $LOG_DIRECTORY/$name.log ends with:"
    tail -n 150 "$LOG_DIRECTORY/$name.log" | cut -c -400
  done < "$LOG_DIRECTORY/failed-steps"
  echo "Failed steps: $(xargs < "$LOG_DIRECTORY/failed-steps")"
  exit 1
}
