# One lost match kept all its servers unready

**Found by** a tester of operations. Three servers were restored from backups during a match, and `/readyz` failed on all for 15 minutes, without a log line.

**Cause.** The history check raises the floor of one replica, which vetoes the other two logs. Those two still found a quorum, so they reported the room as recoverable.

**Fix.** Readiness does not wait for a log that a floor has ruled out. `Recoverability` is unchanged, because deletions depend on it. Every cause of unreadiness
is now in the body of `/readyz`, and in the log every 10 s.

**Test.** `servers_become_ready_beside_a_lost_room`. **Cost.** None.
