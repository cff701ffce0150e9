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
- Later segments leave the log newest first, and released ones oldest first, each with a directory sync. Without the
  sync, a power loss could bring back an old segment but not its successor. That gap would end the prefix before all
  the live data.
- Opening syncs what it replayed. After `kill -9` that data may be only in the page cache, and the node reports it to
  peers as durable.
- After a failed write or sync, a full disk aside (host-accidents.md), every call fails, and the server exits. Linux drops the dirty pages, so a second sync
  would succeed without them.
- A valid header with another version is an error, not damage. Otherwise a downgrade would silently empty the disk.

These were reasoned out, then tested with seeded damage to real files, and by the simulator, which runs this code on its
own disks. How the bytes are written is in socket-path.md.

## Three things that this reasoning got wrong

**"A prefix is an old disk, so the rest can go."** One flipped bit in the first batch deleted every segment, even if the
other two copies were damaged as well. Recovery now keeps the log as it found it in `quarantine/`, unless only a torn
write follows the prefix. It tells the two apart by searching for an intact record behind the damage.

| When to delete the quarantine | Verdict |
|---|---|
| After a fixed time, or once the node has no paused room | Rejected: the node does not know the rooms that began behind the damage. |
| Never | Rejected: every repaired fault would need an operator. |
| When each room in it is archived, or has a leader and no longer counts this node's earlier boot | Chosen. "Not found" is no repair, so a room past its retention does need an operator. |

On real processes, a match whose three WALs each had a flipped bit resumed from the corrected quarantines. The search
behind the damage is bounded (1,024 records skipped, 256 MiB of failed checksums a segment), and can miss a room whose
only records lie past those bounds.

**"Opening syncs what it replayed."** After a failed sync Linux marks the pages clean and keeps them. The next process
read them, synchronized nothing, and built on batches that a power loss turned into a gap. Recovery now synchronizes the
newest segment, evicts it from the page cache, and reads it only then. This is tested against an emulation of that
kernel behavior, not against a failing device.

**"A read error is an I/O error."** One unreadable sector prevented every start. After `EIO` the segment is now read by
4 KiB sectors, and a failing one counts as corrupt. Other errors, such as a missing permission, still stop the start.

## Damage on a full disk

The quarantine copies the valid segments, so a damaged WAL on a full disk failed every start, and a server that is down deletes
no old replays. Hard links would need no space for the data, but still a directory, and a new operation in every file system of the
tests. The log now opens, and the first append completes the quarantine before it creates a segment. A full disk refuses that append like any
other, and each retry continues with the next segment. The check that deletes a quarantine starts only once the node has joined the
cluster: in the first version it found the directory empty and gave up, which the test on real processes showed.
