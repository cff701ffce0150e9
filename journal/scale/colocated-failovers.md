# Failovers of rooms with colocated players

**Problem.** On [twelve real machines](bounded-reactions.md#on-twelve-real-machines), one failover filled a machine's link, and its rooms never came back through it: stalls of 15 s, and two returning players got no input in.

**Method.** Simulated: `scenarios/colocated-machines.toml` for 15 s. It now has a reconnect storm, in which one server's process stops for 250 ms. The seeds 1 to 4 were used for tuning. Packets were counted by kind and direction every 100 ms.

## What the count showed

The link carries 600 packets in 100 ms each way, of which the server's peers take 250.

| Time after the pause began | Players' packets out; in | Queue, ms | What happens |
|---|---|---|---|
| 0.2 s | 1,110; 412 | 126 | All players hedge to both followers |
| 0.8 s | 830; 815 | 500 | They play at their full rate with the successors, and the queue overflows |
| 2 s | 399; 402 | 480 | The loss has started [groups](frame-groups.md). They end the loss, and not the queue |
| 3.5 s | 741; 836 | 500 | Without loss the groups have ended, and the cycle repeats |

No room returns through a queue of over 60 ms, so the cycle had no end. The storm itself adds few packets. It only makes the pause likely.

## Options

| Variant | Longest stall, ms | Catch-up p99, s | Dropped packets a second |
|---|---|---|---|
| Before | 1,642; 1,215; 1,077; 1,265 | 11.1 on the first seed | 1,691; 585; 0; 609 |
| Groups of 4 from the takeover, alone | 653; 1,107; 613; 290 | 0.6 to 1.7 | 498; 97; 263; 0 |
| That, and returns into the queue | 1,064; 733; 428; 290 | 0.6 to 1.8 | 80; 0; 0; 0 |
| Groups of 8 from the takeover, alone | 320; 431; 491; 319 | 0.5 to 1.4 | 0 |
| **Groups of 4 that grow until the queue is gone, and no failover without hedges** | 320; 363; 651; 557 | 1.0 to 1.5 | 0 |
| The same, starting with 8 | 320; 353; 655; 566 | 0.9 to 1.4 | 0 |

**Groups start at 4.** A group of 8 and its wait take up to 300 ms by themselves, and a server that leads few rooms does not fill its link.

**Wrong guess: that returning sooner would help.** A handover into the queue times out and stalls its room, and the leader changes doubled. Returns still wait for the queue, but no longer for the 30 s that follow a lossy link.

**No failover without hedges.** Most silences of the real machines were pauses of their link or of the whole machine. The players are behind the same pause, so no successor can serve them. A follower now replaces such a leader only
when the room's players have hedged to it for 20 ms without a heartbeat in between, or after a second. The leader keeps its role for that second too, and goes on closing frames, so no input is missed. This took the second seed's leader changes from 87 to 60,
which are those of the scripted pause and of the return. It decides for each room, so a room with remote players still fails over.

**The queue counts without loss** for 10 s after groups. If the process never returns, that and the early groups cut the longest stall from 916 to 303 ms, and the dropped packets from 213 to 72 a second. Without the 10 s they were 425 ms and 370.
The groups still end and start again every 5 s, because only trying shows whether the link has the capacity.

## A second trap, which only real machines showed

A machine lost 50 to 70% of its CPU time to its host while rooms ramped up. Its threads counted as overloaded and refused their preferred rooms, which were created elsewhere. Its players' datagrams across the network rose from 25,000 to 105,000 a second,
**before any suspicion**. The network took more of its CPU than the rooms would have, so it stayed overloaded with no room at all, for 120 s and with stalls of 25 s. The model's link costs no CPU time, and its rooms all existed beforehand.

With colocated players, a measured CPU load now refuses nothing, and only the configured capacity does. The price is that such a server also takes other servers' replicas while it is overloaded.
Refusing only those was left out: in a healthy run the overload flag changed 236 times, and the detours doubled each server's peers.

With both fixes, three further runs on twelve real machines had no collapse and lost no match, although one machine lost 55% of its CPU time throughout. They missed the stall gate, with 558 ms, 540 ms and 1.4 s, on machines that stalled or grouped frames.

## What remains

A process that stops for over 120 ms, on a machine whose link is this narrow, still stalls its rooms for 0.3 to 0.7 s. The hedges of the first 300 ms build a queue of about 250 ms each way, before any leader can ask for groups.
Clients would have to know beforehand to hedge less.
