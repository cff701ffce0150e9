# An old and an empty disk among three rebooted voters denied rooms

**Found** by a review, as `known_issue_an_old_and_an_empty_disk_of_three_rebooted_voters`. The only two logs with a commit were replaced by a backup and by an empty disk. The recovery kept the third, and rooms that still ran gave 404.

**Cause.** The poll looks the same as after a power loss with one empty disk, where the best log has every commit.

| Option | Result |
|---|---|
| Sweep whenever one old disk could hide a commit | [Tried before](../recovery/damaged-disks-that-stay-open.md): 13 of 42 seeds with one damaged disk failed, because a sweep sets `has_gap` and adopts rooms without tokens. |
| A sweep from the whole log, which adopts only rooms with players | On paper. A lobby that is reported before the first such room would be dropped. |
| **Have every server report, adopt nothing, and sweep on evidence** | Chosen. The 42 seeds of each kind pass unchanged. |

**Evidence** is a room that the registry lacks, and that has had a player or has an id beyond the log's reservations. The ids that were open stay undecided until the audit ends, so that nothing is deleted first.
They are not treated as foreign: a withdrawal removes a foreign room even if it is registered.

**Lost ends leave no evidence,** because a room may also have ended during the outage. They are logged again in another order, so a cursor could pass a new result. A cursor therefore counts the audits, and goes back after another.

**A wrong guess.** Refusing requests during the audit failed `forgetting_a_server_ends_the_wait_for_it_and_bars_its_disk`, which reads the feed as soon as there is a leader. For 2 s the leader now drops them, and they are repeated.

**Cost.** After such a recovery, keys, denials, listings and the feed wait for every member that has not left, been forgotten, or been lost before. The stored registry and the feed's cursor have a new field.

**What remains.** If nobody has joined any of the lost rooms, and all were created before the leader reserved its next block of ids, which it does every 10 s, they look exactly like unfinished creations. A room that no disk has is unknown, as in any sweep.

**Tests.** `crates/metadata/tests/group/audits.rs`. The model of epochs forks with one old and one empty disk, and is safe if an audit counts as a sweep. It has no rooms, so it checks only when an audit is needed.
