# What admission charges

**Problem.** A room cost `seat_count × tick_hz`, so three servers of capacity 340 admitted 74,000 unjoined two-seat rooms at 1 Hz,
and one death then caused minutes of elections. A follower cost a tenth of that, and a node of unknown load counted as free, so the
first server of a returning zone took replicas of 5,347 of 6,000 simulated rooms. That server also made two zones three, which
cut the admission share from 90% to 50%.

## The cost of a room

| Option | Result |
|---|---|
| A sum of a fixed part, datagrams and bytes, scaled so that the customer's room keeps its cost | A 16-seat 120 Hz room would cost 6.6 rooms instead of 8, with no measurement to justify that. Not built. |
| **The largest of the three** | A limit on the sum bounds each resource, and no room becomes cheaper. |

The minimum is a quarter of the customer's room. The three servers now admit 2,717 of the idle rooms. After a kill, every room had
a leader again within 0.53 s in three of three runs (real processes, three cores in all, on a busy machine). That is an upper
bound: the test first waits for 30 frames of a live match.

The other weights are estimates, not measurements: 32 input bytes equal a datagram, a spectator is half a seat, and an ended
replica is a sixtieth of a room, which by calculation takes 1.7% from a cluster of three-minute matches. Disk space is reserved for
five minutes of growth. Reserving up to the default frame limit of four hours would need 28 GB for a full thread.

## A returning zone

All replicas of a node may cost three times its capacity. Load reports cannot keep that limit: 200 leaders with 16 moves each can
act on one report. A quota in each report would leave a part of the capacity unused, since each recipient's share must hold whole
rooms. So the target grants each move, which costs two round trips and also proves its link to the other follower.

A zone is lost at 85% of the admission limit, and its servers return one at a time from 25 s later on. Each may lead 100 rooms of
the minimum cost and hold 300 replicas (simulated, `check_returning_zone`):

| Servers | Live rooms | Most replicas on a server | Highest utilization | Admitted | Peers at the end, mean and most |
|---|---|---|---|---|---|
| 12 | 670 | 271 | 85% | 763 of 763 | |
| 60 | 3,400 | 285 | 89% | 3,982 of 3,982 | 42, 55 |
| 300 | 16,900 | 288 | **108%** | 21,560 of 21,560 | 109, 182 |
| 300, with the change below | 16,900 | 286 | 88% | 21,560 of 21,560 | 109, 179 |

The 108% looked like an uneven failover, but was far more than chance explains. Each leader balanced up to 50 rooms a second, and over
a hundred of them shared one empty follower, so they could overfill it before its next heartbeat. Balancing now considers each room
once a second, which bounds a node's inflow by its own replica count.

The peers are a cost that remains: each server that returns gets replicas from all leaders at once, and each pair then exchanges
heartbeats until those matches end. With 300 servers that is 18,000 peer datagrams a second for each, on average.

With a capacity of only 20 rooms, one of 15 servers reached 104%. Successors are random, so a failover is uneven, the more so the
fewer rooms there are. A failover is never refused for capacity.

## The admission share

"No added server lowers admission" and "the largest zone is always reserved" contradict each other: ten servers in one zone admit
nine servers' load, and adding one server in each of two more zones would have to cut that. The first rule won, because a
refused creation is certain and a zone loss is not. The reserve is complete once the third zone has 80% of the others' size.
