# A lost match ends explicitly

**Problem.** With two damaged disks a room can only pause. Its players waited for their timeout of 60 s, the API gave 503 for 15 minutes and then 404, each of its servers failed its drain,
and the frames that remained were then discarded. Markers make this case more frequent, because two restored disks no longer count as logs.

The replication layer gives a verdict while every member answers and no recovery is possible. It is not final: the right volume may be mounted a minute later.

## Where the partial replay is

| Option | Verdict |
|---|---|
| End the room with the longest prefix as its result | A wrong answer: a disk that turns up may have another end |
| Serve the prefix from the surviving log | No new format, but a drain would have to block or to discard the only copy |
| An archive record under the room's id, which a result replaces | The archive's copies assume one record for an id, and "has a result" decides deletions, keys and the feed |
| **An archive record under a related id** | Chosen. Copies, drains, scrubbing and retention apply unchanged, and a result cannot collide with it |

The related ids differ in the top two bits of the room's serial, so they have the same directory owners, who list their holders with the room's. The header names the real room. A disk that returns with
a longer prefix gets the next of three ids. A fourth longer prefix, or one whose history files are unreadable, is not archived. It blocked its server's drain until [the audit](../results/registry-feed.md) came.

## Who decides

A verdict alone would call a finished room lost, if its other servers were replaced and the result lives elsewhere. So the decision is the search that leaderless replicas already make every 3 s: it asks all holders, and any
result or leader outweighs the verdict. Only then is the prefix archived, and are the players refused. On real processes that was 5.7 to 6.0 s after two disks were wiped (one run, three rooms).

| Case | Answer |
|---|---|
| A member is silent | 503, as before |
| No replica is left, as after a deploy with empty disks | 410, if every listed holder answers and has only the partial replay |
| A client's contact would still start a recovery | 410 and a partial replay, but clients are sent to the replica and not refused |
| The other members may have deleted their tombstones | The room has most likely ended long ago. No report, and it blocks no drain |

**The first version failed after a deploy.** It answered from a partial replay only if the directory called its list complete. A drain marks its leaderless rooms as unpublished for 10 minutes, so the partial replay gave 503,
although all three servers had it. Two owners' lists now suffice.

## Telling the players

A client of version 0.2 drops a refusal from a leaderless replica with an older epoch, and an unknown refusal code makes it drop the whole datagram. It accepts any refusal of a handshake, and ignores bytes after it.
So the replica forgets its connections, the client repeats its handshake, and the reply is `RoomEnded` with one more byte, which a newer client reads as `RoomLost`. Nothing is negotiated.

**Cost.** Once the players are refused, the right volume brings back the room and its result, but they must join again by themselves. Before, an operator had their 60 s.

**The second version timed out on the first request.** The players were refused after 3.2 s through another node's search, and the holder of the prefix archived it only at its own next one. Now any question starts that search.

**Tests.** `disk_markers.rs` in `cli`, on real processes, and `lost_rooms.rs` in the simulator. A client built from `96f8036` failed with `RoomEnded` 3.2 s after two disks were wiped (real processes, one run).
`known_issue_an_undated_lone_log_recovers_without_a_client` asked for a recovery that [would fork](lone-logs.md). It is replaced by
`a_lone_log_that_needs_a_client_is_reported_and_blocks_neither_readiness_nor_a_drain`. The one stuck room among 1,000 servers has not recurred, so it is only likely that it would now end this way.
