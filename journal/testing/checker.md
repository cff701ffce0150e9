# The checker

**Problem.** Every frame of every room must be checked, at up to 36 million deliveries a second over all load
generators, and also in each of 100,000 short simulations. Shards on other machines learn only at the end when each
fault happened and which server it hit, yet every latency limit holds for each fault separately.

| Option | Why not |
|---|---|
| Write all events, check afterwards | The ten events of one player-frame take over 100 bytes: 4 GB a second at full scale. It is kept as `--record`, which replays through the same code. |
| Send fault times to the shards as they happen | Baselines lie *before* a fault, so shards need a history anyway, and a late message would change a result. |
| Per-room latency histograms in 100 ms buckets | A bucket has 24 samples, so the histogram is larger than its samples. |
| **Stream the safety checks, reduce each room to a summary, judge summaries against the timeline** | Chosen. |

A live room costs 12 bytes a frame: 32-bit digests of the frame, its log entry and the replayed state. They are kept
for the whole match, because a spectator or a restarted app receives frame 0 minutes later. A closed room keeps runs
of frozen and missed ticks, long gaps, and for probe players every latency sample at two bytes each.

**Minority confirmations without storing frames.** The condition is "sent after the cut and received before the
heal", for a cut that is not known yet. The first idea, one sample per 250 ms, is sampling, and misses the case that
matters: a leader that confirms one more frame and then stalls. The summary instead keeps *runs* of steady delivery
from one source, with the first and last frame exact and the range of ages in between. One run covers a whole clean
match, and the test with a single bad frame before a stall fails at a cut 1 µs earlier.

A one-way partition does not count as isolation. A follower that can only receive learns of real commits and may serve
them.

**Freezes are derived, not reported.** A client that reports its own freezes can hide them by slowing its clock.
Counting ticks of a fixed grid without a frame turns timer jitter into freezes. The checker keeps the time at which
the next frame is due and counts each whole tick of lateness. The first version reset that time to "now" after an
early frame, which discarded the quarter tick of jitter tolerance each time: a clock slowed by 1% read as more than
1.05%. The scripted test with a known answer found it.

**A wrong guess about seat takeovers.** The first check tracked who held the seat last. Inputs of the old session that
were already in flight looked like a new takeover and erased the evidence, so the planted violation passed. A session
now stays displaced until its app restarts.

**False alarms in the first runs with every behavior.** Scripted records had no overlapping absences and no room whose
players were all away. An app that restarts during a downlink outage sends packets but cannot finish a handshake, so
its expiry is correct. Frames that returning players are the first to receive may be long confirmed, so they are no
evidence that the players could have played. One later exemption went too far: it excused a refused first join of any
client with a silence, and every client is silent before its first attempt. It now needs a real delay and an ended room.

**Unmeasured is not passed.** A failover gate would hold trivially if the fault hit no probe room, and a safety gate if
no frame arrived. Both fail. A limit on something that did not occur at all, such as refusals, is listed in the report.

**Cost** (real process, one core of a shared AMD EPYC virtual machine, `examples/checker_cost.rs`; ten events and one
offline replay step for four players; ranges over runs):

| Rooms on the thread | Streaming, per player-frame | Evaluation with the reference sequencer, afterwards |
|---|---|---|
| 50 | 0.29-0.48 µs | 0.23-0.27 µs |
| 1,000 | 0.92-1.73 µs | 0.15-0.28 µs |

The guess was 0.1 µs, from counting hashes. The profile at 1,000 rooms is flat over the first load from each
structure: the cost is cache misses, not instructions. In a simulation of `scenarios/example.toml` the crate has 4% of
the profile's samples. The reference is not run when a room closes, because a
three-minute match would stop the load generator's thread for 10 ms.
