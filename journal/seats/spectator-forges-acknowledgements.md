# A delayed spectator got a burst of frames early by forging acknowledgements

**Found by** the author of [an earlier fix](results-spectator-early-then-stalls.md), by reading. On virtual time, false acknowledgements after a pause of 3 s shrank a delay of 8 s to 5.1 s.

**Cause.** A replica ignores a late frame for a spectator that is already beyond its limit, so that a disagreement between replicas stalls nobody. It believed the spectator's acknowledgement for that.

| Option | Verdict |
|---|---|
| No exemption | Rejected. A follower that has lagged takes its own commit for a late one, and would stall the spectators that move to it |
| Believe acknowledgements only against the replica's own guesses | Rejected. A burst can precede the leader's report, and one datagram carries all of it |
| Ask for the hash of the acknowledged prefix | Rejected. Inputs often repeat, so it can be guessed |
| **A receipt, as players have** | Chosen |

**Fix.** Only what the connection was sent, or a verified receipt, counts. Delayed spectators now get receipts, and return the newest in each message.

**Tests.** `forged_acknowledgements_release_no_late_frames` fails without the fix, and without the verification. `follower_that_has_lagged_does_not_stall_a_spectator_that_moves_to_it` fails without the receipts.

**Cost.** For delayed spectators only, 4 bytes in each datagram and about 25 in each acknowledgement. A spectator of `c8de75d` has no receipts. If it moves to a follower within 1.3 s of that follower's catch-up, it stalls for the rest of that time.

**Superseded** by [frame times in the log](frame-times-in-the-log.md).
