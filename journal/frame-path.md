# The frame path

**Problem.** User space took 13.4 µs for each room-frame over its three replicas ([cost of a room-frame](cost-per-frame.md)).
A program that does only the essential work on dense arrays, with no timers, acknowledgements or faults, takes 1.0 to 1.9 µs with
AEGIS-128L and 2.6 to 4.7 µs with AES-GCM. The goal is 4 µs.

## The budget

For four players and 8-byte inputs. It was written before any change. A core of this machine runs about 10 instructions a nanosecond
when its data is cached, and a line from beyond L2 costs 3 to 8 ns when misses overlap, and 15 to 130 ns when they do not.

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
| Count instructions and misses under valgrind | Time alone | The counts repeat exactly. Valgrind ignores prefetches and lacks AVX-512, so it shows the lines that are used, and another cipher back end. |

The benchmark is kinder than a server: it has no system calls between its stages to cool the branch predictors and the instruction
cache, and the event loop's own code is outside it.
