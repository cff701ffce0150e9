# Two timers deleted the last logs of live matches

**Found by** model testers, on real processes.

| Trigger | Effect | Cause |
|---|---|---|
| Six servers lose power, and three return 17 minutes after the others | 3 of 36 matches lost every frame | A replica was given up after all members had answered it for 15 minutes, although its recovery only waited to hear of most servers |
| One of three servers drains, and the other two restart on empty volumes | 8 of 8 lost matches had no partial replay | A drained server discarded a log after 3 s without a leader, just before the search that would have archived it |

**Fix.** Both timers are gone. A log without a leader now goes only on evidence: a search has found the result, the registry has closed the room, the other members' boots have nothing of it,
or the room has been reported as lost for the whole retention, and for at least 15 minutes. The registry's answer made the rule for drained servers unnecessary.

| Option for the log of a lost match | Result |
|---|---|
| Discard it after 15 minutes, once the partial replay is stored | Its last entries may be confirmed without its knowing. Its deleted tombstone would also veto the right disks if they came later |
| Keep it until the registry closes the room | A lost room stays listed until an operator expires it |
| **Keep it for the retention** | Chosen. A restart begins that time again |

**A room that a member may have deleted** used to get no verdict, because it has most likely ended. The timer then removed its logs, and the audit reported it as lost, without a partial replay.
Without the timer it would give 503 for good. Now such a log does not count as a holder in the audit. If the registry still lists the room and every server denies having more, the room is lost, and the log becomes its partial replay.

**The timer had hidden another bug,** which an absence of six hours showed once it was gone. The replica of a closed room was discarded only if it had no connection, and a player's connection never expires.
A server that woke from a pause thus kept such rooms for good. It now suffices that no player has been heard for 60 s.

**Cost.** A lost match keeps its memory and its share of the capacity for the retention, by default an hour instead of 15 minutes.

**Tests.** `no_log_is_discarded_while_half_of_the_servers_return_17_minutes_late` and `a_room_that_a_member_may_have_deleted_is_reported_as_lost_once_no_server_has_more` failed before, on virtual time.
The drained server's case is `drained_logs.rs`, on real processes. The test of the 15 minutes now asserts the retention.
