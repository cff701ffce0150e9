# One failed scrape fired alerts for old events

**Found** by a tester. `X > 0 unless X offset 15m` was meant to match a new series, but an instant selector is also empty at the staleness marker of a failed scrape. So the critical `FramelogRoomsLost` fired 15 minutes after each.

**Fix.** The three rules look for the series with `last_over_time` over a day, which ignores those markers. That alone would hide an event on a server that was down for longer than the rule's range
and returns with a count, so the two rules on single events also compare the values. A series that is missing for over a day counts as new.

**Test.** A case in `deploy/alerts.slow-scrape.test.yml`, in which all three alerts fired before the fix.
