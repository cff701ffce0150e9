# Review of the metadata group

An independent review of `crates/metadata`, before servers run it. **Every finding is by reading: nothing was built or run.** Each execution should become a failing test before its fix, and no proposed fix is modelled.
Paths are relative to `crates/metadata/src`. The worst finding is first.

| Departure from the design | Verdict |
|---|---|
| No gate; voters are runs | Accepted. No counterexample found |
| An epoch from 3 of 3, 5 of 5 or 8 of 9 | Accepted for `KeepLog`. The voter plan breaks its assumptions (2, 6) |
| The same epoch for sweeps | **Not accepted** until 1, 3, 4 and 5 are fixed |
| Two voters after 60 s | Accepted: both have every commit. Its cost is in the documented limits |
| The leader mints ids | Accepted. After a lost commit it repeats ids (6) |
| `recover` runs beside a leader | **Not accepted** (4, 7) |

## 1. Former voters sweep by themselves, and the current group then deletes its logs

By reading. `recovery.rs` (`decide`, `list_members`), `context.rs` (`observe_view`), `voter.rs` (`follow_view`). **Loses commits, binds keys twice, and gives a wrong `Closed`.**

1. Servers 0, 1 and 2 are the cluster, in epoch 1. Server 0 stops, with an intact disk.
2. Servers 3 to 11 join and become the voters. Servers 1 and 2 drain.
3. Server 0 starts with its disk, and 1 and 2 start with empty ones and the seed 0. No current member greets them in time, because of a partition or because it has other seeds.
4. Server 0 polls its view `{0, 1, 2}`: all answer and one log is usable, so the decision is `Sweep`. "Most members" is counted in its own stale table, and gives 3 of 3.
5. Epoch 2 awaits only those three. It then binds keys that epoch 1 has bound, and calls that epoch's later rooms `Closed`.
6. At the first contact the view of epoch 2 spreads. Each current voter halts, is not listed, and deletes its log. Servers 3 to 11 register as `Due`, so no answer waits for their rooms.

No current voter had a fault, no disk was restored and no operator gave a command. The test `a_server_that_missed_its_removal_…` passes because server 0 learns of the new members before its partition.

**Fix.** A server that learns of a sweep which neither awaited it nor had its promise must not discard a log with later commits: stop and report. The stale side cannot detect the case from its own table, so preventing its answers needs an operator's command or an outside source of members.

## 2. An orderly stop of twelve servers leaves three voters, all of which must return

By reading. `leader/voter_plan.rs` (`plan_voters`), `leader/sessions.rs` (`update_verdicts`). **Stops creation** where it must go on: on twelve servers, stopped machines return with their disks while another is down.

1. All twelve drain. None is `Healthy`, so the plan has three voters. No voter is released before it is removed or the plan is reached.
2. The machines stop. Eleven return with their disks and without markers. The twelfth is one of the three.
3. The recovery needs 3 of 3, and waits for an operator. With nine voters it would have had 8 of 9.

Unfit voters are ordered by fitness and then by id, so the three can also be in one zone.

Without drains: four machines stop, and after 4 s there are five voters. One of those dies as two others stop. All six stopped machines return, so eleven run, but only two listed runs exist and 5 of 5 is impossible.

**Fix.** Do not lower the count for draining or recently failed voters that have no replacement. Test a full drain and staggered stops, with each server in turn staying down.

## 3. A sweep closes a result that ended after the operator's last expiry

By reading. `registry/rooms.rs` (`adopt_room`, `end_room`, `append_feed_row`). **Wrong `Closed`, on which the host deletes the result.**

`age_s` is real time. It is subtracted from the registry's clock, which stops in an outage and goes back with a stale log.

1. `ExpireResults { min_age_s: 60 }` is applied everywhere at clock T.
2. At T + 30 room R is registered, and five of nine voters lose their disks. The best surviving log has not applied the registration.
3. R runs on other servers and ends 10 s later. Its holders restart, so their next report has the true age.
4. The five start with empty disks after 10 minutes. The sweep adopts R with `age_s` 590, which gives `ended_at_s` = T − 560.
5. That is below `min_ended_at_s` = T − 60. R is closed and never enters the feed, although it has most of its retention left. `ResultsExpired`, which each boot gets, makes its holders delete it.

**Fix.** Do not compare an adopted age with a cutoff from before the sweep, for example by raising `ended_at_s` to that cutoff. That may revive an expired result, which is the safe error.

## 4. A sweep without a log does not await lost servers

By reading. `registry/membership.rs` (`start_sweep`), `registry/rooms.rs` (`can_be_registered`, `adopt_room`). **Wrong `Closed`, and a key bound twice.**

`start_sweep` omits a `Lost` server because it "has no room that is younger than the table". That helps only if the surviving log is as recent as the table, which may be the local copy.

