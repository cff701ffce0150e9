# The 300 ms limit in the seeds

**Problem.** The scenarios met P9, but the seeds' longest stall outside permitted pauses had a p99 of 650 ms and maxima of
seconds. One maximum did not show why, so the summary now counts the seeds over the limit by phase, client and conditions.
Few of the causes were failovers of the leader.

## Causes in the product

The longest stall in ms of each cause's test in `lab/simulator/tests/simulation/stalls.rs`. The real figures are one run each
of a like scenario on a busy machine, from before the first of these changes and after the last.

| Cause | Change | Simulated | Real |
|---|---|---|---|
| With one follower left, at 10 Hz, three lost datagrams in a row met the exponential backoff of appends | A live peer gets three repetitions before the backoff starts | 399 → 271 | 417 → 234 |
| A spectator noticed its follower's death and asked the other: a timeout, a round and a round trip of 180 ms | A follower streams to idle spectators for 600 ms when it suspects a member or gains one | 355 → 212 | 361 → 205 |
| A player cut off from the leader got frames only after four reports of a follower and a second round trip | A follower's answers to hedges carry the newest entries | 498 → 298 | 546 → 293 |
| A follower with a hung disk answered its spectators, but had no new frames | A spectator hedges when a frame is overdue, and moves to a follower that sends entries | 1,453 → 141 | 901 → 176 |

Entries in the answers to hedges add 2.3% to the downlink bytes (simulated `mixed-networks.toml`: 4,648 → 4,756 a second and player).
Its freeze share fell from 0.0016% to 0.0005% on congested Wi-Fi, and rose from 0.42% to 0.44% on weak cellular links.

## Causes in the checker

- After a recovery the queued frames arrive first, and the leader then waits up to 450 ms for returning players. The checker
  took the queued frames for the resumption. A pause now lasts until a new input is confirmed, so that wait counts toward
  `resume_max_ms`. A shorter wait was not tried: the players need it for their handshakes.
- A pause under three ticks was overlooked, which at 1 Hz is 3 s. So was a pause before frame 0.
- A session that joined after a request to end the match was still owed frames.

## Gating all of P9

After those changes the seeds gated only players on clean links, in some episodes. At `f15d712`, 18 of 1,000 seeds still had a longer
stall. Most seeds have no episode and no spectator, so each of 600 seeds was given two episodes and two spectators: 31 then exceeded the
limit, by up to 17 s. A trace of every datagram of the stalled client gave the cause. Three more rounds of such seeds followed the fixes.

The longest stall in ms of a scenario for each cause, mostly at 10 Hz and 200 ms RTT; `stalls.rs` has like ones. Each pair is
from before the first change and after most, so a change's own gain was not separated. The real figures are one noisy run each.

| Cause | Change | Simulated | Real |
|---|---|---|---|
| A frame of 1,024 bytes did not fit beside the replica list, which is repeated until it is acknowledged | The list follows in its own datagram | 549 → 136 | 687 → 173 |
| After a rebind an address gets no more bytes than it sent, and 100 bytes of padding paid for no large frame | Padding covers one frame, at most every 75 ms. A spectator's answer does not wait for its batch | 475 → 210 | 469 → 216 |
| A new member became leader, and its handshakes took two round trips | While handshakes may be pending, every replica streams unasked | 560 → 295 | 436 → 315 |
| A replica was cut off from its clients, who needed a timeout and a round trip to tell another | A replica that hears none of its clients asks the others to stream | 430 → 280 | 397 → 254 |
| A follower's disk hung until the leader's window was full | It asks likewise at half of the window, and only its own frames keep a spectator with it | 345 → 181 | 372 → 300 |
| A spectator reached no follower | The leader answers its hedges with entries, and streams once it is interrupted | 2,154 → 250 | 2,133 → 226 |

Smaller causes, each seen in one or two seeds:

- A rebase rounded up to the next tick and then added the phase: up to two ticks. It now takes at most one.
- A successor that had missed the schedule report took the room for paused, and waited 450 ms. It now assumes that the next frame is due.
- A lone player's new session waited 400 ms for the session that it had superseded, which is refused and acknowledges nothing.
- A new leader's grace for resends left 30 ms for the commit, and a follower learned of that 40 ms later. The grace and the wait
  now leave three mean syncs more, and the first frame's commit is announced at once.
- Below 18 Hz a player hedged only after two ticks, although the leader answers every 50 ms. It now waits at most 110 ms.
- A leader whose clock had jumped did not report its new schedule for up to a second.

**Wrong guesses.** The stalls of players on lossy links looked like failovers beside a slow repair. In most the server had sent a frame every tick, and
the checker timed their in-order receipt. P9 measures before the downlink, so new entries behind a lost one now end a stall; without
a loss on the link they do not. A wait of 200 ms for players after a pause, in place of 450 ms, cost a player 47 inputs
in an existing test, and was dropped: the stalls that suggested it were permitted pauses whose end the checker had placed too early.

## What physics forbids

**Slow ticks and distant zones.** A gap is at least a tick, and a crash just before a frame adds its detection and up to four round trips between
servers. The limit is one formula, 160 ms + max(tick, 100 ms) + 4 × max(round trip, 10 ms). The 160 ms are for the detection, a wait and the syncs.

**A spectator without a witness.** Let B be down, no player acknowledge, and A and C commit from *n* to *m*. Then A restarts with its disk of *n*, C dies, B
returns, and the players report *n*. A and B see the same as if all had stopped at *n*, where P23 requires them to go on. So a spectator
that was shown *m* would see a fork, and P1, P9 and P23 cannot all hold. Safety wins: it waits, for [at most 20 s](../recovery/stable-prefix.md). Rejected without a trial:

| Option | Why not |
|---|---|
| Spectators testify too | One that has left blocks a recovery that P23 requires |
| Count a replacement's copy | A and B recover in the old configuration without asking it |
| Hold frames in reserve, and release one every 250 ms | It meets the number, and the spectator still sees no match |

So while a server is faulty, the players' links are part of the spectator's. The checker counts a gap over the limit from the first
acknowledgement of the awaited frame, but only if the frame followed within half of the limit. Otherwise something else held it too, and the
whole gap counts. This was the most frequent kind, and **the product is unchanged for it**. It includes one player's round trip at the
start of a fault: the hung disk's 181 ms above leave out such gaps of 345 ms.

## What remained

At `802f019`, 17 of 21,000 untried seeds failed the gate. Six were a client's gap across a heal, which now
counts as its pause; in the one such seed traced, earlier, a recovery took one more epoch for each witness.
Three were rebinds at a slow tick, which the earlier hedge should shorten. [Rare failures](../testing/rare-failures.md) has the others.
