# Founding a cluster once

**Problem.** Servers guess their cluster from their seed lists. Lists with dead names have stayed split, a wiped seed has founded a second cluster with two new servers, and two clusters have merged over a reused address.

| Option | Result in `crates/metadata/tests/models/founding.rs`, with three seeds of four servers and two wipes |
|---|---|
| A majority of the seeds founds | Two clusters |
| A seed that has seen all seeds empty founds at once | Two clusters without any wipe, if two take themselves for the lowest |
| Every seed stores the record, and may replace it with a later one | Two clusters |
| The record lists the founders' disks, and each of those must accept it | Safe in a prototype's model. A founder that is wiped meanwhile leaves it stuck until an operator acts |
| **Each disk accepts one record, and every seed must have stored it** | Chosen. Safe in 68,372 states. With all three seeds wiped it forks, as any rule must |

The chosen rule names no disks in its condition. A wiped seed accepts the same record again, and may even activate it: the record has the first voters, so every activation gives the same group. A test wipes each seed at 30 moments of the founding, and all 90 runs end in one cluster without an operator.
Two rival records can still block each other, which needs two lowest seeds or a wiped proposer. `recover` ends that with a [new round](metadata-stale-sweeps.md#an-operators-founding).

A server's seeds include the first four of each seed's own. Without that a chain, in which each server names the previous one, has no seed that sees three servers. Six forms of seed lists are ready in 2.9 to 4.2 s (simulated, eight servers), of which 2 s are the wait for a running cluster.

## The import

An upgrade must wait for every server that any member file lists. Their union does not fit a founding record, and waiting for it before the founding takes messages between all pairs. So the founding is ordinary, and begins with a sweep that each server extends by its own file.

The first version let only awaited servers extend it. A server that had finished before another named it was thus never asked for its list, and the import ended without the last server of a chain of files: a wrong 404 and a second room, in a directed test. Any server may now extend a sweep that is still open.
