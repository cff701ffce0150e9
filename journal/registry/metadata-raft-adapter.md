# The `raft` crate over datagrams

**Problem.** The metadata group needs joint consensus, learners and linearizable reads, without I/O and with seeded randomness. All figures are simulated, unless they say otherwise.

| Library | Verdict |
|---|---|
| **`raft` 0.7** | Chosen. No I/O, and has all three. Its last release is from 2023, it has explicit panics, and it brings in `protobuf` 2 |
| `openraft` | Needs an async runtime |
| Our `replication` | Has three voters and a quorum of two throughout. Generalising it would put the frame path at risk |

It builds with Rust 1.90 and without an installed `protoc`: its build script runs a bundled one, which exists for Linux on x86, Arm64 and POWER. Only x86-64 was tried. No byte from the network or the disk reaches the protobuf parser. A payload travels in an entry's `context`,
and the change of a configuration is derived from our own encoding. The library's election timeout is overwritten before each tick, which makes a seed repeat exactly.

## Appends

The library expects an ordered transport. It rejects an append that overtakes another, and each rejection makes the leader repeat its window. The first measurement showed it, although every fault test had passed.
Twelve servers, 25,000 creations and ends a second, and 0.2 to 0.6 ms of delay for each datagram:

| Version | The leader's datagrams a second | It sends | p50, p99 | With 1% loss |
|---|---|---|---|---|
| The library alone | 3,070,000 | 1,439 MB/s | 36, 49 ms | Not run |
| The follower holds early appends, sends one acknowledgement for each sync, and rejects after a tick | 49,500 | 19.5 MB/s | 7.2, 9.5 ms | 19,900 a second; 121, 252 ms; 41 MB/s |
| **It asks for the missing entries after 2.5 ms** | 49,500 | 19.5 MB/s | 7.2, 9.5 ms | 24,800 a second; 7.3, 126 ms; 19.8 MB/s |

The first row is from a run of 3 s and the others of 1 s. Holding appends and merging acknowledgements were not measured apart. The last p99 is the client's retry after 100 ms.
The third version first hung a learner whose gap had left the leader's memory; it now gets a snapshot.

## Elections

| After the death of the leader of nine voters | The slowest creation: median, maximum of over 35 runs |
|---|---|
| Random timeouts of 300 to 600 ms, which double after failures | 305, 1,242 ms |
| **The voters campaign in turn, 50 ms apart** | 314, 335 ms |

Eight voters that draw from twelve ticks often draw the same one. The harness starts all servers on one tick, which makes that likelier than it is on real machines.

With syncs of 1.5 s on every server no leader lasted, for two reasons. The timeout ended before a vote was durable, so it now grows with the local sync time once an election has begun. And a leader gave way whenever its own sync took 300 ms and a follower was ahead;
now the follower must have what was appended 100 ms ago.

## Snapshots and storage

| Option | Verdict |
|---|---|
| The library's snapshot message | One message of hundreds of megabytes, and it cannot cross epochs |
| A snapshot file beside a log | Two things for the disk marker to cover, and file code in the crate or in every host |
| **Chunks that the receiver pulls, and checkpoints as records of the one log** | Chosen. The host appends, syncs and releases batches, and does nothing else |

## Panics

A panic is caught at the crate's interface. Reopening the log would meet a bad entry again, so the server deletes it and goes on as a learner. If an entry does that to every voter, they sweep by themselves, which the rooms can answer.
A test causes one with a marker that verifies an old disk.
