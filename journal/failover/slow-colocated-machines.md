# A machine with colocated players that loses most of its CPU time

**Problem.** In [the region](../scale/where-the-time-goes.md#the-full-size), one machine lost 60% of its CPU time. It held until suspicions moved a hundred of its rooms, whose players then filled its link: stalls of 8.6 s, and 431 matches over 10 s behind.
Healthy followers cannot help there, because the players are on the slow machine too. Three other servers then reported that players cannot reach them.

**Method.** Simulated: 150 rooms on three servers, through a reconnect storm. For 10 s one server is paused 60% of the time, in lognormal pauses with a median of 30 ms and at most 250 ms. Its link then carries 3,500 or 4,500 packets a second each way,
which is about what it needs with its players at home. Each cell is one run, and all three sequences of pauses were used for tuning.

| Variant: longest stall, ms; leader changes; missed inputs, thousands | First | Second | Third, with the wider link |
|---|---|---|---|
| With [bounded groups](../netcode/bounded-group-waits.md), and the third rule below | 2,084; 94; 40 | 1,905; 50; 25 | 1,375; 223; 8.7 |
| Hedges do not depose a leader that pauses often | 805; 0; 9.0 | 527; 0; 7.5 | 1,375; 95; 7.8 |
| **That, and such a leader sends pairs of frames** | 586; 0; 8.2 | 371; 0; 6.3 | 1,375; 95; 7.8 |
| The same with groups of 4 | 573; 0; 8.2 | 447; 0; 5.9 | 1,303; 78; 7.3 |

1. **Followers tell a slow machine from a stopped process by its history.** A leader whose heartbeats have had gaps for over a fifth of the last seconds keeps its rooms for a second, as it does without hedges. The gaps are measured on the leader's clock, so a slow follower does not count its own.
   One or two pauses never suffice, so the failover after a crash is as fast as before, except on such a machine.
2. **Hedges filled the link before any room had moved.** A count by kind showed 5,300 packets a second from the players to the followers, against 400 before, and replication queued behind them. Players do not hedge while frames are grouped, but a node that is paused between its turns does not look saturated.
3. **A leader no longer hands a room to the follower that relays most players,** if those run on its own machine. The trace had such transfers whenever commits were slow. Its gain alone was not measured.

**Wrong guess, again: that rooms should return into the queue.** With a link of 2,500 packets a second, stalls went from 4.5 and 3.2 s to 3.6 and 3.4 s, and the leader changes doubled.

**The false reports.** A follower counts the players that it does not hear, and a third of them suffice. Near the end of the run few rooms were left but those of the slow machine, whose link lost their keepalives. That is an inference, as the run kept no counts.
Colocated players share one link, so they are no evidence now. Nor is any silence while the node's own socket drops datagrams.

At `05315920`, whose players also hedge later, the three sequences gave 451, 374 and 446 ms without a leader change, and a catch-up p99 of 0.7 to 0.9 s.

## What remains

A machine that turns slow at once has no history. In the table's third sequence a silence of 158 ms came 0.7 s after the first pause and moved the rooms. If the link then cannot carry the players even in groups of 8, stalls reach 2 to 4.5 s until it recovers.
No server can keep the stall limit for players whose own machine stops for 250 ms.
