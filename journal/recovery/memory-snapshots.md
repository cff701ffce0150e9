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

## A peer that has heard nothing since the snapshot

**Found by** a model reviewer of the exclusions.

**Symptom.** A and C commit entries while B is cut off from both. A is restored to the start of that time, and reaches B but not C. They confirmed other frames to a roommate, although a connected player had a
[receipt](receipts.md) for the first ones. Only recoveries read receipts.

**Fix.** A player whose stream is interrupted sends its receipt unasked, mostly in place of padding. A replica that lacks that prefix keeps it in memory, and tells its leader. No such log leads or gets a vote,
so the room pauses until C returns. A seat gets one guess at a tag from each replica.

| Rejected | Why |
|---|---|
| Ask the players at each failover | It has 300 ms, and a dropped phone must not delay it |
| Also stop for a receipt that ends within the committed entries | The fork has then happened, and one late player could end the roommates' match at any time |

**Tests.** `a_connected_player_keeps_a_restored_voter_from_confirming_other_frames` fails without the receipt. The models `receipts` and `receipts_in_a_recovery` show a receipt to any node at any step, and the room must still settle.

**Cost.** Up to 24 bytes in the datagrams of an interrupted stream.

**What remains.** If no receipt arrives first, A and B see the execution in which A was only paused and C died. The heartbeat's number also stops
proving anything once the restored server has run, cut off from those who knew better, for as long as it lost.
