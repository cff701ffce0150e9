# Splitting `Node` into components

**Problem.** `Node` had 154 methods in 24 files. `drain.rs`, `repair.rs` and `readiness.rs` each defined a struct, and
then put their logic on `Node`, where it reached everything. Five files used the state of the repair. Nobody could
change one job without reading the others, and two people could not work in the crate at once.

**Constraint.** No change of behaviour, so that the move could be checked mechanically, and no cost on the frame path.

## The replica manager's boundary

| Option | Judgement |
|---|---|
| A host trait with mutable access, as the cluster has | The smallest edit. It renames `self` to `host`, and every method still reaches everything |
| Plain-data summaries of all rooms | The decisions use over 30 predicates of a room, most of them only after a rare condition holds. Computing all of them for each room, every 20 ms of a repair, is waste. Not built |
| **A read-only view, and returned actions** | Chosen. A summary borrows its `Room`, so the compiler shows that the manager changes none |

Two calls stood in the way, because they mutated and answered at once:

- `Room::plan_transfer` returned whether it had succeeded, and the repair's budget and fallbacks depended on that. It now
  has a pure twin, `can_plan_transfer`.
- Placement took the cluster's whole `Host`, which borrows the rooms mutably, to read two facts. Those are now
  `PlacementHost`.

A reservation request monitored the follower and then read its record. A new record has not echoed, so an absent one
gives the same answer, and the monitoring could become an action.

The manager still gets `&mut Cluster`: choosing a node draws random numbers and counts the choice.

## The history store's boundary

It keeps a host trait, because its state machines read a log right after they have changed it. The trait has no access
to a mutable room: the six changes are the variants of `PrefixUpdate`. Its `advance` runs in every turn, and makes no
dynamic call while it has no work.

## Checks

Both on 96f8036, before the change was rebased, in release builds without link-time optimization, which is the worse
case for calls across crates.

| Check | Before | After |
|---|---|---|
| `framelog simulate --seeds N --trace` for N from 0 to 299: debug events with their times in µs, and the summary (simulated) | 300 distinct hashes | The same 300 |
| Instructions for each room-frame (`framelog-frame-path --callgrind`) | 37,170 | 37,198 (+0.08%) |
| of those: peer input | 8,592 | 8,602 |
| of those: timers and the rest | 1,843 | 1,863 |
| Lines of `node` | 9,908 | 3,547, with 1,978 in `peer`, 2,079 in `room-store` and 3,114 in `replica-manager` |

I expected deferred actions to reorder some messages, and so to change some seeds. They do not, because no decision on
one room reads what an action on another room changes, and the node applies each call's actions before the next call.

**What is left.** `Node` still has 95 methods in 14 files. They route datagrams, run the stages and connect the
components. `Context` is still a bundle of the services that a room's host offers.
