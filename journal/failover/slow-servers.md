# Servers that are slower than their peers

**Problem.** On 250 virtual machines, rooms that nothing hit stalled for up to 312 ms, and there were 43 unprovoked failovers.
`stalls-at-scale.md` had tied the longest stalls to machines with steal time. A node shed rooms only once a quarter of its time was stalled. One
that stops for 35 ms three times a second stays below that, and close to the 50 ms after which it is suspected.

| Signal | Verdict |
|---|---|
| A lower fixed limit on lateness | Not built: on a busy fleet every node would pass rooms on (`overload-everywhere.md`) |
| Mean lateness | Not built: one 2 s pause outweighs a minute of short stops |
| Peers' round trips to the node | Not built: they hold both nodes' delays and the link's |
| Sync time | Not built: two replicas commit without the third, and a disk over 40 ms is already ill health |
| The greatest lateness of each second, against the peers' | Chosen |

The comparison is one-sided on purpose: a node's *best* second of four must be twice the *worst* second of over two thirds of its
peers. So one pause moves nothing, nor does noise between equally busy nodes. The figure travels in the load reports, not the heartbeats.

An empty node looks healthy. It therefore advertises a full utilization for 10 s, which keeps balancing and preferences from returning
rooms, and each relapse doubles that. Ill health starts the same hold-down. A node that is slow only under load still cycles, in the end once in 320 s.

## Measured

`scenarios/slow-server.toml` on three real servers, alternately before and after. The host had a load average of 100 on 32 cores, and the
two builds differ by other commits too, so this is noisy.

| | Before | After |
|---|---|---|
| Time until the slow server's rooms had normal latency for a second, s | 30.0 (never), 12.3, 0.6 | 4.5, 6.3, 3.6 |
| Latency p99 of all rooms, ms | 78, 71, 61 | 90, 63, 59 |
| Longest stall, ms | 67, 64, 60 | 90, 72, 75 |

The rooms leave, but the run's p99 shows no gain: the 4 s of detection are over 1% of its samples. The longest stall is higher in all three
runs, perhaps because a handover can meet one of the stops. So players feel a slow server for 4 to 6 s, not never.

In the process test, with stops of 40 ms in every 290, the room moved after 4.8 s, moved only once, and returned when the stops had ended.
With all three servers stopped alike, nothing moved.
