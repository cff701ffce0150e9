# Frames in pairs

**Problem.** Deferral saves only downstream datagrams, and few with analog inputs. The server needs every input, so an unchanged
one cannot wait on the way up without delaying its frame.

**Design.** With `frames_per_datagram = 2`, an even frame is due with the next one, and a client sends after every odd tick. Both sides then wait
for the same moment, so a frame loses one tick at most, and not one in each direction.

Simulated, 100 rooms for 30 s, means of the seeds 71 and 72:

| Without, with pairs | Bytes/s down | Up | Freeze % | Missed % | Mean rollback | Probe p99 of changes, ms |
|---|---|---|---|---|---|---|
| `mixed-networks` | 3,097, 2,829 | 4,012, 2,292 | 0.019, 0.021 | 0.077, 0.077 | 4.58, 5.24 | 25, 41 |
| `analog-sticks` | 6,285, 4,658 | 6,479, 3,604 | 0.048, 0.034 | 0.112, 0.080 | 4.52, 5.78 | 26, 42 |

**Wrong guess:** half a frame of rollback for any game. With analog inputs the first frame of a pair is nearly always mispredicted, so it is 1.3 frames.

## Under overload

An overloaded node [queues its rooms' deliveries](../scale/overload-cliff.md), which combines frames downstream only. Simulated: 450 three-player rooms on three
servers that get a share of a core each, one run of 4 s.

| Share of a core | Probe p50, ms: queueing, pairs | p99 of changes | Freeze % | Missed % | Mean rollback |
|---|---|---|---|---|---|
| 17% | 26, 40 | 50, 48 | 0, 0 | 0, 0 | 2.0, 2.6 |
| 12% | 62, 41 | 274, 80 | 0, 0 | 0.10, 0 | 5.2, 2.7 |
| 9% | 447, 52 | 651, 102 | 19, 0 | 0.14, 0 | 18.6, 3.8 |

Queueing is better for a mild overload, and pairs are far better for a heavy one, because they also halve what the node must read. These rooms had the
setting from their creation. A node cannot yet switch a running room to pairs, so queueing is still its only response.
