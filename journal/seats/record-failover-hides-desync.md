# A change of the leader turned a detected desync into `agreed`

**Found by** a model tester of the core. One player was offline, another differed for 2 s and left, and then the leader was killed or drained. 24 of 24 results said `agreed`.

**Cause.** A regression of [the fix for wrongly named seats](seats-correct-seat-named-as-differing.md). While a missing report could change the winner, the leader
logged nothing for up to 256 frames, although the difference was certain. A player who has gone does not repeat its checksums to the next leader.

**Fix.** A leave or a kick logs the differences that the seat has reported, and names it if no missing report could make its side win. A difference that is still undecided after 400 ms is logged without a seat.

Logging each difference at once was rejected. The first two reports of a frame always tie, so every game's first `Event::Desync` would name no seat.
Naming both sides of a tie at a leave was rejected too: that accuses a correct seat, which the offline player could still clear.

**Tests.** `a_failover_keeps_the_difference_of_a_seat_that_has_left_or_was_kicked` and `a_failover_keeps_the_difference_of_a_game_that_has_crashed` fail without the fix.
A first version let the seat differ for 300 ms, and also failed with it. Clients report only every 250 ms, so the test now waits for two intervals.

Ties and uncompared reports needed [a handover](failover-loses-open-checksums.md).
