# Two leaders that deposed each other for ever

**Problem.** Seeds 0 to 100,000 had passed for so many commits that they had become a regression suite. The next 150,000 failed four
times. One was a stuck room, with three healthy servers and a term that rose by 170 a second (seed 156144 at `0f3ede7`). All figures
are simulated.

## The trace

Node 0 leads, is throttled for 65 ms, and returns while 2 and 4 elect a successor. Its log is the longest.

| Time, ms | Event |
|---|---|
| 0 | 2 asks for votes in term 1, and 4 grants its vote |
| 5 | 0 learns of term 1, steps down, and at once asks for votes in term 2 |
| 8 | 2 becomes leader of term 1 and sends its first entry |
| 9 | 4 has not seen that entry, so it has no leader, and votes for 0 |
| 12 | 2 learns of term 2, steps down, and at once asks for votes in term 3. Its unsent first entry makes its log the best. |
| 13 | 0 becomes leader of term 2, too late in the same way |

Pre-vote does not help, because the status that deposes a leader is also an answer to its poll. A failed *campaign* already waited
for a random time, but every campaign here succeeds. The seed's nodes take turns every 4 ms, as a loaded server does, which kept
them in phase. The model check orders messages deterministically between faults, and the scripted tests gave every link the same
delay, with which the first entry always arrives in time.

## The fix

A leader that is deposed by a higher ballot waits for a random time of up to 15 ms before it campaigns, like a failed candidate.

A test now gives each direction of each link a constant delay of 1 to 8 ms, and returns the leader during the election. Of 30,000 schedules:

| | Before | After |
|---|---|---|
| Still duelling after 500 ms | 50 | 0 |
| More than two elections | 19% | 0.6% |
| Highest term after 200 ms | 42 | 4 |
| Until all three replicas agree: p50, p99 | 48, 86 ms | 48, 83 ms |

The test host's "random" value is a constant for each boot, so these runs had a fixed wait of 7 to 9 ms.

So the wait costs nothing even at the median. Not built: a voter that refuses other candidates for 100 ms after a vote. That needs no
luck, but it delays every election whose first candidate fails.

## 15 ms is too short for slow links

A second search used real random values and one-way delays of up to 40 ms. A wait of 15 ms then seldom changes which message arrives
first. The range of every backoff now doubles with each further term since the last committed entry, up to 240 ms. That needs no
new state, and the first failed campaign or deposition waits as before. Each cell covers 30,000 schedules, and gives the longest
time from the heal to a leader that lasts, and the most ballots.

| Faults, one-way delays | Fixed range | Doubling range |
|---|---|---|
| The leader returns during the election, up to 8 ms | 98 ms, 6 | 143 ms, 5 |
| The same, up to 20 ms | 214 ms, 6 | 312 ms, 6 |
| The same, up to 40 ms | 1,234 ms, 26 | 577 ms, 8 |
| A partition during a transfer, up to 20 ms | 415 ms, 14 | 224 ms, 6 |
| Random restarts, pauses, partitions, transfers and epoch changes, up to 40 ms | 2,463 ms, 16 | 788 ms, 8 |

So the worst case on fast links is slower, and p50 and p99 differ by at most 2 ms. Plain failovers, transfers, quorum losses and
recoveries showed no livelock, and take the same time with both versions (1,500 schedules each).

**Not fixed.** With delays of up to 60 ms, 20 of 90,000 schedules still had no lasting leader after 5 s. In the one traced, the round
trip exceeded the vote timeout of 100 ms, so each voter campaigned before the first append of its candidate arrived. Doubling
that timeout too would prolong the wait for a candidate that has died.

## The other three failures were the checker's

- **A minority confirmation (234621).** A follower was paused, then partitioned, and woke inside the partition. Its socket held
  frames that the other two servers had committed before the partition, and it passed one, frame 79, to a spectator. The checker
  had joined the pause and the partition into one isolation. A partition that begins during a pause now starts a new one. Every
  other overlap is still joined. The checker thus no longer sees a lone confirmation of an input sent between the pause and the
  partition, unless it forks the history: a client's record cannot tell it from this relay.
- **A client that gave up (124170, 242450).** Its room was paused for 31 or 37 s. Before the pause ended its downlink went down,
  for 35 or 37 s, in four or three outages with 1 µs between them. It received nothing, and ended with the explicit error after 60
  s, which is right. The checker took each microsecond for a return. It now joins such outages, for this verdict only.

## The next 350,000 seeds

Two failed, at `30b67a6`.

**A second duel, in a recovery (430055).** A room had only its first entry, and two aborted moves had left two learners with a copy. All
servers restarted. No member's disk showed that entry as committed, so none could dismiss the learners, and each learner's log was as
good as any. They poll only the members, so neither heard the other. Each took the three promises 100 ms after it learned of the
other's epoch, and the players' history check, which needs 750 ms, never ended.

| Option | Verdict |
|---|---|
| A node that has promised refuses *equal* logs for 2 s, as it refuses worse ones | Not built. Three members with equal logs are the usual case, and the last one to return would often wait 2 s. |
| A node outside its own configuration waits 2 s when it learns of a higher epoch | Chosen. Members are unaffected. |

The first two versions of the regression test passed without the fix: the members knew the commit, and dismissed the learners.

**A refusal after a return of one microsecond (554461), not changed.** A player's uplink was down for 23 s, except for one hello.
That reached only a server which the room had left meanwhile. It answered with a redirect, and no replica learned of the player.
The checker takes any answered packet for a return, so the seed fails, and it was left so. To count that hello, the server would have
to pass it to the replicas in a new peer message, since only they can tell it from a replay. `docs/reference/guarantees.md` lists the case.

## The next 300,000

One failed, at `4763353` (782313), and nothing was changed. All servers restarted just after a match had ended, and one then died for
good before the recovery. Two restarted servers need the players' testimony, and the only player's app had been relaunched, so its
new session could not testify. That is a pause which the guarantees describe. The simulator's last fault assumes that every room has
recovered, and does not wait for ended ones.

Seeds 900,000 to 1,300,000 found two early refusals, which reconnect-window.md describes. The 450,000 after those, run with
their fix, had one failure (1719293, at `3ac43ab`). Two of a room's disks were destroyed in the 13 ms between its creation and its first commit, which
the seed generator's limit on damaged disks does not cover. The room rightly stayed paused, and nothing was changed.

**Lesson.** A fixed range of seeds stops finding bugs once its bugs are fixed. The last sweep of a release should include new ones.
