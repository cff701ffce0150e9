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

## What the first pass found

No frame was forked, lost, altered or reordered in any run. Everything else was at the edges of a match.

| Finding | Cause | Outcome |
|---|---|---|
| A repeated creation made a second room: during a partition of one zone of six servers, with three of six killed, and for an ended room after a restart of all | Owners that could not know the key counted toward its quorum | Fixed: the coordinator searches all nodes or answers 503. A smaller case remains, see below |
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
| Missed inputs at a route change 0 → 4 and at a new address 0 → 2 (`a49654f`); first frame at a new address 77 → 94 ms (`27d3652`); latency after a thin catch-up 150 → 300 ms (`357e07e`); one player asserted instead of all (`53d1704`); start in 0.5 → 0.8 s and 31 → 33 rooms admitted (`a607fc7`) | The tests were right, and the limits followed the product. None concerns safety; each is a cost of that commit. The 77 ms, the 150 ms and the assertion on all players are restored and pass; the missed inputs remain ([adaptive-deadline.md](adaptive-deadline.md)) |
