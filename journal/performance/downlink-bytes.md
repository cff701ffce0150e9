# Fewer bytes to players

**Problem.** Traffic to players is most of a region's bill. On `mixed-networks` a player gets 3.3 KB/s at a window of 30 and 5.3 at a window of 8. The aims are 2.7 and 4.0, with no more freezes, missed inputs or failover time.

**Result. The aims are not reached: a player gets 2.75 and 4.69 KB/s, 17% and 13% less, and weak cellular links freeze 12% more.** Each rule that saves more makes further links freeze more.
The first attempt, `1bb09f98`, gave 2.72 and 4.15 KB/s, froze more, failed six simulations, and was reverted. [The second](#second-attempt-each-step-alone) measures its parts alone, and keeps three in `c03717f3`.

**Method.** Simulated, 100 rooms for 30 s, on the code of `2b161c60`. Tuning used the seeds 71 to 74, or 71 and 72 where a table says so. Bytes include IP and UDP headers.
A temporary counter in `Connection::send` split each datagram, and its sums are scaled to the report's total.

## Where the bytes go

Seeds 71 and 72. The least is one datagram for each frame, or at window 30 for each frame that cannot be deferred, with its new entries, a receipt, a hash and an index.

| Bytes/s | Window 30 | Its least | Window 8 | Its least |
|---|---|---|---|---|
| The leader's live datagrams: IP and UDP | 972 | 972 | 1,422 | 1,422 |
| Their sequence and tag | 486 | 486 | 711 | 711 |
| Receipts | 138 | 138 | 204 | 204 |
| Chain hashes | 138 | 138 | 204 | 204 |
| Header, index, acknowledgements of checksums | 129 | 104 | 173 | 152 |
| Timing | 182 | 0 | 356 | 0 |
| New entries | 431 | 431 | 432 | 432 |
| Repeated entries | 414 | 0 | 1,028 | 0 |
| Duplicates and repairs, in datagrams of their own | 3 | 0 | 144 | 0 |
| The leader's answers without entries, mostly during a wait | 178 | 0 | 393 | 0 |
| Followers' answers to hedges and keepalives | 210 | 0 | 281 | 0 |
| **Total** | **3,284** | **2,269** | **5,347** | **3,125** |

So the aims leave 430 and 875 bytes/s for timing, repeats and answers, which take 1,015 and 2,222.

## What the first attempt does

Two new upstream flags carry it. A client of 96f8036 sets neither, and gets today's repeats and answers, with fewer timing reports.

| Change | Rule | Saves at window 30; 8 |
|---|---|---|
| A grace for silences | A client that has seen the leader's silences end sends unanswered standby copies for 33 ms before it hedges. The successor has the inputs as early as before, and the leader answers 33 ms later during a wait. | Answers: 388 to 221; 674 to 228 |
| Rare loss | Under 1 to 2% of loss, a player with slack gets no repeats, and one without gets one. A datagram that is only overtaken is not lost. A silent uplink still causes a full repeat. | Repeats, in the first version: 442 to 147; 1,099 to 361 |
| Timing by slack | A report every half of the slack, and at least every 40 ms. Four even delays show a route change, and undo what they added to the jitter estimates. | About 55; 150 |
| A deferred frame waits 20 ms for a late successor, not 4 | | About 60; 0 |

The grace delays the switch to a relay by up to 33 ms on links that have such silences. That was not measured.

| Before, after | Down | Up | Freeze % | Missed % |
|---|---|---|---|---|
| `mixed-networks`, seeds 71 to 74 | 3,284, 2,724 | 3,998, 3,975 | 0.019, 0.025 | 0.119, 0.116 |
| The same at window 8 | 5,335, 4,153 | 5,692, 5,410 | 3.48, 3.41 | 1.38, 1.40 |
| `mixed-networks`, seeds 901 and 902, which no tuning used | 3,333, 2,747 | 4,079, 4,040 | 0.016, 0.024 | 0.145, 0.134 |
| The same at window 8 | 5,405, 4,240 | 5,840, 5,533 | 4.07, 4.04 | 1.51, 1.53 |
| `other-networks`, seeds 901 and 902 | 3,134, 2,691 | 3,784, 3,797 | 0.064, 0.056 | 0.299, 0.286 |
| The same at window 8 | 5,096, 4,249 | 5,225, 4,990 | 1.41, 1.39 | 0.86, 0.87 |
| `weak_cellular` at window 30, as 30% of 80 rooms | 5,709, 4,329 | | 0.49, 0.57 | 2.02, 1.85 |
| `wifi` in the mix at window 8 | 4,876, 3,926 | | 0.25, 0.29 | 0.55, 0.56 |
| `mobile_5g` alone at window 8 | 5,527, 4,640 | | 0.115, 0.130 | 0.25, 0.25 |

These builds lack the commit's last two edits: the undoing of jitter, and the fix [below](#a-bug-that-it-uncovered).

## Wrong guesses

- **That the mix's freeze share judges a change.** At window 8 it is mostly weak cellular links, which freeze 38% whatever is repeated. A version with 2,685 and 4,021 bytes/s looked free, and doubled the freezes of `mobile_5g`, from 0.115 to 0.226%. Compare each profile.
- **That a late acknowledgement shows loss.** It mostly follows a wait of the room. A silent uplink shows an outage, and that trigger alone took `mobile_5g` back to 0.134% at 4,079 bytes/s. Full repeats in every second or third datagram gave 0.128% for 4,875 and 4,735, and a trigger on upstream gaps gave nothing.
- **That a link without a loss so far needs no repeat.** Without slack the first loss costs a round trip of freezes: `analog-inputs` at 2% loss and window 8 froze 0.13% instead of 0.017%. One repeat until 1,000 datagrams have arrived in a row gave 0.03%.
  That and full repeats after a burst are the step from 2,673 and 3,990 bytes/s, which met both aims, to 2,724 and 4,153.
- **That every player can do with fewer timing reports.** Every 25 ms for all players at window 8 froze 3.55%, against 3.42%.
- **That copies need no budget.** A leader that kept lagging drew 839 messages to the followers in 30 s, where a test allows 450.

| Not built; by calculation | Bytes/s | Why not |
|---|---|---|
| A compact form: timing in 5 bytes, and frames without length prefixes | 150; 200 | About 5%, for a negotiation, a third decoder and a transcoding in each datagram |
| Leaving out a player's own inputs | About 120 | Each player needs its own encoding, and a span after a gap cannot be decoded |
| Receipts on some spans only | Up to 138; 204 | The newest frames would have no proof, and a client of 96f8036 drops its receipt at a span without one |
| The chain hash folded into the tag | 138; 204 | A span after a gap would have only 64 bits of authentication |
| Deferring two frames, or one at window 8 | 18% or more | A tick more in each failover |

The uplink and the bytes between zones were not worked on.

## A bug that it uncovered

If both followers paused for 300 to 500 ms, the leader stepped down and led again. In between a client had no primary, used up its hedge budget, and sent only every 100 ms. A player at 120 ms RTT missed up to six inputs, and one at 200 ms seven.
A client now keeps sending every round to a former leader that still answers. Of 126 combinations of pause, RTT and window, 31 missed inputs without that rule, and none with it.

The test that `1bb09f98` had for this passes without the fix too. `leader_that_steps_down_and_leads_again_misses_no_input` has five of the 31.

## Second attempt: each step alone

**The compact form** changes no timing and no content, so it came first. One byte replaces the length prefix and header of a frame in which at most one seat changed, or a run of unchanged frames. A timing takes two bytes less, and a
checksum's acknowledgement no longer needs the full form. Its headers are those of the steady form in term 0, so decoding needs no state, and a client asks for it with one flag. Its CPU time was not measured alone.

Rejected on paper: a hash of 16 bits, because a client with a forked history would get up to 128 tries at it, and a relative index, because a delayed datagram would be taken for other entries.

**Steps.** Simulated, 100 rooms for 30 s, the tuning seeds 71 to 74, with a switch for each part. The first two rows differ by noise alone, which is up to a fifth for one profile at window 30.

| | Down at window 30 | Down at window 8 | `wifi` freezes at window 8, % |
|---|---|---|---|
| Before | 3,288 | 5,375 | 0.249 |
| The compact form | 3,156 | 5,161 | 0.242 |
| Also the grace, and overtaken datagrams are not lost | 2,851 | Not run | |
| Also rare loss | 2,709 | 4,183, with the changes to the clock and the uplink's estimate | 0.274 |
| Also timing by slack | 2,660 | 4,048 | 0.279 |
| All but rare loss | | 4,504 | 0.244 |
| All but the grace | | 4,519 | 0.283 |

**New seeds.** Simulated, the scenarios at their full size of 300 rooms for 60 s, seeds 2008 to 2015. In `539ece1c` loss is not rare after a burst, or without slack after any loss. `c03717f3` keeps rare loss only for players with slack, and today's timing.

| Down in bytes/s; freezes %; missed % | Before | `539ece1c` | `c03717f3` |
|---|---|---|---|
| `mixed-networks` | 3,308; 0.018; 0.125 | 2,693; 0.019; 0.119 | 2,749; 0.020; 0.121 |
| The same at window 8 | 5,389; 3.59; 1.38 | 4,195; 3.52; 1.38 | 4,689; 3.48; 1.39 |
| `other-networks` | 3,170; 0.078; 0.338 | 2,725; 0.076; 0.330 | 2,789; 0.076; 0.333 |
| The same at window 8 | 5,125; 2.07; 1.09 | 4,219; 2.02; 1.12 | 4,697; 2.03; 1.11 |
| Freezes of `weak_cellular` at window 30 | 0.410 | 0.425 | 0.444 |
| Freezes of `mobile_5g`, `mesh_wifi` and `wifi` at window 8 | 0.171, 0.082, 0.252 | 0.196, 0.093, 0.264 | 0.175, 0.085, 0.242 |
| Missed inputs of `train` at window 8 | 18.2 | 18.7 | 18.6 |

`539ece1c` had the same rises in two more sets of eight seeds, up to 2031. Its sparse timing also failed `matches_go_on_with_twice_the_packets_that_the_links_carry`, and took the precondition from the two tests of a deploy after a scale-in.
Its estimate of the uplink's loss failed `a_lossy_uplink_of_under_five_times_the_input_rate_freezes_few_frames`.

**A wrong guess: that the 8% on weak cellular links were noise.** With that profile as 30% of 80 rooms, and the seeds 1001 to 1016, `c03717f3` froze 0.513% against 0.460%, and more in each set of four seeds. Slack does not cover an outage and then a repair.

| `weak_cellular` at window 30, seeds 1001 to 1008 | Down | Freezes, % | Missed, % |
|---|---|---|---|
| Before | 5,665 | 0.439 | 1.76 |
| `c03717f3` | 4,125 | 0.507 | 1.63 |
| The same without the grace | 4,749 | 0.510 | 1.79 |
| The same, and a suspicion of loss lasts until an acknowledgement | 4,169 | 0.462 | 1.65 |
| Without the rule for rare loss | 4,610 | 0.434 | 1.63 |

The last three rows are from the build with switches.
The grace may cost the missed inputs on `train`, 2% more of them; that was not isolated.

## What remains

**The rule for rare loss buys about 140 bytes/s at window 30 with freezes, and should go.** It is `LossLevel::Rare` and its branches in `SendWindow`. It was found too late: with it removed,
`player_plays_on_if_the_paths_from_one_or_two_replicas_drop_large_datagrams` fails with 28 frozen frames. That test passed before either attempt, which had no such rule.
A trace showed that the client leaves the leader only once, about 8 s after the fault, with the known stall of 1.5 s; the test allows 8 s for that. I had guessed that it alternates between two
blocked replicas, and a rule against that changed nothing. Probably hedges repair each gap until their budget is empty, and the grace makes that budget last longer. The fix would be to leave
a primary whose gaps only other replicas repair. That changes the timing of every lossy link, so it needs the sweeps above again, and the rule stays until then.

The least is 2,269 and 3,125 bytes/s without the compact form, and over half of it is headers and tags. The rest is mostly repeats, which each attempt to thin out paid for with freezes.
A lasting suspicion might keep the bytes without the freezes, if more seeds show that its 5% are noise. Leaving out a player's own inputs would cost no freezes.
