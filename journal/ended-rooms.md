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
