# For 2 s after a long pause, no player was a current witness

**Found.** Simulator seed 4001702: a room confirmed nothing although two logs and all players were back.

**Cause.** The room had paused for 22 s, so every `WitnessLease` had expired. It resumed, and 14 ms later one server died and another restarted. A lease needed two contacts a second
apart, because one can come from a deposed leader. The recovery waited for the dead server.

| Option | Verdict |
|---|---|
| The coordinator vouches that it was the leader a moment ago (on paper) | Its clock may have been frozen, which is inside the fault model |
| The client dates the replica's last leaderless message | Built, and the test still failed: a paused follower sends no timing, so the only bound was the handshake |
| **The leader names a datagram that it received before its takeover** | Chosen |

**Fix.** A leader waits 20 s from its takeover before it releases anything, and so does each successor. Once it has committed an entry of its own, three messages with such entries
carry that upstream sequence, and the lease runs from when the client sent it.

**Tests.** The seed, and `players_are_current_witnesses_as_soon_as_a_long_pause_ends`, which failed without the fix.

**Cost.** A few bytes in three datagrams after a pause. A player who was itself offline for 19 s, or gets its frames through a relay, still needs 2 s.
