# A spectator waited for ever for a lost prefix

**Found by** a comparison of the documents: "none hangs" contradicted "clients that need that part wait".

**Cause.** Any answer of a replica counted as progress for a spectator, and for a session without the start of the match, because a healthy room may have nothing for them.

**Fix.** An answer counts only while no entries are announced. Otherwise the session fails with `TimedOut` after `pause_timeout_ms`. A refusal was rejected:
it is final, and a former member may still return with the files.

**Test.** `clients_that_need_a_lost_prefix_time_out_while_the_match_goes_on`.

**Cost.** None. It needs the new client.
