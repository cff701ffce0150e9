# Segments for large audiences, and seeks

## Problem

A spectator costs a replica a connection and half a seat's datagrams, so about 1,500 could watch one room. A tournament final has more. A replay could also only play forward.

## What a segment is

| Option | Verdict |
|---|---|
| 120 frames | A replica would need the log index of any frame. Its index is approximate and covers one hour. |
| A fixed number of bytes | Simple in a replay, but an idle room writes 2 bytes a frame, so a kilobyte can take 8 s. |
| The entries of 2 s of wall clock | Differs between replicas, and after a failover. |
| **A fixed range of log indices**, twice the tick rate | Chosen. Committed entries are equal everywhere, and a replica already reads any range for a catch-up. |

Nothing is stored or computed until a request comes, so other rooms cost what they did. A request finds the room like any other, and reads up to 8 KiB at a time from a follower,
through the function that computes what a delayed spectator may see. After the end the replicas go away, while a delay can be an hour. The HTTP layer then cuts the same ranges from the replay, and takes the delay from the times in the log.
It keeps 16 bytes for each segment of the latest 224 such rooms, because otherwise each request would read the replay from its start.

The token is in the path, since a CDN keys on the URL. It is a keyed hash of the room and the delay, so all viewers share it. Any other spelling of a path is refused before a lookup, or it would bypass the cache.

A request for the next segment waits for it, for as long as its missing entries take at the tick rate. With an immediate 404, the servers would get a request for each second and viewers up to a second more delay.

## nginx fetched a segment ten times

The first run of the test passed. With viewers that connected faster, the segments were fetched 10, 8, 6, 4, 2, 1, 1 and 1 times, although `proxy_cache_lock` was on. Four runs of four failed.
The first guess was an expired entry, because the counts looked like one fetch a second. The cause is in nginx: it counts an entry's uses in a field of 10 bits, and a request that finds the count below
`proxy_cache_min_uses` bypasses both the cache and the lock. That is each 1,024th of the waiting requests. With `proxy_cache_min_uses 0`, each segment was fetched once in every run.

## Rollbacks with 10,000 viewers

Measured with `ten_thousand_viewers_behind_nginx_cause_one_fetch_of_each_segment` in `crates/server/tests/segments.rs`, alternately with `FRAMELOG_VIEWER_COUNT` of 1 and 10,000, four times each.
Three servers, four players and the viewers are threads of one process with real sockets, beside one process of nginx 1.22. All share four CPUs of a busy machine, in a build with `opt-level = 2`, with their data in memory.
The match has 900 frames at 60 Hz over loopback, and every input changes on every frame. Each viewer has its own connection, and verifies and plays every segment.

| Viewers | Mean rollback depth, in frames | 99th percentile | Deepest | Fetches |
|---|---|---|---|---|
| 1 | 1.08, 1.20, 1.13, 1.09 | 2, 2, 2, 2 | 3, 3, 3, 4 | 8 of 8 segments once |
| 10,000 | 1.07, 1.04, 1.08, 1.11 | 2, 2, 2, 3 | 5, 4, 3, 4 | 8 of 8 segments once |

The means with the audience are no higher. That is expected, since the servers get the same nine requests in both cases: one for each segment, and one 404 before the match starts.
The deepest rollback is up to two frames more, in 4 of about 3,500 steps. These runs cannot tell that from the audience's use of the same CPUs. The viewers themselves did not keep up on those CPUs: the last ones had the end about 15 s after a single viewer.
nginx used 13 s of CPU for their 80,000 segments and their retries. No real CDN and no real network were measured.

## Seeks

The servers do not run the game, so keyframes can only come from a client.

- **Players' snapshots in the replay file** would make the first seek fast. But servers keep only digests, the file's format would change, and 4 hours of 512 KiB states are 3.6 GB.
- **A saved-state slot for each keyframe** needs no serialization, but games size their slots once, and existing ones give a replay one slot.
- **Keyframes that the session collects while it passes them** reuse the two requests of snapshots. Chosen.

A viewer who joins late simulates from frame 0 for the same reason. The replay session no longer goes through the rollback code: it needs positions in the stream, and had used none of the prediction.

In a match of 36,000 frames, the state and the next ten frames equal linear play at 100 random frames. Each seek simulates fewer than 120 frames beyond those that the session had never passed (`crates/client/tests/sessions/replays.rs`).
