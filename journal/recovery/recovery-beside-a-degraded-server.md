# A recovery with an absent player does not finish beside a degraded server

**Found by** a model tester with a record of requests, as two leads from real processes. After a restart of all servers, 85% loss on one left 5 of 6 rooms paused for 100 s, and syncs of 900 ms on one made a recovery take 32 s.

**Symptom.** Simulated, with three servers, six rooms and two seeds. The figures are the seconds until the last room has a leader. The wait for an absent player is 21 s.

| One server has | All players present | One player absent |
|---|---|---|
| No fault | 0.8 | 20.8 |
| 50% loss to and from its peers | 0.8 to 1.5 | 21.5 |
| 70% | 0.8 to 3.5 | 36 to 44 |
| 85% | 1.0 | 10 of 12 rooms have none after 100 s |
| Syncs of 900 ms | 1.0 | 24.4 |
| 1.5 s | 1.0 | 26.8 |
| 2.5 s | 1.0 | None has one after 100 s |

So the first lead repeats. The second does not at 900 ms, and the further 8 s on real processes are not explained, but a slower disk pauses the rooms for as long as it was observed.

**Cause.** Without the absent player only a recovery by all three servers can finish, and it needs their promises of one epoch.

- With syncs of 2.5 s, the two healthy servers each start a recovery by witnesses in turn, every 2.1 s, which is the witness timeout. The third promise is durable only after its epoch has been superseded.
- With 85% loss, a new epoch begins every 1 to 4 s, and the third server's promise arrives up to 2 s late or never. That a suspicion of it also ends a running check is inferred from the code.

**Not fixed.** It was found after the last change to the rules of recoveries. The witness timeout could grow with each failed attempt; it now doubles once.

**Tests.** `known_issue_rooms_recover_beside_a_server_with_85_percent_loss` and `known_issue_rooms_recover_beside_a_server_with_syncs_of_2500_ms`. Those with 50% and 900 ms pass.
