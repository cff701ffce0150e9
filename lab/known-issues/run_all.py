"""Runs the scripts of the open bugs as expected failures. Exits with 1 if one of them does not show its bug."""

import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
CHECKOUT = SCRIPT_DIRECTORY.parents[1]
BUG_EXIT_STATUS = 1
MAX_RUN_COUNT = 3
TIMEOUT_S = 420


def check_expected_failure(name: str) -> bool:
    # Each thread has a target directory, because a build replaces the binary that another script may be starting.
    target_directory = CHECKOUT / "target/known-issues" / threading.current_thread().name
    environment = {**os.environ, "CARGO_TARGET_DIR": str(target_directory), "CARGO_BUILD_JOBS": "4"}
    # The PID namespace ends the script's processes with it.
    namespace_command = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
    command = [*namespace_command, "timeout", str(TIMEOUT_S), str(SCRIPT_DIRECTORY / name / "run"), str(CHECKOUT)]
    for _ in range(MAX_RUN_COUNT):
        result = subprocess.run(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        last_line = result.stdout.strip().rpartition("\n")[2]
        print(f"{name}: exit status {result.returncode}: {last_line[:200]}", flush=True)
        if result.returncode == BUG_EXIT_STATUS:
            return True
    print(f"UNEXPECTED: {name} did not show its bug in {MAX_RUN_COUNT} runs:\n{result.stdout[-2000:]}", flush=True)
    return False


def main() -> int:
    names = {path.parent.name for path in SCRIPT_DIRECTORY.glob("*/run") if not path.parent.name.endswith("-lib")}
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) * 3 // 4)) as executor:
        results = list(executor.map(check_expected_failure, sorted(names)))
    print(f"{sum(results)} of {len(results)} scripts showed their bug")
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
