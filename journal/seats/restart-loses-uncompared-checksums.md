# Restarts, or a failover directly after a crash, lost uncompared checksums

**Found by** the author of [the handover](failover-loses-open-checksums.md), and by a model tester of it. A player differed and went while its roommate was offline. Then two or three servers restarted, or
the leader changed within 1.5 s of the game's crash. The tester's duels said `agreed`, 3 of 3.

**Cause.** Replicas kept the handed-over reports in memory, and discarded them at each new epoch. The leader also sent a game's reports only once it knew that the game had gone, at its next periodic report.

| Option | Verdict |
|---|---|
| Say `unreported` if a report may have been lost | Rejected. It would hit correct matches after most failovers with an absent player, and `Ended` has no field for it |
| Send all open reports when a transfer starts | Built, and dropped. It does nothing for a death. A wrong guess had been that the tester's leader transferred its rooms |
| Keep the reports in notes | Rejected. Each change of a note writes all of them, which would be up to 4 KB twelve times a second in a room of four |
| Keep only each game's newest checksum | Rejected. It misses a difference that heals |
| **One WAL record for each batch** | Chosen |

**Fix.** While a claimed seat has missed the newest frame, the leader sends each roommate's batch to the other replicas as it arrives. Every replica writes the reports that it lacks to its WAL, as *attachments*, with the epoch.
A new leader takes those whose frames its log has from that epoch or an earlier one, so a frame that a recovery has replaced is never compared with its predecessor's checksum.

A crashed game's last batch is still lost if no roommate was missing frames and the leader dies before their next batches, 250 ms later. A crash takes as many unsent checksums with it anyway.

**Tests.** `a_restart_of_two_or_three_servers_keeps_the_checksums_of_a_seat_that_has_left`, `a_new_leader_compares_the_checksums_of_a_game_that_has_crashed` and
`a_transfer_directly_after_a_game_has_crashed_keeps_its_checksums` fail without the fix. `stored_reports_count_once_and_not_for_the_frames_of_a_later_epoch` guards the other side.
The tester's script now has the right verdict in 12 of 12 rooms.

**Cost.** By calculation, a room of four with one absent player sends 24 more peer messages a second, and each replica writes about 1.2 KB/s more. The WAL has a new type of record, so its batches have version 4. At first they kept version 3, and `c8de75d` started on such a directory unless it met one of those records.
