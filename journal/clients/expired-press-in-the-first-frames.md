# The checker's repeated press in a match's first frames

**Found by** [two of 12,000 seeds](../reviews/seeds-after-the-speed-changes.md), which no longer take that course. So this diagnosis comes from reading, and is not confirmed.

**Likely cause.** The checker gives the same message for a press that is sampled twice and for one that is sampled after it should have expired. It let a press expire after 1 s, but the session keeps it for ten rendered frames,
as the manual says. Two hitches in a row therefore fail the checker, if a press is waiting when they begin. In a running match a press has its frame within a tick, and only before the start does it wait, which explains frames 0 and 1.
The session binds a press to one frame at a time, and I found no path on which it is confirmed twice.

**Fix.** The checker has the documented lifetime. **Test.** `press_outlasts_two_hitches_in_a_row`.
