# A server that crashed soon after each start keeps a recovery from finishing

**Found by** a model tester with a record of requests, on real processes. `c8de75d` does not wait, and so does not have it.

**Symptom.** After a restart of all servers, one died 0.6 s after each start. Rooms with an absent player stayed paused for 6 minutes, and so did some with all their players.

**Cause.** The replicas [share the count](recovery-crashing-coordinator-restarts-wait.md) of the 21 s, but each new epoch also waited 750 ms for reports, and each restart began a new epoch.

**Open.** The pause ends when that server stays up, but not while it keeps crashing.

**A fix was reverted.** Once the checks of one pause had together outlasted their wait, it made each further one shorter by an eighth of the excess, down to nothing.
A model reviewer saw that this time included gaps of up to 10 s without a check. After 18 s of checks and 9 s of partition, the next check ended before a connected player was asked.
A model tester showed it on real processes: with two old disks, 4 of 9 rooms continued with other inputs in confirmed frames. That is worse than the pause.

**A second attempt failed.** It counted only the time that notices cover, and left each check 450 ms, for a probe interval and one round trip of a distant player. The crash loop of the test,
500 ms of each 600, then blocked the recovery again. A lower floor would let a short log win over a distant player.

**Rejected.** Finishing at once after the 21 s would leave no time for the reports of clients of `c8de75d`, which count only within one epoch.

**Tests.** `known_issue_a_server_that_crashes_soon_after_each_start_does_not_block_a_recovery` shows the pause. `connected_players_object_to_a_check_that_resumes_after_a_partition` failed with the reverted fix.
`a_player_who_returns_within_its_window_objects_during_a_crash_loop` also guards a later attempt.
