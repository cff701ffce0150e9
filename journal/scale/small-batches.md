# Why a fleet's peer datagrams were nearly empty

**Problem.** Three servers need 0.18 peer datagrams a room-frame, and a real fleet needed 0.9, or 0.67 after `append-batches.md`.

**Wrong guess:** heartbeats, or rooms of one copyset that are due at different moments. Counted by content, a lone heartbeat was 5% of the datagrams on
clean links and under 1% on mixed ones, and the rooms were due together. But they do not close together. A frame closes when its last input
arrives, which on Wi-Fi and cellular links is at any moment of the tick. So each of 14 links carried two or three appends in most turns.

## Options

Simulated with the frame path benchmark's recorder: 21 nodes of 250 rooms, the links of `region.toml`, turns of 1 ms and a sync every 3 ms. One run each,
and each option by itself. They were switches in a scratch build, and only the two that were kept are committed.

| Option | Datagrams a room-frame | Proposal to commit, mean and p99 |
|---|---|---|
| None | 0.62 | 2.78 and 4.0 ms |
| At least 2 ms between a link's batches | 0.50 | 2.99 and 5.0 |
| At least 3 ms | 0.39 | 3.33 and 6.0 |
| At once to the successor, and within 4 ms to the other follower | 0.55 | 2.82 and 4.3 |
| The same, with one prompt follower for the whole copyset | 0.48 | 2.99 and 5.0 |
| At least three copysets for each node instead of six | 0.45 | 2.78 and 4.0 |

A prompt follower gains much only if it is often not the successor. It would then have the better log at a crash, without the players' standby copies, so
that gain would be paid in failover time. Two changes were kept:

- **Only a small batch waits**, for at most 2.5 ms after the previous one, and only on a node with 300 replicas. Rooms that close on schedule make large
  batches, which go at once, and any other datagram to that peer takes a waiting batch along.
- **A server with several threads gives each three copysets.** Its crash still spreads over as many peers as that of a server with one thread. Among 24
  servers of three threads, a thread has 7.4 peers instead of 13.1. The busiest leader stays at 1.02 of the mean, and the most replicas rise from 1.01 to 1.05.

In the full simulator, with 9 servers of two threads and 500 rooms, the same links, and one run each:

| | Datagrams | Bytes with headers | Probe p50, and p99 of changes | Mean rollback | Cellular inputs missed, and the reference |
|---|---|---|---|---|---|
| Neither | 0.61 | 88 | 26.6 and 27.0 ms | 4.320 frames | 0.041% and 0.033% |
| Small batches wait | 0.50 | 77 | 26.6 and 27.1 | 4.319 | 0.040% and 0.033% |
| Also fewer copysets | 0.35 | 63 | 26.6 and 27.0 | 4.322 | 0.048% and 0.030% |

The last column counts about 200 inputs that are missed in runs of up to 25, and other copysets give other tick phases. With two more seeds it fell instead,
from 0.035% to 0.024% and from 0.026% to 0.022%, and the datagrams from 0.65 and 0.62 to 0.36. With the faults of `region.toml` and 1,200 rooms, fewer copysets
moved the p99 of the three failover stalls from 69, 82 and 74 ms to 67, 87 and 73.

**What remains.** A repair adds links between followers that share no copyset: after faults, real threads had 20 peers until those matches ended. The rooms
that a real thread carries with many peers, against one with two, were not measured for these changes.
