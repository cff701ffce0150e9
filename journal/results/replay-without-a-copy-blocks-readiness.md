# One replay kept all servers unready

**Found by** the simulator, in seed 70014666 of [the last sweep](../reviews/final-checks.md) of 96f8036.

**How it showed.** Four servers were killed and powered off in overlapping faults for 8 s, around the end of a room. One came back from an old disk. From 7 s on, nodes answered every readiness request with
"1 replays lack a copy", and still did when the run ended, 30 s after the last fault.

**Cause.** Neither the old disk nor the overlap mattered. The zones were 233 ms apart, and an offer is retransmitted every 40 ms, so six copies of each were in flight.

1. An offer to a restarted node came from a transfer that had ended. The node reserved the record for it, and waited 3 s for chunks.
2. Meanwhile it answered each other offer with "nothing requested", which ends that transfer at the sender.
3. When the reservation expired, the next offer to arrive was, five times in six, a retransmission of such a transfer. It got the reservation, but its sender had already
   read the first answer. Back to step 2.

The trace had eleven reservations in a row, 3 s apart, and no sender ever read a request. So the wait ends, with a chance of about one in six every 3 s.

**Fix.** A receiver remembers for 3 s which offers it declined because of a reservation, and answers their retransmissions alike.

| Other option | Why not |
|---|---|
| Answer "wait" while a room is reserved | The sender's slots for that node fill with duplicates for as long as another large download takes, and its other records wait |
| The sender cancels a request for a transfer that it has ended | It shortens each round from 3 s to a round trip, but keeps the race |

**Test.** `a_restart_during_distant_offers_delays_a_copy_by_one_transfer_timeout` failed before the fix. With the fix applied to 96f8036, the seed passes.
The first reservation still costs 3 s.
