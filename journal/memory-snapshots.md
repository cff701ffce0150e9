# A server that is restored from a memory snapshot

**Problem.** Votes are not written to disk, because a restarted process is a new member. A virtual machine that is restored with its memory breaks that rule: it
keeps its boot id and forgets votes and acknowledgements. Nothing noticed this.

| Option | Verdict |
|---|---|
| Per room: an acknowledgement beyond the leader's log, or a follower below what it acknowledged | Misses forgotten votes, and a member that was removed and added again looks the same |
| An echo of a clock value in the future | The hypervisor may move the clock forward, and echoes stop after 50 ms of silence |
| Stop when a client has more entries than the log | Any player could then stop a server, and all its rooms. A client rejects a different history by itself |
| **Number the heartbeats of a boot, and tell each peer the highest number heard from it** | Built. Two varints in each heartbeat |

A node that is told a number above its own handles nothing more, not even the rest of that datagram, and the process exits with an error. Its next start is a new
member with an old disk, which the fault model covers. In `a_node_restored_from_a_memory_snapshot_stops_at_its_first_heartbeat`, an exact earlier copy of a leader
stops within 15 ms of simulated time, and the match goes on. On real processes, a build with a fixed boot id stood in for a restore: the restarted server exited within 62 ms (one run).
No real virtual machine was restored.

**What remains.** A and C commit entries while B is cut off from both. A is restored to the start of that time, and now reaches B but not C. To A and B this is the
execution in which A was only paused and C died, where they must go on. A player with the newer entries ends the match with an explicit error. The number also stops
proving anything once the restored server has run, cut off from those who knew better, for as long as it lost.
