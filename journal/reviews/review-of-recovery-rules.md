# A review of the stable prefix and the witness lease

The reviewer had not written these rules. The bugs found are in closures-wait-with-a-server-down.md and witness-lease-outlives-a-release.md.

## Replaced checks

| Check | Verdict |
|---|---|
| `api_confirms_no_kick_or_command_that_a_recovery_could_discard` | It had come to accept any error from an inspection. It now requires an answer, with the seat as claimed until the kick is stable |
| `the_room_api_reports_no_frame_or_expiry_that_a_recovery_discards` | Its case with an expiry passed on a 503, and compared nothing. It now requires an answer |
| `a_confirmed_kick_of_the_last_player_is_not_undone` | It never confirmed the kick of an offline player, which was the bug. It now does, and checks the pause and the result |
| The scripts of the undone kick and of the API's discarded frames | They complete again, and pass with and without `--control` |
| The scripts of the discarded expiry and of the paused replica | They first assert that the API reports the unstable expiry, which was the bug. Without that line they pass, with and without `--control` |
| The script of the relaunched witness | It waits for the early release, which is gone. `a_session_that_has_not_received_its_claim_is_no_current_witness` replaces it |

## Still open

| Case | State |
|---|---|
| Two damaged disks, and players who are silent for 750 ms | Waiting 20 s for each claimed, silent seat when a disk is empty closes it, and was tried. Then 22 of 600 seeds, all inside the fault model, paused for over 5 s. It was not kept, because the case needs a second damaged disk |
| One invented history after a restart with an empty disk | Only a server's MAC on entries can tell it from a true objection. Not built. No wrong history is served |
| A power loss erases the record of a closure's commit, and only two servers return | Reproduced. The room waits for the third server. It needs an entry that confirms the closure, as the end has. Not built |
| A hidden epoch that outranks a later one, once in 2^24 | A witness would have to report its previous epoch, and older clients do not. Not reproduced |
| Two servers fail within 2 s after a pause of over 19 s has ended (seed 9000004) | No lease has been renewed yet, so the room waits for the third server |
| A session that has promised an epoch that never began, and whose seat is closed while a server is down (seed 2000177) | It discards the entries that it would acknowledge, so its refusal waits for the release. No leader may exceed the epoch of a session that later recoveries do not ask |

The other cases of indistinguishable-executions.md were read again. In each, the harmless execution is a power loss, a single failure or a lying player, after which the match must go on.
The exceptions are the recoveries from two servers with a lying witness, a stopped clock or a disk that is restored twice: they would close if that recovery were given up.
