# An independent test of release 0.3.0

**Problem.** Earlier testers had not covered a lost link during creations, a recovery without any voter, overload, or the last changes: the compact downlink, verdicts, pauses, segments and the rules of a rebuilt registry.
Nobody had run all black-box scripts since the registry replaced the directory. A tester who had written none of the code did both. The judgements are model-labelled.

**Result.** No fork, lost frame, altered input, wrong seat, wrong result, hang or panic. The [finds](#finds) are one misleading message and one script that nobody had listed as replaced.
**Several checks of time limits failed or were void** on [the final build](#the-final-build), on a disturbed machine. They need an idle one.

## Method

Unchanged `framelog serve` processes on one shared machine, with data on `tmpfs`. A new player program and a new checker, which are not in this repository, share only the client library with the project's.
Four players at 60 Hz with 8-byte inputs play each room, and ended rooms are replaced at once. **Half of the players are built with the client of 0.2.0,** in the same rooms.
Two in five lose 2 or 15% of their datagrams. Some are blocked or relaunched for 0.2 to 26 s. The [library that holds unsynced writes](test-of-the-dense-path.md#method) turns each kill into a power loss.

| Promise | What the record must show |
|---|---|
| One history, order, start and end | Every session has a gapless prefix of the same frames, and all of them if it ended |
| Exact inputs | Each confirmed input is a missed marker, or what a session of that seat sampled for that frame |
| Majority, no fork, paused servers | No server without a majority delivers a frame with an input that was sampled after its cut |
| Durability, final reads | The replay has every frame that any player or the API has seen |
| Equal states | Each state after the rollbacks equals the checker's own calculation |
| Reconnect window, missing frames, completion | A player who was away for up to 19 s plays again, and reaches the end |
| Expiry | No input is placed after 23 s of frames without its player |
| Commands | A backend's command is in exactly the frame that the answer named |
| Answered requests, unreachable rooms | Concurrent and later requests with one key give one room, and no room gives 404 or 410 |
| Feed | Every room arrives with its last frame and no desync, its result never changes, and none is reported lost |
| Verdicts | Of two concurrent verdicts at most one succeeds, and the result has it |
| Pauses | No frame follows the answer's `frame_count` until the resumption is requested, and neither request is undone |
| Segments | Each has the replay's bytes, is the same after the end, and arrives no earlier than its delay |
| Stall limit | Measured for the players without loss or absence |

**The checker can fail.** It reported each of 15 violations that were planted in a real record, one for each of 15 rules. None was planted for the reconnect window, the expiry or segments.

A record cannot show the promises on clocks, NAT, hostile input and scale. Kicks, backfills, spectators and snapshots are left to the older record checker.

## Runs

| Build | Servers, live rooms | Faults | Rooms | Violations |
|---|---|---|---|---|
| 180fa2fe | 3, 40 | Kill, pause of two, isolation, power loss, storm, the registry's leader | 116 | 0 |
| 180fa2fe | 3, 380 | Kill, pause, isolation, storm, lost link, power loss, old and empty disk, five quick restarts, a kill in a storm | 1,907 | 0 |
| 180fa2fe | 7, 80 | Lost links, two deaths of the registry's leader, three rebuilds, four of five voters destroyed | 1,236 | 0, and [one exception](#reports-that-break-no-promise) |
| 180fa2fe | 12, 80 | **All nine voters destroyed** during creations. `framelog recover` took 2.8 s | 327 | 0 |
| 180fa2fe | 3, 81 to 173 | **Overload:** 1,000 rooms requested on four starved CPUs, with a kill, a storm and a power loss. The excess was refused | 519 | 0 |
| Verdicts, with debug assertions | 3, 80 | Eleven faults; 118 verdicts and 220 pauses | 529 | 0 |
| Segments, with debug assertions | 3, 100 | Eight faults, under overload with grouped frames; 143 verdicts, 223 pauses and 280 segments | 518 | 0 |
| Code of 97a0701f | 3, 400 | Ten faults; 422 verdicts, 839 pauses and 1,424 segments | 1,728 | 0 |
| Code of 97a0701f | 6, 70 | An MTU of 576 on the registry's leader, its death, three rebuilds, a lost link, five restarts of all | 1,008 | 0 |

With 380 or 400 rooms, which turn the dense path on, no stall beside a single fault exceeded 250 ms. Under overload the longest was 560 ms.
Beside a lost link every creation succeeded, the slowest in 340 ms. With the small MTU the slowest took 1.1 s.

Concurrent creations without players, through 11 rebuilds of the code of 97a0701f, gave none of 1,627 keys two rooms. Before that change 3 of 2,712 had two.
Two keys stayed without a room, presumably as contested ones, and eight rooms without tokens were kept. The fault model states both.

## The final build

The build is d3d17fa3 with the later change of the registry's size probes. The first pass of the scripts lacked that change.
Twelve CPUs of a 2.8 GHz Xeon VM ran these checks, while builds and simulations used the others, and simulations at idle priority also used these.
**Safety was judged. Most time limits were not:** the test programs themselves stalled for up to 1.5 s.

| Check | Result |
|---|---|
| This checker: 400 live rooms through nine faults | No violation in 1,659 rooms, with 392 verdicts, 744 pauses and 1,419 segments. The longest stall beside one fault was 250 ms |
| This checker: six servers, up to 130 creations a second, the registry leader's death, a rebuild, an MTU of 576 | No violation in 3,337 and 654 rooms. With the small MTU, creations on that server failed. On the others all succeeded within 1.4 s, except in one phase that exceeded the CPUs |
| The promise check | 11 of 12 cases passed. **`repeated-cuts` failed three times,** each time differently: stalls of up to 370 ms and three refused spectators, with six cases on eight CPUs; stalls and `at_capacity`, beside a harness stall of 372 ms; missed inputs, beside one of 1,460 ms. No rule of safety failed |
| The older record checker, seeds 480001 to 480003 | No violation of safety in 457 rooms, but **all three runs exit with 1.** Once the feed was complete without three rooms that had ended 0.2 s before overlapping failures of all three servers, and they arrived later. 28 reports are pauses of rooms while the client program stalled too |
| 140 scripts | **130 hold,** 8 are [replaced](#replaced-scripts) and **2 fail.** 118 held with 30 running at once. The other 12 held with fewer beside them, two of those only at the third attempt |
| `fleet-known-1-cold-start` | **Fails:** no keyed room within 60 s, as in two runs of 180fa2fe on this machine. It has [held on an idle EPYC](../scale/cold-start-on-shared-cores.md) |
| `edge-gateway-keeps-tokenless-quic` | **Fails:** 10 connections were still open at its end, and 15 on 180fa2fe. There the client had opened its last ones late, and the count was still falling |
| `load-peak-safety`, `load-ended-rooms-fill-admission` | Hold; the first with 949 rooms and 6.3 million frames |
| The other six `load` scripts | **Void:** the load generator was 19 to 70 ms late at p99. Their figures were bad, with 35 to 87% of frames frozen. `load-large-rooms-exhaust-catch-up-budget` stalled for 9.5 s beside a generator that was 31% busy, so the machine may not explain it |

The `edge` scripts' modified client was built before the last renames of internal names, which it uses.

## Replaced scripts

| Script | Why it cannot hold | Review of the replacement |
|---|---|---|
| `record-api-view-discarded-by-recovery`, `api-inspect-reports-discarded-frames`, `recovery-paused-replica-refuses-seated-player` | They wait for a recovery that now pauses | [Accepted earlier](review-of-the-changed-registry-rules.md#changed-tests) |
| `api-404-after-deploy-behind-partition` | It waits for isolated servers to be ready | Replaced before 0.2.0. Its test forbids the creations whose denial the script forbade |
| `ops-lower-retention-gives-503` | A result keeps its retention | Accepted. `a_result_keeps_its_retention_on_servers_with_another_one` requires exact answers for all eight combinations of kept and empty disks |
| `api-feed-skips-retained-results` | No copy outlives its origin | Accepted. `an_expiry_deletes_the_older_results_on_every_server_and_on_one_that_returns` requires the exact rooms in a complete feed |
| `fleet-known-3-equal-seeds-rejected` | An empty server joins only through a seed | A weaker promise by design, which the changelog states. The test requires the join once the seed runs |
| `seats-ended-room-not-repaired-in-long-window` | It starts three of its six seeds, and a founding needs all | **Not listed before.** A copy that names three seeds at the founding, with the same faults and limits, holds |

Two helpers needed an edit. The record checker compares an outcome as a whole, and now expects `decided_by`. The modified client of the `edge` scripts flips `tolerates_silence` in place of the deleted `wants_duplicates`.

## Reviews by reading

| Change | Verdict |
|---|---|
| `colocated-machines.toml` | Stricter: a storm and a pause were added under the same gates |
| `machines/region.toml`, `rehearsal.toml` | The same rooms, faults and gates on fewer cores. **Weaker in one gate:** with light players, equal states are checked in 5% of the rooms. Accepted |
| The snapshot tests excuse a freeze after a stall of the machine | As strict while the probes see none. The first version could still fail on two consecutive slow syncs, and had no upper bound. Both were repaired |
| Items 2, 8, 10, 11, 13 and 14 of [the weakened tests](review-of-the-changed-tests.md#repairs-since) | Still open at 180fa2fe. None concerns a room's history |

The later changes, up to d3d17fa3:

| Change | Verdict |
|---|---|
| The overload test caps its demand at 0.164 cores; odd seeds force the dense path | Stricter. They repair two weaknesses of the earlier review |
| `check_deploy_after_scale_in` searches 64 seeds for its precondition | As strict: one seed must meet it and pass every assertion |
| `known_issue_heavy_loss_on_one_link_…` searches 256 seeds | **Slightly weaker:** it no longer asserts the stall limit on the seeds before its failure. The passing test keeps that for four seeds |
| The mobile link's known issue searches 16 seeds | It only shows that the issue remains |
| The benchmark's floor server may have wrong frames in its warm-up | Weaker for that reference only. Measured frames and framelog's own are checked as before |

## Finds

- **`/readyz` blamed a running server.** `storage-restart-on-full-disk-frees-nothing` failed 2 of 7 runs on a busy machine, and an eighth missed its precondition. In the one that was examined, the freed disk stayed below the WAL's reserve, so the server could not fetch a room's prefix.
  It reported that the room had no leader, and advised restarting another server. The message now names the low disk.

## Reports that break no promise

- One key got a second room after four of seven servers were destroyed and the registry was rebuilt. No server answered the first room's players, so presumably all its disks were among them, which the fault model excludes.
  The next run recorded each room's replicas, and no room with a surviving disk gave 404 or lost its key.
- A game of 0.2.0 gets `RoomEnded` for a lost room, because it does not know `RoomLost`.
- Two players were refused with `RoomEnded`, because a verdict ended their lobby before they had joined.

## Wrong guesses

- Stalls of 2 s beside a single kill were my checker's: it gave a phase the start of the next fault.
- `ops-new-rooms-name-removed-servers` failed twice with `at_capacity`, and I suspected the reserve. It holds on reserved CPUs, so admission had presumably measured the busy machine.
- Reserved CPUs did not make the machine idle: for a time the hypervisor took 27 to 39% of all CPU time. Five load scripts then declared their own runs void.
