# The simulated region before the registry

These figures are of builds before release 0.1.2, and simulated unless they say otherwise. The run with 150,000 rooms was not repeated on 0.3.0: it had used 82 minutes of CPU time when its machine was needed for another test.
[Fleet](../../docs/internals/fleet.md) has the current ones. Its rows for 500 rooms on one thread are gone: such a server now admits about 355. The rolling restart has become worse, from 29 ms to 287 in probe rooms. Its cause is not examined, and the simulator's CPU costs have changed meanwhile too.

```sh
framelog simulate scenarios/region-permanent-loss.toml --size cluster   # 150,000 rooms: 2.4 CPU hours and 48 GiB
```

Within 12 s a server dies for good, 25% of the players drop for 2 s, another server pauses for 2 s, and a zone is lost.
In `region.toml` the dead server returns with an empty disk instead. The other rows change the size in the file.
Every run held its gates, with no safety violation, and admitted every room. Stalls are those of probe players, in ms.

| Servers × threads | Rooms | Crash: max | Pause: max | Zone loss: p99, max | Catch-up after the drop: max |
|---|---|---|---|---|---|
| 300 × 2 | 150,000 | 76 | 77 | 78, 82 | 672 |
| 1,000 × 1 | 20,000 | 68 | 67 | 74, 75 | 573 |
| 30 × 2 | 15,000 | 70 | 71 | 73, 75 | 572 |
| 12 × 2, `region.toml` | 6,000 | 75 | 77 | 79, 79 | 485 |
| 66 × 1, **real processes** | 198 | 77 | 72 | 77, 77 | 433 |

The run with 150,000 rooms checked 1.06 billion frame receipts, at the full frame rate. Its ramp-up created 54,000 rooms a
second, and its churn 820. After the zone loss the busiest server led 1.04 times the survivors' mean. It ends before the
zone's replicas are replaced. With 12 servers and `duration_s = 32`, all were replaced before the run's end, and every room
was admitted.

The simulator sets `max-rooms-per-thread` to 450 for these rooms, so a thread leads 250, and 375 after the zone loss.
With the [default](../../docs/operate/sizing.md#sizing) capacity, 500 rooms a server need three threads.

The real processes shared 12 cores with the load generator, with WALs on tmpfs, 20 s of warm-up and 70% probe rooms. Such a
server takes about 0.1 cores even with few rooms, so 100 of them saturate those cores and miss the gates.

| Scenario | Size | Result |
|---|---|---|
| `crash-load.toml` | 51 servers, 5,100 rooms | The crash adds at most 11% to a survivor's led rooms and 10% to its replicas. Without it the busiest server leads 1.02 times the mean. |
| `zone-loss.toml` | 9 servers, 2,250 rooms | Stall 78 ms. Every room is admitted, and the survivors lead at most 1.003 times their mean. |
| `rolling-restart.toml` | 6 servers × 2 threads, 3,000 rooms | With empty disks, no match ends. A drain takes at most 2.2 s. Stall 29 ms, and no probe freezes or misses an input. |
