# A review of the cost changes

A model that wrote none of them read the changes from `6118de4` to `f2122e2`, so the verdicts are model-labelled. Figures are simulated
unless they say otherwise.

## The latency metric

**The replacement is exact.** Six scenarios with deferral had a target of 30 ms on `probe_latency_p99_ms`. Each now has that target on
`probe_change_latency_p99_ms`, and a gate of 50 ms, 30 above the round trip, on all frames. The four without deferral are unchanged. The benchmark
allows 10 ms above the round trip for changes and 30 for all frames. Only its variant with frames in pairs allows changes a further tick, so
that variant's figure does not meet the 10 ms rule.

A planted bug deferred changed frames too. In 30 rooms of `mixed-networks` it raised the p99 of changes from 24.3 to 40.4 ms, and left that of
all frames at 40.7. That misses the target and exceeds the benchmark's limit, and 16 session tests failed. The scenario itself still passes,
because its limit is a target, as it was before.

## What the gains cost

`mixed-networks` at its full size, seeds 8101 to 8104, which nothing was tuned on.

| | Frozen % | Missed % | Mean rollback | Its p99 |
|---|---|---|---|---|
| `402d2b3` | 0.0200, 0.0203, 0.0066, 0.0176 | 0.554, 0.571, 0.442, 0.541 | Not reported | 13, 14, 13, 13 |
| `6118de4` | 0.0216, 0.0246, 0.0101, 0.0195 | 0.094, 0.098, 0.053, 0.080 | 4.60, 4.71, 4.44, 4.67 | 14, 15, 13, 14 |
| `f2122e2` | 0.0194, 0.0226, 0.0099, 0.0200 | 0.095, 0.097, 0.055, 0.080 | 4.59, 4.70, 4.42, 4.67 | 14, 15, 13, 14 |
| Window 8, `6118de4` | 3.66, 3.90, 2.75, 3.71 | 1.24, 1.27, 0.98, 1.21 | 4.46, 4.53, 4.34, 4.51 | 8 |
| Window 8, `f2122e2` | 3.65, 3.89, 2.75, 3.69 | 1.24, 1.25, 0.98, 1.20 | 4.46, 4.53, 4.33, 4.51 | 8 |

**Nothing got worse.** Against the release, misses stay under 0.15%, freezes rise by at most 0.0033 points and the p99 by at most a frame. The worst profile's
freezes are 1.14 to 1.98 times the reference (1.29 to 1.93 at `6118de4`), so that target of 1.25 is missed on three seeds. `analog-inputs` and
`lossy-catch-up` pass.

## Changed tests

| Change | Verdict |
|---|---|
| The lag switch: a mean of 40 ms over all frames became 47 over changed ones | **Looser; restored.** The product is unchanged: changes took 46.3 ms at window 8 and 41.5 at window 30, before and after. But 47 left window 30 a margin of 5.5 ms, not 1.5. The 40 ms limit again applies at both windows, at 30 in a room where nothing is deferred. With deferral all frames take 43.8 ms, and changes get a limit of 43 |
| A new address: 17 ms at one moment became 46 at 18 moments | As strict. The new test at `6118de4` gives 0.75 to 45.75 ms, so the old moment was a lucky one |
| Session limits apply to changed frames, and a tick more to the others | As strict. They fail with the planted bug |
| `changing_the_delay…` allows one more predicted frame | As strict. The old value now limits the rollback, and the planted bug fails it |
| `one_false_alarm…` without deferral | As strict. It also runs with deferral, and one tick more |
| `…overloaded_everywhere…` without deferral | As strict. With deferral its load causes no transfer at all, which fails only the test's lower bound |
| `a_drain_delays…` with a change in every frame | **It had lost the default case,** which is back with one tick more |
| `failover_recovery_max_ms` compared with a p99 that includes deferred frames | **Looser; fixed.** Changed frames could stay two ticks late and count as normal. They now have their own baseline too |

### The narrow link

`redundancy_does_not_congest_a_narrow_link` passed by its seed: 10 of 12 seeds failed its 200 kbit/s downlink, and 11 at `6118de4`. Starting the
measurement 9 s later cut the freezes to a third, so the cause was the first excess. A log of the round trips showed it. The allowance grows to
three times the capacity before a delay shows, and the link's queue overflows. The one estimate of the capacity then counted dropped bytes as
carried (771 spare bytes a round, where there were 90), or was skipped because the repeats had already paused. So the queue filled again.

| Estimate the capacity | 200 kbit/s down: mean frozen % | 150 up: mean missed % |
|---|---|---|
| Once | 7.0 | 4.5 |
| Once, at any rate of repeats if frames are large | 4.5 | |
| At every round trip with a queue. A longer route would look the same | 4.2 | 2.8 |
| **While a queue that repeats caused is draining** | 4.1 | 2.8 |
| The same, with no growth above 20 ms of delay, which is one more constant | 3.9 | 2.2 |

On 12 fresh seeds the failures fell from 9 to 5 for the downlink, and from 7 to 2 for the uplink. `analog-sticks` froze 0.043% before and after, and missed
0.128 and 0.119%, over four seeds. **The first overflow remains,** so the test still depends on its seed.

## Safety

- **An invented input (P3), fixed.** A client omits an input that equals its latest confirmed one. A leader took that value from its uncommitted frames.
  A follower can give the client a new leader's frames without naming that leader, so the client still writes to the deposed one, whose frames may lack the change.
  The wrong value stayed in its buffer, and it would confirm that if it were elected again within those frames. A unit test confirmed 0 for a sent 7; no
  run of a cluster has shown it. The frames before the omitted input must now be committed.
- **A stuck thread (P32), fixed.** It kept every later WAL segment. The writer cannot rewrite a running thread's state, and dropping its batches is
  [not safe](../storage/shared-wal.md), so the server exits once the others have written 128 MiB while that thread owed a release and ran no turn. A limit in bytes
  cannot be reached by a pause of the whole process. On real processes, on a busy machine, with one thread stopped by `ptrace`, the WAL
  grew from 33 to 186 MiB in 39 s and the server exited with status 2. No other gate was missed.
- **The cipher: no fault found.** Direction and purpose separate the nonces. Sequence 0 repeats only for the same welcome, and every other reply has a fresh key.
  The tag is checked first, and covers the whole sequence number through the nonce, so a replay 16,384 datagrams later fails it. After 8,192 losses in a row a channel opens nothing,
  but an unanswered client sends a hello every 2.5 s.
- **Handles and batch acknowledgements: no fault found.** A result counts only for the boot, batch number and handle that it was sent with.
- **The WAL's migration and short ids: no fault found.** Each deletion is synced, newest first, and the layout version keeps an older release from writing in between.

These three verdicts come from reading the code.

## Measurement

- **Late clients that run at their due times hide no latency.** An input is stamped no later than it leaves, and a datagram no earlier than it is read, so
  lateness only adds latency and freezes. A gap can shrink by the lateness of the read that begins it, as before. Lateness is still recorded against real time, and voids a run.
- **Skipping unchanged replicas loses no check.** Each check already ran only when the phase or the commit had changed, and both are part of the comparison.
  As before, applied entries are compared with the log only when the commit moves.
