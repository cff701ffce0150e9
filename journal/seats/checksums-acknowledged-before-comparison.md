# Acknowledged checksums were never compared

**Open: the fix below, `c3f20a96`, was undone.** With it, one simulation's seed met [an older fault of the repeats](../netcode/loss-taken-for-a-queue.md), whose fix exposed [a third fault](../failover/relay-oscillates-behind-a-small-mtu.md).
The fix for that one broke drains, and no time was left for a full run of another. Apply the three again, last first. The tests are expected failures meanwhile.

**Found by** a tester, in three ways. In each, a short desync ended as `agreed`, and a lasting one was named late.

| Trigger | Wrong results | Cause |
|---|---|---|
| A follower relays large inputs | 6 of 14 | The batch did not fit into the relayed message beside the inputs, and was dropped |
| A follower relays, and the servers' links lose 5% | 5 of 100 | The follower forwarded the batch once |
| All servers restart, and the same one leads again | 8 of 60 | The leader held the batch in memory, and games repeated checksums only to a new address |

**Cause.** Any replica acknowledged a batch when its connection received it, and the game took that as permanent.

**Fix.** Only the comparing leader acknowledges, and its acknowledgement holds for its term.

- The sequencer decides on the acknowledgement after it has inserted the batch. A relay passes it on (`RoomMessage::ChecksumAcknowledgement`).
- A batch that does not fit beside the inputs is relayed in a message of its own. Repeating alone would not help, since the repeat is larger.
- A game forgets its acknowledgements at each new term, and ignores those of an earlier one.
- A final batch is final only if its game has the leader's first entry. The seeded test found this fourth way once the others were fixed, in 11 of 720
  matches with a fault in the last eight frames. A game sent its final batch to the restarted leader before it had heard from it, so the batch omitted
  what the earlier term had acknowledged, and the match ended before any repeat.
- Games of `96f8036` and `54a09d53` do not watch the term. Their batches, which have no high halves, are acknowledged only once every present
  roommate has reported those frames. The reports that await an absent roommate are already in the WAL.

## Options

The byte counts are calculated for 60 Hz, not measured.

| Option | Why not |
|---|---|
| Store every batch in the WAL of a majority before the acknowledgement | Four more records a second for each player on each replica, in every match |
| Acknowledge all games' batches only after the comparison | One rule and no change of the client, but a batch grows to 64 frames before it is acknowledged: 43 checksums on average instead of 15, or 900 B/s more at 8 bytes each |
| Make an earlier game forget, by an answer that denies the leadership | That datagram can be lost, and it makes the game hedge |
| Always send the newest 64 frames as the final batch | 512 bytes in each round until the end, and a longer gap remains |

## Costs

- A relayed player causes four more small datagrams a second between servers, and four more with large inputs.
- A game of an earlier release sends about 450 B/s more. Beside a roommate that reports no checksums, it repeats the newest 128 to 192 frames four times a second.
- A match whose leader changes after the last frame ends up to a round trip later.

**Tests.** [checksum_delivery.rs](../../crates/node/tests/rooms/checksum_delivery.rs) plays seeded matches with a desync of about one frame, and checks the verdict and its frame.
Its first version of the large inputs passed without the fix: one seat of up to 128 bytes did not fill a message, and a token with three to five seats does.
`end_waits_for_the_final_checksums_until_its_timeout` sent final batches with an acknowledged length of 0, which no game does. They now have the log's length.

**Freezes.** With the fix, `random_loss_freezes_no_more_than_the_reference` fails its case of 64 bytes, 10% loss and 150 ms: seed 1 has 8 excess freezes in one match, and had none.
Over seeds 1 to 64 of that case, five seeds have excess freezes both before (7 freezes) and after (14), and only seed 1 misses the gate. That suggests chance, but the cause was not traced.
