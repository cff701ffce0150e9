# A restarted node was flooded by its own catch-up

**Problem.** In a run with many faults, later failovers were slower than the first: the median stall of a fault reached 153 ms,
where 80 was normal. The logs had about 450 false alarms a run, and repeated false alarms raise a peer's timeout, up to 150 ms. So
a real death was detected late because of what had happened after the previous one. All figures are from real processes.

**Cause.** A temporary patch logged every long turn with its stages. The long ones belonged to a node that had just restarted with an
empty disk: it read 3,000 to 4,300 peer datagrams in one turn of 60 to 80 ms, and sent no heartbeat meanwhile. Each leader kept to its
own catch-up budget, but many leaders were sending to the same node.

## Options

| Option | Verdict |
|---|---|
| A lower budget for each leader | Not built. The sum still grows with the number of leaders, and a lone leader gets slower. |
| Read fewer peer datagrams in a turn | Not built. Heartbeats and commits would wait behind the catch-up in the same socket. |
| **A credit of 64 KiB for each link, renewed by each heartbeat from the receiver (`fcbda0e`)** | Chosen. A node sends heartbeats only between turns, so its own speed clocks all its leaders, with no new message. |

The credit limits one link to 6.5 MB/s. Catch-up that a commit is waiting for is exempt, as it is from the budget.

## Gain

| A small cluster, three runs of three faults, alternately; this change alone | Before | After |
|---|---|---|
| Longest read of the peer socket, ms | 69, 80, 38 | 20, 16, 16 |
| False alarms | 34, 39, 12 | 0, 10, 0 |

| Full size, three runs of seven faults, alternately | `e1b9eb7` | `fcbda0e` |
|---|---|---|
| "A suspected peer is live again" in the logs | 450, 526, 432 | 15, 4, 8 |
| Median stall of a fault | up to 153 ms | 74 to 85 ms, and once 167 |
| Longest stall, ms | 160, 176, 163 | 137, 157, 204 |

The longest stall did not improve. That was the load generator (load-generator.md). The second table includes two more changes:

- **Only a monitored peer can cause a false alarm (`0680ee8`).** A peer that shares no room with a node owes it no heartbeats, yet its
  silence was counted, and raised its timeout. This accounts for an unknown part of the first row.
- **At most 512 KiB of replays are archived in a turn (`ad600d8`).** When many matches ended together, one run stalled for up to 64 ms
  while hashing them. Three other runs did not reproduce that (5 to 13 ms), so the gain is not shown.
