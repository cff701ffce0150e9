# `last_agreed_frame` after a failover or a departure

**Found by** a model tester of seats and results. After an opponent's departure at frame 200 the result said 599, and after a later
failover it said null.

**Cause.** The verdict replaced the logged value by the last frame whenever it was `agreed`. The value itself was only in the leader's memory.

**Fix.** The verdict returns the logged value. The leader's progress report, once a second, has the value as a trailing field, which servers of
the previous release ignore. Each replica writes it to its WAL as a note when two reports in a row have the same value. A log entry would have needed a new wire
version, and a note for every report would cost a WAL record a second for each replica, although games that still play repeat their checksums anyway.

**Test.** `last_agreed_frame_is_the_last_that_two_games_reported`: no fault, the leader's death, and a restart of all nodes. It failed before the fix.

**Cost.** A room with one token has null. If the leader dies within 1 s of the departure, the value can be up to 1 s early, and if all replicas
restart within 2 s of it, null. It never names a frame that was not compared.
