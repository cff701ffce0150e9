# Failures that one seed in thousands finds

**Problem.** With P9 gated, 44 of about 80,000 untried seeds failed, from `d46103d` to `eb4668c`. A seed's trace changes with every commit, so each was read on
its own commit, as a timeline of the room's elections and of each client's new entries. Figures are simulated unless marked.

## Stalls

Most were sums. The waits were sized to leave 30 ms of the 300, and one lost datagram costs 45 to 50 ms below 60 Hz. So the first four changes add slack to every case.
They were not measured apart.

| Cause | Seeds | Change |
|---|---|---|
| The longest wait, and then a loss or a rebind | 5055037, 5060146, 5075398 | The wait leaves up to 33 ms more at slow ticks. At 60 Hz it is unchanged |
| A new leader's grace, and then delivery through a follower or a second failover | 5042159, 5099177, 5104930, 5106836 | The grace ends 30 ms earlier, and clients of slow rooms copy their inputs sooner. A crash still costs no input at 150 ms RTT, at 10 to 60 Hz and four phases of the tick |
| A lost append to the only follower | 5061548, 5088942 | Its timeout's margin is 20 ms, not 40, and the whole window is repeated without a probe |
| A suspicion timeout of 150 ms, a tick of 100 and slow syncs | 5086764 | At most 120 ms |
| A successor with an outdated schedule waited 450 ms for players who had never left | 5046589, 5073702, 5114763 | 100 ms, unless frames had stopped. This replaces a rule for each way in which a schedule becomes outdated |
| A large epoch step counted as millions of failed attempts, so the next backoff was the longest | 5064037, 5106686 | It counts as two |
| A new peer in a distant zone got a nearby peer's grace | 5062480 | Two round trips, of 250 ms unless the zone is known to be near |
| A clock jump dropped all peers, and a dead one got that grace again (inferred) | 5065595 | A stall prolongs the monitoring |
| A follower with a hung disk got no more entries after one reply timeout, long before its window was half full | 5098396, and probably a relayed player in 5100610 | It asks the others to stream after 100 ms without a sync. In a directed case at 10 Hz: 170 → 146 ms; at 20 and 30 Hz mostly no gain |
| A drained server exited just as another's disk hung, although a spare was free | 5079671 | A new leader confirms no exit before it has looked for a replacement |
| A spectator waited for the only player's acknowledgement, which had gone to the dead leader | 5071241, 5102697 | A player who has all frames hedges after 110 ms, not 300. **The kind remains** |

| Rejected without a trial | Why |
|---|---|
| A shorter wait at 60 Hz too | It costs missed inputs in the rooms that matter most, and no traced sum was at 60 Hz |
| Duplicate all datagrams on a lossy link between servers | An overloaded socket looks lossy, and the copies would count as replayed datagrams |
| A short retransmission timeout for all followers | A timer would fire for each frame below 50 Hz |

## Drains

