# Behind three one-way cuts, a room's leader changes about once a second

**Found by** a model tester that checked its record of clients' requests under random link faults, on real processes.

**How it showed.** Of three servers, 1 and 2 cannot send to the players, and 1 cannot send to 3. Servers 2 and 3 reach each other, and the players reach server 3 both ways, so the stall limit of 300 ms applies.
On `c2800ff`, from 3 to 20 s after the cuts, two runs of 12 rooms had 221 and 214 leader changes, and 25 and 28 stalls of over 500 ms, at most 1.4 s. The matches finished.
There was no stall without the cut between the servers, with only one server cut off from the players, or with all three cuts in both directions.
`c8de75d` is worse: the players of 3 of the 12 rooms got no frame for up to the whole 20 s.

**Cause.** Not established. In the first record the leader alternated between servers 2 and 3.
The tester's guess is that two rules undo each other: one moves leadership to the replica that relays most players (`crates/room/src/relay.rs`), and one moves it off a leader that does not hear a follower.

**Open.** It was found too late to test a fix, and none was tried.

**Test.** `known_issue_players_behind_three_one_way_partitions_meet_the_stall_limit` makes the same cuts in the simulator. It shows a stall of 1.2 s that begins with the cuts, and 131 ms without the cut between the servers.
That stall is also there with all three cuts in both directions; the tester's script ignores the first 3 s, so its control does not contradict this.

**The repeated stalls have no test.** From 3 s after the cuts, no stall exceeded about 100 ms in 64 simulated runs with different seeds, round trips and sync times. Leader changes were not counted.
The first stall may have another cause than the later ones, so a fix needs a run on real processes too.
