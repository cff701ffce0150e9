# A stale disk in a sweep reported finished matches as lost

**Found** by a tester on real processes. It is open, and has an expected failure.

**A stale disk in a sweep.** A server dies with live rooms. They finish elsewhere, their results expire, and the others lose their tombstones, by time or in a deploy with empty disks. The server then returns during an upgrade or a rebuild.
A sweep adopts every replica without a leader as live, and its loss verdict follows: 5 to 7 of 12 finished matches gave 410 and entered `lost_rooms`. Without a sweep the registry knows that the ids are closed.
After a deploy with empty disks, "expired" and "lost" look the same unless drains hand their tombstones over. If the others have kept their disks, their watermarks show that the room may have ended, so a sweep could adopt such a replica without a row in the feed, as it does an uncommitted one.