| Cause | Seeds | Change |
|---|---|---|
| Retired history files waited for two members of an ended room, which had left | 5087933, 5105984 | They wait only while a running member lacks the prefix |
| A record whose replica was removed before its write could get no second copy from this server | Found by reading, for 3100048, whose trace fits either row | One acknowledgement suffices for a record that cannot be uploaded |
| An uncommitted log waited for members that had drained away | 5040897, 5047864, 5053303 | See [lone logs](../recovery/lone-logs.md#readiness-and-drains) |

On real processes, six of nine servers with 40,000 results drained in 4.8 and 7.7 s on a busy machine. One earlier run had taken over 60 s, and was not reproduced.

## Creation and repair

| Cause | Seeds | Change |
|---|---|---|
| Each boot of a crash loop took up a retransmitted request, and preempted the healthy coordinator | 5069067, 5900001 | The request names its boot. Stopping the retransmissions by the member list came first, and was too late at 250 ms |
| A node had not caught up on one shard, and a silent server kept the round that would end that from finishing (inferred) | 5068211 | A shard is caught up once those who excluded it have confirmed it |
| The 20 s wait for a zone began only when a crash loop was recognized | 5118022 | It runs from the first failure. The stall at a death after 30 s: over 2,000 → 147 ms, and → 222 ms in one noisy real run |

## A second sweep

At `aa96a6f`, 16 of 48,000 seeds failed.

**Six were caused by one of these changes.** With the window open during a probe, each new frame postponed the timeout of a lost probe. The longest stall of large rooms with one follower and 2% loss
went from 86 to 339 ms; my test had lost only one append. Now no pipelined append postpones the timeout: 79 ms. That also lets a fast room's timeout start the probe for a size limit (6045719; no gain in a directed case).

| Cause | Seeds | Change |
|---|---|---|
| The inherited schedule was late, and with it the end of the grace (inferred) | 6042583 | The grace also ends by the time of the latest commit |
| A kicked player heard nothing until its next message reached the new leader | 5915638 at `f2122e2` | The refusal is sent in place of the next frame |
| A replica moved back into a zone whose two servers still crashed | An existing test, which had passed by chance: 1 of 12 seeds of its scenario failed before | No optional move to a node within 10 s of its repeated failures |

## A third sweep

At `4ed5dd2` and `3747cda`, 19 more seeds failed.

| Cause | Seeds | Change |
|---|---|---|
| A campaign without a poll did not repeat a lost vote request | 6032224, 7044093, probably 7058320 | It repeats it until the campaign timeout |
| A transfer's target died, and its voters yielded for that whole timeout | 7001346 | They stop once they suspect it |
| A spectator took its downlink for narrow, so the answers to its hedges had no entries, and it reached no follower | 5934897, 5935730 | A spectator does not report that |
| A kicked player, as above | 7015002 | |
| A player whose servers had all left was refused after 18.6 s of silence, but reached no replica for 1.6 s more. The bootstrap server was probably the dead one | 7079326 | The episode was wrong, since P5 counts until an attempt reaches a replica. A death now spares that server |

## A fourth sweep

| Cause | Seeds | Change |
|---|---|---|
| All three servers were wiped within 0.5 s, so the checker exempted their answers for good, and discarded 1,280 pages unread | 8059479 at `ab22865` | The exemption ends once a server lists the whole cluster |
| A kicked player left before any disk showed the commit | Five at `ab22865` | See [commands and seats](../seats/commands-and-seats.md#what-a-backfill-does-to-recovery) |
| A key's last copies were in the caches of a search. The restarted owners were established, and so did not search (inferred) | 6047213 | A cached chosen binding is forwarded to new owners. This case was not indistinguishable, as I had first claimed |
| One holder of a key lost its disk, and the other was dead for 10.2 s | 6047231 | That mixture is [indistinguishable](../recovery/indistinguishable-executions.md) too, and is now listed. The seeds compute the exemption from the fault timeline |
| A coordinator's replies were lost. Each retransmitted request started it again with a higher ballot, which preempted the healthy coordinator | 7001436 | A binding without a key is marked as chosen too, at three more messages for each such room, and a chosen binding is returned to any ballot |

For the last row I measured the slowest of 200 creations without a key, at a round trip of 120 ms and with one link blocked in one direction.

| Marked as chosen | Low ballots are preempted | Any ballot gets a chosen binding |
|---|---|---|
| Never | Timeout | Not run |
| From the second ballot on | 3,326 ms | 2,111 ms |
| Always | Timeout | **1,461 ms** |

### Its stalls

They rose from 9 in 96,000 seeds at `4ed5dd2` to 32 in 72,000 at `ab22865`. Of the 32, 14 had snapshots where chance gives 8, and 11 had dual-stack servers where it gives 6.
Commands (10, against 10) and kicks (5, against 8) showed no excess. A seed with snapshots also has spectators in every room, so it meets their older causes more often.
The figures are the longest stalls of the directed tests' scenarios in `stalls.rs`. The new rate in the seeds is not measured.

| Cause | Seeds | Change | ms |
|---|---|---|---|
| After a change to a network of the other family, the race of addresses waited for the old network's round trip and 150 ms more | 8004490, 8020595, 8030459, 8036414, 8042866, 8058566, 8066118 | It also starts when the primary's stream has stopped for 150 ms. An outage of that length can now cause a needless change of path, whose cost is not measured | 408 → 240 |
| For up to 3 s after a join, the other replicas believed that the client awaited a snapshot, and withheld the stream of a takeover | 8026104, 8030418, 8058937 | The client tells all replicas when it stops waiting | 354 → 238 |
| A replica moved back to the node that it had just left, which did not count as a new member, so nobody took over the spectators | 8043825, 8044890 | Removed members are forgotten | 405 → 190; real, one noisy run: 287 → 196 |

**What failed.** For the second cause, the server first ignored the flag in unsolicited streams. That also gave 238 ms, but streamed to clients that did await a snapshot, and left a joiner
27 frames behind in an existing test. I had also put the third cause's seeds down to snapshots, which both have. Its first scenario passed without the change: with only distant players,
the checker attributes a spectator's gap to their acknowledgements.

## Refusals after a return that reached no replica

At `fdee6d5`, seeds 9043814, 9045151 and 9116720 reported a refusal after about 16 s of silence. Their rooms had no failover or recovery. Each has dual-stack servers, and a player
who ran for 1 µs between two absences. The simulated network dropped that return's datagrams for their address family, but the record showed them as delivered.
The replicas had heard nothing for 22 to 27 s, so **the refusals were correct, and the check contradicted P5**, which counts only an attempt that reaches a replica.

| Recorded as lost | Result |
|---|---|
| Every datagram without a route | The three seeds pass. Rejected: the checker would excuse a client that never races the addresses as offline, and one seed's list of stalls changed |
| Only those of a return of at most 0.5 s | Chosen. The directed test in `reconnects.rs`: 4 → 0 violations |

The client is unchanged. A relaunched app [races from its second hello](../operations/address-families.md#the-race), so on an IPv6-only network a return of under 100 ms does not restart the window.
A resumed app's first datagrams also use one family (inferred from the other two seeds).

## Open

| Kind | Seeds | Why it is open |
|---|---|---|
| A move waits for a zone, and then for players who have stopped acknowledging | 5097047 | A shorter wait would [permit a fork](../failover/waits-that-add-up.md) |
| A spectator waits for a player who is cut off, and whose last acknowledgement probably reached only a dead server | 6007963, 7084910, 8011258, 8024808, 8046561, 8066190 | The checker counts that packet. The servers cannot |
| A rebind at 5 Hz or less, with frames of several hundred bytes, adds a round trip to a wait | 5931142, 6010816, 6025224; probably 8016228, 8035236, 8047696, 8056901 | The new address gets no more bytes than it sent. Padding every message would cost over 10 KB a second |
| A size limit on the leader's links takes longer to detect than a crash, and follows a wait, or that server is elected again | 6025180, 7025330, 7054712, 8018798, 8040578, 8045644, 8053654 | The wait would have to be shorter in all rooms |
| A seat that a kick has just emptied blocks a recovery by witnesses | 5939346, 5949873 | Like any unclaimed seat: an old disk may hide its new player's claim |
| A server with a wrong address is found only after 10 to 21 s, and may still have its replica at 30 s | 5934897, 5935730 | Both seeds now pass without that repair |
| A server in a crash loop wins elections between its crashes, in distant zones | 5932754 | Elections ignore instability |
| One player has recorded a higher epoch than the recovery's, and waits for the next | 7075124 | A leader starts it only after 250 ms |
| A new session waits for the stable prefix during a failover (inferred) | 7076067 | |
| A new leader ignores an acknowledgement that precedes its first commit, and the only player is then suspended (inferred) | 8045964 | Keeping it would give the spectator one more frame before the same wait |
| A failover interrupts a catch-up, and the new leader's first window repeats entries that were in flight | 8008666 | It knows only the client's last acknowledgement |
| A failover just after the only player's catch-up, at 10 Hz and 185 ms RTT | 8009429 | Probably the whole grace, and then the stable prefix |
| An abandoned room's end reaches a spectator 330 ms after its last frame | 8018421 | The checker counts that wait, although no frame follows. Why it is so long is not diagnosed |
| A spectator with a gap does not hedge, while its follower lags and is removed | 8039860 | Probably the gap counts as a backlog, which suppresses hedges so that a catch-up is not sent twice |
| A transfer to a server that has just restarted takes three elections, at 217 ms between zones | 8048773 | Probably the distant voter's answers did not reach the new boot. Whether repeated vote requests help is not tested |
| A player gets answers without entries until about the next change of leader, with large frames and loss | 8023264, 8057183 | The second is fixed: [the leader advertised a follower's address](../failover/leader-with-a-followers-address.md). The first passes at `c149609`, and was not traced |
| Creation is slow beside a sick server: just after all servers restarted, or in distant zones | 7066223, 8034851, 8051646, 8061447 | A node that has not caught up is a second missing answer: it may have lost a key whose other copy is on the sick server |
| A player does not catch up in 10 s, in a room with eight inputs of 128 bytes at 120 Hz | 8055124 | Probably the backfilled one, who needs about 3 MB over a lossy link |
| A drain waits over 30 s for a client of an ended room | 5949748, 8043432 | Probably the wait that each new acknowledgement extends. In the second, one player finished 19 s into the drain, and another was still within its reconnect window |
| Two attempts at a recovery, at 250 ms between zones, take over 5 s to the first frame | 6047232 | Each step is within its timeout |

## A suspended player got an end that a recovery then lacked

A test on real processes began to fail in every run. **My first two guesses were wrong:** the new rules for epochs, and the leader's stream after a follower's death,
which was real but not the whole cause. The same steps on virtual time showed one datagram from the follower. Its unsolicited stream had kept the 1.5 s for which a silent player stays subscribed, and an ended room
serves all subscribers. The recovery then rightly refused a log without that end. Such a stream now ends on time.
