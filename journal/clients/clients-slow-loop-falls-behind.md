# A player with a loop of 1 or 2 Hz fell behind without bound

**Found by** a model tester of the clients, in 4 of 8 cases with large inputs on a clean link. The lag grew by 9 to 54 frames a second.

**Cause.** Each of its messages ended a silence, which restarted the send window at 3,000 bytes or 32 entries.

**Fix.** If the first acknowledgement since a restart ends another silence and covers all that was sent, the next window is twice those bytes. Any loss or new path starts from the initial size, as before.

**Test.** `slow_game_loop_keeps_up_with_large_inputs` fails without the fix. In the tester's script no lag now exceeds 35 frames.

**Cost.** Such a player gets bursts of up to 128 KB.
