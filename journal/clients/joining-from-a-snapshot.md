# Joining from a snapshot

## The problem

A session without a checkpoint replayed the match. Ten minutes are 36,000 frames, or 72 s at 2 ms a step. Servers never
simulate, so a state can come only from a player, who may be an opponent.

## Decisions

Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| What attests a state | A committed BLAKE3 digest of the state and of the log's state at that frame | Checksums: optional, 32 bits long and not logged |
| When | Every 2 s | On demand: the joiner is absent then, so in a duel only the opponent could attest. It also adds a commit and a round trip to each join. |
| Whom to trust | The joiner's own token, or at least two tokens that are a majority of the open ones | Any two: one team of a 2v2 could falsify a state |
| Where the bytes are | On the players, until somebody joins | Uploading each one: 32 kB/s for every room, whether or not anybody joins |
| Which replica fetches | The joiner's primary, because players are connected to all three | The leader and a copy to a follower: one more transfer for each spectator, beside the heartbeats |
| Flow control | The receiver requests one burst at a time. One type serves both hops, and a sender keeps no state. | The log's send window, which counts entries |
| Suppliers | One at a time | Chunks from all at once: faster, but a false chunk has no known author |
| Delayed spectators | Retention is a function of the frame and the age, so a server knows what players have | Each player announces its snapshots |

## Measurements

Real processes on a busy machine: four players, 60 ms RTT, a 64 KiB state, a step that waits 2 ms, and a budget of 14 ms. A game
is live when it is within 12 frames of the newest confirmed one, and a player also needs a confirmed input.

| Version | Player, ms | Spectator, ms |
|---|---|---|
| First, at frame 140, one run | 1,112 | 2,321 |
| A joiner's bursts start at 10 chunks, not 2, and reach 52, not 32; a spectator finishes its catch-up. One run. | 879 | 829 |
| Ten minutes in, ten joins each, after absences of 0.3 to 18 s | 778 to 1,136 | 727 to 1,112 |

Only the bursts affect a player, so they gain about 230 ms, and the rest of the spectator's gain is the finished catch-up. The
three roommates had no freeze and no missed input in 38,800 frames. On virtual time, so had a supplier with a 256 kbit/s uplink.

Simulated at 20 ms RTT with the first version, a server's death in the first 240 ms of a join left the player live within 340 ms.
A spectator whose follower died took 1.0 to 1.3 s.

Of 1,400 seeds, 368 had snapshots and none failed. Players restored 406 snapshots and spectators 149.

A room without the feature sends no new field. Its cost on a server, from `framelog-frame-path --rooms-per-server 60 --callgrind`
in the dev profile:

| Version | Instructions per room-frame | L2 misses |
|---|---|---|
| Before snapshots | 30,981 | 90.1 |
| A slice for transfers in each upstream message, which was then copied by a call | 31,320 | 90.3 |
| A flag, and the slice of the actions | 31,180 | 90.9 |

## Wrong guesses

- **The download would be the slow part.** A spectator left its catch-up half a second behind, and its jitter buffer took over
  a second to shed that. A snapshot younger than half a second caused no catch-up at all, with the same result. A catch-up now
  lasts until one `advance` has had every frame.
- **Any room can answer a query.** One replica serves an ended room without a leader. The joiner then had no primary, and the replica
  withheld the entries for good. An ended room now withholds nothing.
- **A budget needs a floor of one frame more than the due ticks.** The first `advance` has many due ticks, and took 7 frames of a
  budget for 5. The floor now follows the smaller of two consecutive tick counts.

## Saving and predicting

Sparse saving in which each client saves whatever frame it has confirmed would leave no common frames to compare checksums or digests
of. So the saved frames are a function of the frame number, and all intervals start anew every 2 s.

A predictor is a request, not a callback. The C interface has no callbacks, and at a request the game's current state is that of the
predicted frame. The session patches the queued frame itself, so the game cannot simulate other bytes than the session compares.

## Planted bugs

Each of these failed at least one test of the client: trusting one attester, ignoring a spectator's delay, skipping the confirmed frames
after a sparse load, and comparing with the default prediction in place of the custom one.
