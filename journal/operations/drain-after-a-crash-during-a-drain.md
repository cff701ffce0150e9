# A drain after a crash during another drain exited with a needed vote

**Found** by a tester on real processes, while checking [the previous fix](drain-before-a-death-is-noticed.md).

**Trigger.** Three servers. One gets SIGTERM, is killed 0.15 to 0.4 s later, and loses its marker. A second gets SIGTERM 0.5 to 2 s after that.

**Effect.** The second exited with status 0. With its disk deleted and the first server back, creations gave 503 for good. It showed in 6 of 9 runs.

**Cause.** `can_release_voters` accepted a stale report from a draining server. It was the third patch of one mistake: a release followed from the *absence* of a failed server.
The same exception let all servers but one, and every voter of a full stop, exit with status 0.

## The rule

A server that has had a vote during its drain exits with status 0 only after the leader has answered its `Leave`. The leader does so if the server is no longer listed, or if the voters that have not left are a majority,
and have each stored an entry that is at most 0.2 s older than the request. No report's age and no count of failures decides any more, and `is_majority_pending` is gone.

A voter that can never meet the rule exits with status 2: when no server stays, as before with rooms, and now also when exactly one does and all others have left or are lost.

| Option | Result |
|---|---|
| Drop the exception for draining servers' reports | It fixes this trigger only. |
| **Never exit with a vote:** shrink to two voters, or one, at the drain's end | Built first. It passed the random test with no allowance for later reboots, and failed six fault tests of `crates/cluster`. Three require that a drained server's restart restores the majority beside a dead one, and the others stop all servers one by one. |
| Block the second of the last two drains | Stopping a cluster one server at a time would never end. |
| Require an entry *after* the request | It delayed the answer by 0.1 s, for no gain: a death 0.2 s before the exit equals one after it. |
| Count only voters that do not drain | Both of two simultaneous drains would exit with status 2. One can be disposable. |
| **An acknowledged majority that has not left** | Chosen. |

**What it does not give.** For 60 s, or until another server takes the vote, a server that has left two others is still listed. If one of those *then* reboots, the recovery needs an answer from its id, with any disk, or `forget`.
That and the restart that restores the majority [exclude each other](../registry/two-voters-and-a-returning-third.md), and restarts are the common case.

**Cost.** `Leave` takes two commits, and a voter of three no longer waits for the others' next reports. Voters exit with status 2 in a full stop even if they hold no room. So does the second-last server of a gradual stop.

## Tests

`lifecycle/random_drains.rs` in `crates/cluster` runs seeded drains, kills, reboots, partitions and additions on 3 to 9 servers. It never starts a drained server unless the limit above applies, and then only with an empty disk.
Before the fix, and without that allowance, 8 of 42 seeds failed.

Seed 1152 of 1,500 found another cause. A zone with most voters lost power just after a drain, and the sweep started from an applied state in which the drained server still ran. It awaited that server for good.
`Leave` is now answered after a second entry, with which the voters store the first one's commit.

`a_voter_that_drains_after_another_has_crashed_in_its_drain_waits_for_its_reboot` is the tester's case. Five tests required that the last two drains of a cluster complete. They now require that those do not, and stop the servers as before.

## A drain that ended by chance

The change made `a_server_that_was_never_ready_drains_while_rooms_are_created` fail. My guess was that the slower `Leave` was the cause, and a faster one did not help.
On three servers the draining one keeps its replicas, and each room that ends gives it one more result to hand over. At 50 ends a second its remainder was empty once in the 5 s after its rooms were confirmed.

A result now does not count for a second if the room's leader had confirmed the drain up to the end, because two servers that stay have the log and make that result too.

## Leads from reading

- The `upgrade` file is deleted before the sweep reaches the results. A restart between the two could bring expired results back.
- If that file cannot be written, the server only warns, and a later restart can then still drop unread results.
