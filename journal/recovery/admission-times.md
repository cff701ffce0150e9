# An ended match ran again, because the deletion watermark had exceptions

**Found by** model testers on real processes, in three ways, and by a model reviewer in two more. Each gave a second history under one room id.

| Trigger, over 30 minutes after the end | The exception |
|---|---|
| A paused leader wakes and sends its checkpoint | A node that may have deleted the room refused entry 0 of the first ballot only |
| A partitioned voter reaches a node for which entry 0 has no time | A candidate that had not restarted, or had a client, counted that node |
| A crashed server returns beside a restored backup | Any second log, even an outdated one, overrode the third node's watermark |
| A voter has given up its log, and the node with the committed entries has restarted | The same: the better log's answer let the empty voter elect the shorter one |

The models never deleted a tombstone. They now have two more faults: a node discards its log and its tombstone expires, and a node deletes another room's tombstone.
On the old code `expiry_after_a_move`, `expiry_of_undated_voter` and `expiry_beside_checkpoint` violated safety within 2 s. The first and the last then had one more expiry and one more partition, which their `deep_` variants keep.

## The rule

1. A node that may have deleted the room counts in no quorum, not even as the third node of a recovery by all. No other answer, no client and no timer changes that.
2. It accepts entry 0 or a checkpoint only with an *admission time* that exceeds its watermark.
3. It then takes the leader's committed position as its floor.
4. A first voter that the creator had not heard keeps its tombstone for good, so its watermark says nothing about the room.

## How a leader gets an admission time

| Option | Result |
|---|---|
| Only the leader checks the watermark | It can be paused between the check and the send. Forks in the scripted tests of a design study |
| Read the clocks before each campaign, and step down for a voter that refuses (the study's prototype) | An election for each refusal, without a backoff. Learners had to be exempt, or every move would cost an election |
| The same, and each learner remembers its earlier watermark (on paper) | A woken leader gives a learner its log, and a second woken leader, whose configuration names that node, commits with it |
| **Read the node's clock, then commit an entry** | Chosen. It covers voters and learners alike, and needs no election |

The commit shows that a majority still followed this leader after the reading. Until then the node is no part of the leader's quorum, so a woken leader steps down as usual.
The watermark itself is not enough as the time: it rises with every deletion, so a busy node would refuse again and again. The clock is 30 minutes ahead of it.

**Rule 3 was missing at first.** `deep_expiries_after_a_move` found it: a former member that had deleted its tombstone came back as a learner, received entry 0, took itself for a first voter,
and elected the stale log of another former member. The study's prototype had no floor either.

**Joint configurations record the learner's admission time.** Otherwise rule 1 would turn one old backup of a member that joined by a move into a veto against two intact logs.
[Dating every configuration](lone-logs.md) had been rejected because a deposed leader can read the clock late. A time that a commit has confirmed has no such flaw.

**A woken follower stayed a follower for good,** which the simulator's new absences found, on the old code too. It left its leader only on a status with at least its own ballot,
and a leader that has deleted its tombstone has none. A status with a watermark now suffices.

## Rooms of earlier releases

Their entry 0 has a time of 0 for an unheard voter, and that disk may already have deleted the tombstone. New rooms write `u64::MAX`, so the two kinds differ without a new format.
For an old room such a node at first counted like an empty disk: as an answer, never as a vote or a log. That [forked beside a backup](earlier-release-forks-beside-a-backup.md), so rule 1 now applies to it too.

## Costs

- **Two intact logs can be reported as lost.** The third node lacks the room, has deleted a later tombstone, and the other two are not both running or verified. That takes 30 minutes in which the third
  runs without the room. With a backup in place of one log the answers are the same. Starting the third on an empty disk resumes the match.
  It [no longer happens](two-intact-logs-reported-lost.md) if one of the other two reaches the third in that time.
  A node deletes no tombstone while the registry has no leader, which keeps this from following a long outage. No room is created then, so tombstones do not pile up.
- A lone log of an earlier release beside an undated node no longer recovers when a client connects.
- A move to a node that has ever deleted a tombstone takes one more entry and one more commit.
- Undated tombstones stay, at 256 bytes of WAL each. They are those of the rooms that a server joins late, after their creator had started without hearing it. Their retired history files go as before.
- The servers' wire has changed, and a state record has one more flag. Older records read as before.

## Tests

`deletions.rs` in `replication` has a scripted test for each trigger and each cost. `lab/planted-bugs` plants each exception again.
Three tests asserted that a lone log waits for a client. They now assert that it recovers without one, or that the undated node's tombstone vetoes it.
The simulator's seeds no longer exempt a room that waits for a client from their deadlines.

On real processes, two of the three reproductions passed even on the old code once servers ran the registry, because they look for a second result and the API served none.
With a real wait of 30 minutes in place of a clock step, their 15 rooms were `running` again on the old code, and gave 404 on the new.
`absences.rs` in the simulator has 19 seeds of up to 25 hours. Another 80 seeds, of 33 and 63 minutes, passed once.
