# A review of commands, seats, snapshots, address families and the result feed

The reviewer wrote none of this code. The verdicts are model-labelled.

## Faults

Each has a test that failed before its fix. None was reproduced on real processes.

| Fault | Found by | Fix |
|---|---|---|
| **A lost outcome.** A session that claims its seat after the last frame can get every frame before its own claim is stable. It sent no action until it saw that claim, but did send its final checksum, which ended the match. The result then had only the opponent's outcome. | Adding outcomes to the seeds: 4 of the 700 from 2,000,000 | After the last frame, every message carries the outcome. Withholding the checksum would have delayed ends by up to 1 s. |
| **One client could use up a thread's background budget** (P25). A chunk request was charged up to 64 datagrams, even in a room without snapshots, and had no limit of its own. At a capacity of 500 rooms, 400 requests a second exceed the budget that all catch-ups, or all spectators, share. | Reading | Only answers are charged, and a connection gets the rate of a log's catch-up. A client with many connections, as a spectator token allows, still gets a multiple of that. |
| **A replaced player's checksums counted for the new one** (P30). After an early final batch, the end did not wait for the new player's checksum or outcome. | Reading | A backfill discards the seat's pending reports. |
| **Messages lost their 4-byte header for good** after about 55 entries that are no frames: half a minute with snapshots and four players. | Suspected, and confirmed by a test | An extended offset: 5 or 6 bytes, where the full form has about 10. |

## Read without finding a fault

- **Recovery.** A kicked player is refused from its closure on, so a witness of the closure has all that the player saw. A log without a
  backfill's stable claim still needs the roommate who acknowledged it. The model check has no backfills, so this is an argument only.
- **Inputs.** The old player's buffered inputs outlive a kick, but a closed or unclaimed seat takes none, and the next claim clears them.
  Each generation has its own key.
- **Snapshots.** A token attests a frame once, and only for its generation. Chunks obey path validation. Once a player of a 2v2 has left, the
  other team is a majority, for outcomes too.
- **Reply sources.** The control buffer has exactly `CMSG_SPACE` of the larger message, and the socket enables no other.
- **The cursor.** A forged position is clamped, and harms only its reader.
- **HTTP.** About 100 valid, malformed, oversized and unauthorized requests to a real cluster gave no 5xx. A seat that is not UTF-8 is
  reported as a bad `room_id`, and a repeated query parameter has the `field` ".". The retry of a confirmed command can get `room_ended`.

## The cost for a room without features

Commands and snapshots had added 273 and 199 instructions to a room-frame. A player's message was tested for a refusal twice, for a stale
claim once, and for its seat three times. A session that holds an open seat now skips most of these.

| `framelog-frame-path --rooms-per-server 60 --callgrind`, release profile | `fbd5c72` | With that and the other server changes above |
|---|---|---|
| Instructions for players' messages | 10,271 | 9,723 |
| All instructions | 26,779 | 26,235 |
| L2 misses | 90.8 | 90.5 |

The 544 saved exceed the 472 added, but the three figures come from different commits and profiles.

## Changed tests

| Change | Verdict |
|---|---|
| `abi.rs` expects `Unreachable` | Accepted as a deliberate break. Existing values keep their numbers, and the session still fails at `pause_timeout_ms`. A program that retries only on `TIMED_OUT` needs the changelog's step. |
| `authentication.rs` allows `UnknownSecret` | As strict. The notice has 17 bytes, is rate-limited and echoes the hello's nonce, and the test demands exactly three. |
| A seat's stalls end at the kick request | Accepted: the roommates are still measured. It would hide that seat's stalls during a kick that never completes. |
| A `Kicked` refusal needs no expired window | Accepted. It needs a request for that seat, and is never valid for the new player. |
| `snapshot_restored` may skip frames | Accepted. It must come first, at a frame that has been received, and later state hashes are still compared. |
| `restarts_and_copies_neither_omit_nor_repeat_a_result` reads after each restart | Accepted, since delivery is at least once. Its name holds only for such a reader; the next test covers omissions for an old cursor. |
| The lag switch has three seats at window 30 | Accepted. The third seat prevents deferral, so the 40 ms mean what they did. Two seats keep a case of their own, tightened from 47 to 43 ms. |
| A seed's death spares the bootstrap server | Accepted by P5. In that episode the bootstrap server no longer dies, even as a leader. |

## The suite's duration

Extrapolated from a busy machine: the 72 process tests take 424 s in series, the eight heaviest other binaries 401 s of CPU, and the rest
about 45 s. That is about 8 minutes on 2 cores. The replication tests are half of that CPU, and the deploy with empty disks takes 29 s.

## Gaps

The load generator and the seeds never end a match by outcomes before its frame limit. They have no metadata, other reconnect windows,
sparse saving, custom predictor or catch-up budget, and check neither seat events nor seat statistics. Only directed tests cover these.
