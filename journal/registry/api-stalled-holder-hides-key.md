# A key made a second room after its last, restarted holder had failed

**Found by** a model developer, in seed 796 of `key_outages/random_sides.rs`. CI runs 40 seeds, and the earlier sweep had 600.

**Symptom.** With B down, A and C bind keys. After a power loss A and B return, and C is replaced under a new id. When A dies 30 s later, each key makes a second room: 8 of 8 on real processes.

**Cause.** The wait for C ends after 10 s, in which the other holders publish their keys. But A cannot tell that its rooms are committed, so it publishes nothing. Its own failure then counts as a single one.

**Fix.** While a node is unconfirmed, a holder records the keyed rooms that have had no leader since its start as stalled, and tells their owners. Those refuse the keys, as they do after a drain.

**Failed attempts.**

- Publishing after the first round of confirmations left second rooms if A died 6 s after the start, because that round awaits C for the same 10 s. It now begins after 3 s.
- The records made a regression. After a power loss of six real servers, of which one returned 15 s late, 100 of 200 ended rooms were in the listing of running ones, and the last left 10 to 20 s later.
  A node [searched for only 32 stalled rooms](../results/stalled-room-stays-listed.md) in 5 s. It now searches for all in each pass, at 160 a second.

**Tests.** `the_death_of_a_restarted_holder_makes_no_second_room_for_its_stalled_rooms` and `hundreds_of_rooms_that_have_recovered_late_leave_the_listing_within_10_s_of_their_end`. Each failed first.

**Cost.** After a power loss from which a server returns late, about 30 bytes in up to six `members` files for each room that waits, and those searches until the rooms end.

## A paused room

Two of a room's servers die, so it pauses on the third, and its key is otherwise only in the owners' memory. If that server did not return from a later power loss, the key made a second room: 4 of 64 keys on seven real servers.
A holder now also records the rooms whose other replicas are down, and none of the 64 does. I first thought of every room without a leader, which would include those of a follower with a bad link.
`a_paused_room_keeps_its_key_if_its_last_server_does_not_return_from_a_power_loss` failed before.

Before that second fix, 5 of 2,000 seeds of `random_sides.rs` made a second room. Four of them also do at 506e2db. Seeds shift with each change of the messages.

A model developer ran seeds 0 to 1999 again after it, at `6a9f2cf`, and four failed. Any message changes a seed's later events, so one that passes proves nothing about its earlier trace.

| Seed | Now | Cause |
|---|---|---|
| 1971 | Passes | Probably the paused room, by its events |
| 474 | Passes | By its events, both voters of an earlier list were cut off, and the one that changed it was wiped. That is outside the guarantees |
| 1145 | Fails | The second room is on a wiped server and two new ones, which know only each other. That is outside the guarantees |
| 1742 | Fails | The same with a wiped server and three new ones |
| 1215 | Fails | The test. It announces a complete drain after 50 ms, before the directory is handed over and with a room's replica still there. A server announces such an exit as incomplete |
| 1536 | Fails, for the first time | The test. Its rooms get no new copy in the 64 s after a wipe, and do not move in a drain, so the first room had one copy left |

The last two were replayed as directed cases with 48 keys and 20 seeds each, in the cluster harness and not on real processes:

| Runs with a second room | As in the test | The drain awaits the directory | The drain moves its replicas | The exit is announced as incomplete | The wiped server has its copies again |
|---|---|---|---|---|---|
| The events of 1215 | 20 | 0 | 0 | 0 | It has no wipe |
| The events of 1536 | 20 | 20 | 0 | 0 | 0 |

A real drain awaits the directory and moves its replicas, or is announced as incomplete. The test was left as it is, and so is stricter than the servers.

**A wrong start.** I first changed the drain within the failing seeds. They passed, but the network draws from the same generator, so they had other events.
