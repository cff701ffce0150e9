# What `402d2b3` does under the repaired checker

Later work is compared with these figures. The binary is commit `d2b3854`, whose servers and clients behave as those of
`402d2b3`, with the changes of `6609e56` ([the checker's repair](../testing/checker-blind-spots.md)) applied, in the optimized
development profile. Each row is one run with the scenario's own seed. Times are in milliseconds, rollbacks in frames.

No run had a safety violation, a refused room or a false suspicion.

## Simulated: the scenarios that pass

| Scenario | Longest stall | Probe stall in a fault | Probe p99 | Of changes | Missed % | Frozen % | Rollback mean, p99 | Slowest creation | Tick lateness p99 |
|---|---|---|---|---|---|---|---|---|---|
| `example` | 167 | 73 | 25.0 | 24.8 | 0.339 | 0.430 | 4.37, 10 | 1,633 | 0.0 |
| `mixed-networks` | 121 |  | 26.6 | 26.6 | 0.579 | 0.020 | 4.82, 14 | 15 | 0.0 |
| `other-networks` | 204 |  | 26.8 | 26.6 | 0.749 | 0.070 | 4.22, 14 | 16 | 0.0 |
| `spectators` | 73 |  | 20.6 | 20.6 | 0.000 | 0.000 | 2.00, 2 | 1 | 0.0 |
| `zone-loss-then-death` | 70 | 70 | 22.1 | 22.1 | 0.000 | 0.000 | 2.00, 2 | 7 | 0.0 |
| `leader-deaths`, 240 rooms | 180 | 72 | 23.2 | 23.2 | 0.229 | 0.001 | 4.31, 10 | 192 | 0.0 |

`leader-deaths.toml` has 3,000 rooms; that simulation was stopped unfinished after 13 minutes. The probes' stall, which was
the only one reported before, is less than half of the worst player's in both scenarios with faults and mixed networks.

## Simulated: the scenarios that fail

| Scenario | Longest stall | Matches completed | Other missed gates |
|---|---|---|---|
| `analog-inputs` | 449 | 6 of 6 | `freeze_vs_reference_max` unbounded: 1.19% frozen, the reference 0 |
| `crash-loop` | 2,204 | 45 of 45 |  |
| `distant-zones` | 469 | 40 of 40 | `failover_recovery_max_ms` 32,190 |
| `hung-disk-deploy` | 18,016 | 0 of 20 | `unexplained_room_losses` 20 |
| `hung-learner` | 5,105 | 35 of 35 |  |
| `large-history` | 59,994 | 0 of 1 | `unexplained_room_losses` 1 |
| `large-history-late` | 59,994 | 0 of 1 | `unexplained_room_losses` 1 |
| `lossy-catch-up` | 2,233 | 30 of 30 | `catch_up_p99_ms` 7,310 |
| `partial-partition` | 12,054 | 63 of 66 | `unexplained_room_losses` 3 |
| `zone-wipe` | 88 | 57 of 94 | `resume_max_ms` 59,006, `unexplained_room_losses` 37 |

A stall of 60 s ends with the client's timeout, and that of `hung-disk-deploy` with the request to end the matches.

## Real processes

The machine's 32 cores had a load average of 30 to 40 from other work. All four runs are void as speed measurements, so
their latencies and freezes say little about the product.

| Scenario | Longest stall | Probe stall in a fault | Probe p99 | Of changes | Missed % | Frozen % | Rollback mean, p99 | Slowest creation | Tick lateness p99 |
|---|---|---|---|---|---|---|---|---|---|
| `example` | 163 | 92 | 84.0 | 84.0 | 0.298 | 1.445 | 5.33, 10 | 312 | 14.1 |
| `mixed-networks` | 255 |  | 255.0 | 223.2 | 0.485 | 14.580 | 8.42, 19 | 169 | 58.6 |
| `spectators` | 9,756 |  | 33.3 | 32.0 | 0.000 | 0.000 | 2.01, 2 | 5 | 3.8 |
| `crash-loop` | 2,319 | 2,319 | 40.4 | 40.4 | 0.000 | 1.495 | 2.16, 3 | 80 | 5.2 |

`example` passed. `mixed-networks` missed its two probe gates and had one unprovoked failover. The stalls of `example` and
`crash-loop` are within 6% of the simulated ones. That of `spectators` is a fault that the simulator did not show; three more
runs gave 198, 3,685 and 7,466 ms.
