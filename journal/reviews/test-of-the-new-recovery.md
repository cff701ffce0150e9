# An independent test of the recovery with markers

The question: do the [guarantees](../../docs/reference/guarantees.md) hold on real processes after witnesses gave way to the disk marker, commits became final,
and drains stopped exiting on a timeout? The tester wrote none of that code. The answer: no history forked, but two sequences declared a match lost that 96f8036 continues. One of them is fixed.

All figures are from real processes on one heavily loaded machine, so they say nothing about latency.

## The promises

| Promise | Checked by | Result |
|---|---|---|
| One history, exact inputs, no gaps, equal states | Every session's frames against all others, the sent inputs and the replay | Held |
| A frame needs a majority | The inputs in frames that a server sent after its cut | Held |
| No crash erases a received frame, and reads are final | The replay against all sessions, and each API view against the earlier ones | Held, but see find 6 |
| After process restarts any two complete disks resume, without players | Each live room answers 200 while one server stays down | Held, but see find 3 |
| After reboots all three ids resume, two with their logs | The same with all running | Held |
| One damaged disk loses no match | Any 410 or `RoomLost` | **Find 1**, fixed |
| A lost match ends explicitly, has a partial replay and blocks no drain | Scripted | Held, but see find 5 |
| It runs again when the right disks return | Scripted and random | **Find 2** |
| A return 0.5 s before the window's end keeps the seat, and one 1 s after it does not | The times of each session's packets | Find 4 |
| No 404 for a room, one room for a key, complete feed and listing | Every API call | Held unless all three disks lacked the room |
| A drain with capacity exits with 0, and a stop of all servers with 2 | Exit statuses | Held |
| Swapped disks and too few threads stop the start, and lose nothing | Scripted | Held |
| Live matches and games of 96f8036 survive the upgrade | Its clients, through a full stop and later faults | Held. They see a lost match as `RoomEnded` |

## Method

A load program outside the repository played 16 to 40 matches at a time with the real client library: 1 to 16 seats, 1 to 120 Hz, emulated links, absences,
relaunches, spectators, kicks, backfills and commands. It recorded what each session sent and got, and each API call. Each run had 35 to 50 s of random faults on 3 to 6 servers.
A *power loss* was a kill and the deletion of the marker, so unsynced writes survived it. Scripted scenarios with a few rooms narrowed each find.

| Faults | Runs | Seeds | Violations |
|---|---|---|---|
| Kills in any order, also during starts, recoveries and drains; three runs with partitions | 5 | 9101, 9109, 9110, 9112, 9117 | None |
| Kills and power losses, with one old or empty disk at a time; two runs with partitions | 5 | 9102, 9106, 9111, 9118, 9122 | None |
| One server runs on a wrong volume and returns, beside a lagging and a dead one | 2 | 9103, 9119 | None |
| Two or three wrong volumes, then the right ones | 3 | 9104, 9113, 9114 | Rooms that were created on the discarded volumes are lost, or unknown if it was all three |
| SIGTERM for all, and drains just after restarts | 3 | 9105, 9116, 9123 | None |
| Other thread counts; a deploy with empty disks; 40 overlapping faults | 3 | 9115, 9121, 9125 | Find 4 |
| An old disk beside a cut-off server and a failing one | 1 | 9120 | Find 1 |
| The upgrade, then kills and power losses | 2 | 9108, 9124 | Find 6 |

These 24 runs had 2,026 rooms, 11,686 sessions, 5.7 million compared frames, 744 kills, 136 power losses and 83 old or empty disks. They ran on 2db63399 and its next few commits.
Seeds 9117 and 9118 had large frames, and WALs larger than one segment.

Six more runs on d2c59c71 (seeds 9131 to 9136: kills, power losses, stops, old disks, a wrong volume and the upgrade; 421 rooms) showed only finds 6 and 7.
Five on cad780e5 (9120 again, and 9141 to 9144: old disks, a deploy, power losses and kills; 303 rooms) had no violation.

## Finds

1. **One damaged disk could lose a match.** Server 2 starts on an empty or old disk, and catches up. A few seconds later it is cut off while a room is created on 1 and 3.
   Then 1 gets an old or empty disk. All three run and 3 has the whole log, but the room gives 410, and its players fail with `RoomLost`.

   | Earlier start of server 2 | Matches lost | On 96f8036 |
   |---|---|---|
   | None, or a plain restart | 0 of 8 | 0 of 2 |
   | An old copy, whose marker was deleted before or after it | 0 of 7 | |
   | An old copy, about 5 s before the creation | **10 of 12** | 0 of 4 |
   | An empty disk, about 5 s before | **7 of 10** | 0 of 5 |
   | An empty disk, about 15 or 43 s before | 0 of 8 | |

   Placement named a superseded boot of the cut-off server, which it remembers for 8 s. The present disk does not cover that boot, so it counted as a second damaged one.
   Fixed in cad780e5: none of 18 repetitions lost its match afterwards.
2. **The right disks can count as outdated.** After a power loss of all three, servers 1 and 2 start on old copies while 3 is down, and then get their right disks.
   The copies' markers list those disks' last boots, so both are outdated and every live match is lost, although nothing was committed in between. One such server suffices
   if another disk is empty. Deleting the markers and restarting revives the rooms. On 96f8036 a match with connected players goes on.
3. **A long crash loop ends the proof.** After 300 restarts of one server without a majority, its log still says *verified*, but it and one other do not resume. After 40 they do.
   A status lists only 128 boots. The third server ends the pause.
4. **At 1 Hz a seat can expire early.** With a window of 3 s, an absence of 2.15 s that contains two failovers and a pause of 0.7 s expired 11 of 16 seats. None did at 2 or 60 Hz, with one failover,
   or at 19.35 s of a 20 s window. 96f8036 passes that sequence, but loses 11 of 16 with three quick restarts, which the new code passes. Undiagnosed.
   In seed 9123, a return of 0.1 s during a stop of all servers did not count either, also at 1 Hz.
5. **A lost room that nobody has joined gives 503, not 410,** and so does its key, if the server with the last log has restarted too. That lasted for the 24 s that were observed. The servers are ready.
6. **The upgrade changes stored results.** Four results that 96f8036 had served as `agreed` were `unreported` afterwards. That is the new rule for matches without two reporting games, applied to old records.
7. **Once, a server stayed unready for about 32 s after a staggered stop of all four** (seed 9133). An ended room had moved to two replicas in one zone during the stop. It became ready by itself. Not repeated or diagnosed.

## Wrong guesses and harness errors

- The expected weak spot was a server that returns to an earlier disk whose stale marker verifies it. Eleven such returns beside a lagging and a dead server changed no frame.
- Find 1 first looked like any room that a server has missed. That passes. It was then blamed on the verdict *outdated*, because the one run with an empty disk had passed.
  Five repetitions of each variant showed that it is a race, and that an empty disk fails too.
- The first run with fewer threads (9107) restarted a server that rightly refused its live rooms, for ever. It is not counted. The harness now returns to the earlier count.

## Not tested

Real power losses and torn writes, memory snapshots, full disks, containers and the systemd unit, browsers, the rules for secrets, signals other than SIGTERM, and more than six servers.
