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

## Still outside 1.25 times the reference

- A grid of 96 cells on a fresh seed: frames of 32 and 256 bytes, 2, 5 and 10% loss, 20, 60, 100 and 150 ms, windows 8, 12, 16
  and 30. One fails: 32 bytes, 2%, 100 ms, window 8, with 0.061% against 0.005%. It also failed on two of three other seeds.
- The largest frames at 10% loss and window 16, in the first table.
- Links with about twice the stream's bandwidth or less. With 256-byte frames, 10% loss and 300 kbit/s down, 0.6% freeze at window
  30 and 7% at window 12 (81% and 85% before), and stalls exceed 300 ms. With 150 kbit/s up, 12% of inputs are missed (99% before).
  Hedges and copies for the successor are not charged to the repeat credit, which may be the cause.
- `weak_cellular` in `analog-sticks`: 2.4 times the reference.
