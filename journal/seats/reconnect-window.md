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

That left a clock jump shortening the window if the room resumed without a recovery, which the next section closes.

## One owner, one value

At `402d2b3` five files decided the window, from six values for each seat, and three more faults were known.

| Fault | Cause | Fix |
|---|---|---|
| A player absent for 21 s was seated, if its server was stopped for 2 s just before | The woken leader dated its queued datagrams by the time of reading, and reported them. A woken follower relayed them. | Every replica dates by the socket's watermark, and relays only recent messages |
| A player still downloading an ended match got `RoomEnded` in a deploy with empty disks | The room owed frames only for the window that ran at the end, whatever it heard later, and readiness did not ask | One predicate serves access, retirement and readiness |
| A browser offline for 19 s lost its seat | Chromium delays a WebSocket by 1 to 5 s once 16 have failed for each that opened | HTTP probes, below |

The first two causes come from reading the code. On virtual time, restoring the leader's old dating seats the late player. The two tests on
real processes pass, but also with the earlier server: with 1 and 30 rooms for the stop, and with outages of 40 to 72 s for the deploy. My
guess for the deploy is that a log of 120 frames is copied to an empty disk before the next server stops, and that only a large log is not.

`presence.rs` now holds one kind of value: the end of a window on two clocks, room time and local time. The log, a datagram, a peer's
report and a note on disk each give one, they merge by their maximum, and a seat expires when both clocks have passed it. Two kinds of
report became one, and the separate deadlines for restored contacts and ended rooms are gone. A clock jump no longer shortens a running
match's window, because room time has not jumped. Room time also runs between frames now, so a 1 Hz room need not wait for its next one.

**Rejected: room time alone.** It would be simpler still, but it stops at the last frame, and a prediction window of 240 frames confirms up
to 8 s of it at once after a pause.

**The backlog.** Expiry waited for a socket backlog for at most 5 s, so that overload kept no room forever. That is a refusal by elapsed
time. The queue is first in, first out, and holds fewer than 32,768 datagrams, so once that many were read since some time, all that
had arrived by then were. This watermark advances under any overload, and the limit is gone. Kernel timestamps would be exact, but AF_XDP has
none, they are on the wall clock, and each datagram would pay for them.

**A restarted replica** cannot open a probe, and a brief return can end before the notice and the new hello. An interrupted player now
adds a hello to each probe of a silent replica, marked as a contact only. It opens no connection and gets no answer, so it does not cause
the second connection and double backlog that kept ordinary hellos 2.5 s apart. It doubles the 30 datagrams a second of such a player.

**Browsers.** Headless Chromium played through TCP proxies that reset every connection for 19 s, on real processes on a busy machine:

| Client, six tries each | Failed WebSockets | From the network's return to the outcome | Seats lost |
|---|---|---|---|
| A WebSocket every 250 ms | 64 to 66 | 0.6 to 6.1 s | 3 |
| A `HEAD` request every 250 ms, and a WebSocket on its answer or every 3 s | 18 to 19 | 0.28 to 0.48 s | 0 |

Slower retries alone would spend the same seconds, and an open connection waits for TCP's own backoff. A network that drops
packets silently, and other browsers, were not measured.

## Contacts that only one replica knew

Seed 4056290 refused a player of a 1 Hz room after 19.1 s. A replica reported a contact only if it outlasted the log's window by the
presence timeout. That is 0.4 s at 60 Hz, inside the promise's margin of 0.5 s, but 2.5 s at 1 Hz. The player had talked to the leader
for 1.2 s after the last frame, and returned to another replica. My first guess, the three restarts in the trace, was wrong.

The rule is now: *once the log's window stops advancing, every replica knows every contact to within 0.4 s.* It stops at the last
frame and at a seat's first absent frame. Stating it exposed a second fault that no seed had found: a hello that reached only a follower,
while the log still showed the player as present, was never reported. Each replica now checks its reports when an absence begins.
A tolerance of 0.4 s at all times was not built: present players of slow rooms would be reported four times a second.

## A burst of frames before the end or a failover

