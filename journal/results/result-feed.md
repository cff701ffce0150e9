# Telling the backend of every ended match

**Problem.** A backend could learn of an end only by polling the room. With 150,000 rooms and a poll a second, that is 150,000
requests to find 900 ends. A backend that had lost a room's id could never find the room.

## A feed, not a webhook

Only the chosen option was built. The others were judged on paper, and their numbers are computed for 300 servers.

| Option | New state | Can it say "complete"? |
|---|---|---|
| A webhook, with a delivery flag for each result | A mutable flag on three disks, in packs that are append-only. A URL, a signing secret and TLS on every server | No: the backend cannot tell silence from a dead sender |
| A webhook, with the flag in memory | The same configuration. Each result is sent three times, and 30,000 again after each restart | No |
| A feed with a time as its cursor | None | No: a clock step, or a server that returns with an old result, puts a result behind the cursor |
| A feed with a logical epoch as its cursor | An epoch on each node | Only if epochs are on disk, and old disks are detected |
| One replicated log of ends | A consensus group for the whole cluster | Yes, but every end depends on it |
| **A feed whose cursor has a position for each run of each node** | A queue of room ids in memory | Yes: each node says that its queue was read to the end |

A position belongs to one boot, so a restart with any disk starts a new queue, which is read from its beginning. Nothing
must be durable, and a drain waits for no reader. The queue is built at the first read. Until then a result costs one more byte, and no message.

The costs are a cursor that grows with the cluster, one request to every node for each page, and that the retention
bounds the backend's outage. The last holds for a webhook too, unless undelivered results are kept without limit.

### Repetitions

At-least-once delivery allows any number, but each result has three copies, and a deploy would repeat 9 million entries.

- **Queues are merged by expiry**, so that a result's copies meet in one page, which returns one.
- **A result stores its first position**, in about 11 bytes that restarts and copies preserve. A cursor keeps the positions of
  recent past runs, and skips what they cover. Forgetting a position can only repeat results.

My first test expected no repetition at all through two deploys, and got six. Those results had ended between a
restart and the next read, when there was no queue and so no position. That is the price of the lazy queue; for a reader
that polls each second, it concerns one second of results.

## The listing asks the holders

The directory has the evidence for a 404, but no room's state, and its records outlive lost rooms. So a page merges the nodes' own
rooms by id, with the same code as the feed. It is complete if all running nodes answer, agree on who runs, and know of no
[unconfirmed node](../registry/unconfirmed-nodes.md).

- Nodes answer at different times, so a room can move from those that answer late to those that have answered. A second
  pass would only make that less likely. A node instead lists a removed replica for 5 s, longer than a page can take.
- A follower's state is a lower bound, and filtering by it could omit a running room. Only a leader or a result decides. Other
  rooms pass every filter with no state; a 503 instead would let one paused room block every listing for 15 minutes.
- One dead server usually hides nothing, but that is not evidence: the other copies may have lost their disks. The listing then gives 503,
  as an unknown room does, for up to 75 minutes. `allow_partial` is for dashboards. The feed goes on, with `is_complete: false`.

## Measurements

**Simulated:** the control planes of 300 servers, 900 ends a second, a round trip of 2 ms, no CPU cost.

| Case | Result |
|---|---|
| A page each second | 4,500 results in 4,525 entries. A page took 12 ms, and the cursor had 2,711 bytes before Base64 |
| A backlog of 13,500 results | No repetition. 346 ms with a limit of 1,000, and 230 ms with 10,000 |
| Listing 18,000 rooms | 298 ms |

**Real processes**, three runs on a machine with heavy other load: 100 callers create and end 20,000 rooms on six servers, while one
server is killed and restarted and another drains. No result was missing or different.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Until all were created, ended and read | 13.5 s | 21.0 s | 22.2 s |
| Entries returned | 34,933 | 31,893 | 29,859 |
| Reading all again without a cursor | 1.3 s | 1.0 s | 1.0 s |

Four earlier runs took 11.5 to 31.7 s. This reader polls every 20 ms, which probably explains its repetitions: a
leader archives a result before its followers do.

**A wrong guess.** Those earlier runs seemed to stay incomplete for 20 s, and I suspected the draining server, which stays for 21 s.
A log of each node's evidence ruled that out. The test had listed 20,000 rooms in pages of seven.

## Planted bugs

Seeds 2000000 to 2000999 pass without a bug. `lab/planted-bugs/seed-bugs` has the first three patches.

| Bug | First failing seed from 2000000 | Directed test fails |
|---|---|---|
| A page is complete whichever nodes answer | The 4th | Yes |
| A full page consumes further results | The 12th | Yes, on real processes too |
| A copied result does not enter the queue | The 2nd, and no other of 400 | Only after the test got a second reader |
| A position survives a restart | None of 400 | Yes |
| Removed replicas are not listed | Not run | Yes |

Three copies mask a bug that loses only one of them, which is why the seeds are weak against the third and fourth.

**Not done.** `has_gap` rests on memory, so it misses a result that expired unread after all three of its servers had restarted. A batch is one datagram
of about ten results, so between distant zones a backlog drains at that many for each node and round trip.
