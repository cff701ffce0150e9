# Copies that count

**Problem.** Repair, drains, `/readyz` and the metrics each asked only whether a voter's heartbeats arrived. A server can
answer heartbeats and be useless as a copy, so rooms ran with two copies while everything looked healthy, and the next
death or deploy stopped them.

| Scenario: worst stall, ms | `402d2b3`, simulated | Now, simulated | Now, real processes on a busy machine |
|---|---|---|---|
| `hung-disk-deploy.toml` | 38,006, and 20 of 20 matches lost | 17 | 35 |
| `hung-learner.toml` | 5,105 | 67 | 104 |
| `crash-loop.toml` | 2,204 | 67 | 68 |
| `partial-partition.toml` | 12,054 | 67 | 67 |

**Choice.** One predicate, in `crates/replica-manager/src/redundancy.rs`: a copy counts while it syncs recent entries and could
form a majority with each of the other two. The leader already had the acknowledgements and its own two links. It lacked the
link between its followers, so a node now tells its peers whom it suspects. In a healthy cluster that sends nothing.

Each part closes one scenario, and a short test of each failed with the parts disabled.

- **A drain needs its leaders' confirmation** (`hung-disk-deploy`). A follower cannot see whether the other follower syncs.
- **A node whose sync hangs for 3 s counts as silent, in both directions.** Marking its copy as lagging would not be enough. It
  still votes, so after the drained server returns, the room has a leader that needs the hung disk to commit the rejoin,
  and no recovery starts. Exiting would work too, but a disk that recovers then costs a restart, and a process that waits in
  the kernel may not exit. As a silent node it takes the partition's path, which the seeds already cover. The 3 s are counted in
  health windows, so a paused process does not look hung.
- **A learner that comes no closer for 5 s is abandoned** (`hung-learner`). "Acknowledges something" would keep a slow disk for
  ever, which gains entries but never catches up.
- **Three failures make a node unstable for 60 s** (`crash-loop`). It rejoined within the 3 s timeout each time. Restarts are counted
  from gossip: the failure detector stops watching a node once it has no rooms, and would then take it for stable. The rule
  applies only while the stable servers are at least three and twice the unstable ones, or repeated power losses would bar all.
- **A node confirms that it reaches the other follower before it becomes a learner,** and a copyset is usable only if all three
  hear each other (`partial-partition`). Remembering broken links for a time would move rooms back when the time ends.

## Readiness

An empty disk does not know what it held, so a starting node asks every running node whether anything still lacks its copy.
The answer latches. Readiness that followed redundancy all the time would take every server out of the load balancer when one
dies. Waiting for *full* replication would do so too when only two of three servers return.

**A wrong guess.** At first any leaderless room delayed readiness for 60 s, the clients' pause timeout. 14 of about 1,200 seeds then
had a server that was not ready for 30 s. One cause was a creation that a crash had interrupted. Exempting those left one
seed, with a lone replica of an ended room whose end was not marked as committed. The general rule is that a room without
clients is awaited for only 5 s.

**Cost.** After a restart of all servers, none is ready until the rooms have recovered and absent players of ended rooms have
returned or expired, up to 20 s. They create rooms meanwhile if they are asked directly.

## A preference must not become a ban

60,000 further seeds showed one mistake in three forms. Slow nodes accepted no rooms, so a cluster in which most had just been
slow refused creations "at capacity". An unstable node got no replicas, so when it was the only free server, a hung one was
never replaced. And with two unstable servers of four the rule switched itself off for both, although one had long recovered.
Slow, unstable and unreachable nodes are now one class, used when no other node can be, and the servers that failed last are barred.

Later seeds added that a draining leader must accept a slow successor, and that a crash loop can hold the learner's role for good,
because each run rejoins by itself. A stable node may now displace it.

## Oscillations that the seeds found

- Two nodes passed a room back and forth every 30 ms, and no frame closed (seed 2481536). The first guess, that the room followed its
  players back to an unhealthy node, was wrong: the trace had no such transfer. Both nodes had just found their links slow and shed
  rooms at once, but reported themselves unhealthy only 1.5 s later. They now report it at once. The guard built for the wrong guess
  stays: a node that is not draining keeps a room for 0.5 s after a takeover.
- Balancing moved a room whenever the target carried 10% less. If one room is more than that, the move inverts the imbalance,
  and rooms changed their leader several times a second without confirming a frame (seeds 2001300, 2003021). A move must now
  leave the two nodes closer, and moves are paced by their cost.
- With distant zones, a node without a peer in its own zone found all its links slow while its peers had a good one, and called
  itself unhealthy (seed 2003495). Links inside a zone no longer count if there are others.

**Still open.** A learner that keeps up with the tail but never gets the prefix is not abandoned: the leader sees no progress
figure for the prefix.
