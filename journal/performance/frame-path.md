# The frame path

**Problem.** User space took 13.4 µs for each room-frame over its three replicas ([cost of a room-frame](cost-per-frame.md)).
A program that does only the essential work on dense arrays, with no timers, acknowledgements or faults, takes 1.0 to 1.9 µs with
AEGIS-128L and 2.6 to 4.7 µs with AES-GCM. The goal is 4 µs.

## The budget

For four players and 8-byte inputs. It was written before any change. It assumes that a core runs about 10 instructions a nanosecond
when its data is cached, and that a line from beyond L2 costs 3 to 8 ns when misses overlap, and 15 to 130 ns when they do not.

| Stage | Work for one room-frame | µs | Cache lines |
|---|---|---|---|
| Open | Decrypt and decode four datagrams, store their inputs, acknowledgements and checksums | 1.2 | 22 |
| Sequence | Close the frame, encode its entry, extend the log and the WAL batch | 0.3 | 6 |
| Append | Two messages to the followers | 0.1 | 2 |
| Follower work | Twice: decode, extend the log, the history and the WAL batch, acknowledge after the sync | 0.6 | 12 |
| Commit | Two acknowledgements and the leader's sync, extend the history | 0.35 | 8 |
| Seal | Encode and encrypt four datagrams | 1.0 | 12 |
| Timers | One frame timer, heartbeats, maintenance | 0.15 | 2 |
| Total | | 3.7 | 64 |

## The benchmark

Real servers on this machine vary by 10% between runs when it is idle, and by a factor of two when it is not. Its virtual processors
have no performance counters. `lab/frame-path` therefore records each node's turns among real client sessions on virtual time, and
then replays one node at a time.

| Choice | Alternative | Why |
|---|---|---|
| Replay a recording | Time the nodes inside the simulator | There the clients and the other nodes share the core and its caches, and a profile is mostly theirs. A hash of all output shows that a replay does the recorded work. |
| Each stage of each turn counts with its shortest of three replays | The fastest whole replay | At a load average of 90, whole replays took 9.6 to 12.2 µs, and this sum 6.4. |
| Read 2 KiB of other memory for each datagram | No eviction | The kernel's network path shares the caches. The amount is a guess. |
| Count instructions and misses under valgrind | Time alone | Two runs agreed to 0.01% in instructions and 0.2% in misses. Valgrind ignores prefetches and lacks AVX-512, so it shows the lines that are used, and another cipher back end. |

The benchmark is kinder than a server: it has no system calls between its stages to cool the branch predictors and the instruction
cache, and the event loop's own code is outside it.

Its rows differ from the budget's: *client input* is open, *peer input* is the followers' work and the acknowledgements, *replicate* is
the appends and the work after a sync, and *deliver* is seal.

## What the counts showed

A room-frame took 40,400 instructions and 347 misses of a 1 MiB cache. The earlier estimate of 80 lines counted each line once, but
a room is visited several times in a tick, and the traffic of 2 ms evicts it.

- Every peer message and every sync advanced the whole room, which polled all components. Looking at connections for which there was
  mostly nothing to send took about 37 misses.
- Prefetching took 4,300 instructions. It followed three levels of pointers for each datagram, and loaded the same state for every purpose.
- AES-GCM took 6,500 instructions and 35 misses ([the cipher](cipher.md)).

## The changes

Counted under valgrind, for each room-frame over three replicas. Each row includes those above it, and other work of the same hour.

| Change | Instructions | Misses | Its own gain |
|---|---|---|---|
| Before (`f15d712`) | 40,400 | 347 | |
| Stages with their own queues (`494062c`) | 38,000 | 292 | 2,400 and 55. Its time could not be told from the noise. |
| State inline in the room, and one timer entry for each due time (`c9d60b2`); also AEGIS | 32,900 | 204 | About 3,300 and 50 without the cipher's share. Prefetching fell from 3,700 instructions to 800. |
| The benchmark waits 3 s longer before it measures; `f15d712` then has 39,600 and 317 | | | |
| Checksums inline, fewer copies and searches (`bbc7754`); also batch acknowledgements | 28,500 | 174 | None that the stages show: sequence fell by 60 instructions, and client input rose by 90. |
| No visit for the leader's own sync unless a follower is ahead, and a peer's progress in one line (`1289963`); also deferred frames | 26,600 | 162 | 440 and 10 in replicate, and 4 misses in peer input |

