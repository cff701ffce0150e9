# A backfill discarded checksums that were not yet compared

**Found by** a model tester of [the handover](failover-loses-open-checksums.md). A player differed, left and was replaced during a roommate's outage of 3 s. A duel said `agreed`, and a room of three also named the
correct seat. If the game crashed instead, the leader's death hid the difference.

**Cause.** A backfill cleared all the seat's reports, and the handover had only those of closed seats.

**Fix.** A backfill keeps the reports unless the seat is named already. The new player's reports count from its own frames on. The handover includes absent and backfilled seats.

**Tests.** `a_backfill_keeps_the_checksums_of_a_seat_that_has_left` and `a_new_leader_compares_the_checksums_of_a_game_that_has_crashed` fail without the fix.

**Cost.** A backfilled seat adds about one message a second to each follower, and up to five while a roommate reports nothing.

**Open.** A crash is noticed after 250 ms, and handed over within the next second: `known_issue_a_failover_directly_after_a_game_has_crashed_keeps_its_checksums`. Forwarding every batch while
a roommate is offline would close that. It was not built, because it adds about 24 messages a second to most rooms during a regional outage.

The tester's duels with a crash still say `agreed`. A wrong guess was that the leader had transferred the room: a trace showed that it died just before its next handover.
A transfer does lose such reports too. Sending all uncompared ones at its start cured a test with a drain, but seed 34 then failed, so that change was left out. The cause proved to be [an unrelated wait](recovery-waits-for-connected-players.md).
