# Two pauses at once on noisy machines

**Problem.** On `scenarios/noisy-machines.toml`, [52% and 66%](hiding-pauses.md#at-full-size-a-miss) of the matches had no freeze on a clean link. The aim is 99%.

All figures are simulated. *One thread* means three servers with one thread each and 500 rooms, which load a thread as the scenario's three threads and 1,500 rooms do. It takes 12 minutes of one core, and reproduces the fault: 55% on seed 9402.

## The limit

No design that commits on two of three disks confirms a frame while two of them are paused or in a slow sync. These are 20,000 matches of two minutes under the scenario's noise, by a Monte Carlo calculation without a simulator.

| Longest time without a majority exceeds, ms | 40 | 60 | 80 | 90 | 100 | 110 | 120 |
|---|---|---|---|---|---|---|---|
| Matches | 90% | 54% | 15% | 5.5% | 2.7% | 0.9% | 0.2% |

By calculation a clean link has 115 to 150 ms of slack at a window of 10. So an ideal design keeps over 99.5% of the matches clean, and **99% needs the next frame within about 5 to 20 ms of the majority's return.**
The limit is the same on 12 servers, because each room still has three. Only the spread differs: on three servers one coincidence reaches every room, so most runs are near 100% and a few are far below.

## Where the freezes came from

A run has few coincidences, so I planted them: a pause, and a pause or a slow sync of another server within 150 ms, every 1.4 s. A match meets 2.2 and 7.7 such pairs. Cells are the matches that they spoil, scaled to those rates.

| Before any change | Two pauses | A pause and a slow sync | Single faults |
|---|---|---|---|
| 60 rooms, 18% busy; 36 pairs of each kind | 1.0% | 0 | |
| 500 rooms, 48% busy; 24 pairs of each kind | 37% | 8% | No freeze in the run of seed 9402 |

**Wrong guess: that the protocol was too slow.** At a light load it is near the limit already. Striped frames, a faster election and more copies all address one slow server, which froze no game. They were not built.
The cause is CPU time. Two pauses in a row leave one thread with all rooms, which is about all that it carries, and three reactions then tripled its work. In 20 ms, 150 ms after the second pause:

| Thread | Busy | Read from players | Sent to players | Relayed |
|---|---|---|---|---|
| The leader of all 500 rooms | 100% | About 1,700 | **About 140**, of 2,400 that were due | |
| Each former leader | 55 to 75% | 1,500 | 1,400 | **1,300** |

Each former leader relayed its whole backlog of 10,000 datagrams, and then every hedge. The leader read all that, and sent 85 datagrams in a turn of about 20 ms. Its players heard nothing, so they kept hedging. After 300 ms it began to group frames, which freezes a window of 10 by itself.

## What each change gains

Clean-link matches that one planted pair froze, of about 240. These pairs were used for tuning, and each cell is one run.

| Variant | Pauses of 115 and 67 ms that overlap for 35 | Pauses of 109 and 115 ms at once |
|---|---|---|
| Before | 216, and 37 more 1.4 s later | |
| A turn with a backlog sends half of what it has read, alone | 178, and 96 more later | |
| No relays from a backlog, alone | 26 | |
| No relays after a failover, alone | 23 | |
| That, and every turn sends half of what it has read | 14 | 105 |
| The same, sending as much as it has read | 48 | |
| With half, and rooms rebalanced after 0.1 s and five times as fast | 16 | |
| With half, and a leader outlasts 150 ms without a majority, not 50 | | 63 |
| The same, and followers do not answer hedges from a backlog | | 56, against 61 in that series |

**What ships.** A leader that is deposed while it has a backlog starts no handover, which is narrower than the fourth row: a handover for any other reason still relays. A turn sends half of what it has read, except on a node that groups frames.
There, at four times the load that the CPU carries, the quota raised the frozen ticks from 69,000 to 99,000. The longer time without a majority needs suspicion to be mutual, which the heartbeats' echoes make it. The replication tests' hosts suspect one way, and keep 50 ms.

**Wrong guess, for the second time: that faster rebalancing would help.** Leadership was as uneven as 352, 149 and 0 rooms. But on two other seeds it raised the spoiled matches from 51 to 60%, and I left it out.

## Whole matches

One thread, one run each. The last two seeds were not used before, and their build also has the next section's change.

| Seed | Clean before | Clean now | Freeze ratio | Missed ratio | Longest stall, ms | What froze |
|---|---|---|---|---|---|---|
| 9402 | 55% | **98.9%** | 1.10 | 0.43 | 168 | 3 matches, in two overlapping pauses |
| 9401 | 52% at full size | **69.5%** | 1.11 | 0.44 | 220 | 60 in two pauses of 80 and 102 ms beside a slow sync of the third server; 28 in two pauses and then two slow syncs |
| 9411 | | **98.0%** | 1.13 | 0.41 | 247 | 5 matches |
| 9412 | | **100%** | 1.15 | 0.44 | 131 | |

Four runs say little about a mean that rare coincidences decide. These are planted pairs on seeds that no tuning used, the same for both builds, scaled to a match as above. The later build also has unrelated changes of the frame path.

| | Before | Now |
|---|---|---|
| 72 pairs of pauses | 14.3% | **3.4%** |
| 24 pairs of a pause and a slow sync | 0 | 0 |
| Grouped frames in the first row's runs | 164,580 | 9,922 |

So about 96.5% of the matches are clean on average, by extrapolation and without triple faults. **The aim is missed.** The sample of 37% above had two of the rare long overlaps among its 24 pairs.

The full size and 12 servers were not run.

## What stands in the way

A thread that wakes from 110 ms has about 10,000 datagrams queued, two thirds of them copies and hedges for rooms that it does not lead. It reads them in order, in turns of 5 to 8 ms, and needs 55 to 70 ms to empty the socket.
Its first frames leave 20 to 30 ms after it wakes, and the next ones barely faster than the tick. So games freeze from about 80 ms without a majority, and not from 115. A room in which one input is missing waits for more of the backlog.

The next step is to read a led room's datagrams first, which needs a second socket or a sort by connection id before decryption, and shorter turns until the first commit.

## A saturated leader waited for absent players

A leader with a backlog gives a late input 75 ms of grace, because it may be in the socket. A saturated one renewed that in every turn, so a player who had gone held a frame for the presence timeout of 400 ms. Real machines with stolen CPU time showed gaps of 370 to 540 ms on leaders that grouped frames.
The socket is read in order, so the grace now ends 75 ms after a roommate's later input has been read. With a third of the CPU time that 240 rooms need and two outages of players, the longest stall fell from 526 to 426 ms, with 985 missed inputs against 978.

A group of 8 frames and its wait for a lost datagram take 300 ms by themselves, so a thread at that level cannot meet the stall limit.

## Why one seed is bad, and what shorter turns gain

**The time without a majority is not the whole wait.** The noise of seed 9401 stops one server for 102 ms. A second one pauses 12 ms later for 81 ms, and the third is in a slow sync for 71 ms of that. A failover needs 30 ms of suspicion and then a majority, so the first server's rooms
wait for nearly its whole pause, although a majority is missing for only 81 ms. The other three seeds lack a majority for at most 37, 51 and 27 ms. Of 2,000 seeds, 15% have over 80 ms, 3.2% over 100 ms and 1% over 110 ms.
On three servers one such event reaches every room, so a few seeds cannot measure the mean.

Simulated: 500 rooms, and three planted pairs of pauses that overlap for 75 to 100 ms. One run each, on one seed. None of these shipped.

| Variant | Freezes on clean links | Clean matches |
|---|---|---|
| As shipped: a turn reads 16 batches of clients, and peers for 3 ms | 150 | 57.6% |
| 6 batches and 1 ms | 142 | 58.0% |
| Followers with a backlog of 20 ms do not answer hedges | 157 | 56.0% |
| Both | 133 | 60.8% |
| Both, with 3 batches and 0.5 ms | 130 | 61.2% |
| Both, and a turn sends as much as it has read | 221 | 47.6% |
| No answers to hedges, and 64 batches | 318 | 30.4% |

**Wrong guess: that the order of reading is the lever.** Turns a fifth as long save an eighth of the freezes. With a majority missing for 100 ms, the probes at 20 ms of round trip did not freeze at all, and their latency's p99 was 132 ms.
The clean links that freeze are the wired ones, with round trips of up to 40 ms, which leave about 15 ms for the servers. Sorting datagrams before decryption would still pay the kernel for each, so it was not built.

Whole matches on new seeds, simulated at `05315920` with one thread a server. That build also sends players fewer answers and repeats.

| Seed | Longest time without a majority, ms | Clean | Freeze ratio | Missed ratio | Longest stall, ms |
|---|---|---|---|---|---|
| 9501 | 87 | **94.5%** | 1.04 | 0.42 | 185 |
| 9502 | 56 | **98.9%** | 1.07 | 0.45 | 148 |
| 9503 | 69 | 99.3% | 1.07 | 0.40 | 174 |
| 9504 | 47 | 99.6% | 1.05 | 0.44 | 167 |

The mean is 98.1%, so **the aim is still missed.** The longest freeze on a clean link of the first seed was two ticks, at its 87 ms.
