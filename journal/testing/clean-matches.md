# Measuring what players feel

**Problem.** The report compared shares of frozen ticks. Weak phone links own most of those, so a server pause that froze every wired player once hardly moved them. Nothing said how many
matches were spoiled, or by what. And faults opened windows that excused what happened in them, so a scenario could not have a machine that is always a little noisy.

**Choice.** A freeze is *excess* if it lies over four ticks from every freeze of the reference on the same link, and a match without one is clean. [records.md](../../docs/internals/records.md#clean-matches) has the rules.

| Question | Option | Verdict |
|---|---|---|
| When did the reference have this freeze? | It froze anywhere in the match | On paper: one bad link would excuse everything |
| | The two overlap | On paper: a frozen tick of the reference would excuse a pause of 2 s |
| | **Subtract its freezes, with a tolerance** | Chosen |
| What is a clean-link match? | All four links are clean | Only probe rooms qualify, and a roommate's effect is invisible |
| | **Judge a match by its clean players** | Chosen. The other is `probe.clean_match_share` |
| What caused it? | A fixed order of causes | On paper: one of three servers has a slow sync near a seventh of all moments, and would take the blame |
| | **The longest delay in the prediction window** | Chosen. A follower counts only together with a second server |

## The baseline

`scenarios/noisy-machines.toml`, seed 1, simulated with the servers of `96f8036`. Matches last two minutes.

| Rooms a server | Noise | `clean_link_match_share` | `clean_match_share` | `mix_freeze_vs_reference` | `mix_missed_vs_reference` |
|---|---|---|---|---|---|
| 100 | No | 100% | 10.7% | 1.12 | 0.28 |
| 100 | Yes | 55.8% | 10.3% | 1.21 | 0.30 |
| 500 | Yes | **15.9%** | **4.5%** | **1.39** | **0.31** |

The last row by cause, before `time_sync` was one. The 1,500 matches had 1,183,589 frozen ticks.

| Cause | Matches | Frozen ticks | Missed ticks | Clean links: matches | Frozen ticks |
|---|---|---|---|---|---|
| `reference` | 1,339 | 792,625 | | 0 | 0 |
| `own_link` | 1,346 | 231,080 | 424,547 | 0 | 0 |
| `other_player` | 1,283 | 65,028 | | 177 | 620 |
| `server_pause` | 1,387 | 63,336 | 9,566 | 529 | 2,164 |
| `leader_change` | 1,228 | 28,575 | 1,184 | 411 | 1,502 |
| `slow_sync` | 699 | 2,608 | 2,179 | 4 | 8 |
| `unknown` | 168 | 337 | 556 | 10 | 86 |

A majority hides one slow disk, so pauses are what matters. The run took 16 minutes of one core.

**The share over all links says little.** Without noise only the probe rooms and a few others are clean. Wi-Fi players froze for 0.10% of their ticks and the reference for 0.16%, yet 84% of their matches
had an excess freeze: the two draw different losses and sample in different phases. How low one reference would score against another was not measured.

**A wrong attribution.** With frequent failovers, 962 frozen ticks on clean links went to `other_player` and 483 to `unknown`. The window had not been full in them: the games' clocks were following a later schedule.
A slowed clock loses its tick long after the cause, so the nearest delay is innocent. Those freezes now have their own cause, which led to [a bug](../failover/hiding-pauses.md).

**A plant that was too weak.** A crash between zones 1 ms apart stalls a room for 36 ms, which froze no game for a whole tick, even at a window of 2.