1. The three holders of room R, with key K, are cut off for over 60 s and become `Lost`.
2. `recover_group(&[], true)` runs, which a healthy leader does not prevent. A panic on every voter has the same effect.
3. The sweep ends without them. R is `Closed`, K gets a second room, and the feed is complete with no lost room.
4. They return after a reboot, and report R before it has a leader. `adopt_room` ignores it and `FinishSweep` ends their report. R stays `Closed`, which permits deleting its replicas.

Silence has thus ended in a denial and a deletion. **Fix.** Await every server that has neither left nor been forgotten, unless the surviving log itself shows it as `Lost`.

## 5. A sweep omits one silent server, although the other copies were on the destroyed disks

By reading. `members.rs` (`awaits_one_failure_domain`), `registry/membership.rs` (`check_sweep`). **Binds a key twice.**

1. Of four servers, 0, 1 and 2 vote. Room R with key K is created and ends while 2 is briefly cut off. Its result is on 0 and 3.
2. Server 3 is killed, and 0 and 1 restart with empty disks. They sweep from the log of 2, and have nothing to report.
3. Only 3 is awaited, so the key stage counts as complete. A repeated request with K gets a second room, within the key's 5 minutes.
4. After 60 s the listing and the feed say `is_complete` without R.

"Every room has a copy elsewhere" fails in the very event that causes a sweep. **Fix.** Count the empty, outdated and forgotten disks together with the silent servers as the one failure domain.

## 6. While a zone is down, one other zone's old disks hide commits, and ids repeat

By reading. `leader/voter_plan.rs` (`is_spread`), `recovery/decision.rs` (`get_recovery_quorum`), `registry/room_ids.rs`. **Loses commits without a sweep.**

1. Zone c of twelve servers is down for over 4 s. The five voters are three in zone a and two in zone b. Backups of zone a are taken.
2. The three commit a `ReserveIds` and some registrations while zone b lags or is cut off.
3. Zone a is restored from the backups, without markers. 5 of 5 answer with usable logs, so the decision is `KeepLog`.
4. The keys are free again and cursors show no gap. The lineage is unchanged, so the next `ReserveIds` returns the same block: **a new room gets the id of a running one.** Rooms whose ids are not reused become `Closed` at the watermark.

The documented limit says that a zone has 2 of 5, which holds only with three healthy zones. **Fix.** State this case, or sweep when the unverified voters of one zone are a majority. Draw a new id range in every epoch, which also bounds the damage of the documented limit.

## 7. `recover` and `forget` bar servers that the leader hears

By reading. `operation.rs` (`Phase::Probing`), `leader/sessions.rs` (`detect_failures`), `roles.rs` (`handle_message`). **Stops a healthy group, and can lose commits.**

Only the operator's server probes, and the statement cannot be revoked.

1. Of five voters, server 0 reaches the leader 4, but not 1, 2 and 3. `recover_group(&[1, 2, 3], false)` runs on 0.
2. The probe finds silence. The leader stores the statement although it has current reports from all three, and answers their next messages with `Forget`.
3. Three intact disks are barred for good, and the group sweeps. The design's refusal beside a leader would have prevented that.

On a fully isolated server of three, the `NoLeader` error suggests this command for the other two. It *fails* after 30 s, but its statement stays, and bars both when the partition ends.

**Fix.** Refuse `recover` while any reachable server has a leader, and either command while any of them hears a named server. A failed `recover` must say that the disks stay forgotten.

## 8. A forced founding skips the acceptance

By reading. `founding.rs` (`force_founding`). **Two clusters.** This is the model's planted bug `NoAcceptance`.

One seed is gone, so all servers report `NotJoined`, which names `recover`. A script runs it on servers 1 and 2 at once. After the 2 s of probing, each draws a record and activates it in the same step.
Their cluster ids differ for good, and the other servers join whichever answers first. Each half with two of its founders serves, and can bind the same key. In an upgrade the divided disks hold the only data.

`force_founding` also ignores `may_found_cluster = false`, and replaces an accepted record that may be active elsewhere. **Fix.** Let the command only remove the named seeds from the ordinary rule.

## 9. Smaller findings

All by reading.

| File | Execution | Effect |
|---|---|---|
| `registry/rooms.rs`, `is_preferred` | The surviving log has K bound to the live R1. In the lost commits R1 ended, K expired and was bound to R2. R2 is reported before R1's end, so both expiries are `NEVER_S` and R2 loses | K returns the ended R1, and 5 minutes later creates a room beside the live R2 |
| `operation.rs`, `Phase::Recovering` | With `DiscardLogs`, a lost `Prepare` delays the attempt by 3 s. The voter with the best log starts a higher epoch with `KeepLog` | The command can return `Done` with no log discarded. It should compare the lineage |
| `leader/sessions.rs`, `list_candidates`; `recovery.rs`, `send_requests` | A server has a promise above the leader's epoch from an abandoned attempt, and is no voter or was replaced. The leader polls only voters, so `needs_recovery` stays false | It cannot become a voter until some other recovery, and the leader polls without end |

