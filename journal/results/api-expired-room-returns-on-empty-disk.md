# Expired rooms returned after a server restarted with an empty disk

**Found by** a model tester of the API, against [an earlier fix](api-expired-room-archived-again.md). With `retention-s` 60, 50 rooms gave 404
after a rolling restart. One server then restarted with an empty disk, and all 50 gave 200 and entered the feed again.

**Cause.** A restart starts the 60 s of an ended replica again, so the replicas outlived their records. They replicated the rooms to the empty
server, which could not know of the expiry and archived each with an age of 0.

**Fix.** A replica retires once its record has expired, unless a client may still read it. A delayed spectator may need time to connect again
after a restart, so a replica that has had one keeps its earlier lifetime. The stored age of the last frame shows that after a restart.

**Test.** `an_empty_disk_does_not_archive_an_expired_room_again`, in the simulator.

**Cost.** After a restart, a spectator without a delay can no longer connect to a room whose retention has ended.

## A replica that learns of the end late

That fix left an empty disk, or a replica behind a partition, dating the room from when it got the end. That extended the retention of a room
that had just ended, and revived an expired one that a spectator kept.

| Option | Verdict |
|---|---|
| Archive only once a peer has told the age | Rejected. Every ended room would wait, and `c8de75d` never answers |
| Archive at once, and correct the age later | Rejected. An expired room would give 200 and enter the feed meanwhile, and one server's clock jump would shorten every copy's retention |
| Send the age ahead of the log, to the replica | Failed. The message that creates a replica can hold the whole log, so the age arrived too early and was dropped |
| **Send it ahead of the log, to the archive** | Chosen |

**Fix.** A node with a record, or an expired one, sends its age before each answer to a replication message, and when a peer's liveness changes. The receiver's archive keeps it
for a replica that may follow, and the replica notes it on the disk. No existing record changes its age.

**Tests.** `an_empty_disk_does_not_restart_the_retention_of_an_ended_replica`, `a_replica_that_learns_of_the_end_late_does_not_restart_the_retention` and
`expired_room_that_a_spectator_keeps_gets_no_record_on_an_empty_disk`.

**Cost.** One short message beside each replication message of an ended room. A restored replica whose record has expired stays for 5 s, to hear of other replicas' spectators.
