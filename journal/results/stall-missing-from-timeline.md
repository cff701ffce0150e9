# A stall that ended with a change of leader was missing from the timeline

**Found by** a model tester: both followers were stopped for 4 s, and in one trial of four the timeline had only handovers.

**Cause.** A follower that wakes commits the frames in its socket at once. If it then takes over, its newest commit is recent, and the previous leader has logged no pause.

| Option | Verdict |
|---|---|
| Always measure from the log's time, as after a restart | Rejected: a difference of 300 ms between two servers' clocks would invent a pause at each handover |
| Use the follower's own gap between commits | Rejected: a follower that alone was stopped has that gap too |
| **Both: a gap of its own that has just ended, and a log with no time from that end** | Chosen |

The new leader logs the pause at its takeover, because it may hand over again before it commits a frame.

**The fix missed a variant,** which the script's control then showed in one of eight trials: the leader itself wakes, closes frames, and hands over before it sees their commit. The log then has a time from the gap's end.
A leader now logs a pause so far as soon as it has an uncommitted frame. The report merges that with the entry at the commit. In this variant `framelog_room_pause_seconds` still misses the pause.

**Tests.** `stall_is_a_pause_if_its_leader_fails_before_the_next_commit` covers that variant. `stall_that_ends_with_a_leader_change_is_one_pause` failed before, and `stall_of_the_successor_alone_is_no_pause` is its control.
A first test passed without the fix, because a stopped node of the test kit lost its datagrams. `World::is_suspended` keeps them, like a stopped process.
