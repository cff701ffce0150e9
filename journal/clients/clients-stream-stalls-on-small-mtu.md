# A client gave up while two replicas could have served it

**Found.** Simulator seed 10154: a player failed after 23 frames of a running match.

**Cause.** The path from the leader dropped datagrams over 150 bytes. Its short status messages arrived, so the client neither hedged nor asked for a relay. After 12 s of a
growing backlog it ended with `DownlinkTooSlow`. I had expected a fault of recovery, but no server had failed.

**Fix.** A primary is also lost if the client has lacked entries for 1.5 s without getting any, unless the server says that it is throttling. The next replica that answers serves the client. For 30 s the leader's
answers alone do not bring it back, since they prove nothing about large datagrams. A client whose paths to all three replicas are that narrow still fails, with the same error.

**Tests.** The seed, and `player_plays_on_if_the_paths_from_one_or_two_replicas_drop_large_datagrams`. Its first form passed without the fix: if every frame is large, the leader is simply silent.

**Cost.** While such a path lasts, its player stalls for about 1.5 s every 30 s.
