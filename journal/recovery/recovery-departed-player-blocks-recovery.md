# A departed player blocked a recovery

**Found.** A model tester of recovery killed all servers just after a leave, and two intact logs never resumed.

**Cause.** `SeatLeft` and `SeatExpired` were sent before any follower knew of the commit, so the recovery needed a closed session's report.

**Fix.** Every closure now waits and is written as a kick was. The refusal does not wait for that write's sync, so a power loss can still cause the
block.

**Test.** `a_player_who_leaves_just_before_a_power_loss_does_not_block_two_servers` fails without the fix. The script, which is a race, passed in one run with and one without `--control`.

**Cost.** The refusal takes about one more round trip between servers.

## The remaining sync

| Option (on paper, but for the last) | Verdict |
|---|---|
| A closure that both logs hold counts as committed | A later leader can copy an old entry to a majority without committing it |
| A follower acknowledges a commit length only after its sync | The acknowledgement leaves before the room has seen the closure, and a follower that refuses cannot know the leader's disk |
| **One more entry after the commit, as for the end** | Chosen. It is an `Internal` entry without a ballot, which earlier releases skip |

`a_power_loss_that_erases_the_commit_of_a_closure_does_not_block_two_servers` stops the followers' disks after each of five batches, and failed before. Its earlier form cut synced batches from two disks, which no
write can survive. The refusal now waits for a second commit, and through any pause that begins before that.

**A regression.** A tester of rolling upgrades found that a relayed player was never refused under a leader of `c8de75d`, which appends no confirmation. Half a second of later frames now serves as one, because no
leader leaves that much uncommitted (`frames_confirm_a_kick_in_a_log_without_confirmations`).

A lobby has no frames, so there such a player waited for the start or for a new leader. That was found by reading, and then shown on real processes. A follower now refuses once its whole log has been committed
for 1 s without a confirmation, which a current leader sends with the commit. `a_follower_refuses_a_kicked_player_in_a_lobby_whose_leader_appends_no_confirmation` fails without that.
