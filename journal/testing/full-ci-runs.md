# Full CI runs since `5a04d6c7`

Each ran `.ci/run` in a fresh clone on 32 cores.

| Commit | Load at the start | Verdict |
|---|---|---|
| `6b975e37` | Over 100, beside other builds and tests | None. We stopped it after 22 minutes, in which only the build, the C# tests and clippy had finished. |
| `5377e621` | 12, idle otherwise | **Failed** after 1,482 s, in two steps. All tests with limits on real time passed. |
| `d8fc7f4c` | 7, idle otherwise | **Passed** after 1,432 s. |

The two failures of `5377e621` were deterministic, and both were faults of the product:

- `a_failing_disk_ends_the_server_but_not_the_match`: the start copies `identity.toml` through the injected file system, but read the copy's inode
  from the real one, and failed. It now keeps the old file if it cannot inspect the copy, as it does if it cannot write it. We had not run that test binary after the change.
- `matches_go_on_with_twice_the_packets_that_the_links_carry`: [the margin outlives an overload](../netcode/margin-outlives-an-overload.md).

**Wrong guess:** that a run beside eight busy builds would give an early verdict. It gave none, so the first verdict came an hour later than planned.
