# The cost of one entry

**Problem.** A core takes 90,000 replica steps a second at 500 rooms, and `raft-rs` needed 7.9–9.4 µs an entry. The aim
was under 1 µs over all three replicas. The floor is the cache: each replica is touched twice a tick and holds about six
hot lines.

All figures are from the `replication_cost` example: one real process on one core of a shared, busy AMD EPYC machine,
500 rooms, 7-byte entries, three alternating runs.

| Version | ns an entry | Note |
|---|---|---|
| First version: stack buffers, per-peer liveness cached in the leader, a ring index for recent entries | 769, 628, 1,017 | 13% of samples were one stalled load: a segment was built with an inline control entry and then copied |
| The control entry behind a pointer | 1,374, 950, 827 | No gain by itself that the noise let me see |
| Also an inlined path for segments without a control entry, and an explicit enum tag | 553, 611, 522 | Kept |

With 10 rooms, where everything is in cache, the last version takes 431–510 ns, so at 500 rooms most of the time is
instructions: four encodings, four decodings, three records and three hashes. At 10,000 rooms it takes 1.2–1.6 µs. At 500
rooms this is under 3% of a core, so I stopped there.

**Choices made on paper.** Each append repeats what is unacknowledged, since a retransmit timer would cost more than a
tick. The commit length rides on the next entry, which halves the messages and leaves followers one tick behind. A
follower's only timer fires once a second, so an append never moves it in the node's timer queue. The log grows by a
quarter, since doubling would leave about 50 MB unused for each 1,500 three-minute replicas.
