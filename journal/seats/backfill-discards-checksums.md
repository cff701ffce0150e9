# A backfill discarded checksums that were not yet compared

**Found by** a model tester of [the handover](failover-loses-open-checksums.md). A player differed, left and was replaced during a roommate's outage of 3 s. A duel said `agreed`, and a room of three also named the
correct seat. If the game crashed instead, the leader's death hid the difference.

**Cause.** A backfill cleared all the seat's reports, and the handover had only those of closed seats.

**Fix.** A backfill keeps the reports unless the seat is named already. The new player's reports count from its own frames on. The handover includes absent and backfilled seats.

**Tests.** `a_backfill_keeps_the_checksums_of_a_seat_that_has_left` and `a_new_leader_compares_the_checksums_of_a_game_that_has_crashed` fail without the fix.

**Cost.** A backfilled seat adds about one message a second to each follower, and up to five while a roommate reports nothing.

A change of the leader directly after a crash needed [more](restart-loses-uncompared-checksums.md).
