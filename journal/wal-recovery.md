# What the WAL does with damage

**Problem.** After a power loss the last write may be torn, and any record may rot. The two look alike: a record whose
checksum fails. A log that serves as a source of votes must tell them apart, because dropping a synced record breaks a
promise. Ours is only a source of entries (old-disks.md).

| Option | Verdict |
|---|---|
| Refuse to start unless the damage is at the tail | Rejected: it needs an operator, and in the meantime the server is as lost as with an empty disk. |
| Skip the damaged record and go on | Rejected: a batch holds records of many rooms, so any room could get a hole, such as a lost truncation, and restore a state that never existed. |
| Keep the longest valid prefix | Chosen: a prefix is an old disk, which recovery handles already. It costs a catch-up from peers. |

The details that make "prefix" true:

- The sequence number seeds each checksum, so a record is valid only at its own position.
- Nothing is truncated. Each run starts a new segment, named after its first sequence, and that name also ends the
  previous segment. A discarded record that becomes readable again is therefore not resurrected; a test does this.
- Later segments are deleted newest first, and released ones oldest first, each with a directory sync. Without the
  sync, a power loss could bring back an old segment but not its successor. That gap would end the prefix before all
  the live data.
- Opening syncs what it replayed. After `kill -9` that data may be only in the page cache, and the node reports it to
  peers as durable.
- After a failed write or sync every call fails, and the server exits. Linux drops the dirty pages, so a second sync
  would succeed without them.
- A valid header with another version is an error, not damage. Otherwise a downgrade would silently empty the disk.

These were reasoned out, then tested with seeded damage to real files, and by the simulator, which runs this code on its
own disks. How the bytes are written is in socket-path.md.
