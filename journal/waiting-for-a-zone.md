# Waiting for a zone

**Problem.** While one of three zones is gone, a room's third replica can only go to a zone that has one already. If that zone
then loses its disks, the room has one log and the match ends, although without the repair it would have survived. Without any
repair, one more death stops the room.

| Matches lost, simulated | `zone-wipe.toml`: an outage of 15 s, then a wipe | `zone-loss-then-death.toml`: a death after 30 s | The same after 22 s | 19 s | 15 s | 5 s |
|---|---|---|---|---|---|---|
| `402d2b3`: double up after 3 s, or 12 s if three servers are silent | 37 of 94 | not repeated | 0 | 0 | 0 | 22 |
| **Double up after 20 s** | 0 | 0 of 102 | 0 | 21 | 21 | 21 |

The other columns change only the second fault's `at_s`. Both shipped scenarios also pass on real processes.

**Cost.** The time in which a further death pauses rooms grows from about 12 s to about 21 s. A paused room resumes if either
server returns within 60 s; the table's servers never do. A wipe of the doubled zone is final, and an outage of over 20 s still
exposes rooms to it. Five voters during an outage would cover both, and were not built.

**Details that mattered.**

- New rooms wait too: they name a server of the missing zone as their third replica.
- The 20 s run from the zone's outage, not from the room's creation. A room created after 19 s would otherwise be unrepaired at
  30 s. The outage is taken from load reports, because gossip needs seconds to list each server of a zone as down.
- A return of under 10 s does not restart the wait. A crash loop on the only server of a zone otherwise restarted it for good.
- A draining zone is not awaited: its servers must exit within their drain timeout.
- The special timeout of 12 s for many silent peers is gone. It existed to avoid doubling up.
