# Running the metadata group in the servers: links, readiness and drains

The [group](metadata-runs-and-epochs.md) was finished and unused. Beside it, each node proved things by asking every other: that its rooms were published, that a starting node had its copies,
that a drain was stored. One crash and restart cost 735,630 messages among 600 nodes. This entry has the decisions that put the group in their place. It deleted about 4,100 lines of the product, and added about 1,700.

## Where the driver runs, and on which WAL

| Option | Result |
|---|---|
| On thread 0's event loop | Not built. A snapshot takes 115 ms at the target size, and would stall that thread's matches. |
| Its own thread, with batches in the rooms' WAL | Not built. That WAL frees segments by making an idle writer store its state again, which for the registry is up to a gigabyte. |
| Its own thread and its own WAL, under the same marker | Chosen. Two more threads, and one lock around the marker's write. |

The driver does no I/O, so the simulator, the testkit, the fuzz targets, the frame-path benchmark and the cluster harness run the production one. The testkit gives the registry's WAL a marker of its own:
its tests replace the rooms' batches alone, and with one marker the mixed disk was rightly found outdated.

## Greetings and links

A link opens only between nodes with one cluster id, and the id comes from the group. So greetings travel outside links, like introductions. That replaced 481 lines that compared seed lists.

**One heuristic came back.** A process test showed a new server joining the wrong cluster: its only answering seed had the address of a dead one. No data merges that way, but the server would deny all rooms of the
cluster that it was meant for. The foreign server knows better, because the members of that cluster keep greeting it. It now remembers the hash of their seed list for 30 s, and does not answer empty servers with that list.

**What is given up.** A first start needs every seed, and an empty server one running seed. Four tools of ours listed spares as seeds, and never became ready. An empty seed joins whichever cluster greets it.

**Relays.** The group's datagrams have no request and reply that the relay could see. Treating each as both, like member records, would never stop: each relayed copy renews the other side's route.
Stopping at the first direct datagram fails on a one-way link. So each datagram says whether its sender has heard the receiver directly, and copies are relayed until that is true.

## Readiness

A survey does not say who is starting, so a node answers for everybody: it names servers, zones or all. Three things did not carry over from the old requests.

- **Accumulation.** A starting node collected one confirmation from each node, at any time. The leader needs all answers clean at once, and among hundreds of busy servers some room always lacks a copy for a moment.
  So a node's answer only shrinks until the member table changes. This is argued, and not measured at that size.
- **Which run is current.** Gossip can list a restarted thread's old run as alive, which hides its missing copies. The table has one boot id for each server, so the threads' ids are now derived from that of thread 0.
- **The starting node's capacity.** A room that lacks a zone must not hold back a full server. I first let each node judge by its peers in that zone. A test failed: the zone's only peer was full, and the starting server,
  which had kept crashing, was nobody's peer and became ready with 72 replicas doubled. Now the cause carries the room's cost, and the starting server exempts itself.

Two more faults showed in tests. A remembered answer turned a zone into the ids in it, so a full server never became ready. And three of seven servers can have most of the five voters:
I had deleted the rule against readiness in a minority as covered by the group, and it is back.

## Drains

Thread 0 carries the group's datagrams, so all threads now exit together, after `Leave`. Without a leader, a literal wait for the vote would keep the last of three servers running for good with nothing to hand over.
So only a voter waits then, and only while a running server has no vote. The wait for `Leave` has a timeout of 2 s, which ends in "lost" and loses nothing.

A test on real processes found a hang: in a full stop beside a dead server, the leader exited in the instant in which it listed that server as lost, and one follower never learned it. Such an exit now waits 2.5 s.

The member file had addresses, which the registry lacks by design. Without them, servers that restart together need a living seed, and two cannot name a third that is down. They stay, in a file of 75 lines.

## Messages for one crash and restart

Simulated in the cluster harness, without rooms, one run each. The count is that of 20 s with a crash and a restart 8 s later, less that of 20 idle seconds.

| Nodes | Gossip's transmissions and fanout | A server without a vote | The registry's leader |
|---|---|---|---|
| 100 | 10 and 3 | 3,250 | 4,420 |
| 1,000 | 5 and 2 | 19,526 | 22,771 |

