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

That is still 34% at this load. The rest was not profiled. A node has 14 peers instead of 8, and the member list takes
about 300 bytes a node. Neither grows with the rooms, so the share falls with the load.

## The busiest server

A run on 600 machines with 5 rooms each had a server at 1.32 times the mean. That is granularity: the control plane alone,
simulated with 600 servers, puts two to four rooms more than the mean on its busiest leader at every load.

| Mean rooms | 5 | 10 | 20 | 50 |
|---|---|---|---|---|
| Busiest | 8 | 13 | 22 | 54 |
| Ratio | 1.6 | 1.3 | 1.1 | 1.08 |