| Decision | Alternative | Why |
|---|---|---|
| A rare event makes all stages due | An exact set for each kind of event | A forgotten stage is a stall that only a rare seed shows. Only the steady events name their stages. |
| A log is *in transition* while it has no leader, or an entry other than a frame that is not stable. Each message then runs all stages. | Flags for the recovery, the end, the result and waiting sessions | One test replaces their four polls, and covers the next such wait. |
| A full send queue holds back the deliver stage | Each room asks the node whether it may send | It removed a host method and a state of the node. Spectators now wait in the same queue. |
| One allocation for each room, with arrays inline for four players | Arrays across all rooms of a node | Every stage reads several components of one room, so those arrays would save no lines, and components could not own their state. Not built. |
| An ordered map from a due time to its rooms | The binary heap | The rooms of a tick phase share an entry. It takes as many instructions, about 310, but one miss instead of four. |

`c9d60b2` and `bbc7754` left the summary of 300 seeds unchanged. The stages could not, since they reorder a turn. To find forgotten
stages, a throwaway build ran every stage in every room after each turn of 300 seeds, and reported when that had an effect. Nearly all
reports were of work whose timer was about to fire, or of paced datagrams that wait for the next frame. Two showed a candidate whose
status changed. The likely cause was a first hello, which can permit a recovery and no longer advanced the log. It does again.

**Wrong guesses.** I expected the stages to remove a quarter of the instructions. They removed 6%: the polls were cheap in instructions and
costly in misses. I also took the benchmark's followers' passes over their connections for steady work, when it was
measuring the 2.5 s after their players had joined.

## Each stage against its budget

At `663e996`, on a machine with a load average of 125. The times are of three pairs of runs, each pair on one core.

| Stage | Instructions | Misses (budget) | µs (budget) | What remains |
|---|---|---|---|---|
| Client input | 10,100 | 55 (22) | 1.10–1.22 (1.2) | The cipher runs twice for each datagram. A connection has no compact hot part. Each message checks its seat in two histories. |
| Peer input | 5,600 | 59 (14) | 0.71–0.85 (0.7) | Four cold visits of about 15 lines: the replica, the timers, the history, and the log's bytes and boundaries |
| Sequence | 2,000 | 6 (6) | 0.28–0.32 (0.3) | |
| Replicate | 1,900 | 5 (8) | 0.14–0.16 (0.35) | |
| Deliver, 2.5 datagrams | 5,900 | 29 (12) | 0.55–0.59 (1.0) | The connections |
| Timers and the rest | 1,100 | 8 (2) | 0.38–0.43 (0.15) | The fixed work of a turn, the timer map, sealing peer datagrams, and maintenance |
| Total | 26,600 | 162 (64) | 3.17, 3.56, 3.39 (3.7) | |
| `f15d712` in the same pairs | 39,600 | 317 | 4.45, 5.17, 4.32 | |

So the benchmark is within its budget of time, at 0.69 to 0.78 of the old cost, and uses 2.5 times its budget of lines. Whole
replays, which include the neighbours' interference, took 4.4 to 10.1 µs against 5.6 to 10.5.

Prefetching only a stage's own fields (`aa96a6f`) then took peer input from 0.66–0.73 of client input's time to 0.58–0.63, which is
about 0.08 µs. Six runs of that commit took 2.9 to 4.2 µs, and three of `f15d712` between them 4.0 to 4.6.

## On real servers

**The goal of 4 µs is missed.** One run of `bench/run` on an idle machine (`63a5a57`) gave 8.0 µs of user time at 400 rooms a server, and
9.7 µs at 250. On the busy machine, at 150 rooms a server, three alternating runs gave 12.5, 15.0 and 17.7 µs for `402d2b3`, and 12.3, 12.3
and 13.4 µs for `aa96a6f`. So the benchmark understates a server by a factor of 2.5, and by more when batches are small. How much of that
is the instruction cache and the branch predictors after system calls is not measured.

The profile of the last of those runs is flat: prefetches wait for 10% of user time, the cipher takes 6%, and no other source file of the project
over 4%. It showed four misses that the benchmark hides, because its clients are punctual and its small maps stay cached:

| Miss | Share of user time |
|---|---|
| The WAL's map of short room ids | 4% |
| The peers' deadlines, when a frame closes by its timer | 2% |
| That frame's inputs | 1.5% |
| The handover time, when a follower answers a player | 2% |

`161e006` loads them with their batch. In three pairs of clusters that ran at the same time, with 100 rooms a server on the busy machine,
user time went from 15.4, 15.6 and 14.4 µs to 15.0, 14.8 and 14.3: 3% where the profile promised 9%.

**What stops it.** A room-frame has about seven cold visits to a room: the inputs, two appends, two acknowledgements, the delivery, and often a
timer. Halving the cost again needs fewer visits, not cheaper ones. Two designs for that were not built: a follower that only writes a steady batch
to the WAL and applies it to its rooms a few times a second, and a leader that leaves an acknowledgement which commits nothing until the room's next frame.
