# Slow disks in one zone kept a restarted server of another unready

**Found by** a model tester of operations, on real processes. It was a regression from [the wait for doubled rooms](ops-ready-while-rooms-share-a-zone.md).

**Symptom.** With syncs of 60 ms, a drained and restarted zone was unready until the matches ended.

**Cause.** A move to a missing zone had the conditions of a rebalancing, which needs three healthy voters. Readiness waited for the move without those conditions.

**Fix.** That move now needs only three copies that count, no draining voter, and a leader that is not overloaded at the moment.

**Cost.** Slow servers do the work of these moves, 16 rooms at a time.

**Test.** `rooms_move_back_to_a_zone_although_their_servers_have_slow_disks` failed before.