With the rounds gone, four fifths were SWIM's own: three updates, each of which every node sends about nine times. That extrapolates to 32,000 at 1,000 nodes, against a goal of 20,000.
I had expected the group's share to matter; it was 2 to 4 messages a node. Above 100 nodes an update is now sent five times, and the digests repair the rest.

At 1,000 nodes SWIM has 11,100 of the messages, and the group 6,100 or 7,800. **The leader's restart misses the goal.** Its plain difference is 18,705, but only because the requests for capacities
that follow a cold start were still declining. So the last row counts no kind that became rarer.

## What the new timing exposed

A simulated cluster now boots 0.14 s later, which moves every fault against the nodes' timers.

- **Seats under stalls.** `repeated_stalls_of_all_servers_do_not_extend_the_window` failed in 20 of 60 seeds, and in none before. I suspected my change. With the pauses shifted by 5 to 860 ms, the build before it fails
  4 of 40 runs, and this one 4 of 40. So the bug is older. It is undiagnosed, and now a known issue. The one failing run that I traced had fewer changes of leader.
- **The reserve.** One of twelve cases admits 5.3% too many rooms, against a tolerance of 5%. It is listed with the known issue of its kind.

## The cold start: a miss

400 real processes at once on four reserved cores of a machine whose other cores and disk were saturated, with the test profile, one run each. The limit is 20 s.

| Secret | Result |
|---|---|
| Passphrase | The servers exceed 9,000 MiB after 8 s, all of them still stretching it. |
| Generated | `too_few_servers` for 26 s, and then `unreachable_server` until the end at 60 s |

[Before](../reviews/black-box-scripts-after-the-marker.md#the-cold-start-again), a release build with a generated secret took 28 and 30 s. The builds differ, but this may be a regression. I had expected the end of the rounds to fix it.
Two guesses are untested. Gossip now starts only after the founding, and each process has 1% of a core, of which the driver's 40 wake-ups a second take a part. And the group's timeouts, unlike gossip's, do not grow with
the queues, so its voters may never keep a leader. Argon2id with 7 MiB and five passes would end the first failure at about the same cost for each guess. 1,000 processes were not run. [The diagnosis](../scale/cold-start-on-shared-cores.md) came later.

## Tests that were replaced

| Test | Why | Now |
|---|---|---|
| The unit tests of `cluster_identity.rs`, four of them known issues | They tested the comparison of seed lists | `members::an_empty_seed_with_a_new_id_*`, and `identity::*` on processes |
| `two_lists_that_meet_become_one_and_keep_their_keys` | Two sides cannot both found a cluster | The founding's model |
| `a_server_with_an_empty_disk_rejoins_through_its_peers_while_the_seed_is_down`, and the script `fleet-known-3-equal-seeds-rejected` | It needs a seed | It stays unready, and joins once the seed runs |
| `two_clusters_stay_apart_when_one_reuses_the_address_of_a_dead_seed` | Its empty seed now joins the old cluster | The second cluster exists first; another test has the empty seed |
| `three_servers_create_rooms_within_half_a_second_of_starting` | A founding and an election come first | Within a second |
| `each_member_adds_few_bytes_to_the_heap_of_a_server` | The copy of the member table: 369 bytes | The limit is 400, not 300 |
| `a_minority_that_restarts_alone_does_not_become_ready_by_waiting` | A restart after 10 minutes was the operator's statement | `recover` is |
| Three tests of `/readyz`'s text | The registry's missing leader is now the first cause | That text, and five servers or a shrunk group for the old ones |
| `a_power_loss_right_after_a_scale_in_keeps_the_handover` | It waited for the receipt | It waits for `Leave`, and checks the departure |
| `an_ended_room_is_under_replicated_only_while_a_player_lacks_its_last_frames` | Its matches ended in time only if the crashed server led none with an absent player | They end before the crash |
| `a_refused_flush_does_not_restart_the_verification_of_the_prefix` | Its disk was full only if no WAL segment happened to be released | It fills the disk again before the restart |
