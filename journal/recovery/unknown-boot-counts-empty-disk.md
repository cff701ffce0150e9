# An empty disk counted as a log for a voter with an unknown boot

**Found by** a review, and then by a tester's script on real processes, `core-unknown-boot-counts-empty-disk`: a result had 255 of the 613 frames that its players had received.

**Cause.** A room that is created beside a server which its creator has never heard names that voter with an unknown boot. Such a voter acknowledges nothing, so any disk of it counted as a log.
That holds while it is admitted by a joint change, which needs both other voters. But a recovery by all admits it in one entry, and commits on any two nodes. The third has only promised, and its log still names the unknown boot.

| Option | Two wipes after that recovery | One wipe beside a voter that never ran | Verdict |
|---|---|---|---|
| Never count an unknown voter | Lost | **Lost** | One damaged disk loses every room that was created during that outage |
| A recovery leaves the unknown voter to a joint change | Cannot happen | Resumes | Pauses if one of the other two fails just then, and needs exceptions for forgotten nodes and for two unknown voters. Not built |
| **Count it unless a promise to another boot's recovery by all is known** | Lost | Resumes | Chosen |

The promise is on disk before such a recovery can win, so the stale log always comes with it. The candidate's own attempts are exempt, because it would have their entry. That is only in memory on purpose:
a leader sends its entry before its own sync, so its next boot is in the position of any other node that has only promised. An outdated disk no longer counts for an unknown voter either.

**Cost.** If that recovery is interrupted before any commit and one of the two real copies is then wiped, the room is lost. The remaining node sees a promise and two disks without the room, exactly as in the bug.

**Tests.** `an_unknown_voter_is_no_log_after_a_promise_…` and `…_for_a_candidate_that_has_lost_its_unsynced_recovery_entry` both failed first with "a leader lacked entries that an earlier ballot has committed".
`an_unknown_voter_still_counts_after_a_failed_attempt_of_the_same_candidate` guards the exemption.
