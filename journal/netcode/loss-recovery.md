# Loss recovery: selective repair, and repeats by measured loss

**Problem.** A live datagram repeated all unacknowledged entries if they fit a fixed budget, and otherwise one. An analog
stick exceeds that budget at 120 ms RTT. Two lost datagrams then left a gap that waited for a timeout, and the timeout shrank
the window and doubled itself. `analog-inputs` froze 1.2% of frames with stalls of 366 ms, and `lossy-catch-up` took 7.3 s.
The client made it worse: any missing entry counted as a backlog, which stopped prediction at once, whatever the window.

Figures are simulated unless marked, one run each. A *cell* is `analog-inputs` with another frame size, independent loss, round
trip and window: about 32,000 ticks, so two gaps can decide its gate. Other changes landed between these runs. The longer
deadline lowers misses, and the copies for the successor add upstream bytes.

## Design

The client reports its gaps and the newest downstream sequence. That shows exactly whether a repair is lost or in flight. A
message without entries states how far the stream was sent, so a lost tail is a gap too, and there is no retransmission timer.
The round trip is timed to the furthest entry received, not to the acknowledged length, so a gap does not look like a queue.

Upstream, a repair arrives after its frame has usually closed, so repeats matter more than precision. The server reports lost
datagrams, and a run beyond the repeats makes the client send all unconfirmed inputs: by then the lost one is about the oldest.

| Frame bytes, loss, RTT, window | Frozen % before | After | Longest stall, ms, before | After | KB/s down before | After |
|---|---|---|---|---|---|---|
| 32, 2%, 150, 30 | 1.9 | 0 | 499 | 50 | 7.9 | 11.9 |
| 32, 10%, 150, 30 | 38 | 0 | 2,228 | 133 | 8.5 | 13.8 |
| 256, 2%, 150, 30 | 2.9 | 0 | 583 | 67 | 35 | 67 |
| 256, 10%, 150, 30 | 43 | 0 | 2,129 | 199 | 41 | 78 |
| 1,024, 10%, 150, 30 | 86 | 0 | 2,285 | 213 | 141 | 186 |
| 1,024, 10%, 150, 16 | 86 | 0.29 | 2,285 | 200 | 141 | 215 |

`lossy-catch-up` takes 0.93 s. Lossy links pay in bytes and clean ones save: on `mixed-networks` with 100 rooms a player's
downlink fell from 5,439 to 4,724 B/s. Its uplink went from 4,889 to 4,833 B/s, and to 4,886 with the successor's copies.

## Forward error correction lost

Commit `fd48e13` sends one XOR parity of the entries that would be repeated, and the client solves for one unknown at a time.
Neither side had duplicates yet. The parity's build also had the successor's copies, which use the uplink.

| 256-byte frames: loss, RTT, window | Repetition: frozen %, latency p99, KB/s | Parity |
|---|---|---|
| 2%, 100, 30 | 0, 119, 37 | 0, 134, 34 |
| 10%, 100, 30 | 0, 153, 52 | 0, 268, 32 |
| 2%, 100, 12 | 0, 119, 51 | 0.11, 119, 34 |
| 10%, 100, 12 | 0.03, 153, 63 | 5.4, 268, 32 |
| 10%, 60, 12, at 300 kbit/s | 4.2, 268, 29 | 1.9, 233, 31 |

After two losses in a row, a parity helps only once the first has left its window, while a repeat recovers both on the next
tick. The parity wins where repeats do not fit the link. That did not justify a second mechanism. A code over a larger field
would recover a run sooner, and was not tried.

## Duplicates

With repeats alone, 256-byte frames at 10% loss froze 3.6% at 100 ms and window 8 (reference 1.1%), and 0.97% at 150 ms and
window 12 (0.009%). A lost input makes the room wait a tick, a lost frame adds another, and the slack is used up. Sending each
datagram twice gave 0.13% and 0.003%, for 40% more bytes down and twice the datagrams. Only players with frequent loss and
little slack do it. The emulator loses neighbouring datagrams independently, so a real link gains less.

## Byte differences

