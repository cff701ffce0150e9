# Back-pressure on creations

**Found by** the full-size run, in which [creation collapsed](creation-collapse.md) at 21,400 requests a second and did not recover.

**Cause.** Each node started up to 2,048 creations at once, whatever the registry's one leader could handle. Once its queue exceeded the timeouts, three things multiplied the load.
The backend repeated requests, and each repeat started another room with a registration and a withdrawal. A server repeated each call after 100 ms, and never learnt a longer timeout, because it measured only calls
that were answered at the first attempt. And the leader then missed its heartbeats.

**Fix.** A node limits its creations' unanswered calls to a window, which grows while they take under 60 ms besides round trips and syncs, and shrinks otherwise. Further requests wait on that node.
A queue that lasts for a second while the registry answers is an overload: the newest request then goes first, and one that has waited 100 ms gets `too_many_requests`. A burst or an outage refuses nothing.

**Tests:** `crates/cluster/tests/cluster/creation_overload.rs`. Their registries pay for each byte that they receive, and their backend repeats after 250 ms, doubling.

## Each part's gain

On that model, three servers whose registry carries about 1,000 creations a second. Cells have the keys that got a room each second, from 2 to 5 s. One run each, before the last two steps of the next section.

| Offered each second | Before | Latency samples from repeated calls, alone | The window alone | Both | Both, with a target of 100 ms |
|---|---|---|---|---|---|
| 1,000 | 999 | 999 | 996 | 996 | 996 |
| 1,500 | 111 | 111 | 1,013 | 1,014 | 941 |
| 2,000 | 24 | 44 | 896 | 996 | 532 |
| 4,000 | 0 | 83 | 579 | 1,103 | 909 |

The final code gives 1,010 and 1,026 at 1,800 and 3,600 offered, and starts at most 3% more rooms than it hands out. Thirty servers give 2,600 of 6,000.

## What failed

- **An overload that ends at any silence of 300 ms.** A slow leader answers in bursts, so the queue kept counting as a burst, grew to 2,000 requests, and outlasted the load by 2 s. It now takes a silence of a second.
- **A window that grows by one for each timely answer.** The leader's own node gets answers in 2 ms, so its window doubled every few milliseconds and starved the others. Growth is now in proportion to the latency.
- **A first model,** in which a busy registry still handled one command in each step, had no natural batches. Twelve servers fell to 170 a second there even with the window, through the fixed cost of small entries and of size probes.

| Not built | Why |
|---|---|
| A fixed window | The registry's capacity differs tenfold between machines, and a backend may send everything to one server |
| A refusal as soon as the window is full | An election takes 325 ms, and would refuse a third of a second's requests |
| Joining a repeat to the creation in flight for its key | Repeats go to other servers, and with the window few make a second room |

## Real processes

Twelve one-thread servers on six CPUs of a busy host, with data on `tmpfs`. Keys arrive for 15 s and are repeated as above, and a second after a refusal. One run each, before the last two steps above.

| | Before | After |
|---|---|---|
| 8,000 keys a second, which saturate the CPUs: keys that got a room each second, from 3 to 15 s | 301 | 2,262 |
| The worst second | 0 | 1,093 |
| Leadership transfers of rooms | 10,650 | 943 |
| 3,000 a second, with the registries' threads slowed 16 times: keys each second | 1,279 | 1,277 |
| The worst second; changes of the registry's leader | 0; at least 13 | 729; 0 |
| Median latency 3 s after the last repeat | 362 ms | 26 ms |

The slowed case's mean did not improve, and its run before shared the CPUs with a test. Each server's limit of 448 connections bounds twelve servers' requests, but not those of 250.

**The cost.** A burst on one server of a large cluster starts with a window of four calls, which doubles about every 30 ms. In an overload, a retry for an existing room can get `too_many_requests` too.
The 250 machines were not run again, and the rule that made their leader resign for missed size probes is unchanged.

**A changed test.** `new_owners_deny_nothing_for_as_long_as_publications_are_outstanding` requires a 503 as proof that its limit of 600 bytes holds publications back. With the window no request got one, so by inference those were of
large batches of registry calls. Counting late records instead was weaker, as a reviewer found. The assertion is back, and the limit is 400 bytes: 82 of 200 inspections then meet a missing record, against none at 600.
