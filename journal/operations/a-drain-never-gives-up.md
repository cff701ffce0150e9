# A drain never gives up

**Problem.** Three of six full servers drained. The others had no capacity for their rooms, so all three exited with status 2 after
`drain-timeout-s`, and 4 of 36 matches ended although nobody had sent SIGKILL (real processes).

| Option | Why not |
|---|---|
| A longer timeout | A match can last four hours. The supervisor already has a timeout, and knows how long the machine has left. |
| Let repairs overfill the staying servers | It risks all their rooms to save a few. |
| Never exit with anything left | A stop of the whole cluster would always end in SIGKILL. |
| **Exit when complete, or when all other servers have said that they drain. Otherwise report and serve** | Chosen. |

- **A whole cluster exits after a second,** also with live rooms. Waiting `drain-timeout-s` for those would be a timeout that ends in an exit.
  A failed voter blocks it, and so does a member list that lacks the other servers of a live room: an empty list made "all others drain" true.
- **A start that a full disk has blocked** exits on the signal. Such a server has had no contact with others. The cause is the measured disk, and no timer.
- **A stuck event loop** no longer ends the process either. It may be replaying a long WAL, and `/healthz` tells a supervisor if it is not.

## The only server that players reach

With the players' packets to the other two servers dropped, the drain neither ended nor reported anything for 70 s. The server gave its
room away and took it back 75 times, and each transfer counted as progress. The last step of a secret rotation, taken too early, had the same symptom.

**A wrong guess: only the report was missing.** I counted a move as progress only at a new minimum of replicas and led rooms, and the test still failed:
between two transfers the leader confirmed the drain, and nothing was left to hand over. Only the second of quiet after a move had kept the server from exiting.

| Option | Why not |
|---|---|
| Stay while any player is served here | A player that could switch has no reason to, so it would hold the server for its whole match. |
| The leader confirms only if it hears every player | The same for a player who reaches the other follower. |
| **While a voter drains, the voters tell each other which seats they hear** | Chosen. It costs up to six messages of 11 bytes for each such room in 100 ms. |

The draining voter stays while it hears a seat that no other voter hears. The leader must not replace it then either: without that check, the
server of a cluster of four exits and strands the match (simulated). Leadership at first still moved back and forth meanwhile: the drain gave the room away, and the new leader gave it back because all its players
were relayed. A leader now hands no room to a draining relay, so the players stay relayed.

## Replaced tests

| Old | New | Why |
|---|---|---|
| `known_issue_the_drain_of_the_only_server_that_players_reach_ends_or_times_out` | `the_only_server_that_players_reach_reports_its_blocked_drain_and_keeps_serving` | Fixed, and a timeout no longer ends a drain |
| `a_drain_times_out_while_a_paused_match_needs_the_log_even_after_a_restart` | `a_drain_is_blocked_while_…` | It also asserts that the node does not exit |
| `a_drain_times_out_if_the_boot_record_is_never_synced` | `a_drain_is_reported_as_blocked_if_…`, `a_start_that_waits_for_space_ends_on_a_drain_request` | The same assertion, and the exit on a full disk |
