# A slow native loop reported its outcome too late

**Found by** the author of [the fix for hidden tabs](../browsers/clients-hidden-tab-loses-outcome.md), by reading.

**Cause.** `UdpSession` sends the last checksum once the requests are drained, unless the game still owes an outcome. A game that submitted it after its requests sent both with its next `advance`. At 1 Hz that can be 2 s after the last frame, and the leader waits 1.5 s.

**Fix.** `UdpSession::submit_outcome` sends them. The C function, and so C#, calls it too.

**Test.** `outcome_after_the_last_requests_is_sent_without_a_further_advance`, on real processes, fails without the fix.

**Cost.** One more datagram. A game that submits no outcome in a room with outcomes still sends its last checksum with the next `advance`: until then an outcome may follow, which that checksum must not overtake.
