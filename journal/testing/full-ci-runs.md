# Full CI runs since `5a04d6c7`

Each ran `.ci/run` in a fresh clone on 32 cores.

| Commit | Load at the start | Verdict |
|---|---|---|
| `6b975e37` | Over 100, beside other builds and tests | None. We stopped it after 22 minutes, in which only the build, the C# tests and clippy had finished. |
| `5377e621` | 12, idle otherwise | **Failed** after 1,482 s, in two steps. All tests with limits on real time passed. |
| `d8fc7f4c` | 7, idle otherwise | **Passed** after 1,432 s. |
| `8eb0d658`, the same code | The project's own CI | **Failed** after 1,518 s: [a stall of 319 ms](../failover/death-during-a-catch-up.md) in the promise case `deaths`. |
| `92b3e9a7` | 50, beside one build at a time and, for ten minutes, a tester's servers | **Failed** after 1,539 s: [the storm's catch-up](../scale/groups-start-late-behind-a-backlog.md), [two tests with an object store](two-object-stores-share-sockets.md), and [late returns](../seats/failovers-add-up-to-a-longer-window.md) in `repeated-cuts`. |
| `1d12d2c4` | 9, beside a run of the tests | None. We stopped it after 8 minutes, because that other run had failed two tests of the rooms: [a relay](../failover/relay-oscillates-behind-a-small-mtu.md) and [a backlog](../scale/groups-start-late-behind-a-backlog.md). |
| `85dad3c5` | 11, beside a run of the simulations | None. We stopped it after 3 minutes, because [two of those had failed](../failover/relay-oscillates-behind-a-small-mtu.md). |
| `24e31ecb` | 34, beside simulations and fault scripts for its first six minutes, and then idle | **Passed** after 1,524 s. |

The two failures of `5377e621` were deterministic, and both were faults of the product:

- `a_failing_disk_ends_the_server_but_not_the_match`: the start copies `identity.toml` through the injected file system, but read the copy's inode
  from the real one, and failed. It now keeps the old file if it cannot inspect the copy, as it does if it cannot write it. We had not run that test binary after the change.
- `matches_go_on_with_twice_the_packets_that_the_links_carry`: [the margin outlives an overload](../netcode/margin-outlives-an-overload.md).

**Wrong guess:** that a run beside eight busy builds would give an early verdict. It gave none, so the first verdict came an hour later than planned.

## Repeats on `d8fc7f4c`

Each ran through `.ci/slow-tests`, on four CPUs of its own. Unlike in CI, the build had no debug information, and up to eight tests or scripts ran on the other CPUs.

| Test | Passed |
|---|---|
| `timed_promise_cases_of_shard_2_pass` | 12 of 12, as three series of four at once |
| `timed_a_room_leaves_a_slow_server_once_and_stays_if_all_are_slow` | 10 of 10 |
| `no_fault_of_one_server_stalls_a_distant_client_for_over_300_ms` | 10 of 10 |
| `ten_minutes_into_a_match_both_are_live_within_1500_ms` | 1 of 1, besides both full runs |
| `a_death_and_a_restart_among_15000_ended_rooms_do_not_stall_live_matches` | **9 of 10**, then 3 of 3 in the search for the cause |

That failure was [in the setup](setup-of-15000-ended-rooms.md). A run beside a loop that wrote and synced 64 MB had not provoked it.

The 16 scripts for lost data that take under three minutes each held once on this build, without their controls.
