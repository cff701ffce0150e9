# A server that was down for over an hour turned expired rooms into paused ones

**Found by** a model developer, who followed a lead about restored backups. The README named a deploy with empty disks as a condition of
[this bug](../operations/ops-returning-server-expired-rooms.md), and none is needed. Tombstones last for 30 minutes and results for an hour. Any disk that returned later,
after a crash or from a backup, made its rooms give 503, listed them, and failed drains for 15 minutes. On real processes, a backup that was restored after 33 minutes, with a retention of 60 s,
made 12 of 12 rooms give 503. Its drain succeeded, because nobody had joined them. Restored after 5 s or 130 s, it did no harm.

**Cause.** The replica knew that it could not recover, and waited in case the other two servers ran on the wrong volumes.

**Fix.** A member that answers from the very boot that the configuration names has not changed its volume. If all other members do, and have nothing of the room,
no second log exists anywhere, and the replica is discarded after 3 s. No time or age is evidence, and no rule of recovery changes.

| Wider evidence, on paper | Why it was rejected |
|---|---|
| The member's disk lists that boot | So does a copy from before the room's creation |
| Its deletion watermark is later than the creation | That copy has one too after 30 minutes of use |
| The cluster has given 404 for the room | That follows from a timer, which may not end in a deletion |

**Tests.** `a_crashed_server_discards_the_replicas_that_the_running_members_have_deleted` failed before.
`a_log_is_obsolete_only_if_the_boots_of_both_other_members_have_deleted_the_room` tries all 49 pairs of what can happen to the two members, with and without a restart of the third.

With the fix, the rooms of that backup gave 404 and were not listed 10 s after the server was ready.

**What remains.** If one of the other two has restarted or left since, the replica still stays for 15 minutes.

**Cost.** None in formats. A backup of one of the other disks can no longer be combined with this log in those 15 minutes, which would have revived a finished match.
