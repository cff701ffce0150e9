# A drained voter can revive an old list

**Found by** a model tester of the [agreed voters](agreed-voters.md), on real processes.

**Symptom.** Server 3 of three drains, and 1 crashes. Server 3 returns, and 4 and 5 join. Later 3 starts with an empty disk beside 1, behind a partition, and both sides bind keys. The earlier rules did so too.

**Cause.** Server 1's list lets the drained server vote with any disk.

**No fix is possible** while one crash during a deploy must need no operator. Servers 1 and 3 see the same if 3 drains, 2 dies, and 3 returns with an empty disk. They could refuse only because 1 has restarted, which a partition in place of its crash avoids.
