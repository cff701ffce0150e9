# An ended room stayed listed with `state: null` for 10 minutes

**Found by** model testers, who three times saw such rooms for over 70 s after a fault and a drain. Their runs were not kept, so this cause is reproduced, and only inferred to be theirs.

**Cause.** If a replica has no leader while its node drains, or all of a room's holders stop, the directory records the room as stalled, so that it gets no 404. Nothing removed that record when the room recovered.
While the room ran, its leader's evidence hid the record. After the end, a listing of running rooms asks for no ended ones, so the record was the only evidence, and an unknown state passes every filter.

**Fix.** A node searches for its stalled rooms every 5 s, at first for 32 and [now for all](../registry/api-stalled-holder-hides-key.md), and drops the record of one that has a replay.

| Rejected, on paper | Why |
|---|---|
| Drop the record when a holder publishes the end | The drained node and former owners have it too, and get no publication |
| Drop it once the room has a leader | A draining node announces a room only once, and the room may stall again |

**Cost.** Those searches, while rooms are stalled.

**What remains.** A server that was stopped until after the room's expiry brings its record back for 10 minutes. That is also what it must do if the room was lost.
`known_issue_a_server_that_drained_a_room_without_a_leader_does_not_list_it_after_its_expiry` shows it.

| Later options, on paper | Why they were rejected |
|---|---|
| Store the record's remaining lifetime | No clock runs while the server is stopped, and a wall clock may not end in a 404 |
| Drop it once the owners deny the room | After a stop of all servers they deny it only because this record is missing |
| Restore none after a complete drain | A drain without a majority completes without handing its records over, and a key would then make a second room |

**Test.** `a_room_that_had_no_leader_during_a_drain_leaves_the_listing_of_running_rooms_when_it_ends` failed before.
