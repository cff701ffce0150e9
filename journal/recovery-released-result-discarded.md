# A served result was discarded

**Found.** A model tester of recovery got two results for one room, with one old disk and players who had been offline for 25 s.

**Cause.** The leader released the end after 20 s without an acknowledgement, but sessions testified for 60 s.

**Fix.** Each session keeps a `WitnessLease` of 19 s, and a recovery from two servers needs one witness whose lease holds. The flag is ignored by
older servers and never set by older clients, so only rebuilt games get the fix. A clock that stops while a device sleeps defeats it. Releasing after
65 s instead would slow results, repairs and drains after a single fault.

**Test.** `players_who_were_offline_during_a_release_do_not_discard_the_result`, which was not run on the old rules, and
`connected_players_stay_current_witnesses`. The script passes, with and without `--control`.

**Cost.** A recovery from two servers must begin within about 16 s of the pause. Later the room waits for the third.
