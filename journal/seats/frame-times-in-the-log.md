# Frame times in the log

**Problem.** A spectator's delay counts frames, and after a pause the queued frames are confirmed at once. The leader [reported such late frames](spectator-early-after-a-pause.md), each replica
[stored them](spectator-early-after-a-restart.md), followers guessed them, and spectators [proved with receipts](spectator-forges-acknowledgements.md) how far another replica had let them watch.
Each part covered a disagreement between replicas, and one remained: if all restarted before a follower had the report, it released the burst early.

A log entry had been rejected because released clients cannot decode a new one. That was wrong: they skip any entry that starts with the internal tag.

## Options

The first three were rejected on paper.

| Option | Verdict |
|---|---|
| Add the 300 ms that can be uncommitted to every delay | It covers late commits, but not a burst, and makes every delay wrong |
| Entries that stop the log's clock during a burst | A disk that commits in batches of 150 ms makes every batch a burst. The clock would nearly stop, and the delay would grow without limit |
| One entry after the burst, with its size | The burst can commit without it, which is the old bug |
| **Signed shifts of the log's clock, ahead of the frames** | Chosen |

Before it closes a frame, the leader compares its clock with the log's, and logs any difference of over 100 ms. A stall gives a positive shift, and its burst negative ones.
Frames that closed in time and committed late get an entry afterwards, ahead of the next frame. A replica keeps the spans whose shift exceeds all later ones, and a spectator's limit is a function of
the committed log. So replicas cannot disagree, and a checkpoint's replica reads the spans with the rest of its prefix.

That deleted a room message, 16 notes in the WAL, the followers' guesses, the playback state of each connection, and 4 bytes in each datagram to a delayed spectator.

## Cost

Simulated, `mixed-networks`, one run each, together with the [silence entries](dating-contacts.md):

| | Before | After |
|---|---|---|
| Uplink bytes for each player and second | 4,068.5 | 4,070.6 |
| Downlink | 3,295.0 | 3,288.5 |
| Longest stall | 222 ms | 223 ms |
| Failures in 1,500 seeds | 0 | 1 |

The failing seed, 500523, has a stall of 342 ms at 10 Hz while half of the clients are cut off from a server. No annotation was logged within half a second of it.
The instructions that the two checks add to each frame were not measured.

## Limits

- A frame can still be up to 200 ms early, if it was logged 100 ms too early and the newest one 100 ms too late. That was not measured.
- The notes of 96f8036 are not converted. A burst just before the upgrade's full stop is early only if it was longer than the stop.
- A jump of the leader's clock is logged as a stall, and covers an earlier burst that is still withheld. The reports had that too.

## Tests

`burst_keeps_its_delay_if_all_nodes_restart_before_a_follower_has_heard_of_it` was the expected failure, and all other tests of delayed spectators pass unchanged, except two that needed an early burst.
`spectator_that_got_a_burst_early_does_not_stall_at_another_replica` and its `known_issue_` twin without receipts became `spectator_that_moves_before_a_burst_neither_stalls_nor_gets_it_early`, with the same faults and limits.
