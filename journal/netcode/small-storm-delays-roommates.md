# In a small reconnect storm, roommates wait the whole 200 ms

**Found by** a review of the known bugs, which reported a rise of 187 ms in the roommates' p99 latency at `c8de75d` and named no size. [Reduced to two ticks](earned-waits.md#a-quarter-of-the-players-drop).

| `reconnect-storm-with-failover.toml` (simulated) | `c8de75d`, ms | `506e2db`, ms |
|---|---|---|
| 1,500 rooms, as shipped | 13.8 | 14.3 |
| 300 rooms | 201 | 201 |
| 150 rooms, four seeds | 200 to 202 | 199 to 201 |
| 60 rooms | 201 | 201 |

The target is 2 ms, and no gate has this metric. So the passing scenario had shown nothing about the report.

**Wrong guess.** The failover. Without it, 60 and 300 rooms give 201 ms too.

**Cause.** A frame waits `max_wait_ms` for a player who has dropped, unless the [outage detector](longer-waits.md) fires. That takes 24 silences on one thread, and 60 rooms have about 20.
300 rooms have about 100, and why they wait was not traced. The wait is within the promise of isolation.

**No fix was tried.** One disconnect looks like a delay spike, so a lower threshold trades this wait against missed inputs.

**Test.** `known_issue_mass_disconnect_in_a_small_cluster_delays_roommates_by_at_most_one_tick`, with the limit of the test beside it.
