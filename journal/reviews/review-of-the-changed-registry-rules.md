# A review of the changed rules of sweeps, foundings and room recovery

**Method.** Reading, and a test where that left a doubt. The reviewer wrote none of the code. The verdicts are model-labelled, and all figures are from virtual time.

## The metadata group

| Commit | Rule | Verdict |
|---|---|---|
| 6260e96e | A view that overlooks the current voters is ignored | Accepted. Such a log counts as no usable log and has no position, and the intact group leaves it behind by an ordinary recovery. A view names 16 sweeps, so a server that has missed more takes the real group for strays, and follows it only once its own voters answer without logs |
| 4f0f634b | A sweep awaits every server that may have a room | Accepted. It only adds waits |
| 942affec | A zone's old disks cause a sweep; each epoch draws its ids | Accepted. `can_hide_commit` counts the missing voters with the zone's unverified ones, which is the promise |
| 56aa2464 | Witnesses object to a `forget` | Accepted. Its check that a recovery would succeed is empty on a server without a member table: see the [test on real processes](registry-test.md) |
| 7f1ae588 | An operator's founding follows the ordinary rule | Accepted, with the limit that the internals state: a named server that is no seed waives a living, silent one |
| 65f50286 | An earlier expiry closes no adopted result | Accepted. It errs towards keeping: a sweep brings back expired results that a holder had not yet deleted |
| 5eec5ccd | A swept key goes to its later room | Accepted |
| c8f5961d | `--discard-logs` ends only with its own sweep | Accepted |
| 4da93b33 | Nine voters stay nine | Accepted. It changes only the plan, and the price is in the limits |

## Rooms

| Commit | Rule | Verdict |
|---|---|---|
| c116970f | A disk that returns after its copy is a log for the boots that it lists | Accepted for rooms. **A counterexample in the metadata group**, below |
| 33b9341c | A forgotten server is an answer without a log | Accepted. Two logs still promise, so a forgotten server that runs has no majority. Besides the case that its journal lists as not modelled: a survivor with a stale member table can call a room lost while the id's new disk is only silent. That verdict deletes nothing |
| 70b58259 | A slow room's contacts are repeated in room time | Accepted. A repeated room time gains nothing from a hop, so the window cannot grow without a contact |

**The counterexample.** The marker's verdict on such a disk changed from outdated to unverified, with `is_diverged`. Rooms read that flag, and the group did not.

1. Of three servers, two reboot on backups, one at a time, and catch up.
2. They commit a key while the third is cut off.
3. Both return to their original disks, without a reboot. Their markers show that the copies have been written.

The group counted two usable logs and kept the third server's, without a sweep. The room was `Closed`, and its key got a second one. Since 14cc0809 the group takes a diverged disk for an outdated one, with which the test passes.
The random test missed it because its old disks come with their own markers, with none, or as plainly outdated.

## Changed tests

| Test | Verdict |
|---|---|
| `one_damaged_disk_at_a_time_loses_no_commit` | As strict as the promise up to its first sweep. After that it accepts any further sweep, and checks neither the feed's completeness nor that an ended room stays ended. A copy that required a majority zone for **each** new lineage passed seeds 0 to 41 and 7000 to 7279, with 8 and 26 sweeps, all on four to six servers. So the looseness hides nothing there. Accepted |
| Its seeds 3119 and 3391 | Not traced. They pass on 942affec, on the parent of 904ddf61 and on 904ddf61, and do not sweep on the last. The failing version was never committed, so its explanation cannot be checked |
| `a_sweep_denies_no_room_while_a_recent_server_is_silent` | Accepted: stricter. It expects the error for a key and for a denial, beside two silent servers and beside one |
| `an_import_waits_for_every_server_that_any_file_lists` | Accepted. A known key now waits, which the manual states, and the test still requires every key's room afterwards |
| `a_sweep_prefers_the_room_with_players_and_revives_no_closed_room` | Accepted. It ends the key stage first, and expects the same rooms |
| `a_total_power_loss_with_any_one_old_or_empty_disk_keeps_every_frame`, 800 ms for 50 | Accepted: the same 50 ms after the promised wait of 750 ms |
| `abandoned_learners_do_not_interrupt_a_slow_promise`, 1,700 ms for 1,600 | Accepted. One more interruption costs a sync of 750 ms, which the limit still excludes |
| `a_recovery_by_all_nodes_takes_few_epochs` | Accepted, with the same limits. It no longer covers a restart of the winner, which took five terms in one seed of 200. That is a cost in time, and no test bounds it |
| The promise check's 15 s after `partial-restarts` | Right when it was added. Too loose once keys were in the registry, whose guarantees have no such wait. It has been deleted |
| `record-api-view-discarded-by-recovery`, `api-inspect-reports-discarded-frames` | Accepted. Their replacements have the same old disk and lagging server, assert a pause of 25 s, and then every reported frame and seat |
| `recovery-paused-replica-refuses-seated-player` | Accepted. No recovery discards the expiry, so its refusal is right. `an_expiry_survives` does not assert that the roommate is never refused; only the copy of the script checked that |
| `api-404-after-deploy-behind-partition` | Not reviewed again: its replacement is older than these changes |