Seed 8011410 at `ab22865` refused a player of a 1 Hz room after 15.8 s. **My first guess was wrong:** that a recovery counted a burst of
uncommitted frames. A leader has at most two of those at 1 Hz, and the refusal was `RoomEnded`, not an expiry. A trace of each frame showed
the cause. The recovery's leader lost power after two of the queued frames, its successor closed 19 more in 0.3 s, and the match ended.
Both running replicas gave the player the 1.5 s that room time had left.

A leader counted room time no faster than local time since its takeover or stall, but only in its own decision to expire a seat. The
end of the match and the next leader both lost that bound. It is now merged into the seat's window, and reported and written to disk like a contact.
At 10 Hz, a burst after a 10 s pause or clock jump, followed by the end or a failover, refused a return after 19 s in all four cases. Now each
accepts one after 19.4 s and refuses one after 21 s. A leader that dies before any of its reports arrives still loses the bound.

My first directed test passed without the fix: it stopped the leader before the burst, and the successor assumed a current schedule and closed no burst.

## What no design can close

Each case is two executions that look the same to every server that can act, and that need different answers.

| Case | One execution | The other | Choice |
|---|---|---|---|
| A return within a pause, whose witnesses lose their disks or stay unreachable | The player reached only replica A, whose reports were lost. B and C resume. | The player never returned, and A fails alike | B and C expire the seat. Waiting for A would never refuse anyone after a death. |
| The servers did not hear that a game had the last frame | The game had it, and its last datagrams were lost | The app died just before, and its relaunch needs the frames | The token may read for the rest of its window |
| A replica of an ended room restarts, or its clock steps | It was down or stopped for 20 s | It was down for an instant, or the clock jumped | That time does not count |

A return that reaches only servers that the room has left was once in this table, because they cannot tell a probe from a replay. That argument was
wrong: an interrupted player also sends hellos, which any server can authenticate and a replica can tell from replays. They are now forwarded.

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
The 194 refused first joins of the [hour of churn](../performance/benchmark.md) did not recur in these runs; the hour was not repeated.

One limit remains. A client whose last datagrams reach only a paused server is dated by the start of that pause plus 0.5 s.
A running client sends to the other replicas after 35 ms, so this needs a client that has stalled too.

## The checker

- Both weak rules are gone, and one packet now separates two silences.
- One rule is new. A packet to a dead server is not *through*, no design can count it, and the record does not name a packet's
  destination. So once a server has been stopped or cut off in a room's lifetime, a return that no server
  answered counts only if it lasted 0.5 s with all servers running. The client's tests cover unanswered returns exactly, for each replica.
- The record dated a packet by the link's schedule, even if a starved load generator sent it seconds later. It now
  records the delay.
- The four violations [on separate machines](../scale/separate-machines.md) were the checker's. With all players away, frames that
  were confirmed during the absence and delivered after a pause looked like 10 s of play without an input.
  `frames_that_were_confirmed_while_all_players_were_away_need_no_input` reproduces them.

## Repeated stalls of all servers

With all servers stopped for 280 ms in every 300, for 6 s, a player could get its seat back after 22.05 s (simulated).

**Wrong guess:** each stall renews the open frame's grace of 75 ms, so one silent player holds the room until the stalls end. With one renewal for each frame, the failing run gave the same two
violations at the same times, and 11 of 40 other phases failed. I discarded that change.

**Cause,** from a trace of the leaders in that run. All three players of the room had dropped. Its next frame had no input, and passed two stalls, so it was over 400 ms overdue. A sequencer takes that for a pause, awaits the
players and moves the schedule. That happened twice, and room time lost 0.75 and 1.2 s. The seats then expired after 20.0 s of frames.

So the window stopped for less than the servers did, by the rule that it stops in a pause. The scenario's checker excuses only scripted pauses. A leader cannot tell players who froze during its stall from players who left in it,
and the other error, refusing a timely return, is the worse one. I left the rule, and the known issue. Two new tests bound it at four phases each: a single player who drops is refused after 22 s, and a whole room after 26 s.
