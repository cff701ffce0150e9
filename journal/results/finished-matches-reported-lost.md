# A stale disk in a sweep reported finished matches as lost

**Found by** a model tester on real processes. A server dies with live rooms. They finish elsewhere, their results expire, and the others lose their tombstones, by time or in a deploy with empty disks.
The server then returns during an upgrade or a rebuild. 5 to 7 of 12 finished matches gave 410 and entered `lost_rooms`.

**Cause.** A sweep adopted every replica without a leader as live, and its loss verdict followed. Without a sweep the registry knows that the ids are closed.

After a deploy with empty disks, the room's own answers are those of a lost match: one log and two empty disks.

| Option | Verdict |
|---|---|
| Drop an adopted room whose other members have watermarks | Misses the deploy with empty disks, which is the ordinary case |
| Drains hand their tombstones over, or a new disk notes that it follows a drain | An earlier release does neither, and disks are also replaced without a drain |
| Drop every adopted room that has one log | An upgrade beside two empty disks would then report no loss |
| **Drop it if that log's server had been absent** | Chosen. A disk that comes after the sweep already adds no room without a leader |

A server was absent if the member table listed it as lost, or in an import if other servers have member files and none lists it as running. Both take about 60 s, which is the shortest retention.
A second report, a leader or an end makes the room an ordinary one.

**The verdict must wait too.** The replica would otherwise store a partial replay within seconds, even before the rebuild, and the sweep restores a partial replay as a lost room.
So a replica from an earlier boot reports no verdict until the registry has called its room live or lost.

**Costs.**

- After a restart of the last log's server, the players' refusal and the partial replay need the registry, and come one search of 3 s later.
- If the other two disks of such a room were really destroyed, it gives 404 and has no partial replay, like a room that has lost all three before a rebuild. The feed has the rebuild's `has_gap`.
- The registry has one more table during a sweep, and three more flags for each member.

**What remains.** Two absent servers that both return with a stale log make an ordinary room. So does one that another absent server's file lists as running.

**Tests.** `a_server_that_returns_in_a_rebuild_reports_no_expired_room_as_lost` was an expected failure. `an_import_drops_a_lost_room_only_if_its_single_log_is_on_a_server_that_another_had_given_up` covers the import's rule.
