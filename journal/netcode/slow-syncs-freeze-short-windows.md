# Slow syncs freeze a mobile link with a short prediction window

**Found by** [a comparison with the reference](margin-from-missed-inputs.md#targets-on-fresh-seeds): `mobile_5g` froze 4.34 times as often at a window of 8 on cloud disks. A model reviewer isolated it. **Open.** With [a reserve of the slack](earned-waits.md#a-reserve-of-the-slack) its test passed, until a change of the servers' start altered the run.

| Sync, ms (simulated, 16 rooms, two seeds) | 0.5 | 2 | 4 | 8 |
|---|---|---|---|---|
| Freezes over the reference's; the target is 1.25 | 0.8, 1.0 | 0.9, 1.0 | 1.1, 1.3 | 1.7, 2.0 |
| Frozen frames, % | 0.14 | 0.15 | 0.18 | 0.25 |

**Probable cause.** Clients allow a fixed 4 ms for the commit when they report their slack, and the ratio crosses the target there. No build with another allowance was run, and no fix was tried.

**Tests.** `known_issue_a_mobile_link_with_a_short_window_freezes_like_the_reference_if_syncs_take_8_ms`, and its control with syncs of 0.5 ms.
