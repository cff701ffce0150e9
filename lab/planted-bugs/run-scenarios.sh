#!/usr/bin/env bash
# Applies each patch to a copy of HEAD, runs the scenario that its header names with each of its commands, and prints a
# Markdown table of the missed gates. Exits with 1 unless each scenario passes without the patch and fails with it.
#
# Usage: run-scenarios.sh [PATCH...]    (default: all patches in scenario-bugs)
# A patch's header has the lines "Scenario: PATH" and "Commands: run simulate", or only one of the two commands.
set -euo pipefail

script_directory=$(dirname "$(realpath "$0")")
if (($# == 0)); then set -- "$script_directory"/scenario-bugs/*.patch; fi
mapfile -t patches < <(realpath "$@")

# shellcheck source=lab/planted-bugs/copy-source.sh
source "$script_directory/copy-source.sh"
cargo build -q -p framelog
cp "$CARGO_TARGET_DIR/debug/framelog" unpatched

declare -A control_statuses
exit_status=0
echo '| Bug | Scenario | Command | Exit status without and with the bug | Missed gates |'
echo '|---|---|---|---|---|'
for patch in "${patches[@]}"; do
    scenario=$(sed -n 's/^Scenario: //p' "$patch")
    read -ra commands < <(sed -n 's/^Commands: //p' "$patch")
    patch -s --fuzz=0 -p1 -i "$patch"
    cargo build -q -p framelog 2> build.log || { cat build.log >&2; exit 2; }
    for command in "${commands[@]}"; do
        key="$command $scenario"
        if [[ ! -v control_statuses[$key] ]]; then
            control_statuses[$key]=0
            ./unpatched "$command" "$scenario" &> "control-$command-$(basename "$scenario").log" || control_statuses[$key]=$?
        fi
        status=0
        output=$("$CARGO_TARGET_DIR/debug/framelog" "$command" "$scenario" 2>&1) || status=$?
        gates=$(sed -nE 's/^Missed gate: (.*); the limit.*/\1/p' <<< "$output" | paste -sd ';' | sed 's/;/, /g')
        statuses="${control_statuses[$key]}, $status"
        echo "| $(basename "$patch" .patch) | $(basename "$scenario" .toml) | $command | $statuses | $gates |"
        [[ $statuses == '0, 1' ]] || exit_status=1
    done
    patch -s -R --fuzz=0 -p1 -i "$patch"
done
exit "$exit_status"