A frame holds differences only when they are shorter than the whole inputs, so no header changed and stored frames decode as
before. On `analog-sticks` the downlink fell from 12.1 to 6.8 KB/s, in a commit that also added duplicates. Random inputs gain nothing.

## Wrong guesses

- **A queue shows at 100 ms, and repeats may regrow by a sixteenth a round trip.** At 300 kbit/s, 2% loss and window 12 that
  froze 4.2%. Three round trips of 40 ms, and growth by 1/128, gave 0.44%; the final build has 0.94%.
- **Every round trip is a valid sample.** After a restart of the window an acknowledgement may answer an earlier copy. One such
  sample made all later ones look like a queue, and that player lost its repeats. The first suspect, a cut of the allowance
  before the match, changed no figure. Ignoring ambiguous samples took a cell from 0.149% to 0.011%.
- **A repair may take 200 ms.** A player at 150 ms RTT had seen no loss and got no repeats. Its first gap lost both repairs, and
  it stalled for 349 ms. The limit is 150 ms.
- **The gap to load from the history file is the gap to send.** Two rules chose them, and a catch-up could wait for good on
  entries that were never requested. One function now serves both.

## A downlink that is too slow

The client decides, since a refusal could not get through: its backlog has grown in three periods of 4 s while entries arrived.
The server marks its messages when its own budget or disk holds entries back, and those restart the count.
A period counts only if the log grew in it. One entry in all 12 s used to suffice, which blamed the link for a stalled sender.

Seed 4026981 still failed a player on a link without a bandwidth limit. Another replica's answer to a hedge had been acknowledged
after 40 ms on a 220 ms route. Every later round trip then looked like a queue, and the minimum rises by only 1/256 a sample. The window
stayed at its floor of 32 entries, which is 133 a second in a 120 Hz room, and the game's hitches added the growth. A longer route does the same.

| Rule | Fault without it |
|---|---|
| The window admits 1.5 round trips of frames, whatever the queue estimate says | The server itself holds a 120 Hz stream below its rate from 267 ms on |
| After eight delayed round trips a backlog waits for an empty link, and that sample becomes the minimum | The catch-up crawls for minutes |
| The client excludes the frames of its game's own stalls | A game that runs for 0.5 s in every 2 fails on a sufficient link |
| A period also counts if over a third of its datagrams were lost | With the larger floor, 16 kbit/s delivered no usable entry in two of four periods, and the error came too late |

Adopting the minimum of the last few samples was rejected without a trial: a catch-up on a narrow link would adopt its own queue.
Seed 4101703 had the same failure text and another cause: 60 s without a frame, from a pause followed by a 34 s downlink outage.

## Duplicates that switched off

One cell failed: 32 bytes, 2% loss, 100 ms, window 8. The reference survives two lost ticks there and we, 2 ms slower, one. Duplicates
start at 1.5% loss for that slack, and an average over 256 datagrams of 2% loss takes 6 s to get there and often falls below it again.

| Estimate of the loss | Frozen % on eight seeds | Failed |
|---|---|---|
| The average | 0.043 to 0.093 | 2 |
| Its peak, which decays over 2,048 datagrams | 0.015 to 0.047 | 0, but bursts on ordinary links cost 4% more uplink at window 8 |
| Only isolated losses raise the peak | 0.016 to 0.056 | 0, at 2% more uplink, and one on a later build |
| A new link also averages over its datagrams so far | 0 to 0.024 | 0 |

The whole grid then passed on two fresh seeds, 192 of 192 cells.

## Narrow links

The redundancy built the queue. Counting one player's datagrams by kind and sender, every 0.4 s, showed four causes.

- **Copies for the successor were free, and the allowance started at its maximum and halved once.** All now share an allowance that
  starts low. Consecutive round trips on a busy link give its capacity: what was sent in the first took the second to arrive.
- **A downlink's queue stopped the uplink's repeats.** The client now subtracts the downlink's one-way delay. By itself that took
  the missed inputs at 200 kbit/s down and 10% loss from 9.8% to 0.0%.
- **Followers answered each hedge with all entries in flight.** A queue caused hedges, whose answers kept it full. A client whose
  downlink has had a standing queue now declines them. By itself: 15% frozen to 1.6%, in the first row.
