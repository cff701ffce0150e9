# Commands, seats and outcomes

## The problem

A brawler that was built on the client could not have run ranked matches. It had to put character picks and emotes into
inputs, and that trial lost 5 of 84 on a spiky link, because an input may be missed by design. Frame 0 came before its level
had loaded, a cheater could not be removed, and the backend learned who had won only by simulating the replay.

## One mechanism: repeat until the log shows it

Every new thing is a log entry, and its sender repeats it until the log has it. `History` decides from the log alone whether
the next entry may be that action, so a client, a leader and its successor agree, and a failover needs no code.

| Question | Options | Choice |
|---|---|---|
| How does a sender learn of success? | An acknowledgement; its own copy of the log | The log. A leader can acknowledge what its successor never gets. |
| How is a duplicate found? | A set of ids; a count for each session | A count for players, which also keeps their order. The backend has no session, so the history keeps its last 256 ids. |
| Which clock limits the rate? | The leader's; confirmed frames | Frames, so that a failover does not refill the budget. The price is that only the burst is available before the start. |
| Where does a command travel? | Beside the inputs; in its own datagram | Its own: the largest inputs leave no space for 512 bytes. |
| When does the API answer? | At the commit; once the entry is stable | Stable. A recovery from two logs may discard a committed kick that no player has received. |
| Where do seat statistics travel? | In downstream messages; in the log | The log, at most every 2 s and only on request. Relays, spectators and successors then need nothing more. |
| Who ends a match? | The first outcome; all; more than half | More than half. The first lets a loser end it early, and all lets a loser block it. In a duel a loser still can, so the backend sees pending outcomes. |
| Does a token request for a closed seat backfill it? | Yes; only with `backfill` | Only then. Otherwise a backend that refreshes tokens would readmit the player that it has just kicked. |

These were decided by argument. Only the chosen options were built.

## What a backfill does to recovery

Three rules assumed that a closed seat stays closed, and reading them found all three.

- A seat's first session got committed entries at once, because a log without its claim has an unclaimed seat, which blocks a
  recovery. After a backfill such a log has a closed seat, which blocks nothing. So that session now waits for a stable claim.
- For the same reason, only an unclaimed seat of generation 0 makes entries stable without an acknowledgement.
- A recovery skipped closed seats. It now also asks the sessions of any later claims in the log.

Seed 5,939,346 on `3747cda` found a fourth case. A kicked player left 20 ms before the leader died and a follower restarted. No
disk showed the kick as committed, so the recovery waited for that player forever. A roommate who has received the kick proves its
commit, so such a seat no longer reports, and neither does one that left or expired.

Five seeds on `ab22865` (8006373, 8006601, 8013824, 8024718, 8069201) lost two servers 12 to 48 ms after a kick, which a roommate need not have received.

| Option | Result |
|---|---|
| Skip a seat whose kick is in the log, committed or not | Not built. A later leader may have replaced the kick and served that player |
| Refuse the player only once the kick is stable | **A wrong guess:** the directed test still failed. Three copies make an entry stable, although no disk shows its commit |
| A confirmation entry, as [for the end](../recovery/confirmed-end.md) | Not built. It is the only complete option, and needs a new entry type |
| **The leader announces the commit, each replica writes it, and the refusal waits for a follower's acknowledgement** | Passes with each server dead, at eight delays from 2 to 150 ms |

The refusal does not wait for those syncs. If a power loss erases them and no roommate has the kick, the room still needs the third replica.

The model check of recovery has no backfills. A directed test and the seeds cover these rules.

The old token's connections would also have counted against the new player's limit of four. They are dropped at their next
message, like stale claims, and their hellos are refused.

## An outcome lost in a failed transfer

Seed 9,054,717 on `fdee6d5` ended a duel with both final checksums and neither outcome. A paused leader resumed after the last frame
and began a leadership transfer, during which its replica refuses every proposal. Each player's message had an outcome and a final
checksum. The outcome was dropped, to be repeated, but the checksum needs no entry and was kept. The transfer timed out after 61 ms,
and the leader ended the match at once. Repeating an action suffices only if nothing else in its message can close the log first.

| Option | Result |
|---|---|
| Ignore checksums during a transfer | Not built. Clients do not repeat acknowledged checksums, other than the newest |
| Keep them, but not as final | Not built. If the 1.5 s timeout passes during the transfer, the outcome is still lost |
| **Keep a refused outcome, and append it before the end** | The seed's trace is unchanged until both outcomes precede that end |

An outcome now lasts as long as the checksums beside it: a new leader has neither, and a backfill discards both. A relay can drop
actions from a full message, but a final message has no inputs, and its outcome fits.
`outcomes_received_during_a_failed_transfer_precede_the_end` had 0 of 4 outcomes before the fix. The fault was not reproduced on real processes.

## Two side effects

- A spectator's delay was enforced by withholding the delay's frames plus *all* other entries since the start. That was a
  handful, but each command would have added a frame of delay. An index with one sample a second replaces it. With 64 commands
  in 3 s, a delay of 60 frames stays within 68.
- The client consumed entries eagerly, so a checkpoint could fall between a command and its frame, and the relaunched game
  would never see the command. A command now stays queued until its frame arrives.

A session also gave up after `pause_timeout_ms`, although a long reconnect window still kept its seat. That was overlooked at
first. The timeout now grows with the window.

## The round-trip time

A game reads its socket once for each rendered frame, so `rtt_us` included up to a frame of waiting. A minimum filter would
not remove that, because sending and reading have the same phase. The client now subtracts the time since the kernel's
timestamp. The tick clock keeps the longer time, since a frame is of no use before the game reads it. A browser handles each datagram
on arrival and needed nothing. Windows has no such timestamp in the library used.

## Evidence

Simulated: seeds 2,000,000 to 2,000,799 passed. 234 of them delivered 82,835 commands, and 169 had 604 backfills.
`scenarios/commands-and-kicks.toml` passes, and fails with each planted bug:

| Bug | Violations |
|---|---|
| `command-forgotten` | 150 of commands |
| `command-doubled` | 943 of commands |
| `command-split-from-frame` | 4,268 of commands |
| `kicked-player-plays-on` | 1,096 of seats |
| `replaced-token-accepted` | 326 of seats |

Seed 5,915,638 on `f2122e2` counted a kicked player's wait for its refusal as a stall of 320 ms. The room owes that player no
frame, so its stalls now end at the kick request, as all do at a requested end.

The seeds have outcomes only at the frame limit ([the review](../reviews/review-of-match-features.md)), no metadata or other reconnect windows, and the checker sets no deadline for the backend's answers.

## The cost for a room that uses none of this

`framelog-frame-path` under Callgrind, for each room-frame over three replicas. These are counts, not times.

| | `eb4668c` | `64e889d` |
|---|---|---|
| Bytes from players, to players, in the WAL | 173.7, 113.7, 66.8 | the same |
| Bytes between peers | 35.18 | 35.19 |
| Instructions | 26,599 | 26,872 |
| L2 misses | 161.6 | 163.3 |

The aim was no cost at all, and 1.0% is a miss. 253 of the 273 instructions are in the handling of players' messages: one more
optional field to decode, the comparison of the generation, and a window that is no longer a constant.
