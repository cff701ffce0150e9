# 400 servers on four CPUs

**Problem.** With the registry, `fleet-known-1-cold-start` made no room in 60 s; 96f8036 had taken 11 s. [Two guesses](../registry/readiness-by-survey.md#the-cold-start-a-miss) were untested.

## Where the time went

Real processes with one node thread, on four reserved CPUs of a busy Intel machine, one run each. The profile was flat: no function had 6%. The errors were "the registry has no leader",
and the first leader, after 22 s, was replaced within 6 s. So I counted wake-ups, among 100 servers that had a few ended rooms:

| Thread | Wake-ups a second | CPU, ms a second | 96f8036 |
|---|---|---|---|
| Node | 265 | 12.0 | 285; 13.2 |
| Registry | 49 | 1.7 | None |
| Main | 23 | 0.7 | 4; 0.1 |

400 servers have 10 ms a second each. A wake-up with cold caches costs about 45 µs, so both builds saturate the machine while they do nothing. The kernel then gives every thread the same share:
the busiest had 0.30% of the samples, and the hundredth 0.23%. 96f8036 needed no particular server for a key. The registry needs a leader that handles 400 reports and their replies a second, which is more than its share.

Fixed retry rates made that permanent. By the constants, each waiting server greeted each seed up to ten times a second, reported up to ten times while the member table changed, and asked for the table after every hint.
Each new leader made all of them start again.

## Changes

| Step | 10 of 10 keys after |
|---|---|
| Before, release build | Not in 33 s |
| Retries are 2.5 ms apart for each server of the cluster, whose size the greetings carry. A server without a vote skips empty ticks (49 to 11 wake-ups). A node without rooms runs its maintenance in other turns | Not in 36 s: still saturated, and the seeds did not even answer `/metrics` |
| A node without rooms that is 5 ms late, in a cluster of over 100, reports its load once a second and not four times, and runs its timers every 200 ms. A voter that is not ready keeps a slow leader for up to 3 s. The main thread no longer polls for drains (23 to 9) | 12 s, with a development build and a passphrase |

The parts of a row were not measured alone. Load reports were 58 of a node's 67 idle messages a second. Argon2id now takes 7 MiB and five passes, because 400 times 19 MiB exceeded the script's memory limit.

**Result,** release build of 95ebca7a on an idle 32-core EPYC:

| | Runs |
|---|---|
| The script, whose limit is 20 s | 11, 7 and 7 s |
| `scenarios/cold-start.toml --size cluster`, 1,000 processes | Two runs held every gate, with 243 of 243 rooms and longest stalls of 191 and 211 ms. In the second no probe room was hit by the crash, so the failover target was not measured |

**The limit.** On the Intel machine a process spends 77 ms of its main thread on its start with a passphrase, which is 7.7 s for 400 on four CPUs. The founding waits 2 s. So 12 s is within twice what these starts need.

## Costs and failures

- A contended idle node's death is noticed by its peers' placement after 3 s, not 0.8 s. A creation that meets it tries another leader after 150 ms.
- Among 400 or more servers a changed report waits up to 1 s, not 0.1 s. The simulated first start of 3,000 servers takes 11.9 s.
- One run failed while the host withheld 46% of the CPUs. No timeout here adapts to that.
- **Skipping ticks in every cluster** moved each simulation's timers by milliseconds, which flipped three tests that sit at their limits. It now applies above 40 servers, where it matters.
- The shifted timing exposed two older bugs. The smaller of two zones could hold three of five voters. And after a zone's loss, a leader without a peer there refused rooms from its reserve while every adviser kept suggesting it.
- Ended rooms keep their replicas' heartbeats at 100 a second for a minute. By the idle rate, that was half of the datagrams in the first table, and I first took it for idle traffic. It is unchanged.

## A restart among 1,000 nodes: still a miss

Simulated, one run: 18,838 messages beyond the idle rate for a server without a vote, and **22,843 for the registry's leader**, against 20,000. I had expected the slower searches to close the gap.

| SWIM | The group | Relayed copies | Digests and records | Copysets | Greetings |
|---|---|---|---|---|---|
| 11,207 | 6,800 | 1,232 | 1,224 | 1,772 | 608 |

SWIM sends the suspicion, the death and the return about four times from each node. The member table already tells every server of the last two, so gossip could take them from there. That was not built.

## Unhurried reports: still a miss

From 400 servers on, a server no longer reports at once to a new leader, and the leader no longer announces a survey. Simulated, one run, with both changes and with size probes that were [then always on](../registry/registry-behind-a-small-mtu.md):

| Restart of | Before | After | SWIM | The group | Relayed copies | Digests and records | Copysets | Greetings |
|---|---|---|---|---|---|---|---|---|
| A server without a vote | 18,838 | 17,802 | 11,043 | 4,061 | 401 | 769 | 1,360 | 168 |
| The leader | 22,843 | **21,976** | 11,169 | 5,758 | 1,363 | 1,271 | 1,826 | 589 |

I had expected 2,000 to 3,000 fewer. The price is up to a second more until a server of such a cluster is ready, by reading. SWIM is half of the rest. With a fanout of 1 more updates would ride on its probes,
which by arithmetic saves 2,700 and spreads a change in 1.5 s instead of 1. That was not tried.
