# A discarded end became the result although the players were connected

**Found.** A review of the cases outside the guarantees. The argument for a disk that is restored twice assumed that no player was connected, but the recovery did not ask any.

**Cause.** A log that proves its end committed needs no witness. One recovery can discard such an end if nobody has received it. A second restore then brought it back.

**Fix.** In a recovery from two servers, an end that is not stable waits up to 20.75 s for silent seats, and a receipt that the log lacks blocks it until the third server returns. Requiring witnesses was rejected:
players who have the end leave, so a crash would erase their result.

**Test.** `a_player_objects_to_an_end_that_a_recovery_has_discarded` failed before, on virtual time.

**Cost.** Such a result already waited 20 s for its release, and now waits about 1 s more, or 21 s more if the coordinator does not know that the end's confirmation is committed.
