# The independent promise check

**Problem.** The checker, the simulator and the product were written together, so they can share a blind spot, and a
checker rule can be relaxed until a failure goes away. Someone who had written none of them checked the promises again
with a second checker, on real processes. The first two were kept outside this repository, so nobody else could repeat
them. The third is `lab/promise-check`; [testing](../../docs/internals/testing.md#the-promise-check) says how to run it.

## The third check

### Method

Its only framelog dependency is the client library. Ten cases run plain `framelog serve` processes: a stop, the loss of a
zone and a second death; kills of all servers and of two; old and empty disks; four kinds of partition; 90 short cuts; a deploy by
`/readyz`; and a scale-in and a scale-out with drains, each with and without a bootstrap address. Each case creates a
room every 0.7 s, with four players and a spectator. One seat is absent for 19.2 or 21.1 s, gets a second session, reports a
wrong last checksum or none, or never joins. Every 1.5 s each room's key is repeated, and its state, result and replay are fetched.

| Promise | Rule |
|---|---|
| P1, P11 | Each log entry, before de-duplication, and each frame has one value. Each replay equals the received frames |
| P2, P8 | An isolated server, or a cluster without a majority, confirms no input that was sampled in that time |
| P3, P28 | Each input equals the random bytes that its seat sampled for that frame |
| P4, P6, P12, P21, P29 | Frames count from 0 to the limit, states equal an offline replay, and prediction stays within 30 frames |
| P5, P7, P15 | A return within 19.5 s, from a new port, reaches the end. One after 21 s gets `SeatExpired`. Everyone else reaches the end |
| P9, P16, P17, P23 | No gap over 300 ms, pauses and the 3 s after them aside. A match is at most 0.2% and 300 ms too long |
| P18, P22 | From 1 s after its join or return a player misses at most 10% of its inputs, and a case at most 1% |
| P19, P20 | The older of two sessions is superseded. Each join is admitted, and each key makes one room |
| P30 | Each wrong or silent seat is named, no correct one differs, and `agreed` means that none is named |
| P31, P33, P34 | No 404. The result never changes, and is served with the replay after the last fault. Drains exit with status 0 |
| Feed | A reader that follows the feed through the case gets every created room with the result that the API served, and no gap |
| P35, API, operations | A healthy server creates a room in 1 s and answers in 5 s. No server exits by itself or stays unready |

**Not checked:** P10 and P24 beyond one stop and one second death; P13; P14; P16's scale; P19's foreign and ended tokens;
P25 beyond one absent seat; P26 beyond a new port; P27; P31's end of retention; P32; P35 without a key; hostile input; browsers.
Links have no delay or loss. A kill keeps the page cache, so it is no power loss. A partition makes sends fail, and is not silent.

**Proof.** Unit tests plant 36 violations in a record. A server with `stall-after-takeover` and `successor-ignores-inputs`
failed the case `disks` with 98 violations of P9, up to 5.5 s, and 20 of P18. Without them, that case passed.

### Findings

All runs used real processes, tmpfs and 10 cores that builds also used, so the times are noisy. At `133c56b` the check took
197 s for 511 rooms, 1.78 million delivered frames and 35,278 API calls. Seven cases passed, and the longest stall was 246 ms.

- **A return to servers that have all gone.** Without `bootstrap-address`, a player who was absent for 19.2 s during a scale-in from
  nine to three got no answer, and timed out after 60 s, although each drain exited with status 0. This violates P5, and
  likewise P7 after a scale-out. It did not occur with a bootstrap address.
- **A brief CPU shortage stops creation for longer.** About 4 s of it gave `at_capacity` for 7 to 8 s, with under 60 rooms.
- **Skipped inputs without a fault.** Two seats missed 15 of 144 inputs between two partitions, which fails P18. Most of
  the traced seat's were never sampled. That run's cases missed 0.15 to 0.41%, and those of an earlier one 0.02 to 0.06%. The cause is unknown; the
  clients' 4 ms polling on a link without delay may contribute.
- No run had a forked, altered or lost frame, a second room, a 404 or a wrong result.

The check had two faults of its own. With all nine cases at once, servers were overloaded from about 21 s on in two
runs, and stalled for up to 2.3 s, so four run at once. And 3 missed inputs of 17 failed the 10% limit in a case that missed 0.03%.
That limit now applies to at least 60 inputs, and the 1% limit was added.

### Review of changed tests and checker rules

| Change since `402d2b3` | Verdict |
|---|---|
| `admitted_share_min` ignored refusals in `pause` and `abort` windows | Weaker, and without limit for a fault that never heals. Restored |
| A stop of the load generator of 50 ms excuses a stall | Sound, and the probes' figure excuses nothing. But one stop of any length left no trace. It is now reported, and over 300 ms it voids the run |
| `stall_max_ms = 6000` while all servers stop repeatedly | Not weaker, since there was no gate, but the stall is 900 ms (simulated). Now 1,200 |
| `stall_max_ms` of 400 and 2,000 in two simulations | Not weaker. They bound stalls of 348 and 1,828 ms, which remain violations of P9 |
| `stall_max_ms = 2000` in the tests on real processes | Not weaker, and no evidence for P9 |
| `probe_stall_max_ms` in `rolling-restart.toml` and the demo | As strict: it is the former `failover_stall_max_ms`. The gate of 300 ms still needs a probe room that was hit, and now covers every client |
| Scripted checker tests declare their pauses, raise `creation_max_ms` or join earlier | As strict: their records broke new rules, and their assertions remain. The test of a return beside a stopped server is stricter |

## The second check

The first check's scripts were lost, so this checker was written anew, again from the promises and not from `lab/record`.

### Method

- **The checker** reads the JSON Lines export, compares whole values, and shares only the arena with the product. It found
  all 47 violations that were planted in a real record, at least one for each of its rules.
- **Seven scenarios** ran under `framelog run --record`, with 3 to 6 servers, 12 to 150 live rooms and every kind of
  server fault except `remove_servers` and `auxiliary_outage`. Only the one with 150 rooms is timed, and it runs alone.
- **Twenty scripts** drove the HTTP API and real clients against plain `framelog serve` processes in a network
  namespace. Their clients write the same record, and each downloaded replay joins it as one more spectator. The
  matchmaker reaches both sides of a partition, and repeats each key for as long as the script runs.
- **Upgrades.** Some scripts start on `2fad00d` and restart into the new build, with clients of either version.
- Data directories are on tmpfs. A power loss is the runner's cut of unsynchronized bytes, so no real disk was tested.

### Verdicts at `dd5f996`

Measured on real processes, in one run after the last change of behavior: 775 rooms and 1,059,692 frames.

| Promise | Checks | Verdict |
|---|---|---|
| One confirmed set per frame, also after moves, old disks and frozen clocks | 8.4 million frames and 12.9 million entries | Holds |
| No confirmation by an isolated server or without a majority | 4.1 million receipts | Holds |
| Each input is what was sent, or a marker | 3.2 million inputs | Holds |
| Frames in order; states equal an offline replay; prediction within its window | 3.7 to 4.3 million each | Holds |
| No frame lost, and one last frame. Two empty or old disks end a match explicitly while a player is connected | 2,851 ends and replays | Holds |
| Results and replays survive deploys with empty disks, and one corrupt file | 5,927 downloads | Holds |
| A return within 19.5 s gets the seat and plays again, under pauses, restarts and starved servers | 2,343 players, 240 of them away for over 18 s | Holds, up to 19.47 s |
| A return after 21 s is refused for good | 71 returns | Holds |
| A token opens only its seat, and the newer session wins | 4,489 events of invalid clients, 29 takeovers | Holds |
| Every join is answered, also at addresses that the room has left | 2,928, at most 940 ms | Holds |
| A repeated creation makes one room, and a live room is never 404 | 7,854 repetitions, 2,016 inspections | Holds |
| Frames resume within 300 ms, at a second death too | 156 stalls, at most 110 ms | Holds |
| A pause ends, and every match ends | At most 1,358 ms; 2,928 clients | Holds |
| Clean links miss almost nothing, feel no delay and keep the full rate | 2 of 584,192 missed, 20 of 611,702 delayed, rate 1.0000 | Holds |
| A quarter of the players return at once; half of the addresses change | Catch-up at most 469 ms, healthy players' stalls at most 111 ms | Holds at 150 rooms |
| `2fad00d` upgrades by a rolling restart with old clients, and by a full stop with old or new ones | 3 scripts | Holds |
| 150,000 rooms, a storm of 150,000 reconnects, frame 65,536, each profile against the reference | | Not checked here |

The fixes cost availability. In the scripts that partition and restart servers most of the time, 32% of the creation
requests with a key got 503, against 15% at `2fad00d`. The longest resumption rose from 898 ms, because a recovery now
waits for silent players.

No script enters the cases that the guarantees exclude, and three of those give a wrong answer and not an error: a key whose
servers all stay away for long or lose their disks, old former members that are also cut off from the current ones, and two damaged
disks with no player to object.

The worse runs:

| Run | Result |
|---|---|
| The whole check at `982ce97` | It failed on the closed peer links below, and all else held. Resumption took up to 1,756 ms and catch-up 981 ms; the longest failover stall was 95 ms |
| The whole check at `2fad00d` | It failed as below. The longest failover stall was 97 ms |
| Late returns and power loss on cores shared with builds, at `2ece0f1` and `caafc45` | All held. Resumption took up to 1,757 ms, and playing again up to 1,346 ms |

### Repeated at `3ac43ab`

After the last fix, the whole check ran once more, unchanged, on an idle machine: 775 rooms and 1,063,258 frames. Every promise held, and
all 47 planted violations were found. The longest failover stall was 108 ms, the longest resumption 1,438 ms, and the longest accepted silence
19.47 s. The three upgrade scripts from `2fad00d` passed.

Reviews of the changes in between found no loosened test. The checker's two corrections are in duelling-leaders.md; one of them makes the
minority rule slightly weaker, and the reviewer found no stricter rule that is correct.

### What it found

The first check had passed the release. These are all measured on real processes, at `2fad00d` unless a commit is named.

| Finding | Size | Outcome |
|---|---|---|
| A repeated creation made a second room: in a zone that was cut off, on both sides of an even split, and on the first servers back after a restart of all | 113 of 719, 78 of 726 and 62 of 727 keys | Fixed in `563fe69`. With exactly half of the servers back, 21 of 641 keys remained; fixed in `10b03be` and `d9cf083` |
| A server that was cut off answered 404 for a live room | 20 of 182 requests in a zone partition | Fixed in `cd2893f` |
| Three former members that returned together with old disks forked the room. A relaunched player played in the fork, and `/result` gave either history | 8 of 8 rooms | Repaired tombstones (`ca9cd2a`) lost the race with the recovery, and changed nothing here. Fixed in `b2e14a2` |
| With two old disks a room went on from a shorter history although its only connected player objected (at `2ece0f1`) | 3 of 3 such rooms | A silent seat had counted as support. Fixed in `caafc45` |
| A player got its seat back after 22 to 26 s while the servers stalled but confirmed at full rate | 3 of 6 | Stalls had prolonged the player's presence. Fixed in `6541f4d` |
| Results and replays were gone after a rolling restart with empty disks | 10 of 10 rooms that had ended over 60 s before | Fixed in `10b03be` |
| One flipped bit in a replay file was served with status 200, and the new repair copied it over the lost intact files (at `9cc75ef`) | 43 of 88 downloads | Fixed in `c68d8e5` |
| Closing idle peer links after 3 s (`5dfe6a1`) turned a partition of 6 s into an outage of 60 s, if a seed address differed from the advertised one | 12 of 12 players timed out | Found by reading the diff. The receiver took the older of two links for a replay. Fixed in `a97ab57` |

The simulator had shown second rooms in 13 of 100,000 seeds, which made them look rare. Many of mine came over 10 s into a
fault, and most seeds' faults are over by then. The project's checker saw none of the late acceptances, because it
excludes the time of a fault. My first deploy script passed too: an ended room stays a replica for 60 s,
so the script has to wait that long before it tests the files.

Four of the checker's own rules were wrong, and were corrected before the final run without a second reviewer. It had
counted the hello of an app that lived for 1 µs as a return, ignored the silence after a client's last packet, owed a seat
to a first join after the end, and blamed the service for a timeout during the client's own absence of 60 s.

### Review of changed tests and checker rules

| Change | Verdict |
|---|---|
| The region scenario lost its restart with an empty disk and got new timing (`f9a51a8`) | Not as strict, and the old file had not been shown wrong. Restored in `35cecf3`; the new one is a second scenario |
| Three tests keep a move joint by cutting off an outgoing node, not only the player (`b2e14a2`) | The rule changed, and this is the remaining route to that state. As strict |
| Seeds no longer excuse a move that waits for a player (`b2e14a2`), nor a room with one log that a client has asked for (`72faab2`) | Stricter |
| A refusal 2 s after a timely hello is no longer expected (`6541f4d`) | The test contradicted the promise. Its two replacements are as strict about replayed hellos |
| Brief returns and returns in a pause count (`6541f4d`) | Stricter, but a new rule excused an unanswered return of any length after any server fault. Bounded to 0.5 s in `04863bc` |
| A late load generator lengthens a silence, and frames that nobody could see need no input (`6541f4d`) | Sound |
| The cluster's model rooms can be absent, restored and uncommitted (`563fe69`) | Stricter |
| Creation must resume 25 s, not 15 s, after that test's last check (`d9cf083`) | The limit followed the product: keys now wait 70 s for servers that failed together. The test was ten minutes old, and the documents state the cost |
| Every limit that the first check found loosened is back (`e139c58`) | Verified against the earlier values. With a frozen clock, "no late input" replaces part of the rebase count, and is stricter |
| A first join may be refused if its tokens came after the join timeout and the whole match (`0a7b2b7`) | The rule was wrong: such a join is owed an answer, not a seat. The exception is narrow, and both sides of its limit are tested |
| The default capacity's test expects 340 rooms, not 450 (`173c684`); a failover's limit fell from 80 to 70 ms (`20f7007`) | The first follows a deliberate change, and the second is stricter |

One defect was found by reading and never reproduced: a relaunched client took the longest pause that any server reported, so one stale replica
could end its match after 3 s (`847c292`, fixed in `caafc45`).

## The first check

### Method

- **Records.** Ten scenarios ran under `framelog run --record`, with 3 to 6 servers and 25 to 120 live rooms (4 in the
  one used for planting). Their faults: power loss of all servers with torn, empty and old disks; two of three killed and
  one back; total, partial and one-way partitions; pauses with frozen clocks; `EIO` and `ENOSPC`; rolling restarts; wiped
  majorities. In eight of them clients meanwhile dropped out, were suspended, relaunched, shared tokens and sent invalid input.
- **The second checker** reads the JSON Lines export. It compares whole values, not digests, and shares only the arena
  with the product. It found all 31 violations that were planted in a real record.
- **The public interfaces.** A script drove the HTTP API and the client crate against plain `framelog serve` processes:
  repeated creations across ten kinds of crash, absences of 19.0 to 22 s across three restarts, edited tokens, tokens
  of ended matches, and results and replays after restarts.

### Verdicts at `12bdfe8`

Measured on real processes: 1,221 rooms and 1,020,034 frames. The promises are those of [the guarantees](../../docs/reference/guarantees.md).

| Promise | Checks | Verdict |
|---|---|---|
| One confirmed set per frame, also after pauses and with frozen clocks | 23.4 million copies | Holds |
| No confirmation by an isolated server or without a majority | 4.05 million receipts | Holds |
| Each input is what was sent, or a marker | 3.5 million inputs | Holds |
| Frames in order; states equal an offline replay; prediction within its window | 4.05 million each | Holds |
| No frame lost; one last frame; results and replays survive restarts | 4,533 | Holds |
| A return within 19.5 s gets the seat and every frame, and plays again | 804, the longest 19.45 s | Holds |
| A return after 21 s is refused for good | 17 returns | Holds |
| A token opens only its seat; the newer session wins; an ended match's token gets nothing | every receipt, and 35 attempts | Holds |
| Every join is answered; a repeated creation makes one room | 14,031 | Holds. The guarantees name a case that was not tested |
| Frames resume within 300 ms, at a second death too | 198 and 203 players, at most 80 ms | Holds |
| A pause ends | 1,202 players, at most 766 ms | Holds |
| Every match ends, at its last frame or explicitly | 8,192 | Holds, but see below |
| Clean links miss almost nothing, feel no delay, and keep the full rate beside silent and faulty players | 95 of 413,484 missed, none delayed, rate 0.9999 | Holds |
| Catch-up after a quarter of the players drop | 43 players, at most 97 ms | Holds at 120 rooms |
| Streams continue through NAT rebinds | 174 | Holds |
| 150,000 rooms, a storm of 150,000 reconnects, frame 65,536 | | Not checked here |

After a majority is wiped, the only explicit end is the client's own 60 s timeout. An app that is relaunched more often
than that is never told. The second checker counts one session's running time and passes; the project's checker counts
until the end of the run, and reports 19 such rooms as stuck.

The worse runs, all on a machine that was shared with builds:

| Run | Load generator late, p99 | Result |
|---|---|---|
| Just after the fixes, on overloaded cores | 200 to 760 ms | Safety held. 54 players resumed after more than 5 s (13 s at most), 18 placed no input 2 to 4 s after a return, and one was refused after 19.45 s, in a handshake of over a second during a leader's pause. With that seed on free cores, none of this occurred |
| Another seed, at `46dc260` | 36 ms in the timed scenario | All else held. 2.4% of clean inputs were missed and the rate was 0.991. That scenario and seed on free cores, at 0.6 ms: none of 469,869 missed, rate 1.0000, stall 91 ms |
| The final run above | 7 ms in the timed scenario | Its figures are upper bounds, not speed measurements |

### What the first pass found, at `c19b579`

No frame was forked, lost, altered or reordered in any run. Everything else was at the edges of a match.

| Finding | Cause | Outcome |
|---|---|---|
| A repeated creation made a second room: during a partition of one zone of six servers, with three of six killed, and for an ended room after a restart of all | Owners that could not know the key counted toward its quorum | Fixed: the coordinator searches all nodes or answers 503. Without the checker's excuse, one seed in 1,200 then showed two coordinators racing in that search, which is fixed too |
| `/result` and `/replay` answered 409 "not ended" for a room whose end had been confirmed | A replica that was still catching up answered | Fixed: only a current leader may say so |
| A player was refused after 19.46 s | Two replicas had restarted, and the new handshake ended after 20 s | Fixed: a hello in time adds at most 0.8 s |
| An app that died between receiving the end and simulating it was refused at its relaunch | An acknowledgement counted as "finished" | Fixed: the client says when the game has had the last frame |
| After a restart, an ended match's token got all its frames | Who had finished was known only in memory | Fixed: a `Finished` log entry |
| The delayed first message of a dead app superseded its relaunch | Claims were ordered by arrival | Fixed: a connection older than the latest claim must handshake again |
| Two clients got different copies of an internal entry after the end | An ended room recovers without witnesses | Fixed: clients get no entry after the end |
| Wiping a disk every 3 s left rooms without a leader for good | A move waits for a player's acknowledgement, so it was unfinished at the next wipe | Outside the fault model. The guarantees now say so |

For the ended token, refusing every new session after a restart was rejected: it would refuse a player who is owed the
last frames. The first `Finished` entry did not work, because the WAL's commit length lags by one entry and a restarted
replica saw the end but not what followed. The entry states a fact, so it now counts even when uncommitted.

Three of the check's own tests were wrong, and were corrected without a second reviewer. An edited token kept working because
the edit hit its address hints; it now mixes two tokens' grants and keys. The wiping deploy expected no loss; it now
allows an explicit end, and a copy with intact disks allows none. A client that was relaunched or suspended was called
stuck before its own 60 s timeout had run.

### Review of changed tests and checker rules

| Change | Verdict |
|---|---|
| A second room was excused when two servers were hit (`da320ab`), and in seeds that stop after a wipe (`4cfdafc`) | The test was right. Both excuses are removed |
| WAL damage: an exact prefix instead of a count (`72ebd2c`) | The test was wrong; the replacement is stricter |
| A restarted app is a new session (`da835d2`); a return to an ended match and overlapping downlink outages (`11306d3`); absent time owes no answer (`028eaf9`); the unknown-connection notice (`a04cc50`, `58b0ab2`); an epoch that the leader does not follow (`7ee1a25`) | The tests were wrong; the replacements are as strict |
| A paused server's buffer separates two isolations (`4cfdafc`) | Sound. The second checker joins the times without a majority, and found nothing |
| Returns under 0.5 s, or only during a pause, do not reset the 19.5 s (`4cfdafc`) | Weaker than the promise. Removed in `6541f4d` |
| Seeds skip their final fault unless rooms are redundant, and excuse a move that waits for an absent player (`da320ab`, `028eaf9`, `63d8c23`) | They match the documented fault model. "Redundancy is restored" holds only while a player is present |
| Pauses are asserted by latency, not by the stall (`70995d4`) | The old figure did not exist. Equivalent |
| The MTU test got a larger MTU and larger frames (`4cfdafc`); a count of rebases was dropped (`643f81a`) | A changed workload and a lost assertion. Both are restored in `e139c58` |
| First frame at a new address 77 → 94 ms (`27d3652`); latency after a thin catch-up 150 → 300 ms (`357e07e`); one player asserted instead of all (`53d1704`) | The tests were right. Restored in `68313b1`, and they pass |
| Missed inputs at a route change 0 → 4 and at a new address 0 → 2 (`a49654f`); a 40 → 200 ms allowance after a pause; start in 0.5 → 0.8 s and 31 → 33 rooms admitted (`a607fc7`) | The tests were right, and the limits had followed the product. All are restored in `e139c58` |
| The region scenario's timing (`a792cfc`) | The shortened version was wrong: it expected a failover with two of three replicas down. The earlier file is restored exactly |
| The hostile client asks for a relay until it is seated (`8324124`) | Only the setup changed, and it is as strict. The cause of the one timeout that prompted it is not confirmed |

### After the last fix

`f41caf3` made a room start at its join timeout even if nobody has joined. The whole check was repeated on it, unchanged:
every promise held, and the second checker again found all 31 planted violations. The longest failover stall was 79 ms.
Its scenarios do not reach the second rooms that 13 of 100,000 simulator seeds show at the same commit.

## A P2 report that was a rounding error

At `ec80b9d`, on a busy machine, eight cases passed and `partitions` failed P2 for one frame of one room. The cut was timestamped at 15,502 ms, the frame's
inputs at 15,501 and 15,502 ms, and the isolated leader's frame was read at 15,506 ms. The other servers later served the same frame.

The record has whole milliseconds, so it cannot order those inputs and the cut. The 21 frames whose last input came 1 to 7 ms after a cut were not confirmed by the isolated
server. That suggests rounding, but needs a commit within the same millisecond, and two frames from 3 and 4 ms before a cut were not confirmed either. The other candidate is a batch
acknowledgement, already in the socket, that covers a later append.

The check now times inputs, receipts and cuts in microseconds. Its case `repeated-cuts` makes 90 cuts of that kind, in which a server can send but not receive.

| Six runs on real processes at `5e32cf8`, on a busy machine | |
|---|---|
| Cuts | 540 |
| Frames that the isolated server delivered, with their last input from the 3 ms before the cut's timestamp | 72 |
| The same with an input from after it | 0 |
| The shortest time from a frame's last input to its receipt | 514 µs |

One of the 72 had an input from 782 µs before the timestamp and in the same millisecond, so **the old rule would have reported it**. The timestamp follows the exit of `ip rule add`,
and a commit fits into less than a millisecond. The first report has that shape, and the other servers had its frame. Its record cannot be judged again, but the other candidate has no support:
the model of batch acknowledgements passes with two faults. **Test:** `an_input_and_a_cut_in_the_same_millisecond_are_ordered`.

The new case also found that [a leader that cannot receive was replaced late](../failover/leader-that-cannot-receive.md).
