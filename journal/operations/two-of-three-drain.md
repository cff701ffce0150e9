# Two draining servers beside one that stays waited for each other

**Found** by a tester on real processes: `host-restart-of-all-blocks-drains`.

**Symptom.** Three servers got `systemctl restart`, two of them 0.3 s after the first. The first found that no server stays, exited and was back at once. The other two drained until the last match ended, and every creation gave 503 meanwhile.

**Cause.** A leader confirms a drain only if the other two voters stay. One server cannot take over a room, so neither was ever confirmed. Had their signals come a second apart, the first would have exited.

| Option | Result |
|---|---|
| Remember that all servers were draining, and exit with status 2 | It covers only skews under a second. With more, the first server is back before the others begin. It also pauses every match. |
| The lower id exits first | Chosen. It is the outcome of signals in turn, for any skew, and the match keeps its majority. |

**Fix.** Once exactly one server has stayed for 2 s, a draining voter counts for the exit of one with a lower id, if the room's third voter stays. The higher id then waits until a second server has the room, as it always did.

The 2 s are for one race: the higher id may hold a confirmation from before the lower one began to drain. That lasts 0.5 s, so by then it has expired, or its server has exited and is suspected.

**Limit.** A room with no replica on the staying server, because that is full, still blocks all three of its servers.

**Test.** `two_of_three_servers_that_drain_together_exit_one_at_a_time_while_the_match_goes_on` in `crates/node`.
