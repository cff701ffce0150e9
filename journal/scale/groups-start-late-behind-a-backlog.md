# Groups of frames started late behind a backlog

**Found** by a full CI run: `saturated-storm.toml` missed its gate, with a catch-up of 1,036 ms at p99 against 1,000. No change had aimed at that path.

**We first took it for chance.** Of 24 seeds, none missed the gate at `8eb0d658` and three did now, but the means differed by only 60 ms, with a deviation of about 110 between seeds. No single commit explained it.
What showed that it was the server: even the player with a clean link of 20 ms needed 827 ms.

**Cause.** The CPUs were throttled at 10.5 s, and the groups began at 11.07 s. One window in between had a utilization of 0.92, although the client socket had not been empty for 260 ms. It reset the count of saturated windows.
The utilization leaves out the time in which a loop waits for the CPU between two turns.

| Each alone | Seeds | Mean of the catch-up's p99, ms | Seeds over the gate |
|---|---|---|---|
| Unchanged | 48 | 798 | 4 |
| Acknowledge a backlog without the groups' delay | 48 | 781 | 3 |
| No extra answers of a colocated leader during groups | 24 | 800 | 2 |
| Raise the level twice as fast | 24 | 813 | 4 |
| A first window of 6 KB | 24 | 805 | 3 |
| No early hedge in a catch-up | 24 | 805 | 3 |
| A backlog counts from 100 ms | 24 | 764 | 2 |
| **A window with a backlog of 200 ms is saturated** | 48 | **730** | **0** |

Three of the other options also made the test's seed pass. We did not take them, because their gain is within the noise.

That rule then failed `seat_outlasts_a_backlog_on_the_leaders_client_socket`, whose idle node has a scripted backlog and began to group its frames. We suppose that the expiry then came up to a group later than the return.
The rule now also needs a utilization of over a half. The table was measured before that.

**Tests.** That scenario, and `a_window_with_a_backlog_is_saturated_at_a_lower_utilization`, which has the traced windows.