## Do the models represent the code?

By reading. For `KeepLog`, yes: the usable log, the three conditions for each half, the substitution of runs, the promise and the rule for snapshots agree with `tests/models/epochs.rs`. For sweeps and operators' commands, no:

| The model | The code | Hides |
|---|---|---|
| Every coordinator knows all members | It uses its own copy of the table | 1 |
| All promisers become a sweep's voters | `choose_new_voters` takes the former voters and fills up to three | Rival sweeps whose promisers do not include a majority of each other's voters |
| No registry, and a sweep excuses any lost commit | The sweep must restore the answers | 3, 4, 5 |
| One voter changes at a time, and a zone is two of five | 9 become 3 in one change, and a zone can be a majority | 2, 6 |
| All know a forgotten server at once; no `DiscardLogs` | The statement spreads by messages, and ends its subject | 4, 7 |
| A listed server with a log "learns nothing" from a view | `follow_view` commits and applies entries, and `observe_view` raises the promise | No counterexample found, but that path is not modelled |
| A return is to the original of a copy | A server can also return after running on an empty disk, which bars nothing | Two of three that do so after a sweep resume the old epoch, while the third is unreachable |
| No forced founding, and one seed list | Both exist | 8 |

The model shares only `get_recovery_quorum` with the code, so a change of `Poll::decide` does not fail it.

## Examined without a finding

By reading: promises and acknowledgements against the order of syncs; a promise during a download or an epoch's first checkpoint; terms and votes across a snapshot; restoring from an abandoned checkpoint;
a recovery between the two entries of a joint change; one return to an earlier disk; one forgotten voter that keeps running; a deposed leader's ids and reads; and the watermark after a sweep from an applied prefix.

Not read: `datagram.rs`, `codec.rs`, `registry/paged_map.rs`, `registry/rows.rs`, the random fault test, and the sources of the marker and of `raft`.

## Outcomes

Added after the review. Each execution became a test, which failed before its fix: none was refuted. [Stale sweeps](../registry/metadata-stale-sweeps.md) has the options, the models and the tests that changed.

| Finding | Outcome | Test |
|---|---|---|
| 1 | The current group ignores the sweep, and starts a higher epoch. The former voters' own answers behind a partition are a stated limit | `the_current_group_outlasts_a_sweep_of_former_voters_…`, `former_voters_with_other_seeds_…` |
| 2 | Nine voters stay through a full drain, and for 60 s beside failed ones. A scale-down one by one still ends at three | `twelve_servers_that_stop_and_return_…` |
| 3 | An adopted end is raised to the cutoff. Its retention still counts from the true end | `an_expiry_from_before_an_outage_…` |
| 4 | As proposed. Each server's copy of the member table also extends the sweep | `a_sweep_without_a_log_awaits_…`, `a_sweep_awaits_a_server_that_only_another_copy_…` |
| 5 | The exception for one failure domain is deleted | `a_sweep_awaits_a_single_silent_server` |
| 6 | That case sweeps, and each epoch draws its range of ids | `the_old_disks_of_a_zone_with_most_voters_…`, `no_id_repeats_…` |
| 7 | Every reachable server and its leader can object. `recover` still runs beside a leader, because a sweep that awaits dead servers has one. It stores nothing if it would lack servers | `no_command_forgets_…`, `a_recovery_that_lacks_servers_…`, `a_recovery_that_fails_later_…` |
| 8 | As proposed. Rival records, which the forced founding had ended, now take a new round | `commands_on_any_servers_…`, `a_command_founds_nothing_…`, `rival_foundings_…` |
| 9, the key | Losing rooms are kept until the sweep ends, and ends have their true ages | `a_sweep_gives_a_key_to_its_later_room_…` |
| 9, `DiscardLogs` | The command repeats until its own lineage is committed | `a_recovery_without_logs_is_done_only_…` |
| 9, the promise | The leader's recovery goes above every reported promise | `a_server_with_the_promise_of_an_abandoned_recovery_…` |
| Not in the review | One imported id in 65,536 fell into the lineage's unreserved numbers, and was never adopted. That class of ids is deleted | `a_sweep_adopts_an_id_that_is_close_…` |

| What the models hid | Now |
|---|---|
| A stale member table; a zone with most voters; a listed server that learns a view; `Poll::decide` | In `epochs.rs` |
| Whom a sweep awaits | In `sweeps.rs`, which has its own copy of the rules |
| The forced founding | In `founding.rs`, still with one seed list |
| The voter plan, clocks, the spread of a statement, `DiscardLogs` | Only in directed tests, and `DiscardLogs` in the random one |
| A sweep's choice of voters | Not modelled. By reasoning, a rival sweep answers no key before the other's voters have reported to it, since it awaits them all |
| A return after running on an empty disk | Not modelled, and a stated limit |
