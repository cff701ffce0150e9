# 28,000 untried seeds on 0.3.0

**Question.** Do new seeds find a loss or a wrong answer in the release? The aim was 100,000. They ran at idle priority beside the other final checks, which left time for 28,000:
205000000..205028000, simulated, on `d3d17fa3`. The release differs from that only in the registry's [size probes](../registry/registry-behind-a-small-mtu.md#a-queue-looked-like-a-small-mtu).

No seed had a conflicting, altered or lost frame, or a broken invariant of replication. 26 failed.

| Failure | Seeds | Example | Traced |
|---|---|---|---|
| A stall over the limit, of 301 to 447 ms | 10 | 205002794 | No |
| A creation of over 1 s beside a server with a hung disk | 6 | 205008672 | No |
| The same beside a server with a small MTU | 5 | 205007283 | No. Before the size probes it was 7 in about 5,700 |
| **404 for a room that exists** | 2 | 205010114, 205017286 | Below |
| 503 for a contested key, where the checker expects a room | 1 | 205016158 | It is the [intended refusal](../registry/rooms-without-tokens-in-a-sweep.md), which the checker does not excuse |
| A join without an answer for 34 s | 1 | 205015372 | In part: the room was paused until one of its servers returned |
| A repeated press in frame 0 | 1 | 205025775 | No |

## The two false 404s

In both, the registry had three voters, two of them held a room's registration, and both of those disks were then damaged. All three voters had rebooted, so no marker verified a log.
The poll decided `KeepLog`, the registration was gone without a sweep, and the room's id was closed. The room itself played on, and a 404 needed the registry to answer before the room's servers.

| Seed | The two disks |
|---|---|
| 205010114 | Both were restored from snapshots. Inferred from the order of the faults |
| 205017286 | One was restored from a snapshot, and the other emptied. Traced: the registry that the poll kept had the room as unregistered |

**A wrong guess:** the second 404 came 0.6 s after a sweep, so I suspected the sweep's new rule for uncommitted rooms. The id had been closed by the poll before it, five seconds earlier.

The fault model named only the first case. The second can be closed, because the poll sees the empty disk: `decide_recovery` should choose `Sweep` whenever one more old disk among the unverified logs
could hide a commit. That makes each reboot of all voters beside one empty disk cost a sweep, and the models and the pinned seeds depend on that function, so it needs a model that fails first.
It is a known issue until then. The first case cannot be told from a power loss, unless every power loss is followed by a sweep.

## Reruns

Running the seeds beside [the independent test](test-of-the-release.md) was a mistake: idle priority does not protect tests on real time on these virtual CPUs. Three of its scripts ran once more with the seeds stopped, beside each other and two simulations.

| Script | Result |
|---|---|
| `fleet-known-1-cold-start` | Fails. 400 servers on 26 CPUs made their first keyed rooms after 54 s |
| `edge-gateway-keeps-tokenless-quic` | Fails. One connection was still open after 45 s, of a limit of 6,000. Not traced |
| `load-large-rooms-exhaust-catch-up-budget` | Void again: the generator was 11 ms late |

`scenarios/rolling-restart.toml` stalls for 347 ms in simulation, and for 403 ms at `180fa2fe`, so the latest changes did not cause that.

## The deep tests

26 of the 53 ran to their end, and none failed: the 11 models of the registry's epochs, its three runs of random faults, nine of the 32 replication models, both upgrades from 0.2.0, and the restart among 1,000 nodes.
The others were stopped or not started for lack of CPU time. The planted bugs of replication were not run again.
