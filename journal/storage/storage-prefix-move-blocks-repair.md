# A prefix move blocked the repair of a dead voter

**Found.** A tester of the storage code killed a server during the drain of another. 30 s later half of 12 large rooms still named it, and a second death
ended them.

**Cause.** A room has one learner, and that of a live voter waits for the whole prefix, which can take minutes.

**Fix.** A move is urgent if its voter keeps crashing, or has had a defect for 3 s. It displaces the learner of a voter that is not failing. Two more waits
of the same kind are gone:

- The limit of 48 moves for each leader does not count learners that lack only their prefix, if the next move is urgent.
- A node that had refused a move because it could not reach the dead follower was excluded for 3 s from replacing that very follower. The new test found this.

A restarted voter takes the same path after 3 s, so the rules of recovery are unchanged. Promoting the waiting learner early was the alternative. It would
leave one voter with the prefix.

**Test.** `a_dead_voter_is_replaced_while_the_prefix_of_a_draining_one_moves`. Its first versions passed without the fix: the prefix arrived too soon, and
the first death hit the leader, which ends the move anyway. In the script, 0 of 12 rooms name the dead server, and the longest wait is 92 ms.

**Cost.** The displaced learner fetches its prefix again, which prolongs the drain.
