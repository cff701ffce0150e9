# A test of the registry on real processes

**Problem.** The registry had been tested by its authors, mostly on virtual time. A model tester who wrote none of it listed the promises, recorded a backend's requests under random faults
and operator actions, and checked the record. The verdicts are model-labelled. All figures are from real processes on one saturated machine, so answers were judged and latency was not.

## Method

Clusters of 3 to 12 servers in three zones, with one or two threads and disks on `tmpfs`. The backend created about five rooms a second, three quarters with a key, and sent 30% of those twice at once.
It repeated old keys, inspected and ended rooms, downloaded replays, listed in pages and followed the feed, each time on a random server. Its rooms had no players.
Beside it, `framelog run` of 96f8036 played matches and checked their frames. The harness is outside this repository.

| Steps | Variants |
|---|---|
| A server or a zone dies | With or without its marker. It returns intact, empty, on a backup or under a new id, at once or after 70 s |
| Pauses, partitions, a crash loop of the registry's leader | Alone, and overlapping at random |
| All servers stop | By SIGKILL, power loss or SIGTERM, also beside a dead server |
| Deploys | Empty disks with old or new ids; scaling in to three servers, and out to nine |
| Beyond the fault model | One server of each zone is destroyed; two zones are destroyed or start on backups |
| Commands | `server forget`, `recover --lost-servers`, `recover --discard-logs` also amid faults, `results expire` |
| The upgrade from 96f8036 | By the changelog, with a stored cursor; with a server gone; with kills during the import and a late disk |

26 runs had 171 steps, 15,643 rooms, 155,678 requests and 2,026 listings. 15 ran on the first commit that took readiness from the registry, 8 on the first that let rooms recover without a forgotten server, both before
their rebases, and 3 on 85482a3d. The checker reported 11 of 11 violations that were planted in a clean record.

## Promises

| Promise | Result |
|---|---|
| One history | No conflicting, altered or lost frame in 1,357,914 receipts of 835 matches. No result changed, and no read went back |
| One room for a key or a request | Held without a sweep. With one: finds 4 and 8 |
| No 404 for a room that exists; no result deleted early, with retentions of 60 s too | Held |
| A room is lost only with its disks | Held: the 754 lost rooms all preceded the destruction or restoration of several disks |
| A listing has each room once | Held |
| Every created room reaches the feed; a gap has a cause | Held, except for the paused rooms of finds 7 and 9, and in the cluster that find 1 had stopped |
| An expired room is not listed | Find 6 |
| Creation, 404s, the listing and the feed resume without an operator | Within 0.4 s at the median and 6.7 s at most of 237 probes, which began at a fault or once all servers were ready. After `--discard-logs` they wait for dead servers, as documented |
| Errors name the servers and the command | Finds 2, 3 and 5 |
| `forget` is refused while the server runs, and a forgotten disk exits | Held |
| A drain ends | Finds 1 and 9 |

## Finds

The tester ran only the fix of find 9.

| | Find | State |
|---|---|---|
| 1 | SIGTERM to all servers, soon after one had died: two exited as they applied its loss, and the third never learned of it. 2 of 2 | Fixed in 2fbcd6c8 |
| 2 | A server that had joined without a leader has no member table. `recover` on it stored its statement and timed out, and its errors never named the two servers that a sweep lacked | [Fixed](extra-and-lost-rooms-in-a-sweep.md) |
| 3 | A room that waits for its third server gave `timeout`, without a server or a command | Fixed in 1afcb9ae |
| 4 | A sweep adopts the extra rooms of concurrent creations, so the feed has two results for one match. It also gave the key to such an ended room beside the live one | The latter is fixed in 935732a5, the former [later](extra-and-lost-rooms-in-a-sweep.md) |
| 5 | The listing's error during a sweep named no command | Fixed in deedf96b |
| 6 | A sweep brought back 110 results that an operator had expired just before a reboot. No disk was damaged: one zone of six servers was down | By design: it errs towards keeping |
| 7 | After a scale-in from twelve servers to three, one was down, and new rooms named drained servers as their third. Another host rebooted. 5 rooms gave 503 for the remaining 190 s, although all three servers ran with their disks. Seen once | Fixed: a node that has handed over ranks last. A test with twelve servers failed first; one with six did not |
| 8 | A lost room is reported to a sweep without its key, so 14 keys got second rooms. It is also listed again until a search finds it lost, which took 40 s | [Fixed](extra-and-lost-rooms-in-a-sweep.md) |
| 9 | Rooms did not yet know of forgotten servers, so they stayed paused after `forget`, and blocked a drain | Fixed in 85482a3d. The same two sequences then passed |

Find 7, by reading: `Planner::choose_follower` ranks a node that has handed over like one that has failed. That [was known](../operations/ops-new-rooms-name-removed-servers.md), and was left because readiness covered its trigger.
A recovery after a reboot now needs all three ids, so the choice matters again. Either rank such nodes last, or let a server that has left count like a forgotten one.

## Wrong guesses

- Two runs stopped at "the registry is being rebuilt", which looked like a hang. The harness had discarded the logs after replacing dead servers. It now follows the error's advice, which works.
- The first checker excused every room that an expiry could have reached, and so missed find 9 in the run of the upgrade. A last download of every replay showed it.
- The released load generator reports lost matches as refusals of seats, and a match that is still running after a pause as hung. The former appeared only in runs with destroyed disks. They were not matched room by room.

## Not tested

Unsynced writes: a power loss only deleted the marker. Full or slow disks, packet loss, one-way links, more than twelve servers, high creation rates, a key's expiry after 5 minutes, a second cluster,
players' reconnects with the new client, namespaces, webhooks and the object store.
