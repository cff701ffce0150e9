# A discarded last frame shortens a spectator's delay

**Found by** a model tester who checked a record of clients' requests against the promises, on real processes.

**How it showed.** One server is down, and no client hears the other two, which commit the match's last frame. 6 s later both are killed. One gets an old disk and recovers with the third, without those frames, as it may.
The other returns, and the match reaches its last frame again. A spectator with a delay of 8 s got that frame 2.5 s after the player, in 6 of 6 rooms. If the discarded frames lacked the last one, it was 8.0 s.
Frames come early only after the real last frame, when the room API has the replay anyway.

**Cause**, by reading; the shortfall matches the discarded frame's age. `Ages::send_report` stores the age of `Milestone::LastFrame` in a note, which a truncation does not clear.
`Ages::start_age` takes it for the age of the new last frame, and the other replicas merge the reports by their maximum.

**Open.** It was found too late to test a fix, and none was tried. A fix could clear the note when the log's last frame is truncated.

**Tests.** `known_issue_last_frame_keeps_its_delay_after_a_recovery_has_discarded_a_last_frame`. Its control is `last_frame_keeps_its_delay_after_a_recovery_has_discarded_earlier_frames`.
