# Empty replicas counted as paused rooms

**Found.** A tester with a record of requests saw `framelog_paused_rooms` stay above 0 for minutes while all rooms ran.

**Cause.** A learner whose leader had died retired, and a candidate's vote request turned its tombstone into an empty replica again. Such a replica polls
nobody, so it never learned that the room went on without it.

**Fix.** A replica without entries is not paused: those with the log report the pause. After 60 s without a leader it becomes a tombstone again, which
keeps its ballot, and that is not counted as giving up a replica.

**Test.** `a_learner_that_votes_after_its_leader_has_died_leaves_no_paused_room`.

**Cost.** An empty voter in a recovery that takes over 60 s makes the candidate start a new ballot.
