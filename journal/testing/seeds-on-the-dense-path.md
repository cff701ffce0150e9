# Seeds on the dense path

**Problem.** From 300 replicas on, a follower acknowledges frames from a [buffer beside its room](../performance/dense-path.md). The invariants read only the room,
took each such frame for committed without a majority, and so every checked run turned the dense path off. No seed ran what a loaded server runs.

| Option | Verdict |
|---|---|
| Apply all buffers before each check | The check would end every buffer after one frame, and hide the bugs of longer ones. Not built |
| Check a clone of each replica with its buffer applied | Copies a log in every turn, and trusts the code under test. Not built |
| The dense path in all seeds | Servers under 300 replicas would lose their coverage |
| **The invariants extend the log's chain hash by the buffer's entries, and odd seeds force the dense path on** | Chosen. Even seeds follow the production threshold |

The buffer's commit length counts too, so a wrong commit shows in the turn that makes it. Of seeds 0 to 119, 28 buffered appends, 3,841 in all. Few do because most
seeds have spectators, lossy players or large inputs, which end a buffer. The test of the first 300 seeds requires 15 that do.

## Planted bugs

Simulated, on seeds 0 to 299. The first three are in `lab/planted-bugs/seed-bugs`.

| Bug | First failing seeds | Message |
|---|---|---|
| The buffer does not write its WAL record | 1, 7, 9 | A length is committed, but durable on 1 server |
| The buffer is discarded instead of applied | 1, 27, 39 | The same |
| The buffer takes all its entries for committed | 1, 7, 9 | The same, also with 0 servers |
| The buffer accepts an append after a gap | None | |

The last was not traced. Probably no such append reaches a buffer in these seeds, because a leader repeats unacknowledged entries. The replication tests compare a buffer with the replica for every short append.

**A limit.** The invariants count a node's entries as durable when any batch of that turn is synced. They find the missing record only because a quiet node then submits no batch.
