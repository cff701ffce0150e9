# One start with a wrong wall clock set `has_gap` at the next full restart

**Found by** a model tester of the fixes to the feed. One server started 2 h ahead. After a later restart of all servers, a reader that polled each second got `has_gap`.

**Cause.** [Feed clocks](feed-gap-after-clock-step.md) were exchanged only four times at a start, so they stayed apart, and their spread counts as part of the outage.

**Fix.** A node that is read exchanges readings with a random other one once a second, so all reach the highest.
Comparing the highest readings of both pages was rejected: that clock stands still while its server is down, which would hide a gap.

**Test.** `a_wall_clock_that_was_ahead_at_one_start_is_no_gap_at_a_full_restart` fails without the fix.

**Cost.** Two small messages a second for each thread while the feed is read.
