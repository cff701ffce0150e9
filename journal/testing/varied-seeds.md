# Seeds that reach the limits, the API and operations

**Problem.** 1.65 million seeds had found ten failures, yet a scale-in lost a quarter of all results and a hung disk went unrepaired.
The generator drew small rooms and short faults, healed everything at once, and never asked the API for a result.

**Choice.** Seeds from 2,000,000 on add variations, episodes after the heal, and a backend that judges every API answer
([simulator](../../docs/internals/simulator.md#variations)). Lower seeds keep their shape, so they stayed usable as a regression check while the
new ones still failed. Stretching the random phase to 30 s was rejected without a trial: overlapping faults permit any pause, so it
could not have checked a repair. An episode is one fault that the service promises to survive.

## Results

Simulated. Each row is a new range of seeds. Product fixes and the corrections below both lower the rate, and were not separated.

| Commit | Seeds | Failed | Most frequent failure |
|---|---|---|---|
| `d483a6d`, the released product | 3,400 | 112 | Creation beside a sick server |
| `fc8776f` | 20,000 | 112 | An unserved result |
| `c16d186` | 40,000 | 169 | The same |
| `0347491` | 96,000 | 132 | The same |
| `ffd731a` | 128,000 | 40 | Two rooms for one key |
| `3ba31f3` | 108,000 | 23 | 404 for an existing room |
| `f6659bb` | 250,000 | 25 | Creation refused for capacity beside a sick server |
| `aa96a6f`, with a gate on every client's stalls | 48,000 | 16 | A stall over the limit (13) |
| `4ed5dd2` | 96,000 | 12 | The same (9) |
| `ab22865`, with snapshots, dual-stack servers and the result feed | 72,000 | 44 | The same (32) |
| `fdee6d5`, with outcomes | 120,000 | 35 | The same (24) |

Three findings that no scripted test had:

- **A hung disk's heartbeats were undecodable.** Their new flag was bit 7 of a varint that the decoder read as one byte. The
  hung-disk scenarios passed anyway, because the node looked dead. Two of 20,000 seeds decoded the garbage to an IPv6 address. My first
  guesses were a corrupt members file and the gossip codec; an assertion in `Member::decode` found it.
- **Two replicas of one room drained together,** at 250 ms between zones. A leader confirmed "all my rooms can do without you" while it
  led none, and the confirmation was still valid when it took the room over. It now covers only the rooms that it counted.
- **One old disk lost received frames** ([forgotten epochs](../recovery/forgotten-epochs.md)).

## Checks that were wrong

| First version | Correction |
|---|---|
| A server is lost for good while an ended room still recovers | The seed first requires two copies of each result |
| A full cluster scales in, or has a sick server and a death | Those become a plain death: admission reserves one loss |
| A scale-in removes every seed address and every address in a token | Such seeds list all servers as seeds and have a bootstrap address, so they no longer cover the redirect wait |
| Any repeated key must succeed beside a sick server | Only keys first sent in that episode |
| No 404 or second room, ever | Exempt: three empty-disk servers that know only each other, and a record whose last holder was wiped |
| Episodes run while a room has one dormant log | They were skipped, until such a log [recovered by itself](../recovery/lone-logs.md) |
| A room counts toward the limit of one damaged disk once committed | Also while its first acknowledgement is in flight |

## Open failures

These sweeps ran while the fixes after `c8de75d` landed. From the second row on they have the [restored checks](../reviews/stall-check-excused-every-room.md).
None had a conflicting, altered or lost frame, or a broken invariant.

| Commit | First seed | Seeds | Failed | Of those, stalls |
|---|---|---|---|---|
| `9a0afdc` | 11000000 | 17,000 | 8 | 3 |
| `9d08b6d`, with no excuse for a degraded server | 0 and 12000000 | 27,000 | 50 | 41 |
| `5e32cf8` | 13000000 | 13,000 | 15 | 10 |
| `22ec4f4` | 14000000 | 18,000 | 27 | 20 |
| `76a28fa` | 15000000 | 5,000 | 6 | 2 |
| `df64dcb` | 16000000 | 12,000 | 12 | 8 |
| `2be0cfb` | 17000000 | 12,000 | 19 | 9 |
| `7b24da7` | 36000000 | 10,000 | 17 | 8 |
| `506e2db` | 60000000 | 25,000 | 23 | 16 |
| `7f31ef3` | 62000000 | 6,000 | 9 | 5 |
| `607d2a8` | 63000000 | 5,000 | 6 | 4 |

A seed that passes at a later commit may only have another trace.

| Kind | Seeds | State |
|---|---|---|
| A wrong `Superseded` after a frozen or jumping clock | 11002580, 12015321, 14005972 | Fixed with the order of sessions |
| A refusal after a pause between the last frame and the end | 13007882 | Fixed in `37dea0b` |
| An absent client's pause timeout ends within a recovery's wait | 15000740, 15000959, 15004573; probably 15004665 | Fixed in `f56f075` |
| A 404 from a new server | 13010068 | Outside the guarantees: three empty servers knew only each other. The checker does exempt a spare's first start. It withdrew the exemption when the third server ran for 2 ms with an old disk, although the answering server learned no member from it. It is [corrected](../registry/api-rival-room-blocks-key.md#the-simulators-exemptions) |
| A seat expires after 18.6 s of silence | 14003382 | A false alarm: all three servers that the client knew were dead, so its return reached no replica |
| A result has a seat's last checksum, but not its outcome | 14012431 | [A periodic checksum arrived without the outcome](../seats/checksum-arrives-without-outcome.md) |
| At 1 Hz, none of 11 frames has a returned player's input, or four inputs in a row are missed | 16003834, 12005530 | The first followed [a jump of the leader's clock](../failover/clock-jump-samples-inputs-ahead.md). The second had [a leader with a wrong address](../netcode/seed-misses-four-inputs.md) |
| A refusal waits 20 s while a server is dead and no player acknowledges | Eight, such as 11011383 | The documented wait exceeds the checker's 10 s |
| With intact disks, a recovery waits for an absent seat, in the first seed a kicked one | 17003039, 17003047, 17003210 | Open |
| A room misses the 5 s deadline after that wait, or in distant zones | 16006035, 16007408, 17002387, 17003308, 17004399; 17004990 and 17006338 were not read | Open. In 17003308 the recovery was still repeating after 25 s |
| A death 30 s after a gray failure meets a move that awaits a player | 14017265, 17007725, 32000072 | The waits for the zone and for the player added up. [A room whose players are all present no longer waits for the zone](../placement/death-after-zone-loss.md) |
| A large history is copied too slowly between distant zones | 11015943, 14015445 | Open. Each run is verified by the one after it, and a request must name that hash, so a room fetches one run in a round trip |
| Creation takes about 10 s after a restart and a death | 1024, 13002081; probably 12018217 | [Unavoidable](../registry/api-keys-wait-after-restart.md) |
| Stalls | | Mostly [a leader with bad links](../failover/flapping-leader-links.md), or a spectator whose players went offline as a server failed |

[Rare failures](rare-failures.md#open) lists them. Those of `f6659bb` led to [the confirmed end](../recovery/confirmed-end.md),
[overlapping waits](../failover/waits-that-add-up.md) and the fixes for [stuck clients](../clients/stuck-clients.md). In seed 4077160, four handovers in 2 s each
restarted the 1.5 s wait for the final checksums; a stopped match now plans none. Seed 4201794 looked like a [lone log](../recovery/lone-logs.md), which was not confirmed.

The 17 failures at `7b24da7`:

| Kind | Count | Seeds | Cause |
|---|---|---|---|
| No confirmation within 5 s | 6 | 36000525, 36001261, 36004123, 36005132, 36006606, 36008030 | Open. [No connected player has a lease](../recovery/recovery-waits-for-connected-players.md), so the recovery waits 21 s. Each room then resumes |
| A repeated key gets 503 beside a silent server | 1 | 36001778 | The other three had not caught up with the key's shard, so [they await the silent one](../registry/api-keys-wait-after-restart.md), here 21 s after the last restart. The key's room, which nobody had joined, had waited for its players until 0.5 s before the fault. The key gave 503 during that wait too |
| Creation takes over 1 s beside a server with a small MTU | 1 | 36006438 | Open. The first coordinator started a room on its own server, and took about 0.7 s to commit it. The second found that room uncommitted, and waited for it |
| None of 54 frames has a returned player's input | 1 | 36009856 | [A false alarm](checker-expects-inputs-after-a-requested-end.md): the match had ended 3.5 s before its only player relaunched. With one server dead, the new session got the end 20 s after it was proposed, and the checker counted the frames that it received late as played after the return |
| A spectator stalls for 4.2 s | 1 | 36009272 | All three players relaunched while one of three servers was dead, which leaves no witness to extend the [stable prefix](../recovery/stable-prefix.md). The stall ended with that server's return |
| A stall of 302 to 397 ms | 7 | 36003106, 36003215, 36003587, 36005953, 36006099, 36007588, 36009463 | 36007588: [a leader with flapping links](../failover/flapping-leader-links.md#a-leader-that-is-barely-reachable). 36003215 and 36009463: a server could not send to its clients, which takes them a timeout and a round trip to report. 36006099: a rebind with large frames at 1 Hz. The other three are not explained |

These failures at `fdee6d5` are not diagnosed, unlike [9119293](../seats/seed-expires-seat-early.md):

| Kind | Seeds |
|---|---|
| A player gets its seat back after 22 s | 9116089 |
| In a deploy with empty disks, a drain or readiness takes over 30 s | 9057361, 9058357, 9104460 |
| Redundancy is not restored within 15 s | 9003716 |
| Creation is slow beside a sick server | 9048775 |
| A stall over the limit | 9001077, 9001356, 9004383, 9007202, 9012481, 9015821, 9020471, 9026974, 9033734, 9037628, 9038288, 9044419, 9057536, 9057628, 9067008, 9073966, 9076005, 9080470, 9084960, 9089603, 9089683, 9097107, 9100102, 9117778 |

Seeds 21,000,000 to 21,031,000 at `418ba44` had no lost, changed or conflicting frame. 193 had [a needless `has_gap`](../results/feed-gap-after-clock-step.md), 19 a stall over the limit, and 11 a room that did not resume within 5 s.

Of the seeds 36,010,000 to 36,016,000 at `7b24da7`, 16 failed, none with a lost or changed frame: eight stalls, six rooms that did not resume within 5 s, one unanswered join (36014508) and one waiting spectator (36012310).
The join met a recovery's 21 s wait for players. The spectator's room ended during a move, which completed 17 s later, just before the run's end. Before that [its leadership rotated](../failover/cut-off-reports-rotate-leadership.md) every 750 ms.

## Failures by cause

These are all failures of the last three sweeps, and earlier ones from `49a22fb` (41…) and `e771e13` (42…), which were traced on builds of those commits or later ones.
The causes are read from traces. A directed test shows that its trigger suffices, and does not replay a seed.

**The checker is stricter than the servers can be** in three ways. It was left as it is.

| Message | Seeds | Cause |
|---|---|---|
| `late in a recovery's wait for players`, for at most 21.5 s | 41004564, 60001259, 60007733, 60016058, 60022365, 60024009, 62002162, 62002433, 62003146; probably 42002301 and 60023291 | The [documented wait](../recovery/recovery-waits-for-connected-players.md). The checker dates the leases by the last commit, which the players may not have received. In 60007733 and 60016058 the room had just been abandoned. The last seven were classified by their message or state alone |
| `stuck`, with two candidates and a request for witnesses | 62001499, 63003683 | Two servers failed within about 50 ms after the players could first use a leader, after a pause of over 19 s. The conditions for progress need 2 s. 41001214 was alike, and showed [a bug](../recovery/takeover-report-lost-behind-a-gap.md) |
| A spectator's stall of up to 20 s beside one faulty server | 41001657, 41400897, 42009730, 60008363, 60020683, 62003163 | [The last acknowledgement reached no running replica](../failover/stalls-acknowledgement-reaches-no-replica.md). It stays a known issue, because a frame is promised once that is sent |

Two more are documented waits for the [stable prefix](../recovery/stable-prefix.md). In 41003283 a backfilled player joined 40 ms after a server's death, and was answered after 20 s.
In 60001474 all players kept relaunching, and a change of leader restarted a move's 20 s, so a death 30 s after a full disk paused the room for 6.6 s.

In 63001976 [a room that was never admitted blocks a drain](../operations/unadmitted-room-blocks-drain.md).

**Stalls with a test that is expected to fail**

| Cause | Seeds |
|---|---|
| [The path to clients drops large datagrams](../failover/stalls-size-limits.md) | 42007550, 60017607 |
| [The leader's links do, after a wait](../failover/stalls-size-limits.md) | 60001299 |
| [A rebind while a large entry waits](../failover/stalls-changes-of-path.md) | 60006731; probably 60001551 |
| [A switch of the address family](../failover/stalls-changes-of-path.md) | 60005602; probably 42004314, with a wait in place of the failover |
| [A relay is removed or dies](../failover/stalls-changes-of-path.md) | 60003299; probably 62003612 |
| [Links flap near the tick rate](../failover/stalls-links-flap-at-the-tick-rate.md) | 60002335; probably 41002055 |
| A server cannot send to distant clients | 60022566 |

**Stalls without a directed test**

`known_issue_seeds_with_stalls_of_other_causes_pass` replays ten of these seeds, until one fails.

| Case | Seeds |
|---|---|
| After a recovery, players have promised a higher epoch, which the leader starts only after 250 ms | 42002141, 60017028 |
| A handover, or two clock jumps, during a wait for a player: 303 and 308 ms. A directed handover reached 239 ms | 62001568, 62001814 |
| A failover between zones 200 ms or more apart exceeds its formula by about 50 ms. Directed deaths stayed 300 ms below it | 60018778, 60020807 |
| A superseding session beside a faulty server: 315 and 316 ms | 42000018, 60021528 |
| A distant spectator has two rebinds, or its follower is cut off: 335 and 301 ms. A directed cut reached 260 ms | 60003026, 42001089 |
| An abandoned room's end reaches a spectator 500 ms after its last frame | 42000979 |
| Not traced to a cause: 523 ms beside two faulty servers, and 954 ms after a recovery | 60021244, 62005871 |
| Not traced: 302 to 478 ms in a partition or a scale-in | 63001607, 63002535, 63003725, 63004987 |
