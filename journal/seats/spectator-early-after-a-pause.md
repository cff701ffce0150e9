# A delayed spectator got frames early after a pause

**Found by** model testers of clients' records, twice by chance, and then with a script. With a delay of 3 s, a spectator got frames 2.3 s after the players at 60 Hz, and 0.2 s after them at 10 Hz.

**Cause.** The delay was a number of frames. After a pause or a stall the queued frames are confirmed at once, so that number passed in less time.
A first reading had dismissed the reports, because the spectator does stay that many frames behind.

| Option | Verdict |
|---|---|
| Each replica delays frames from its own commit | Rejected. One that has lagged or is new would stall its spectators for up to the whole delay |
| The same, unless the spectator already has later frames | Rejected at first, because a spectator could claim that |
| Mark the burst in the log | Needs a new entry, which released servers and clients cannot decode |
| **The leader reports its late commits** | Chosen |

**Fix.** A leader whose commit is 100 ms late reports the frame and its age. Each replica then lets a spectator approach that frame at the tick rate, and reach it a whole delay after its commit. The burst follows, so no stall is added.
The reports are repeated once a second in a room with a delayed spectator. A deposed leader [forgets its last one](results-spectator-early-then-stalls.md), because it commits late what its successor has committed in time.

**Test.** `frames_that_are_confirmed_at_once_after_a_pause_keep_their_delay` fails without the fix. In 72 cases of six faults at 2 to 60 Hz on virtual time, frames were up to 1,986 ms early, and now up to 16 ms.

**Cost.** One message to each follower after a stall, and up to eight a second with a delayed spectator.

**Limit.** A replica keeps eight late frames, [also across a restart](spectator-early-after-a-restart.md).

**Superseded** by [frame times in the log](frame-times-in-the-log.md).
