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

**Still open.** A leader keeps 256 frames of checksums, so a difference in a longer outage is named by a later frame: `known_issue_desync_during_an_outage_of_over_256_frames_names_a_later_frame`.
A fix needs the checksums of a whole reconnect window on all replicas and in the client, and the states of that time for the dumps. It was not built.
