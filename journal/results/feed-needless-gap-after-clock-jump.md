# A clock jump before a full restart set `has_gap`

**Found by** a simulator sweep after [the feed clock](feed-gap-after-clock-step.md) was added. 193 of 31,000 seeds had a gap where nothing had expired.

**Cause.** A feed clock that was over 3 s behind the cursor counted as an outage of any length. In 192 of the seeds a monotonic clock jumped forward, and the
servers crashed before that reading was durable. The other seed was not recorded. By reading, the rule also applies if only nodes with a frozen clock answer.

**Wrong guess.** The simulated wall clock stepped back when virtual time restarted at 0. Correcting that cured no seed.

**Fix.** A disk that has lost a reading has lost as much retention, so the difference counts only with its own size, whatever caused it.

The old rule had caught two other cases by chance, if the wall clock went back by more than the outage. A smaller step hid a real gap in both:

- The first servers to restart had no results, and so no recent reading. The cursor took their clocks. Now it keeps its readings until a page reaches all results.
- A node did not store a reading that it got from another node, so a deploy with empty disks and a full restart lost it. Now it does.

**Tests.** `a_jump_of_the_monotonic_clocks_before_a_power_loss_is_no_gap`, `a_gap_is_reported_if_servers_without_the_latest_feed_clock_restart_first` and
`a_feed_clock_reading_from_another_node_outlasts_a_full_restart` all fail without the fix.

**Cost.** If all disks are emptied together, which loses the results, a step of the wall clock back no longer happens to report that.
