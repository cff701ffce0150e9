# A drained voter can revive an old list

**Found by** a model tester of the [agreed voters](agreed-voters.md), on real processes.

**Symptom.** Server 3 of three drains, and 1 crashes. Server 3 returns, and 4 and 5 join. Later 3 starts with an empty disk beside 1, behind a partition, and both sides bind keys. The earlier rules did so too.

**Cause.** Server 1's list lets the drained server vote with any disk.

**Not fixed.** No complete fix is possible while one crash during a deploy must need no operator. Servers 1 and 3 see the same if 3 drains, 2 dies, and 3 returns with an empty disk. They could refuse only because 1 has restarted, which a partition in place of its crash avoids.

| Attempt | Result |
|---|---|
| A drained voter keeps its disk id (built) | No second room, but `a_zone_that_is_cut_off_while_another_has_drained_stops_no_key` gets none of 8 keys: one crash during a deploy with empty disks would need an operator |
| Only a server that has run since the drain accepts any disk (on paper) | It closes the crash and not the partition, and needs new fields in the `voters` file and its messages |

So the proof covers a server 1 that was cut off, and not one that has restarted.

**Tests.** The two `known_issue_a_drained_server_with_an_empty_disk…` of `key_outages/partitions.rs`. Seed 832 of `random_sides.rs` is the same case.