- **A deep repeat spent the credit of several first repeats.** A reserve keeps it. Not measured by itself.

At 60 ms and window 12. A 256-byte frame takes 156 kbit/s down and 63 up. The middle column has only the first and last change.

| Link, loss | Frozen, missed % before | With the allowance | At `802f019` |
|---|---|---|---|
| 200 down, 2% | 54, 1.8 | 18, 1.4 | 1.9, 0 |
| 200 down, 10% | 60, 8.9 | 28, 9.8 | 6.5, 0 |
| 300 down, 10% | 8.6, 4.5 | 2.5, 0.9 | 1.4, 0 |
| 450 down, 10% | 1.1, 1.1 | 0.47, 0.5 | 0.26, 0 |
| 150 up, 2% | 15, 14 | 3.0, 1.8 | 2.0, 1.8 |
| 100 up, 10% | 69, 36 | 20, 5.8 | 23, 7.4 |
| 300 down, 2%, window 30 | 0, 0.07 | 0.8, 0.6 | 1.0, 0 |
| 32 bytes, 80 each way, 2%, window 30 | 12, 16 | 14, 2.2 | 0, 0 |
| The same at window 8 | 27, 26 | 17, 1.7 | 9.2, 26 |

On real processes on a busy machine, the first row froze 58% before and 7.5% after; both runs were void as speed measurements.

| Tried | Result |
|---|---|
| Cut the allowance at any rate | A radio's delays cut small rooms' repeats, and `mixed-networks` froze 0.027% against 0.017%. |
| Cut it from 200 bytes a round (`802f019`) | `analog-sticks` froze 0.054% and 0.077% on two seeds, against 0.033% and 0.058% before |
| Cut it from 128 *repeated* bytes a round | Chosen, as cellular players are the more common: 0.050% and 0.060%. The rows above become 3.5, 7.0, 1.4, 0.26, 3.1, 30, 1.2, 0.66 and 8.9% frozen, and 150 up misses 7.1%. |
| Grow by a quarter each round trip (`802f019`) | Too slow on wide links: 256 bytes, 10%, 150 ms, window 12 froze 0.035 to 0.085% and failed two of four seeds |
| Grow by half | Chosen: 0.007 to 0.032%, against 0.007 to 0.028% without a slow start. With both choices the rows above are 7.3, 0.01; 10, 0.06; 1.6, 0.01; 0.25, 0; 2.3, 3.1; 30, 8; 0.13, 0; 0.94, 2.2; 9.2, 22. |
| Repair upstream whenever a run exceeds the affordable repeats | Worse: 22% frozen against 17%, at 100 up |
| Charge hedges and padding too | They starved the repairs after a pause, which missed five inputs. They only count toward the capacity. |
| Slow start for first repeats and repairs too | The largest frames stalled for 331 ms in a match's first second |
| A threshold of 25 ms, half the growth, or four times the recovery | At most a quarter fewer freezes each, as the geometric mean of 18 cells |

**Ordinary links,** `d46103d` against `802f019`, which differ by other changes too; 80 rooms of `mixed-networks` on two fresh seeds. At window 30
bytes, freezes and misses are unchanged. At window 8 the uplink fell by 6% and the downlink rose by 2%; freezes fell by 0.16 points, and
misses rose by 0.10 to 0.15. A player with a narrow downlink now sends up to five times the bytes on its wide uplink.

**What stops it now.** A sender finds the capacity only by exceeding it. In the uplink trace the first excess queued 200 ms, and a later probe,
12 s on, 70 ms; a room waits for each of its four players. The reference sends 32-byte packets and never queues. Measuring the
capacity before the match, from the spacing of a pair of datagrams, would avoid both, and was not tried.

## Still outside 1.25 times the reference

- The largest frames at 10% loss and window 16, in the first table.
- 16 of those 18 narrow cells, which have up to three times the stream's bandwidth.
- The worst profile of `analog-sticks`: 1.8 and 7.8 times the reference on two fresh seeds (1.8 and 5.1 before the shared allowance).
