# Rooms without tokens in a rebuilt registry

**Problem.** Only the registry knows which rooms got tokens, and a sweep runs when that knowledge is lost. It guessed in two ways, and both gave wrong answers:

- It adopted a replica whose entry 0 had never committed. With the other two disks damaged, the feed called that room lost, and a repeated creation got its tokens ([three of 12,000 seeds](../reviews/seeds-after-the-speed-changes.md)).
- Of two rooms of one key without players it took either. A tester saw 3 of 2,712 keys get two rooms.

Both reproduce on virtual time, and failed first: `a_rebuild_makes_no_room_of_a_creation_that_has_never_committed` on real nodes, and `a_key_with_two_adopted_rooms_is_refused_until_a_player_has_joined_one`.

## Options

Only the last two were built.

| Option | Verdict |
|---|---|
| Commit the registration to the room's log before any token | Adds a third commit, 3.5 of 21 ms, and makes a repeated key need the room's servers. It also needs a fence: a sweep can choose a rival while that commit is in flight. |
| The same without waiting | Narrows both windows to milliseconds, and closes neither. |
| Register only the latest id of a key, so that the highest number on the disks wins | Needs no write. But a slow first room could no longer win against its hedge, so slow disks would fail creations, and numbers have no order across epochs. |
| Skip a replica that knows of no commit | Hides real losses: a waiting room's commit was on no disk until its first player came. |
| **Store that commit, and drop a lost room for which no replica knows it** | Chosen. One WAL record for each replica, for which nobody waits. |
| **Refuse a key while several rooms could have its tokens** | Chosen. It costs time and never a right answer. |

## Details that mattered

- The mark "uncommitted" must not outlive the truth, or a real match's loss would go unreported. A reporting node can restart and forget to report again. So the registry returns the mark in `GetRooms`, which every replica asks when it regains a leader.
- The dropped id is not closed, because a disk that turns up may recover the room.
- A sweep can adopt the uncommitted room of a request that is still running. The first version failed that request, which an existing test showed. It now asks again every 60 ms.
- A discard of the bound room counted as an end, because the key may have been answered with it. A contested key never was, so that discard now settles it.
- **A wrong guess:** a new room's commit length is 1. It is 2, so the first version stored nothing, and `a_room_with_tokens_and_no_player_is_reported_lost_from_any_one_disk_after_a_rebuild` failed.

## What it costs, and what remains

- A contested key gives 503 until a player joins, or for the rooms' join timeout and up to five minutes. Mostly neither room has tokens, and the caller needs a new key.
- The slower follower learns of the commit with its next retransmission. If the registry and the two other disks are lost before that, the room gives 404. Before, that window ended when the follower had entry 0.
- A creation that committed its room and failed before the registration still leaves that room. A failed request may take effect, so this is no wrong answer, and the fault model states it.

`a_sweep_prefers_a_live_room_without_players_to_an_ended_one` asserted one of the guesses. Its replacement requires the refusal.
`a_creation_whose_id_a_sweep_has_closed_starts_again` had passed with tokens for a room that the test had deleted from every server. It now hides all rooms of the request, and checks that the answer is the only live room.

**A failed attempt:** a request that met its own contested rooms abandoned all but the one that it was registering, and asked again. If the sweep had missed that one, the last of the others got the key just before its discard, so the tokens were for an ended room.
Such a request now fails. A discard that arrives after its room has become the key's only one still ends that room, as before.
