# What the registry stores

**Problem.** Nothing records that a room, a key or a server exists, so a denial needs every node's word. One dead server blocks listings for 75 minutes, and a crash and restart cost 735,630 messages among 600 nodes.

| In the group | Verdict |
|---|---|
| Only members and voters | Keeps the proofs of absence, the key search and the feed's cursor for each thread |
| **Members, keys, the existence of rooms and the feed's order** | Chosen |
| Also room locations and result bodies | A zone's loss would rewrite millions of rows, and reconnects would need the group |

`docs/internals/metadata.md` has the sizes and rates.

## Decisions

| Question | Options | Why |
|---|---|---|
| Who mints ids | A block for each server; **the leader, from its own block** | A creation asks the leader for its key anyway. Servers then have no blocks to prefetch, and idle ones use up none |
| The form of an id | A tag and a counter; **a permutation of a counter** | The directory shards by the top 16 bits, so one tag would put every room in one shard |
| The clock | The wall clock; **the leaders' elapsed time** | It cannot step. It stops in an outage, which only keeps results longer |
| A room that never ends | Expire it after the longest match; **keep it until a search calls it lost** | A timer must not end in "not found". The search needs the directory, so the host makes it |
| A late report of an end | Count the retention from the end; **from the report** | Otherwise an outage longer than the retention hides results from the feed |
| Snapshots | Serialize under a pause; a persistent map from a library; **pages of 256 rows behind `Arc`** | A pause of seconds costs the leadership. The pages are 90 lines, and keep small rows dense. The libraries were not measured |
| Expiry with differing retentions | An index entry for each result; **one for each second and 64 sequences** | The first would add 16 bytes to each result (computed) |
| A sweep's end | One report for each server; **keys first, old results later** | At an hour of retention, results outnumber live and recent rooms about eightfold (computed), and creations need none of them |
| Readiness | Each starting server asks all; **the leader collects one answer from each** | Two messages a second for each server, however many start |
| When a silent voter is replaced | After 10 s; **after the 4 s that make a member down** | One constant fewer. A needless swap costs one snapshot |

## What failed

**Two replicas disagreed after a snapshot.** A room that is lost and then found has two rows in the feed, and its index names the later. A bounded expiry can remove that one first, after which a replica that had loaded a snapshot indexed the earlier row and its source did not.
The first attempt to prevent it made the later row expire no sooner, which does not order their removal. Superseded rows are now marked. The test that found it reloads a registry every 20 batches and compares all outcomes; no test of whole groups would have.

**A crash and restart with 1,000 servers was expected to cost about 2,000 messages,** and cost 569 to 4,563 in three runs of each role. The spread comes from the servers' early reports, each of which replaces a regular one.

**The state is larger than estimated.** The estimate for 1.5 million rooms was a snapshot of 670 MB and 31,000 datagrams a second, and the measurement is 1.06 GB and 65,900. The estimate had no index and no retention for each result, and sent ends inside the
reports, which would delay the feed by up to a second.

**Applying a room's life is slower than guessed:** about 30 µs of the leader's time for a creation, its end and its datagrams, on a busy machine. The profile is cache misses in about nine lookups of random ids and keys. That limits one leader to about four times the planned burst, so it was left.
Hash tables would be faster, and would need another way to list and to take snapshots.
