# A budget for ended rooms

**Problem.** A room keeps its replicas for a minute after its end, for players who lack the last frames. They behaved like
live ones: each follower polled its leader once a second, and a death started an election in every room that the dead
server had led. With 15,000 ended rooms on three servers, one death and restart stalled 20 live matches for up to 18 s.

| Option (on paper) | Why not |
|---|---|
| Retire the room at its end | An absent player is owed the last frames. |
| An ended replica never campaigns | A replica that lacks the end cannot win, and would never get it. |
| Stop its timers until a message arrives | Two replicas keep each other awake with their polls, and a restarted one never learns that its end is committed. |
| **Timers and changes of liveness wait in a queue, 1,000 rooms a second** | Chosen. No rule of the log changes, and everything still happens in the end. |

Messages are handled at once, so a replica that needs help gets it. A room leaves the queue's rule while a connected client
lacks frames. After a restart the log may not show that the end is committed, so the archive's result marks the room.

**Measured on real processes**, on a machine with other load, one run: the longest gap in a live match fell from 18.0 s to
90 ms. The same build has the rebuilt archive, elections and directory, so the budget's own share is not known.

## Ends that nobody knew to be committed

**Problem.** In 45 of 20,000 seeds a result was never served. A disk learns of a commit only from a later record, and an idle
leader told its followers after 40 ms. If the replicas restarted in that time, the end looked uncommitted, and the players who
could confirm it had left.

- **The leader announces the end's commit at once**, which leaves one hop and one sync.
- **One log was left**, in over a third of those seeds. Its node waits for a client to show that the room is recent, and none comes. A directory search now
  does that, if the log has an end and no holder has a result. Without the first condition it would revive an old copy of a
  match. Without the second a returning server could contradict a result that is still retained. At first only an API request started
  the search, and in seeds 2321380 and 2324159 the log was gone before any came. The node now searches by itself. A server that
  returned after the retention with an end that never committed then served that end, so [lone logs](../recovery/lone-logs.md) replaced the search.
- **Two logs were left, and the third server was dead.** The room stays paused until it returns.

**A wrong guess: two logs that both have the end need no witnesses.** It fails with one old disk (on paper). Leader A is paused,
and B and C finish the match and serve its result. B returns with an old disk. A wakes, appends an end that cannot commit, and copies
it to B as a learner. C dies. A and B then look like the seeds, and the players have left in both cases, so no timeout tells them apart.

## Clients that never finish

Each datagram extends a player's window, so a faulty client that kept sending and never finished blocked readiness and the last
replica's drain for the hour that an ended room may live. Dropping such a client would break the reconnect promise for a player whose
downlink is down. So the room still serves it, but drains and deploys wait only for 22 s after the end or after a client's latest new
acknowledgement. A slow download extends that for as long as it progresses.

**Measured on real processes**, one run each: a player with a downlink of 60 KB/s is behind in a match of 8 seats, 120 Hz and 128 bytes when it
ends and a deploy with empty disks begins. It got all 3,600 frames. With these waits removed it timed out at frame 1,382.

## Why they still elect leaders

Ended rooms without elections were considered again, on paper. The budget would stay for the timers of restored logs, and a replica that
lacks the end would need a second way to fetch entries. That adds code and removes none.

## Scans

**Problem.** The budget covered the rooms' own timers, but the node still visited every replica: once a second for maintenance, and all at once for each scrape, each stall, each change of
liveness, each search for leaderless rooms, each readiness answer and each 20 ms of a drain. Two passes a second visited every tombstone. At 1,000 short matches a second a thread has 60,000 ended replicas, and after
30 minutes 1.8 million tombstones.

| Option | Verdict |
|---|---|
| Skip ended rooms in each scan | Still one cache miss for each, and drains and readiness need those whose players lack frames |
| Visit an ended room only at its retirement | It would miss a restarted former member, and a prefix that a peer needs |
| **An index of active rooms, and visits of the idle ones at a fixed rate** | Chosen |

A room is *idle* once it is archived, its players have finished and it has no spectator. Scans see only the others. Idle rooms share 1,000 visits a second, at most one a second each, so below 1,000 of them
nothing changes. Each is also due at its retirement. A client or a removal makes it active again. The metrics use its size as of its latest visit. Tombstones are in a heap by expiry, and those with former members in an index.
