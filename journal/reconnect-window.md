# The reconnect window

**Problem.** Runs on starved CPUs refused players after 18.1 s and 19.45 s, and the checker had two rules that were weaker
than the promise: a return under 0.5 s, or one that fell into a pause, did not restart the 19.5 s. The window was decided by
the log alone, and the log records only what a leader hears while it closes frames.

## Method

The 100,000 seeds almost never hold two absences of nearly 20 s. So a generator drew scenario files of 10 rooms: an
absence of 15 to 19.3 s, a return of 0.03 to 2 s and a second absence of 18 to 23 s, or chains of suspensions and
relaunches, at 10 to 250 ms RTT. One of ten faults (pauses, power loss, throttling, partitions, a rolling restart) falls
just before a return. All figures are simulated unless marked.

| Product, under the strict checker | Scenarios with a seat violation |
|---|---|
| `2fad00d` | 31 of 400, 6 of them without any fault |
| With contacts shared between replicas | 20 of 400, before the checker knew of stopped servers |
| With everything below | 0 of 3,000 |

## Causes

| Cause | Fix |
|---|---|
| A hello only added 0.8 s, and only on the leader. A slower handshake lost the seat: the 19.45 s refusal | A hello restarts the window |
| A contact with a follower, in a pause or after the end stayed on that replica. Each replica of an ended room ran its own window, from keepalives up to 3 s old, and any one could refuse for good | A replica repeats each contact that the log does not show to the others, every 250 ms |
| A replica forgot a connection 5 s after its welcome or 30 s after its last message, so the first datagram of a return was unreadable | Players' connections stay. There are at most eight per token |
| Probes went to each replica on its own timer, so a brief return could reach only an isolated one | They go to all at once |
| A restarted leader needs a notice and a hello before it can recognize anyone | It adds 0.7 s for a player of whom it has no connection |
| An ended room was retired after 60 s, and after a restart it counted the absence at the end as still running | It stays while a player is within the window, and a replica that replays the end gives the whole window |
| An overloaded thread closes frames on time but reads its client socket late | Expiry waits for the age of the backlog, at most 5 s |
| Too late: a follower that woke from a pause took its queued datagrams for a return | A follower dates them by the start of the backlog, plus 0.5 s |
| Too late: each stall of the leader prolonged a silent player's presence. With servers running 20 ms in 300, returns after 23 s were seated (real processes) | Presence also ends after 250 ms of frames |

The 18.1 s refusal left no record. Three of these causes can produce it: the ended room, the backlog, and the stalled load
generator below.

**Hellos can be replayed,** which is why they had counted for so little. Remembering nonces does not work, because a
client repeats one hello until it is answered. The hello's padding was already signed, so it now holds a sequence that
rises with each repetition. A replay counts at most once on each replica that missed the original. Clients of `2fad00d`
send zero, so only their first hello of a session counts.

**Rejected:** a log entry for each contact. It cannot commit in a pause, which is when it is needed, and servers of
`2fad00d` reject unknown entries. **Rejected:** restarting the window after each pause, which breaks the 21 s limit.

## A return that only memory held

Two of 400,000 new seeds refused a player too early, at `06e1352`. In both, the player had been absent for seconds, returned while the
room was paused, and left again before it resumed. No frame could record that return, so it existed only as a deadline in memory.

| Seed | What erased the deadline | Refused after |
|---|---|---|
| 1226752 | All servers restarted | 18.3 s |
| 1252682 | The only replica that had heard the player had its monotonic clock jump by 4 s | 16.1 s |

| Option | Verdict |
|---|---|
| Every absent player gets the whole window after a recovery | Not built. It breaks the 21 s limit at each power loss. |
| A replica writes the *frame count* of an unlogged contact to its own WAL | Chosen. Frames do not advance in a pause, and no clock is involved. |

A note costs one record, and only while the log shows the player as absent. It follows the replica's state record, where `2fad00d`
stops reading, so the format keeps its version.

The first version (`f4ad511`) had each replica turn its notes into deadlines when it saw a recovery commit. A review broke that: a replica
that promised the recovery and then stalled for 10 s measured the age in its own short log, and the player was seated after 21 s. My test's
limit of 21.8 s had been too loose to notice. Since `3ac43ab` a note travels as a frame count, and the leader measures its age. Counting
frames alone then refused after 19.35 s, because the frames queued in a pause are confirmed at once, so 0.7 s of them are not counted.

What remains: the note is lost with its disk or unreachable with its server, and a clock jump still shortens the window if the room resumes
without a recovery. Why seed 1252682 now passes was not traced.

## Real processes under overload

Three servers, 150 rooms and the load generator shared one core, with a pause of the busiest server every 6 s and absences of
18 to 19.45 s. The generator ran 130 to 730 ms late at p99.

| Build | Seat violations |
|---|---|
| `2fad00d` | One refusal after 19.26 s, and one player who returned and placed no input |
| With the fixes above, two runs | 9 and 14. One was a refusal, and the others that were listed placed no input |
| With the load generator fixed too, two runs | 0 and 0 |

The generator read one datagram from a socket per visit. Starved, it visited each 13 times a second while 60 frames arrived,
so its clients were 20 s behind. They sampled no inputs, and took a paused leader for alive. It now empties the sockets when it is late.
The 194 refused first joins of the [hour of churn](benchmark.md) did not recur in these runs; the hour was not repeated.

One limit remains. A client whose last datagrams reach only a paused server is dated by the start of that pause plus 0.5 s.
A running client sends to the other replicas after 35 ms, so this needs a client that has stalled too.

## The checker

- Both weak rules are gone, and one packet now separates two silences.
- One rule is new. A packet to a dead server is not *through*, no design can count it, and the record does not name a packet's
  destination. So once a server has been stopped or cut off in a room's lifetime, a return that no server
  answered counts only if it lasted 0.5 s with all servers running. The client's tests cover unanswered returns exactly, for each replica.
- The record dated a packet by the link's schedule, even if a starved load generator sent it seconds later. It now
  records the delay.
- The four violations [on separate machines](separate-machines.md) were the checker's. With all players away, frames that
  were confirmed during the absence and delivered after a pause looked like 10 s of play without an input.
  `frames_that_were_confirmed_while_all_players_were_away_need_no_input` reproduces them.
