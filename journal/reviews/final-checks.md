# The checks after the last fix

The last change of the product is 8f09c97c, and the build was c2800ff. Everything ran on one machine with 32 cores, mostly at once, at load averages of 100 to 340.

## The scripts of the bugs in c8de75d

There are 120, and one [replacement](../recovery/recovery-invented-history-ends-match.md). Each ran with its trigger and as a control.

| Result | Scripts |
|---|---|
| Held in both runs | 114 |
| Failed under that load, and held on idle cores | `fleet-known-1-cold-start` and `edge-gateway-keeps-tokenless-quic` in both modes, and the control of `record-empty-replica-reports-paused-room` |
| Wait for an answer that is now withheld, so tests replace them | [One for readiness](../registry/api-404-after-deploy-behind-partition.md), and [two](../recovery/record-api-view-discarded-by-recovery.md) for [an unstable expiry](../recovery/recovery-paused-replica-refuses-seated-player.md) |
| Exits with 1, because its limit ends within the wait for absent players | `recovery-invented-history-ends-match`. Its replacement holds |

Three scripts need two programs whose sources were lost. They were written again, and all three scripts show their bugs on c8de75d with them.

## Recorded runs on real processes

A model tester ran its load program 21 times on new seeds, in every fault mode: 4,317 rooms and 12.9 million frames, with 322 kills, 492 cuts, 97 empty disks and 25 old ones. Within the fault model there was no fork, lost frame,
wrong input, lost command, changed result or crash. It found [an early last frame](../recovery/record-discarded-end-shortens-delay.md) and [leaders that flap](../failover/leader-flaps-behind-one-way-links.md).

The checker also reported about 580 pauses and over 3,400 suspicions, mostly of inspections that lagged. It predates the wait for absent players, and the tester attributed most reports to that or to load. They were not all diagnosed one by one.
In the runs that wipe any number of disks, 15 rooms lost two or three, and so their replays.

**A wrong suspicion.** That checker had sometimes reported a lost command. It took each later input for one tick of time, but inputs that were queued in a pause are confirmed in one burst, and the match
or the session ended before the command's next repetition. By the clock, none of 17 cases remains, and 49 of 49 planted losses are still reported.

The upgrade from c8de75d in the changelog held with live matches, with kept disks (590 rooms) and with empty ones (612). Its checker was not tested with planted violations.

## 100,000 simulator seeds

Of the untried seeds 70,000,000 to 70,100,000, 87 failed. None had a lost or changed frame, a wrong answer or a panic. They were sorted by their messages, and only a few were traced.

| Failure | Count | Seeds and state |
|---|---|---|
| A stall over the limit | 54 | 32 of players and 22 of spectators. 14 lasted over 1 s: a player's at most 1.5 s, a spectator's 5.7 s (70091584). Not traced; [the known causes](../testing/varied-seeds.md#failures-by-cause) have such durations |
| A pause within the wait for absent players | 19 | At most 21.5 s. The checker is stricter than the guarantees |
| [A creation beside a sick server](../registry/slow-creation-beside-a-sick-server.md) | 5 | Four took over 1 s, and 70065939 gave 503 beside a full disk |
| A room does not resume in time | 3 | [70000349](../placement/relaunch-beside-a-hung-disk-delays-move.md). In 70039373 two servers failed as a 20 s partition ended, which looks like the known case. 70098984 was 6.6 s late |
| A join without an answer | 2 | 70012912 waited 20.4 s, about the wait for the stable prefix. 70041578 waited 28 s, which nothing explains |
| A scale-in's drains take over 30 s | 2 | 70037307, which 506e2db fails too, waits for "live rooms". 70098891. Not traced |
| [Servers stay unready](../results/replay-without-a-copy-blocks-readiness.md) | 1 | 70014666 |
| Four missed inputs in a row at 1 Hz | 1 | 70072662, which 506e2db fails too. An earlier seed with that symptom had a cause that is fixed, so there is a second one |

The long join, the drains and the missed inputs have expected failures in `seeds.rs`, which replay one seed each. No fix was tried.

## Models and planted bugs

These ran at 6a9f2cf and f824a0e. The replication crate has not changed since.

- 29 of the 30 deep models ran to their end and passed. The largest, `deep_stale_configuration`, has 255 million states.
- **`deep_backfill` did not end.** It was stopped after 50 minutes of CPU time, and an earlier run after over two hours and 9.5 GB, both without a violation.
- Each of the 33 patches in `lab/planted-bugs` fails a scripted test (28), the random test within 2,000 seeds (2) or a small model (3), tried in that order. Without a patch all pass. Those in its subdirectories were not run.

## A fresh clone

At 2fd765b, both commands of the README exit with 0. The tests had all cores, not two.

## Leads that nobody followed

- One recorded run had a room that paused away from any fault, at a load of 140. Its record was not kept, and two repetitions were clean.
- Beside c8de75d, 21 of 288 rooms had results that differed between servers, with equal history hashes. The field was not identified.
- A run that a [since undone](../recovery/record-crash-loop-hangs-recovery.md) change had forked also reported an input that the seat never sent.
- By reading: a cursor from a first page that no node answered has no age, so it can miss a gap. Within 10 s of a deploy of four servers, the plan can drop a zone's only voter.
  A discarded last frame may also misdate late frames in a live match.
- Four rooms that had lost two disks were still listed after 23 minutes.
