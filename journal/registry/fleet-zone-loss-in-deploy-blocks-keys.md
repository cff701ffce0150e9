# A zone's death during another's drain blocked keys

**Found by** a model tester of the fleet, on real processes.

**Symptom.** Of three zones with two servers each, one drained for a deploy, a second died, and the first returned. All new keys got 503.

**Cause.** The dead zone had won the tie of the remaining two, so it could have been binding keys behind a partition.

**Fix.** [Agreed voters](agreed-voters.md). One server of the drained zone stays a voter for 10 minutes, so neither other zone is a majority alone. That entry has the one case in which it cannot stay.

**Test.** `a_zone_that_is_cut_off_while_another_has_drained_stops_no_key`, which failed first. The tester's script holds.
