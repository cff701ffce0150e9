# Two moves in a row stalled a spectator

**Found by** simulator seed 9001253: 366 ms. A replica moved back to a returning zone, which made that ready, and the next drain replaced the other follower 250 ms later.

**Cause** (from the trace). Followers serve spectators, and both were too new for the spectator's handshakes.

**Fix.** In a room with spectators, a move that is not urgent waits until the newest member is 1 s old. So does the confirmation of a drain, which can take that much longer.

**Test.** `distant_spectators_keep_getting_frames_while_both_followers_drain`: 210 ms before, and 110 ms after. No scripted case that I tried exceeded 300 ms.
