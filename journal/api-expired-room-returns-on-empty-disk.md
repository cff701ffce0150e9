# Expired rooms returned after a server restarted with an empty disk

**Found by** a model tester of the API, against [an earlier fix](api-expired-room-archived-again.md). With `retention-s` 60, 50 rooms gave 404
after a rolling restart. One server then restarted with an empty disk, and all 50 gave 200 and entered the feed again.

**Cause.** A restart starts the 60 s of an ended replica again, so the replicas outlived their records. They replicated the rooms to the empty
server, which could not know of the expiry and archived each with an age of 0.

**Fix.** A replica retires once its record has expired, unless a client may still read it. A delayed spectator may need time to connect again
after a restart, so a replica that has had one keeps its earlier lifetime. The stored age of the last frame shows that after a restart.

**Test.** `an_empty_disk_does_not_archive_an_expired_room_again`, in the simulator.

**Cost.** After a restart, a spectator without a delay can no longer connect to a room whose retention has ended.

**Left open.** An empty disk that gets an ended replica before the record still dates the room from then. That extends the retention of a room
that has just ended, and revives an expired one that a spectator or an unfinished player keeps. The age of the last frame would date it, but
that is reported only for delayed spectators, and arrives after the end is archived.
`known_issue_an_empty_disk_does_not_restart_the_retention_of_an_ended_replica` shows the first case.
