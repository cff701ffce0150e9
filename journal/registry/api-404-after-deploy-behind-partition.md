# A zone that restarted behind a partition was ready

**Found by** a model tester of the API. Two of six servers drained, started again cut off, were ready and created 20 rooms. The
other four listed them as handed over, and gave 404 for all 20.

**Cause.** The member file settles the view, and neither readiness nor a creation without a key needed more than two servers.

**Fix.** Until a node has once heard of a run of most servers among its voters, it is not ready and refuses a creation without a key.
It counts servers, so that lowering `threads` does not block it. It applies to every start, because readiness without the others'
confirmations is wrong after a crash too, and so no stored format changes.

**A wrong guess.** Refusing creations with a key too failed three tests of retries after restarts. Those need a majority by themselves.

**Test.** `a_zone_that_restarts_without_reaching_the_others_is_not_ready_and_creates_no_room` kills the zone, which is only the script's control.
`a_drained_zone_that_restarts_without_reaching_the_others_is_not_ready_and_creates_no_room` has its trigger. It replaces the script, which waits for
the isolated servers' `/readyz` and now times out there. The script forbids a 404 for their rooms, and the test that they create any.

**Cost.** If at most half of the servers return from a full stop, they are unready until the others stop counting as voters, after 10 minutes.
A partition that lasts longer than that is not covered.
