# All copies of a result ended up in one zone

**Found by** a tester of the archive. One of three zones was cut off for 35 s, and a deploy with empty disks followed. 42 of 300 records then had
all their copies in that zone, no metric showed it, and the zone's loss lost them.

**Cause.** The isolated holder copied its record twice within its zone. Holders counted servers, so those three satisfied each other, and
the other zones drained on their acknowledgements. For the same reason, copies that were made while a zone was down never returned to it.

**Fix.** A second copy in one zone counts only once the record spans every running zone, up to three. Copying, drains, readiness and
`framelog_under_replicated_replays` all use that count. Two details keep its cost down:

- A holder in an absent zone is remembered until the record spans as many zones as before. If it returns with its disk, nothing is copied.
- A zone all of whose servers refuse does not count, and a server that is low on disk space refuses a fourth copy. Otherwise the first
  server of a new zone would be sent the whole archive until its disk was full.

**A failed attempt.** At first a zone whose offers timed out did not count either. A test showed that three seconds of packet loss then made
a server ready with all copies in one zone. Now only a refusal, or being listed as down, excuses a zone.

**Tests.** `crates/archive/tests/archive/zones.rs`, which starts from each of the 84 sets of three among nine servers.

**Cost.** A record whose copies were in fewer zones gets up to two more, and none is deleted before it expires. A drain whose records need
a zone that gossip lists as running, and that does not answer, exits with 2.
