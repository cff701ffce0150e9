# The overload cliff

**Problem.** The full `scenarios/leader-deaths.toml`, with 21 faults, failed its gate of 300 ms twice at `dd5f996`: 456 ms with two
cores a server, and 302 ms with three, which saturated the machine. Shorter runs had passed. The bad faults were not a little worse
than the others but several times worse, with thousands of missed inputs. A survivor that gains a fifth more rooms can pass 100% of its
core, so the question was what a node does there.

**Cause.** It read at most 1,024 datagrams in a turn, and sent one datagram for each player and frame, however late. Sending is
most of its time, so the work never shrank. Inputs waited in the socket until their frames had closed without them, and the
backlog of a failover took seconds to clear.

The protocol already had the remedy: a datagram carries all the frames that its client has not acknowledged. Only the send queue
defeated it, because it held finished datagrams.

**Change (`39d2b92`).** While 256 datagrams wait, which is about 2 ms of work, the *rooms* are queued, first in, first out. A room
still reads inputs, closes frames and replicates, and builds its datagrams when its turn comes. An overloaded node so sends two frames
for the price of one. Nothing is held back while the node keeps up, so this is not a gain in rooms per core.

## Gain

Simulated, with a CPU cost for each datagram: four servers and one power loss, before and after.

| Rooms | Probe latency p99, ms | Other rooms' p99 rise, ms | Missed probe inputs |
|---|---|---|---|
| 1,618 | 32.8, 27.0 | | |
| 1,975 | 105.5, 35.3 | 83, 13 | |
| 2,313 | 176, 43.5 | 163, 18 | 49,217, 0 |

At 2,313 rooms, the time until latency was normal again fell from 7.5 s to 2.4 s. The test
`overloaded_servers_combine_frames_and_miss_no_input` throttles three servers, and its p99 fell from 258 ms to 59 ms.

Real processes at full size, three runs of seven faults, alternately, on an otherwise idle 32-core AMD EPYC VM:

| | `5d67be7` | `e1b9eb7` |
|---|---|---|
| Longest stall, ms | 120, 398, 171 | 189, 175, 152 |
| Probe latency p50, ms | 45, 91, 42 | 31, 30, 37 |

The run with 398 ms missed 17,605 inputs. `e1b9eb7` also makes the load generator's system calls cheaper, and that gain was not
measured by itself. The best run got worse, so a second cause remained: catch-up-flood.md.

## A bug that it introduced

A review found that replies to hellos and spectators' datagrams count toward the 256 but are never deferred. While they kept the
queue full, no room sent anything: in a simulated flood of hellos, a player got no frame in 0.5 s. Since `021a463`, a turn's deliveries may
always make up a fifth of the queue. The default seeds never defer a delivery, so 5,000 were run with a limit of one datagram, and passed.

## Cost

Under overload a player gets frames in pairs, so a lost datagram costs more. `framelog_deferred_deliveries_total` shows when this happens.
