# A vacant seat delayed a recovery by 22 s

**Found by** a model tester of the seat fixes. In a room with `backfill` whose players were all connected, two restarts and one empty disk stopped frames for 21.9 s, against 0.25 s in `c8de75d`.

**Cause.** Our regression. A seat that had left counted as silent, because lost entries might have given it to a new player.

**Fix.** Such a player gets only what a witness or all three disks have, so the seat is not awaited. After an outage of over 18 s the room still waits. [The original bug's entry](../recovery/recovery-short-logs-end-together.md) has the attempts and the cost.

**Test.** `a_vacant_seat_does_not_delay_a_recovery_by_its_window`.
