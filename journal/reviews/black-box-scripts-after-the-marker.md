# The black-box scripts after the marker

**Problem.** 120 scripts outside this repository each reproduce one fixed bug on unchanged server processes. The [new recovery](../recovery/committed-is-final.md) deleted the code
of many of those fixes, and drains and secrets changed at the same time. A script that no longer holds shows either a regression or a replaced rule.

**Method.** Real processes, each script with its trigger and without its control, on a saturated machine unless the table says "reserved cores".
The client scripts, most gateway scripts and the two upgrades ran on 561a3854, and the others on d9cc8e41.
All 21 `seats` scripts and 13 of `record` and `recovery` held again on servers of ba83ab39.

| Group | Held unchanged | Held with an adapted helper | Replaced | Failing |
|---|---|---|---|---|
| `recovery`, `record`, `seats`, `storage` (50) | 48 | 0 | 2 | 0 |
| `api`, `archive`, `clients`, `edge`, `fleet`, `ops` (70) | 59 | 8 | 2 | 1 |

Two of the unchanged ones needed reserved cores. No reviewer has checked the replacements yet.
`recovery-invented-history-ends-match`, which 96f8036 failed because of its wait of 21 s, holds again.

## The scripts that did not hold

| Script | Cause | Replacement or evidence |
|---|---|---|
| `record-api-view-discarded-by-recovery` | Replaced rule: it waits for an old disk and a lagging server to resume the room, which now pauses | `an_expiry_survives` and `frames_that_only_a_spectator_and_the_api_have_survive`. A copy that asserts the pause and then starts the third server: 0 of 6 rooms lost a reported frame or expiry |
| `api-inspect-reports-discarded-frames` | The same | The same tests. In such a copy the API gave 503, and then every reported frame and the expiry |
| `recovery-paused-replica-refuses-seated-player` | Replaced rule: it waits for a recovery to discard a committed expiry | `an_expiry_survives`, whose follower also wakes from a pause. In a copy with the same faults the room paused, all 6 expiries stayed, and no roommate was refused |
| `api-404-after-deploy-behind-partition` | As on 96f8036: it waits for isolated servers to be ready | [Already replaced](../registry/api-404-after-deploy-behind-partition.md) |
| Seven `edge` scripts: the three `browser` ones, `finished-flag`, `replayed-hellos`, `spectator-delay` and `webtransport` | Their helper sets `Upstream::epoch`, a deleted wire field that only the client's `tampering` feature exposes | All hold once the helper's two assignments are removed. None of them needs a false epoch |
| `edge-player-blocks-match-end` | The same helper, and the false epoch is its trigger | It holds with the helper built against the client of 96f8036. `false_epochs_delay_neither_the_start_nor_the_end` does likewise |
| `edge-gateway-keeps-tokenless-quic` | Load: 2 connections stayed open, and only 7,636 of 12,000 had been opened | Held on reserved cores. It had failed under load before |
| `record-empty-replica-reports-paused-room` | Load: its 300 creations have no key, and when they are slow the cluster lists more rooms than were requested | Held on reserved cores, and in 1 of 6 loaded runs. The four failures that were examined listed 356 to 512 rooms, and no paused one |
| `fleet-known-1-cold-start` | **A regression, and a cost that stays:** see below | `a_server_releases_the_memory_that_stretches_its_passphrase` |

A slow creation without a key can make a second room although its caller sent one request and got 201. With 260 ms between servers, 96f8036 also listed 301 rooms for 300 such requests.

## A passphrase slows a cold start

That script starts 400 servers at once on four cores, with a passphrase as their secret. [Stretching it](../operations/what-counts-as-a-secret.md) takes about 80 ms and 19 MiB in each,
and mimalloc kept that memory: an idle server had 25 MiB of anonymous memory, not 8. The servers exceeded the script's 9,000 MiB before any of them answered. A server now releases it before it starts.

| Reserved cores of a busy machine, thin LTO | Until 10 of 10 keyed creations succeed (limit: 20 s) |
|---|---|
| 96f8036, generated secret | 11, 25, 37 s |
| ba83ab39, generated secret, alternating with those | 18, 14, 16 s |
| ba83ab39, passphrase (the unchanged script) | **27 s** |

So the unchanged script still fails. 400 stretches on four cores take 8 s, which servers with cores of their own do not share. A cheaper stretch would make guesses cheaper too, so it stays.

## Wrong guesses

- I blamed the marker for the cold start, because each server lists `/dev/shm`. A single server with a generated secret showed no difference, and the slow ones had not logged their first line.
- One run with a generated secret took 35 s against 15 s for 96f8036, and looked like a second regression. That build had no LTO, and the alternating runs vary more than that.
- All 21 `seats` scripts first failed at once. Their harness mounts a private `/dev/shm`, which hid a build that was stored there.

## The epoch field

`Upstream::epoch` is back, so the eight `edge` scripts need no adapted helper. Shipped clients still send the field, and decoding it takes as few lines as skipping it.

## The cold start, again

400 servers on four CPUs, with other tests on the machine's remaining CPUs, and a release build without LTO. The limit is 20 s.

| Build | Secret | First ten keyed rooms |
|---|---|---|
| 96f8036, with LTO | Passphrase | After 11 s |
| cad780e5 | Passphrase | One run exceeded the memory limit of 9 GB, and one had none after 60 s |
| cad780e5 | Generated | After 30 and 28 s |
| cad780e5, with 2 MiB for Argon2id | Passphrase | None after 29 s, when the run was stopped |

I expected Argon2id to be the whole cause. It explains the memory, 400 times 19 MiB at once, but not the delay, so its cost stays. The refusals were `at_capacity` and `timeout`.
Admission by measured CPU cost cannot refuse a node that leads no room. The builds differ in LTO, and the cause is undiagnosed.
