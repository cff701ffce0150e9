# A departed player blocked a recovery

**Found.** A model tester of recovery killed all servers just after a leave, and two intact logs never resumed.

**Cause.** `SeatLeft` and `SeatExpired` were sent before any follower knew of the commit, so the recovery needed a closed session's report.

**Fix.** Every closure now waits and is written as a kick was. The refusal does not wait for that write's sync, so a power loss can still cause the
block.

**Test.** `a_player_who_leaves_just_before_a_power_loss_does_not_block_two_servers` fails without the fix. The script, which is a race, passed in one run with and one without `--control`.

**Cost.** The refusal takes about one more round trip between servers.
