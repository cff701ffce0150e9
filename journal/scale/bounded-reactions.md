# Which reaction feeds a collapse

**Problem.** Twelve real machines with 612 rooms each collapsed, with 36,814 false suspicions, 27,485 transfers and 13,822 replacements. Each machine ran its rooms' players, behind a tunnel that carries
about 40% of them. Nobody knew which of the reactions to lateness mattered.

**Method.** Simulated: `scenarios/colocated-machines.toml`, a scale model of six machines with 30 rooms each, for 12 s with seed 1. Each run turns reactions off, so the effects do not add up exactly, and a collapse is
chaotic: only the large differences mean anything. Without any pause the links carry 6,970 packets a second, both directions together.

| Turned off | Link packets a second | Probe latency p99, ms | Longest stall, s | Leader changes | Violations |
|---|---|---|---|---|---|
| Nothing | 12,840 | 2,424 | 12.5 | 534 | 146 |
| Hedges and standby copies | 13,041 | 3,227 | 9.8 | 613 | 175 |
| Suspicions, and so elections | 10,354 | 2,572 | 12.3 | 604 | 177 |
| Shedding | 11,596 | 1,097 | 2.7 | 94 | 30 |
| Shedding, by `colocated-players` | 10,962 | 1,531 | 6.5 | 209 | 19 |
| Shedding while over a third are unhealthy | 12,450 | 737 | 2.0 | 97 | 0 |
| Shedding, with [prompt returns](../failover/hiding-pauses.md#prompt-returns) | 11,132 | 1,064 | 1.9 | 146 | 0 |
| The same, and hedges | 10,605 | 790 | 2.7 | 126 | 0 |
| The same, and takeover streams and relays | 10,509 | 1,368 | 1.9 | 153 | 0 |
| The same, and the padding of lossy links | 11,063 | 2,064 | 3.1 | 173 | 18 |
| **Shedding, and suspicions before 120 ms** | **6,956** | **90** | **0.24** | **0** | **0** |

**Wrong guess: the hedges and the followers' streams.** They are the visible extra traffic, but already have budgets, and removing them changes nothing. The load is the moved players' ordinary traffic.
So they got no further budget.

**The loop is the change of leader itself,** by either of two ways, each of which suffices.

- A pause of 50 ms moves a machine's rooms. Its link then has a queue of 500 ms, and a handover back times out in it, after it has stalled the room.
- A link that has held its packets once looks slow, and its server sheds all rooms at once. The receivers' links fill, and they shed theirs. The rule against that covered only a slow CPU.

## What changed

| Rule | Gain by itself |
|---|---|
| No shedding for a slow CPU, disk or link while over a third of the nodes in view are unhealthy | The sixth row: no match is lost |
| A leader with colocated players is suspected after 120 ms | The last row |
| No optional handover to a follower behind a queue of 60 ms | Not measured alone |
| While most links have a queue, no optional move, and one replacement at a time of voters that answer | Not measured. The model replaced at most 40 replicas, so this rests on the real run's count |

**`colocated-players` is still needed.** A failover at 30 ms is right for remote players and wrong for these, and a server cannot tell them apart before it has tried. Without the option, the first rule and
[frame groups](frame-groups.md) keep every match, but with stalls of 1.6 to 2.8 s on two seeds.

## On twelve real machines

**Question.** Do twelve machines of 8 cores hold every gate of `scenarios/machines/rehearsal.toml` at 612 rooms each, three times in a row?

**Why one machine cannot answer it.** The collapse needs the machines' tunnels, their stolen CPU time and 96 cores. The model's link rate and pauses are estimates from the collapsed run, and it keeps every match, though not the stall limit.
Twelve is the size that collapsed, so a smaller cluster would not show that this is over.

**Answer: no. One run of three held, and a longer run still had a local collapse.** Real processes at MTU 1,500 on the same twelve machines, in this order, for 25 core-hours in all. The build is `09d49134` in the test profile,
which has debug assertions. Its frame groups react only to a node's own CPU and link. The load generator was 42 to 63 ms late at p99, so latencies are upper bounds.

| | Rehearsal 1 | Rehearsal 2 | Rehearsal 3 | `region.toml` | `region.toml` at `96f8036` |
|---|---|---|---|---|---|
| Gates | Stall missed | Stall missed | **All held** | Stall and seats missed | Six missed |
| Longest stall | 308 ms | 431 ms | 250 ms | **15.4 s** | 14.3 s |
| Forks, altered inputs, lost frames | 0 | 0 | 0 | 0 | 0 |
| Unfinished matches; seat violations; unanswered joins | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; **2**; 0 | 1,111; 0; 26 |
| False suspicions | 5 | 26 | 2 | 1,094 | 27,109 |
| Rooms in unprovoked failovers | 6 | 388 | 4 | 2,594 | 24,193 |
| Transfers; replacements | 152; 1,751 | 171; 1,738 | 150; 1,744 | 2,437; 2,083 | 21,075; 15,086 |
| Probe latency p99, ms | 188 | 242 | 177 | 251 | 1,819 |
| Stall p99 of the crash; of the pause, ms | 171; 177 | 229; 191 | 219; 228 | 227; 220 | 1,481; 5,115 |
| Healthy rooms never stalled over 100 ms | 77% | 58% | 78% | 54% | 17% |
| Players' datagrams a second across the network | 173,000 | 216,000 | 178,000 | 244,000 | 997,000 |
| Stolen CPU time: median machine, worst | 2%, 16% | 4%, 23% | 3%, 15% | 5%, 7% | 5%, 20% |

About 1,700 replacements follow from the scripted crash. The old build ran last and once, and its machines stalled more often, which its own collapse may explain.

**What is left begins with the reconnect storm.** The longest stalls of the first two rehearsals started within 0.3 s of the players' return. In the long run, suspicions of three machines began in the ten seconds of that return, passed to
others, and lasted to the end. The two seats had returned in time, and got no input into any later frame. I infer the model's first loop: one failover fills a machine's link, and its rooms cannot come back through it.
The model has the same fault after any pause over 120 ms, with stalls of 1.3 to 2.3 s on three of four seeds. Whether the refusal of handovers into a queue prolongs it was not measured.

**The next step** is to send such a room's frames in groups from the moment of the takeover, before the queue forms, and to add the storm to the model.

**The price of 120 ms** is that a real crash stalls these rooms for about 160 ms at the median, and no longer 75.

[Failovers of rooms with colocated players](colocated-failovers.md) continues this.
