# An upgrade from c8de75d that kills and wipes one zone at a time loses matches

**Found by** a model tester of operations, on real processes. **Open.**

**Symptom.** Six servers of `c8de75d` ran in three zones. Each zone in turn got SIGKILL, stayed down for 25 s, and started this build on empty disks. The first zone was ready in 0.5 s.
After the second zone's wipe, players failed with `TimedOut` and their replays gave 503, in 2 of 2 runs. No match was lost with SIGTERM, or if all servers had started on this build.

**Cause,** by reading. Rooms put two replicas in one zone after 20 s. The nodes that confirm a server's readiness [check for such rooms](ops-ready-while-rooms-share-a-zone.md)
(`is_awaiting_zone`), and those of `c8de75d` do not. So that release's bug lasts until its last server is upgraded.

**No fix was attempted.** The [upgrade steps](../docs/operations.md#upgrades) now require a drain or a kept disk, which avoids the trigger.

**Test.** None, because it needs the binary of `c8de75d`.
