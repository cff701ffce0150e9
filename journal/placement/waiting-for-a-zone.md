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

**A second attempt at the regression failed.** With a wait of 3 s, the test of a death 15 s after a zone's loss passes, and
the test that is now `a_wipe_of_one_zone_after_a_short_outage_of_another_loses_no_match` loses 6 of 22 matches. No wait passes both, because the two runs are alike until the second
fault. To survive any one death then, a room needs three voters in the two remaining zones, so one zone has two. To survive the wipe of either zone,
neither may have two. A learner does not help: the one voter that is left cannot know that the other two are not running behind a partition.

The wait stays, because its failure is a pause that ends when a server returns, and the other one loses a match and its replay for good. Two changes of
the rules could cover both, and each needs a model first: five voters, or a recovery from one log and two empty disks in which every seat testifies.

**A third attempt.** Readiness now waits for doubled rooms, which might have made the wait needless. It does not: a wipe that is an accident follows no `/readyz`. With a wait of 3 s,
`zone-wipe.toml` lost 34 of 94 matches, and with 20 s none; `zone-loss-then-death.toml` passed with both. Two other ways failed on paper:

| Option | Why not |
|---|---|
| Recover from one log and two empty disks | The doubled zone commits alone, so the third log can lack a frame that a player has. That turns a certain survival into a likely one |
| Stay in a joint configuration of A1 A2 B1 and A1 B1 B2, which survives any one death | After a wipe of zone B, the others cannot rule out that B1 and B2 had completed the move and gone on. Four replicas in two zones also exceed the admission reserve by a third |

With three voters the pause is the price of the safe choice, as the second attempt shows. Only more voters would remove it.

[A fourth attempt](death-after-zone-loss.md) built the first of these, and most rooms no longer wait.
