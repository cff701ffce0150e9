# Three seconds after a power loss were frame groups

**Problem.** In `scenarios/total-power-loss.toml` the slowest room took 1.4 to 3.7 s to resume, and longer with each repetition. The limit is 2 s.

**Method.** Real processes, release builds: three servers of one core with 410 to 470 rooms, on reserved CPUs of a machine whose other cores and disk were busy. The servers' metrics were read five times a second.

**A wrong guess:** [the WAL grows with each restart](disk-marker.md#on-real-processes). It stayed at 31 to 43 MB, and its replay took 174 to 381 ms, as long in a fault of 3.9 s as in one of 1.6.
A start [already knows its bases](../storage/wal-bases-after-a-restart.md). The number of rooms alone is no cause either: 474 rooms with short logs, on `tmpfs`, resumed in 1.2 to 1.3 s.

## Where the time goes

The slowest server in a fault of 2.8 s, at `180fa2fe`:

| From the start | What happens | Kind | The least |
|---|---|---|---|
| To about 0.4 s | The WAL is replayed | Computing | Unknown; its profile is flat |
| To 0.85 s | Rooms are rebuilt and 1,750 players reconnect. The loop is saturated. | Computing | Hidden by the next row |
| To 1.2 s | The recovery waits for receipts, 750 ms from the replay's end | Waiting, by rule | 750 ms |
| To 1.7 s | Elections, and the players' queued frames | Computing, and round trips | Two round trips of a player |
| To 3 s | **Frames flow in groups of up to 133 ms, at 30% utilization** | Waiting | 0 |

The second row raised the [degradation level](../scale/frame-groups.md) to its maximum before any frame existed, and the level takes 2 s to decay. The checker joins stalls that are under 100 ms apart, so it counted the groups as part of the pause.
Later faults were worse because the scenario has more rooms by then, so that the saturation lasted long enough.

## The fix

The level starts again at 0 when a boot leads its first room. Budgets and the queue limit still apply during the rebuild, which ignoring those windows would have given up.

| Ten faults | The slowest room, s | p99, s |
|---|---|---|
| `180fa2fe` | 1.4, 1.7, 2.1, 1.6, 1.9, 2.8, 3.9, 3.3, 3.5, 3.4 | 1.4 to 3.6 |
| `97a0701f` | 1.6, 1.4, 1.5, 1.7, **2.5**, 1.6, 1.7, 1.6, 1.6, **2.1** | 1.4 to 1.9 |

That is one run each, not alternated. The later build also has other changes, among them a bound on a group's wait, so this is not the fix's own gain. The unit test was written with the fix.

## What remains

Two of ten faults miss the limit. Servers still sent up to 25,000 frames in groups after a fault, now presumably from the burst of queued frames, which is real load of frames. A level that decays faster after a short saturation would end them.
The fixed part is about 1.3 s: the replay, the 750 ms, and the players' round trips.
