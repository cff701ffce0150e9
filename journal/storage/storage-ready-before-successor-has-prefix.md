# Ready before the successor had the prefix

**Found by** a model tester of the storage code. A deploy by SIGKILL with empty disks destroyed 6 of 6 replays of long matches.

**Cause.** After 3 s a successor votes without the prefix. The restarted node was then no member, so nothing delayed its readiness.

**Fix.** The rule for [removed threads](../operations/ops-ready-before-removed-threads-are-replaced.md) includes the prefix of every voter, and
of an ended room that is not archived yet.

**Test.** `a_replaced_server_is_not_ready_before_its_successor_has_the_prefixes`. The script loses 0 of 6 replays, in one run; its control was not run.

**Cost.** Each step of such a deploy lasts until the prefixes are copied.
