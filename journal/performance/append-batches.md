# Handles, and one acknowledgement for a batch

**Problem.** Servers exchanged 118 bytes a room-frame, IP and UDP headers included (simulated: 12 servers of two threads, 500 rooms each, clean
links). The two copies of the entry were 12 of them. Each of four messages had a room id, each datagram began with 75 bytes that named both
nodes, and each follower was visited twice: for the append and after its sync.

## Handles

| Option | Verdict |
|---|---|
| The leader numbers its rooms on each link (on paper) | The follower needs a map and a rule to forget entries, and a lost definition must be repeated |
| **The follower issues its slot index and a generation** | Built. It needs no lookup, and travels in the ordinary acknowledgement, whose boot and ballot are checked already |

The handle is part of the follower's state, so it ends with the ballot or the leader, and no code has to revoke it. The leader also uses it to
match an acknowledgement to a room, since its own slot may have been reused.

Only a steady append is short: one that repeats everything unacknowledged. No loss can then cause a rejection, so a rejection simply drops the
handle and sends a full probe. Catch-up, pipelining and control entries keep the full messages, in which the id is a small share.

## Why the late acknowledgement is safe

The node decides at arrival which appends are accepted, and sends that verdict after the sync without asking the replicas again. By then one may
have voted for another leader, truncated its log or retired. That execution equals one in which the sync was immediate and the network delayed the
acknowledgement, which the protocol has always allowed.

All checks of the replication crate now run through this code, which raised the small models' states by about half. They have one room, so they cannot
see a reused slot. `append_batches.rs` explores two rooms with the same ballot in the same slots, with any order, loss, a duplicate, a restart or a
retirement. Four planted bugs each make it commit an entry with one copy: an omitted rejection, a reused handle, an acknowledgement before the sync,
and a leader that ignores the handle. Its first version had no retirement, so an omitted rejection never concerned the room that the leader
still had, and only its coverage assertion failed.

## Gains

Handles, batch acknowledgements and shorter heartbeats were built as one change (`03e55ec`), so the bytes of each are computed from the formats.

| Per room-frame | Before | After |
|---|---|---|
| Bytes in the simulated fleet above | 118 | 55, and 57 with the boot id below (computed) |
| Probe latency there, p50 and p99 | 23.4 and 25.3 ms | 23.4 and 25.2 ms |
| Frame path benchmark, three nodes: datagrams and payload bytes | 0.108 and 85.5 | 0.081 and 34.5 |
| The same: instructions of peer input and replication | 11,750 | 7,830 |
| The same: their L2 misses | 97 | 73 |

Of the 61 bytes, batch acknowledgements save about 31, handles 16, and the names that a confirmed link leaves out 14.

**Wrong guess:** that a heartbeat on a confirmed link needs no boot id. A node that is restored from a memory snapshot does not know the link, so it
could not tell that the heartbeat was about itself, and ran on. Its test failed, and the echo has those 8 bytes again.
