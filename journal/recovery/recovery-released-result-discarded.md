# A served result was discarded

**Found.** A model tester of recovery got two results for one room, with one old disk and players who had been offline for 25 s.

**Cause.** The leader released the end after 20 s without an acknowledgement, but sessions testified for 60 s.

**Fix.** Each session keeps a `WitnessLease` of 19 s, and a recovery from two servers needs one witness whose lease holds. The flag is ignored by
older servers and never set by [older clients](recovery-clients-without-leases.md). See also witness-lease-stops-in-sleep.md and
witness-lease-outlives-a-release.md.

**Why the limit is needed.** With one server down and no player, a result, a repair and a relaunch must complete without an operator, so some release is needed.
The servers and sessions of a later recovery may have seen nothing of it (recovery-new-session-frames-discarded.md), so that recovery must be refused from the
time at which a release can have happened. The only choice is that time. Releasing after 65 s would restore the old limit of 60 s for a double failure, but would
make results, repairs, drains and lone relaunches wait three times as long after a single one. A power loss after which all three servers return needs no lease.

**Test.** `players_who_were_offline_during_a_release_do_not_discard_the_result`, which was not run on the old rules, and
`connected_players_stay_current_witnesses`. The script passes, with and without `--control`.

**Cost.** A recovery from two servers must begin within about 16 s of the pause. Later the room waits for the third. So it does in the first 2 s after such a pause.
