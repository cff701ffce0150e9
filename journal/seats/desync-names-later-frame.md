# `Desync` named a later frame until the match ended

**Found by** a tester. A game differed from frame 150, in its outage of 2.5 s, and the first batch of checksums after its return was lost. All games and the room API named frame 183.

**Cause.** The leader logged the difference in the second batch at once. It [lowered the frame only after the last frame](late-report-keeps-later-desync-frame.md), because snapshots contain it.

**Fix.** Two parts, because a game may stop at its first event, and because nobody can wait for a seat that is still offline.

- The leader holds the first entry back while a reporter of that frame lacks the report before it, at its own interval, and others have that one. The existing limit of 400 ms ends the wait, and a client repeats a batch after 250 ms.
- A lower frame is logged at once. The history keeps it beside the frame of the snapshots, so digests still equal those of released games. The leader repeats the entry after the last frame, when those take it.

My first version waited for any earlier frame that others had reported. That delayed each desync between games with different save intervals, and a test failed.

**Cost.** After a lost batch, `Desync` comes up to 400 ms later. A client that joins from a snapshot after the correction has the earlier entry's frame until the last frame.

**Tests.** `the_first_desync_event_has_the_first_frame_although_its_batch_was_lost`. `a_late_report_of_an_earlier_difference_lowers_the_first_frame` asserted the later frame in a running room's events.
It now asserts the first frame there, and the later one in the snapshot's bytes.

## Outages of over 256 frames

The leader compared only its newest 256 frames, and a client kept 288 checksums. So a difference in a longer outage was named by a later frame, or not at all if it healed.

| Option | Verdict |
|---|---|
| A ring for the whole window in every room | Rejected. A room of four would take 78 KB instead of 10, and each replica would store every late seat's reports for 20 s, most of all in an overload |
| Keep frames while the log shows a seat as absent | Rejected. A seat whose downlink is down is late, not absent, and a game reports only after its return |
| **Each replica samples once a second which seats miss frames, and keeps an outage's frames for twice its length** | Chosen. The ring grows only then |

A client keeps its unacknowledged checksums, and sends the old ones in one batch every 50 ms. It keeps the states for a dump for two windows more.

**A wrong first version** also postponed the decision on the old frames. A restart of all servers during the wait then lost an undecided tie, which an existing test showed. Differences are still decided after 256 frames, and a late report can only add to them.

**Cost.** By calculation, a room of four at 60 Hz has a ring of 78 KB on its leader during an outage of 20 s, and about 30 KB of reports on each replica. A returning client sends up to 10 KB/s more for about a second.
A game that retains states uses up to eight times the memory, within the same 32 MiB. With states over 12 KB, that limit can drop the first frame's state, so there is no dump.

**Limits.** Games of earlier releases keep 288 checksums. If all servers restart between a return and its reports, those count only for the newest 256 frames.

**Tests.** `desync_during_an_outage_of_over_256_frames_names_its_first_frame` was the expected failure, and now has failovers, restarts, 120 Hz and a downlink outage. `checksums_of_a_long_outage_clear_a_correct_seat` is new.
Two tests of undecided ties relied on a returning seat's reports being too late, and expected a correct seat among the differing ones. That seat now withholds those reports, and the expectations are unchanged.
