# A player who left before the kick kept its outcome

**Found** by a tester. The manual says that a kicked seat's outcome does not count. A cheater who submitted one and left at once was kicked with 200, and its outcome still counted.

**Cause.** A kick of a closed seat logged nothing.

| Option | Result |
|---|---|
| Log `Kicked` after `Left` | Released games reject that entry, and their sessions would fail. |
| An annotation that deletes the outcome | Outcomes are part of the snapshots whose digests games of all releases must share. |
| A set of seats in the `Supervision` annotation | Chosen. Released games skip it, and checkpoints already carry it. |

**Fix.** The kick of a closed seat with an outcome adds the seat to that set. The tally and the majority that ends a match skip it, and a backfill clears it. The seat's status stays `left` or `expired`.
A kick after the end changes nothing, because a result is final.

**Test.** `a_kick_voids_the_outcome_of_a_player_who_has_left_and_not_that_of_the_next_one` in `crates/node`.
