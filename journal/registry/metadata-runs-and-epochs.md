# The metadata group's voters are runs, and a recovery starts an epoch

**Problem.** Raft assumes that a voter forgets nothing. Here a restarted server can have an empty or an old disk, and only the [disk marker](../recovery/disk-marker.md) can prove that it has not. A reboot loses that proof.
The rule was to be the rooms': a restarted server counts only with proof, and without a majority of those, 3 of 3, 5 of 5 or 8 of 9 must answer.

## Options

| Option | Result |
|---|---|
| Plain Raft, voters named by disk | A prototype had 127 conflicts and 873 panics in 1,000 schedules with three voters. In the model one old disk forks it in 7 steps. |
| Voters named by disk, behind a *gate*: a restarted one is silent until a leader has admitted it, or a poll has given it a minimum term and position | Safe in its own model, where every restart is gated and the poll is atomic. It needs six further details, among them a list of boots in each vote request. |
| The gate, which a verified boot skips | The plan. **It forks in the model.** |
| **Voters named by run, and epochs** | Chosen. |

The fork: a server starts on a copy of its disk, as on another host, and is admitted under the disk's name. It votes for a new leader and acknowledges its entry. It then returns to the original, whose own marker
verifies it, and acknowledges an entry of the old leader. One server has done nothing but return to an earlier disk. The marker proves that a disk is complete for *its own* run of boots, not for every run that had its name.

So the run is the name. An unverified boot draws a new one, keeps its log, and is swapped in by the same joint consensus as any new server. A return to an earlier disk is then a partitioned Raft node that comes back.
That deletes the gate with its minimum position, its adoption of terms, its lists of boots and its reset of the leader's progress. The library runs unmodified among nodes that keep its assumptions.

What remains is the case without a majority of listed runs. Promises fence the old group, and the best log becomes the first snapshot of a new one. The recovery after a power loss, the automatic sweep and the operator's `recover` are that one mechanism.

**Costs.** A reboot takes three commits and not one. A recovery transfers the whole state to every voter, where the gate would have reused their logs: see the figures in `docs/internals/metadata.md`. A voter whose log ends like the best one could derive the snapshot
itself, but after a power loss under load few do, so that was not built.

## The model

`crates/metadata/tests/models/epochs.rs`. Each promise is a step that outlives its sender, so the poll is not atomic. It has snapshots, joint consensus that applies at the commit, the deletion of removed voters' logs, and nine kinds of faults.

| Voters | Budget | States, all safe |
|---|---|---|
| 3 | Two restarts of any kind, one damaged disk, a campaign and a recovery | 2,793,129 |
| 3 | One restart, a campaign and two rival recoveries | 2,199,776 |
| 3 | A return to an earlier disk, beside two rival recoveries; beside a change of voters | 867,956; 396,623 |
| 3 | A forgotten disk that keeps running, a reboot and two rival recoveries | 3,838,396 |
| 3 | Two empty or exposed disks, which may lose commits only with a sweep | 8,176,960 |
| 3 and a spare | A change, and an empty or old disk; or a wiped leader and a campaign | 7,932,718; 4,946,590 |
| 3, shrinking to 2 | An old disk and a campaign; a return to an earlier disk | 655,397; 252,693 |
| 5 | A zone's two empty or old disks, and a campaign | 12,723,856 |

These are the `deep_*` cases, and some limit which servers fail or campaign. Three larger budgets did not finish in 4 minutes on a busy machine: two campaigns beside rival recoveries, with and without a return to an earlier disk, and shrinking with every fault and a campaign.

Nine voters are beyond it. `recovery/decision.rs` checks the real decision against every combination of five fates among 3, 5 and 9 voters: a zone's damaged disks hide no commit, and one more can.
The model has no timers, no registry and no feed. It shows that a recovery is possible, not that the code finds it.

**Each of thirteen planted bugs fails it:** a trusted disk, voters named by disk, one answer fewer (of three and of five), an ignored promise, a coordinator without the best log, an ignored outgoing or incoming half, an ignored view, an empty or an outdated disk as a log,
a snapshot that replaces any log or ignores a promise, and no joint quorum. Each shows as a fork, a lost commit or a needless sweep. Two cases show limits: two unexposed old disks of three, and two forgotten voters that keep running.

**Wrong guesses.**

- The first model checked only that commits agree. Its traces needed a whole election after each recovery, and 10 of 26 cases did not finish in 25 s. Checking that an epoch *starts* with every earlier commit cut five voters from 2.0 million states to 40,000, with one campaign fewer.
- That model also called two old disks of three safe, because no backup of the leader could lack its first entry. A case that is expected to fork found this.
- A recovery was to cover the best log's uncommitted configurations too. It need not: a follower that has the second entry of a change knows that the first is committed. So a recovery uses one configuration, the latest known to be committed, and a status carries no list of them.
- A promise could be a high term, which a later election dissolves. On paper that forks with a return to an earlier disk, so a promise binds. A leader that hears of a stranded promise recovers into a higher epoch.

## Shrinking to two voters

On three servers with one long dead, a reboot of a second blocks for good: the model has 446 states and no progress. Once the leader has removed the dead voter, 2 of 2 suffices, and one usable log has every commit. The model finds that safe, also when the
removed server returns with its old configuration or another returns to an earlier disk. So a voter that has been silent for 60 s goes even without a replacement.

The price: if a second server then dies and the third returns with its marker, three voters would go on and two do not. A server that was away for over a minute has usually rebooted, and then neither would.

## Random faults on the real crate

`tests/group/random_faults.rs`: 3 to 12 servers, 60 s of faults at 0.5 to 10 a second, and 50 requests a second whose record is checked. One mode damages one disk at a time and allows no sweep. The other exposes any number of damaged disks.
After the fixes below, 2,000 seeds of each passed, with 13.9 million checked answers and 41,000 epochs. Seeds 42 to 999 ran before the sweep had two stages.

| Cause of a failure, from the final state and by reading | Fix |
|---|---|
| A leader that needed a lagging follower for its first commit never offered it a snapshot | Offers do not wait for that commit |
| A delayed report of a wiped disk made a sweep due again, which the server had finished, so it never became ready | A finished sweep can be requested again |
| A sweep kept the best log's uncommitted tail, in which a key had another room than in the lost commits | A sweep starts from the applied state. The model cannot see this, since it has no keys |
| A deposed leader named itself in a hint, and its own client resent without end | Only a serving leader names itself |
| All disks were wiped in turn, each before it had the member table | Left to the operator, with an error that says so: nobody knows whom a sweep must await |

Sixteen bugs were then planted in the crate, one at a time. The random test found nine, and a directed test of a whole group one more. Six passed everything, among them a promise that does not stop Raft. `src/tests.rs` now scripts five of those races against one server.
The sixth had a test that could not fail, because its cluster had five voters where it needed three. All sixteen are found now.
