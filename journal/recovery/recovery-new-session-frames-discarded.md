# A recovery discarded the frames of a newer session

**Found.** A model tester of recovery had a second device play while the first sessions were offline. Those then vouched for a short log.

**Cause.** With a replica down and no acknowledging roommate, the leader made a new session's claim stable after at most 1 s. And reports of sessions that
the log did not name were dropped.

**First fix, not enough.** A mismatch from any session that the log does not refuse blocks a recovery from two servers, which waits 750 ms for one.
If the newer session was unreachable, the loss remained.

**Why no short release is safe.** Servers A and C release entries to a new session, while server B and the old sessions are unreachable. Later an old disk of A, B
and the old sessions recover. None of the three has seen anything of the release, and they see the same if A and C had simply died. Only time separates the two
executions, so the release must come later than the last moment at which such a recovery may begin. The model `early_release_loses_entries` finds the execution.

**Fix.** The early release is gone. A superseded session that is still connected now gets the entries up to the new claim, and acknowledges it before its
refusal. Otherwise the new session waits for a roommate, the third replica or the release after 20 s.

| Rejected | Why |
|---|---|
| No recovery from two servers | It lost 62 of 91 simulated matches in which two servers die and one returns |
| A witness that was offline does not testify | It cannot tell its outage from the servers', and may be cut off together with B |
| A log entry that names the two live servers, and permits early releases on them | It helps only if the server fails before the app does, and needs a new entry type |

**Tests.** `a_newer_session_keeps_its_confirmed_frames` failed before, and `a_connected_newer_session_objects_although_the_old_sessions_clock_has_stopped` covers
the first fix. Two tests in `stable_prefix.rs` asserted the early release. They now assert the wait, and that the player keeps its seat and plays afterwards.

**Cost.** While one of a room's servers is down and no roommate acknowledges frames, a relaunched app gets no new frame until 20 s after the last
acknowledgement. In a duel, an opponent who withholds acknowledgements can cause that wait. A recovery from two servers takes up to 750 ms longer.
