# A 410 rested on a partial replay or a stale replica

**Found** by testers on real processes (`admin-result-reported-lost`, `admin-scale-in-hides-partial-replay`), and the third row by reading.

| Symptom | Cause |
|---|---|
| A match was lost, ran again on the right disks and got a result. While its three servers were down, `/result` gave 410, and a player's search "lost". | Other servers still had its partial replay. That counted as a loss if every *listed* holder answered, and after a full stop the directory lists only those that run. |
| After a holder's drain or death, `/partial-replay` gave 503 for good. | The same rule waited for every listed holder, and a server that has left stays listed. |
| A result whose servers were down entered the feed's `lost_rooms`. | The audit accepted a stale replica's verdict for a room that the registry listed as ended. |

**Fix.** The directory is a hint, so it no longer decides. A request that meets a verdict or a partial replay asks the registry:

| The registry says | Answer |
|---|---|
| Lost | 410, and the longest partial replay among the holders that answer |
| Live, and a replica has a verdict | The same. The audit enters that verdict within seconds. |
| Closed | 404 |
| Ended, live without a verdict, or nothing | 503 |

A holder with a leader or a result still outweighs all of that. The audit calls an ended room lost only once every server has answered.

A player's search accepts a replica's verdict without the registry, as before, so the players of a lost match still learn of it during an outage. Without a verdict it asks too.

**Rejected:** deleting the partial replay when the room recovers. Its holders can be down then, and return while the result's holders are down.

**Cost.** While the registry has no leader, a lost room gives 503 instead of 410. A 410 takes one more round trip.

**Tests.** The three in `crates/cluster/tests/cluster/pages/loss_evidence.rs`.
