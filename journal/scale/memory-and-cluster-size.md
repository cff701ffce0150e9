# What grew with the cluster

**Problem.** Memory per server should stay within 20% from 12 to 1,000 servers. At 20 rooms a server the heap grew by 83%,
and the largest was 23 MiB.

| What grew | Why | Change |
|---|---|---|
| Peer links, each with a cipher | Gossip reaches random nodes, and a link lived for 30 s outbound and 90 s inbound | 3 s. Replay protection never depended on it: a closed link leaves its position. |
| The send queue of a seed | It answered every joining node with the member list, and kept that capacity | It shrinks to 256 KiB once a second |
| Key bindings | In a cluster's first 10 s every node takes part in every creation, and kept the result for 10 minutes | 20 s on a node that is no owner |
| The member list | It must | Spare capacity is freed |

Simulated with the `fleet` example, `steady.toml` at 20 rooms a server, heap at the end of the run. The changes were
measured only together, because a run with 300 servers took over 8 minutes on the busy machine.

| Servers | Mean before | Mean after | Largest before | Largest after |
|---|---|---|---|---|
| 12 | 1,311 KiB | 1,310 KiB | 1,392 KiB | 1,391 KiB |
| 300 | 2,050 KiB | 1,757 KiB | 4,938 KiB | 2,088 KiB |

That was still 34% at this load, and 77% with 1,000 servers. I guessed that the rest was the member list and the 14 peers
instead of 8. The member list was a third of it.

## The profile (ae7eadc)

The `fleet` example weighs a node by dropping it. A throwaway allocator took a backtrace at each of those frees, and the chain
of `drop_in_place` frames names the owner of every byte. That costs nothing during the run. Simulated, 20 rooms a server,
5 s, in KiB. The rows are means of six servers and the totals of all. Each change affects only its own row.

| Owner | 12 servers, before | 1,000, before | 1,000, after | Change |
|---|---|---|---|---|
| Open links, 0.6 KiB each way | 24 | 298 | 33 | Closed after 0.4 s of silence, not 3 to 4 s |
| Member list | 4 | 284 | 196 | `foca` and the view share one `Arc<Member>`, and a rendezvous candidate has 16 bytes, not 24 |
| Closed links | 0 | 108 | about 35 | One sorted vector, not two hash maps and a queue |
| Peer send queue | 11 | 83 | 17 | It keeps 16 KiB, not 256 |
| `foca`'s notification queue | 2 | 8 | 0 | Freed after each flush |
| Key bindings | 85 | 23 | 23 | None. A run with 12 servers starts in the cluster's first 10 s. |
| **Heap** | 924 | 1,639 | 1,106 | 915 with 12 servers |

With 40 s of play, 12 and 1,000 servers went from 1,764 and 2,538 KiB (+44%) to 1,765 and 2,007 KiB (+14%).
The closed links' last figure is computed from the totals; the last profile was of the B-tree below.

- **Links** were the largest part, and gossip was not why. Each replica publishes its room to three random owners, and all matches of
  a run end together. The timeout cannot go below the 250 ms between load reports, or each report would open a new link and
  leave a closed one for 90 s. Replay protection is as before: a closed link leaves its counter and sequence number.
- **Closed links** first became one `BTreeMap`, rebuilt with full nodes every 10 s. It took 52 KiB, because the next insertion
  splits a full node. A vector takes 20 bytes a link. An insertion moves up to 1.3 MB at the limit of 65,536 senders, and
  30 KB with 1,000 nodes.
- **Not built:** members packed into about 40 bytes would save another 55 KiB (computed), and end the miss at 20 rooms. Every scan of
  the view would then decode zones and addresses, and no caller could borrow a `Member`. A server process takes over 14 MiB.

What stops it is the member list, which rendezvous hashing needs whole: 200 of the 260 bytes that a node costs.
`lab/simulator/tests/memory.rs` measures that slope between 60 and 240 servers: 529 bytes before, 266 after, limit 300.

## The busiest server

A run on 600 machines with 5 rooms each had a server at 1.32 times the mean. That is granularity: the control plane alone,
simulated with 600 servers, puts two to four rooms more than the mean on its busiest leader at every load.

| Mean rooms | 5 | 10 | 20 | 50 |
|---|---|---|---|---|
| Busiest | 8 | 13 | 22 | 54 |
| Ratio | 1.6 | 1.3 | 1.1 | 1.08 |

On builds up to `402d2b3`, the growth of the heap from 12 to 1,000 servers at 20 rooms missed the goal of 20% in the 5 s run, with 21%.
