# Runs on separate machines

All figures are from real processes on virtual machines whose network is a user-space tunnel. `docs/internals/scale.md` has the
final runs. This entry has the way there.

## Finding the ceiling

The plan was to approach the roofline's 300 rooms on a 2-core VM. The tunnel's processes took about twice the server's CPU time.

| Server VM | Rooms a server | Machine busy | Server process | Probe p50 / p99 | Longest stall at a fault |
|---|---|---|---|---|---|
| 2 cores, 6 servers | 163 | 89% | 0.44 cores | 358 / 795 ms | no faults |
| 2 cores, 6 servers | 100 | 85% | 0.36 | 61 / 104 ms | no faults |
| 1 core, 6 servers | 25 | 88% | 0.14 | 120 / 404 ms | 220 ms |
| 1 core, 30 servers | 7 | 90% | 0.14 | 44 / 89 ms | 136 ms |
| 4 cores, 6 servers | 160 | 52% | 0.57 | 40 / 97 ms | 111 ms |
| 4 cores, 30 servers | 140 | 63% | 0.52 | 58 / 210 ms | 3,578 ms: gate missed |
| 4 cores, 30 servers | 100 | 61% | 0.43 | 46 / 80 ms | 196 ms |

None of them had a safety violation. In the run that missed its gate, every stall over 220 ms was on one of the 21 load
generator machines, and the same machine was unremarkable at the lower load. So the 300-server run used 100 rooms a
server. It met the same symptom on 2 of 212 machines and missed the gate too. `stalls-at-scale.md` has the diagnosis and the later runs.

A ceiling found on 6 servers was too optimistic for 30, and that of 30 for 300: the gate takes the worst machine.

## Timing faults that someone else injects

A power loss through the hypervisor has no precise time. A small process beside each server sent a datagram every 10 ms
to a collector. It dies, pauses and is cut off together with the server, so the collector's gaps are the timeline.
Faults that leave that path open (a cut between two zones, loss, a slow disk) are not in it: safety is checked during
them, but no stall is attributed to them. The large runs used signals at times fixed in advance, which landed within 10 ms.

## Thirty minutes of random faults found a data loss

Six servers in three zones, 350 rooms, at `012de3c`. The timeline had 74 faults: power loss of one server, one zone or all
servers (9 times), with intact, old or empty disks, and pauses and partitions. No two clients ever disagreed on a frame.
But 98 of 3,860 matches were lost, and 11 of the 17 zone faults stalled rooms for over a second.

A replica that is absent for 3 s is replaced. With its whole zone down, the replacement goes to a zone that already has
one, and nothing ever moved it back. The next loss of that zone, 80 s later, took two of three replicas, and with an old and an empty disk it
took the room. The simulator had missed this because its scripted tests gave each server its own zone.

| Option | Verdict |
|---|---|
| Never replace into a used zone | Not built: during a long zone outage, every room would be one failure from a pause |
| Wait longer when many servers are silent | Already there for three or more servers; it only narrows the window |
| The leader checks each room once a second and moves a replica to a missing zone | Chosen |

Simulated, with three zone losses in a row: all 8 rooms were lost before the change, and none after, with stalls of at most 69 ms.

The run also had a fault of its own. Old disks were restored with `cp` and no `sync`, so the next power loss left an empty
identity file, and three servers rightly refused to start, one of them for four minutes. The run also reported four seat violations,
all in one room: none of its last 784 frames held an input of the returning players. All four had been away for 18 s,
and half the servers were down when they returned. Probably the match reached its last frame during the absence, and the
checker, which dates a frame by its first receipt, took the late delivery for play. That is not proven: three simulated
runs of a similar sequence, with matches that outlast it, had no violation.

## The repeat

At `8a55eda`, with the fix, the same scenario ran for 21 minutes, not 30, on servers of 4 cores in place of 2 and with
more zone faults in the draw. No match was lost, no seat violation recurred, and the 17 zone faults stalled at most 143 ms.

It found one more defect, which `563fe69` addresses: a creation request that was repeated under the same idempotency key made a second room. By its index, the room was requested
at about the time that one zone was cut off. The two room ids share their directory shard. The cause of that instance was not established.

## The full 30 minutes

At `caafc45`, after the fixes to creation, recovery and seats: 106 faults, 45 of them power losses, no violation in 529 million frame
receipts, and a longest failover stall of 211 ms. It was harder than
the earlier runs: 621 rooms, the behaviors of `phones.toml`, short matches for more creations, and damaged disks in whole zones.

Each server's heartbeats now also go to the other servers, so partitions that leave the clients connected are in the timeline, and
the minority check applies to them. Lossy links and slow disks are still not in it, so they excuse nothing. The machines' clocks differed by up to 81 ms at the start and
drift by up to 35 ppm, so they are stepped before the run and the tolerance is 100 ms.

The 1 s target for resuming is missed: 1.8 to 2.8 s after the nine power losses of all servers, and 1.7 to 2.0 s after the five losses of two zones, against
956 ms at 367 rooms. This is not caused by the new recovery rules alone: a 7-minute rehearsal at `2fad00d` with 599 rooms took 1.7 s after two zones. The logs of one case, from the last start:

| Step | Time |
|---|---|
| Replay of an 80 MB WAL | 0.70 s |
| Rebuilding the rooms | 0.23 s |
| Recovery, with the players' history check | 0.03-0.07 s |
| The sequencer waits for an absent player | up to 0.45 s |

Every running match had resumed after 1.43 s. Four rooms that nobody had joined yet took 1.71 s, because such a room waits 1.5 s for objections.

The failure detector and the replay archive changed after that run, so ten minutes were repeated with a new seed at `dd5f996`: 31 faults, two of them power losses of
all servers. All 4,642 matches completed without a violation, and resuming took 1.4 to 2.0 s.

The full 30 minutes were repeated with new seeds after the changes to elections, overload and restarts; `docs/internals/scale.md` has that run. Resuming
took 1.3 to 2.0 s after all servers and 1.2 to 1.6 s after two zones. The checker counted 36 unprovoked failovers. The 27 lossy links and
slow disks are not in the timeline, and rooms are meant to leave such servers, but the two were not matched up.
