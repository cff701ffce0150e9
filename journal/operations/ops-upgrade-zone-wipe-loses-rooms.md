# An upgrade from c8de75d that kills and wipes one zone at a time loses matches

**Found by** a model tester of operations, on real processes.

**Symptom.** Six servers of `c8de75d` ran in three zones. Each zone in turn got SIGKILL, stayed down for 25 s, and started this build on empty disks. The first zone was ready in 0.5 s.
After the second zone's wipe, players failed with `TimedOut` and their replays gave 503, in 2 of 2 runs. No match was lost with SIGTERM, or if all servers had started on this build.

**Cause,** by reading. Rooms put two replicas in one zone after 20 s. The nodes that confirm a server's readiness [check for such rooms](ops-ready-while-rooms-share-a-zone.md)
(`is_awaiting_zone`), and those of `c8de75d` do not. So that release's bug lasts until its last server is upgraded.

**Fix.** A confirmation now has a trailing field that says what it covers. Without it, the starting node lists the sender's live rooms and reads the members of each, with requests that `c8de75d` answers.
It waits at a room that lacks its zone or has a stopped voter, and then goes on from there. Starting over would never end while that release keeps creating rooms in two zones.

Comparing the zones' replica counts in the load reports would be cheaper, but they are sampled at different times, and prove nothing with four zones.

| The tester's script, real processes | Result |
|---|---|
| Before | 21 errors |
| With only the [recovery from one log](../placement/death-after-zone-loss.md) | 9 errors |
| With this fix | None in 2 of 2 runs; the first zone is ready after 0.8 and 1.0 s, not 0.6 s |

**Cost.** A starting node reads at most 8,000 replicas of old servers a second. With 150,000 rooms that is about a minute for the first servers of an upgrade (extrapolated).

**Not covered.** No request of `c8de75d` shows who has a replay, so a server that is replaced under a new id still needs a drain. A room that such a server creates in two zones after the check moves within about 2 s.

On real processes, the first of three such replacements was ready while all 300 replays had two copies. The next two waited for three, and none was lost.
The starting node could ask the directory for each replay's holders, and then each holder. That was not built: it takes about seven requests a replay, and
with a failed server anywhere each starting node would read every result of the region. Nor does `c8de75d` say that a copy cannot be made, so one low disk would block the upgrade.
`known_issue_a_node_finds_the_replays_of_another_that_lack_a_copy` shows the gap.

**Test.** `a_node_finds_the_rooms_of_another_that_lack_its_zone_or_a_copy` has the check. Only the script has a peer of `c8de75d`.

What concerns older servers or clients [no longer exists](../storage/one-version-for-each-wire.md).
