# A log without frames is trusted once every token answers

**Found by** the author of the [wait for absent players](recovery-short-logs-end-together.md). **Open.**

**Symptom.** Two disks are restored to before the first frame, and the third had lagged. A session of every token is connected, but only an offline second device has the frames. The match starts again.

**Cause.** Players who are joining have no claim and no lease, so the recovery exempts such a lobby from the wait. Until that device returns, it looks exactly like a power loss in a lobby.

**Attempt.** Without the exemption the test passes. But `total-power-loss.toml` at 100 rooms, whose disks are intact, then lost 5 matches and left 17 joins unanswered for up to 67 s, against none:
each power loss [starts the wait again](recovery-wait-restarts.md). The attempt was undone.

**Not built.** The recovery could finish at once, and the leader hold back the first frame for 20 s of the lobby's age. That needs a mark in the log, and delays every such start.

**Test.** `known_issue_a_second_device_objects_to_short_logs_of_a_full_lobby`.
