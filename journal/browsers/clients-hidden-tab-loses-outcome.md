# A hidden tab's last checksum and outcome came too late

**Found by** a model tester of the clients. A tab ran its loop from a timer at 1 Hz, and reported its last checksum within a second. 17 of 40 results still named it as silent, and 9 lacked its accepted outcome.

**Cause.** `advance` sends before the game performs its requests. A stopped room streams nothing that would cause another send, so both waited for the next `advance`, and the leader waits only 1.5 s.

**Fix.** The last checksum makes a round due. A browser session sends it in a microtask after `pollRequests`, and `UdpSession` when the requests are drained.

In a room with outcomes, `UdpSession` does that only if the game has submitted one. The final checksums can end the match, and a game may submit its outcome after its requests. That case has [a fix of its own](../clients/slow-loop-reports-outcome-late.md).

**Test.** `last_checksum_is_due_as_soon_as_the_game_has_reported_it` fails without the fix. In the tester's script 18 of 20 results now agree, on an overloaded machine. In one the tab reported after 2.9 s, and in one a visible page was silent.

**Cost.** One more datagram at the end of a match, and a microtask for each rendered frame.
