# A node is a thread

**Problem.** Servers are thread-per-core and may differ in thread count. Something must decide which thread holds a room,
how a datagram reaches it, and what a heartbeat vouches for.

| Option (worked on paper) | For | Against |
|---|---|---|
| One port, `SO_REUSEPORT`, forward between threads | One firewall rule | The kernel hashes addresses, so a rebinding NAT changes threads; most packets cross a queue |
| Thread = hash(room) mod thread count, one identity per server | No forwarding | Unequal counts scatter one thread's peer traffic over all threads of the peer; heartbeats must carry every thread's progress; gossip results must be copied to each thread |
| Each thread is a full member, with its own ports, WAL and gossip identity | No shared state at all; a stuck thread is a dead peer; capacity follows thread count by itself | A port range; more gossip members |

**Choice.** The last. It also removed the separate heartbeat socket of the first design: players cannot fill the peer
socket, and every batch of peer datagrams starts with a heartbeat, so under load heartbeats cost no datagrams.

**Heartbeats echo.** With plain heartbeats, a leader that can send but not receive looks alive to its followers. Each
heartbeat therefore echoes the boot id and clock of the last one heard, and only an echo counts as life. One-way faults
become two-way suspicions, and the round trip comes free, which lets a node notice that all of its own links are slow.

**Liveness is per boot, not per node.** Ordering two boots of one node needs a clock or a durable counter, and an old disk
rolls a counter back. Tracking each boot id separately needs no order: the old one falls silent.

**Corruption is an old disk.** Skipping a bad WAL batch and reading on could apply appends after a lost truncation, which
gives a log that never existed. Stopping at the first bad batch gives a state that did exist, and the recovery rules
already distrust it.
