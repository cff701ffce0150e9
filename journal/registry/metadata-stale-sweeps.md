# A sweep trusts neither its member table nor its voters

**Problem.** A [review](../reviews/review-of-the-metadata-group.md) found eleven faults by reading, and all failed as tests. Most had one cause: a sweep follows the loss of disks, and yet took what the survivor knew for current.
The models had no member table and no rooms, and the random test's rooms survived every wipe. All figures here are from virtual time or from models.

## Former voters

A stale voter beside the empty disks of its former peers sees exactly what the survivor of two wiped disks sees.

| Option | Verdict |
|---|---|
| No sweep without an operator | Closes it, until the operator follows the error's advice on the stale side. Two wiped disks of three would need a command |
| The later epoch wins, and its sweep reopens | Three stray servers then cost an intact group its log, its lost rooms and its cursors |
| Whoever knows later voters voids the sweep | One server that returns after a week would reset a cluster that had swept rightly |
| Both sides stop and report | A healthy cluster would need an operator because of three strays |
| **Ignore the sweep, and start a higher epoch; follow it if the own voters have lost their logs** | Chosen. Epochs stay totally ordered, and the ordinary recovery is the proof that the group is intact |

Only the last was built. In the model six servers are safe in 1,230,867 states, with one coordinator for each side, and the old rule loses a commit in 8 steps. Without that restriction the search did not end in 45 s.
The strays' answers before the contact remain. The leader's hints to absent members leave only a partition as their cause.

A stray's row in the current table says that it has reported its rooms, although it has new ones. So that fact is also on its disk, and any change of lineage clears it.

## Whom a sweep awaits

| Rule | In `tests/models/sweeps.rs` |
|---|---|
| All but one server | Denies a surviving room in 5 steps |
| No lost server | In 5 steps |
| Only the coordinator's table | In 7 steps. The review had not listed this one |
| Other copies add only unknown servers, and no returned ones | In 7 steps |
| **All, but for a loss that the log has; and each copy adds its later rows** | Safe in 747,336 states |

The review proposed to count damaged disks and silent servers as one failure domain. A sweep nearly always has more damaged disks than that, so the exception was deleted, with its cache and the import's special case.
The price is that one dead server stops keys after a sweep, until it is forgotten. A sweep that has ended does not reopen: a late server's copy can list servers that were removed long ago.

## A zone with most voters

| Option | Verdict |
|---|---|
| State the limit, and draw new ids | One zone's old disks would hide commits, which the recovery rule exists to prevent |
| Plan even counts in two zones | Four servers with one down would have two voters. Drains and joint changes still give a zone the majority |
| **Sweep if that zone's voters have no markers** | Chosen, for clusters of three or more zones. In one zone every power loss would sweep |

It is not rare: 6 of the random test's 42 seeds with one damaged disk swept, before the change of the voter plan. Such a sweep sets `has_gap` and awaits a server that is down, although no disk may be old.

The first test of this case passed on the old code. The restored group issued the same ids in the same order, so the repeated keys seemed to have their rooms.

## Nine voters

Only nine recover without one of them, so only nine are held: five that are held need 5 of 5, and gain nothing over three. Failed voters stay in their zones, as 3, 3 and 3. With 4, 4 and 1 a recovery would need all nine.
The price: five deaths within 60 s, without spares in their zones, now stop a group that had shrunk in time. Drains must still lower the count, or the voters that exit take the majority with them. They wait 2 s for further drains, so that a stop of all is seen as one.

## An operator's founding

The command names ids, and a seed that never answered has none. Omitting every silent seed could omit a living one, so only as many are omitted as are named. The model cannot show that bug with five servers, and a directed test does.

Rival records need a way out, now that nothing is forced. A round is a promise: the next proposal needs every seed to have left the earlier round. That is safe in 84,480 states, and forks with a wipe, if a restart may follow any earlier sight of two records.
Dropping the records without a round was expected to fork, and does not within two restarts. Rounds stay, because a server without one accepts the dropped record again from the next greeting.

## Tests that changed

| Test | Change |
|---|---|
| `one_damaged_disk_at_a_time_loses_no_commit` | Allowed no sweep. It allows one if a zone has had most voters since all servers were last ready, and from then on checks like the mode with exposed disks |
| `a_sweep_denies_no_room_while_a_recent_server_is_silent` | Expected a new key beside one silent server, and now expects the error |
| `an_import_waits_for_every_server_that_any_file_lists`, `a_sweep_prefers_the_room_with_players_…` | Expected a known key during the key stage. Keys now wait for it |
| `src/tests.rs` | Its server does not wait 2 s after its start before a sweep |

The first version of that allowance inferred a sweep from the requests for reports, which come after the first answers. Seeds 3119 and 3391 failed on that, and it now reads the lineage.

## Random seeds

A new mode lets a disk take its rooms with it unless it has the last copy, keeps servers away until they are lost, and discards the logs. Omitting the lost servers fails 1 of its 42 seeds.
Omitting one silent server failed none, because the clients repeated only the latest four keys. With any earlier key it fails 1 of 42. After the fixes, 700 new seeds with one damaged disk passed, and 350 with exposed disks.
