# The independent promise check

**Problem.** The checker, the simulator and the product were written together, so they can share a blind spot, and a
checker rule can be relaxed until a failure goes away. Someone who had written none of them checked the promises again
with a second checker, on real processes. That checker and its scenarios are kept outside this repository, so that they
are not tuned along with it.

## Method

- **Records.** Ten scenarios ran under `framelog run --record`, with 3 to 6 servers and 25 to 120 live rooms (4 in the
  one used for planting). Their faults: power loss of all servers with torn, empty and old disks; two of three killed and
  one back; total, partial and one-way partitions; pauses with frozen clocks; `EIO` and `ENOSPC`; rolling restarts; wiped
  majorities. In eight of them clients meanwhile dropped out, were suspended, relaunched, shared tokens and sent invalid input.
- **The second checker** reads the JSON Lines export. It compares whole values, not digests, and shares only the arena
  with the product. It found all 31 violations that were planted in a real record.
- **The public interfaces.** A script drove the HTTP API and the client crate against plain `framelog serve` processes:
  repeated creations across ten kinds of crash, absences of 19.0 to 22 s across three restarts, edited tokens, tokens
  of ended matches, and results and replays after restarts.

## Verdicts at `12bdfe8`

Measured on real processes: 1,221 rooms and 1,020,034 frames. The promises are those of [the guarantees](../docs/guarantees.md).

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

## What the first pass found, at `c19b579`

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

## Review of changed tests and checker rules

| Change | Verdict |
|---|---|
| A second room was excused when two servers were hit (`da320ab`), and in seeds that stop after a wipe (`4cfdafc`) | The test was right. Both excuses are removed |
| WAL damage: an exact prefix instead of a count (`72ebd2c`) | The test was wrong; the replacement is stricter |
| A restarted app is a new session (`da835d2`); a return to an ended match and overlapping downlink outages (`11306d3`); absent time owes no answer (`028eaf9`); the unknown-connection notice (`a04cc50`, `58b0ab2`); an epoch that the leader does not follow (`7ee1a25`) | The tests were wrong; the replacements are as strict |
| A paused server's buffer separates two isolations (`4cfdafc`) | Sound. The second checker joins the times without a majority, and found nothing |
| Returns under 0.5 s, or only during a pause, do not reset the 19.5 s (`4cfdafc`) | Weaker than the promise. The second checker has no such rule |
| Seeds skip their final fault unless rooms are redundant, and excuse a move that waits for an absent player (`da320ab`, `028eaf9`, `63d8c23`) | They match the documented fault model. "Redundancy is restored" holds only while a player is present |
| Pauses are asserted by latency, not by the stall (`70995d4`) | The old figure did not exist. Equivalent |
| The MTU test got a larger MTU and larger frames (`4cfdafc`); a count of rebases was dropped (`643f81a`) | A changed workload and a lost assertion, with no replacement |
| First frame at a new address 77 → 94 ms (`27d3652`); latency after a thin catch-up 150 → 300 ms (`357e07e`); one player asserted instead of all (`53d1704`) | The tests were right. Restored in `68313b1`, and they pass |
| Missed inputs at a route change 0 → 4 and at a new address 0 → 2 (`a49654f`); a 40 → 200 ms allowance after a pause; start in 0.5 → 0.8 s and 31 → 33 rooms admitted (`a607fc7`) | The tests were right, and the limits followed the product. Not restored. None concerns safety; [adaptive-deadline](adaptive-deadline.md) has the trade-off for the first three |
| The region scenario's timing (`a792cfc`) | The shortened version was wrong: it expected a failover with two of three replicas down. The earlier file is restored exactly |
| The hostile client asks for a relay until it is seated (`8324124`) | Only the setup changed, and it is as strict. The cause of the one timeout that prompted it is not confirmed |

## After the last fix

`f41caf3` made a room start at its join timeout even if nobody has joined. The whole check was repeated on it, unchanged:
every promise held, and the second checker again found all 31 planted violations. The longest failover stall was 79 ms.
Its scenarios do not reach the second rooms that 13 of 100,000 simulator seeds show at the same commit.
