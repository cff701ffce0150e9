# An interrupted attempt's room blocked its key after a restart

**Found by** a model developer, as [a limit of the stored winners](keys-outlast-long-outages.md).

**Symptom.** A key had tokens for one room, and an interrupted attempt had left another. After a power loss of all servers, a retry got 503 until a player joined.

**Cause.** An owner stored the winner only once it had heard of both rooms, and up to 300 ms later. A first leader that crashes keeps its room to itself until it restarts, so in that case no owner ever stored anything.

**Fix.** The winner is stored whenever a second room is possible: the coordinator has asked several first leaders, or an owner has promised another coordinator before. The write begins at once. Tokens do not wait for it.

**Tests.** The two regular tests of `rival_rooms.rs`, which both failed first.

**Cost.** A write of the `members` file on three servers after such a creation, and up to 1,024 more entries of about 30 bytes in it.

## What stays open

If the owners restart before a winner is chosen, or during that write, the key gives 503 until a player joins or it expires. A caller that has no tokens can use a new key.

| Option (on paper) | Why not |
|---|---|
| A sync before all tokens, so that no stored winner means no tokens | Two syncs in each creation. One old disk, or a room of c8de75d, would turn the safe 503 into a second room |
| The room that was started last wins | Ballots start again after a restart, so that order would need wall clocks |

## The simulator's exemptions

- `has_competing_room` excused a 503 for a key with two rooms unless a healthy server knew the winner. It is deleted: beside one sick server, every key that has had tokens must succeed. None of 4,000 new seeds failed for that.
- `LostKeys` is unchanged. It allows a second room only if no running server knows the first, and all servers that stored it have lost their disks, except one that has been down for 10 s. Those are two rows of [the proofs](../recovery/indistinguishable-executions.md#the-room-api).
- In seed 13010068 a server lost its exemption as one of three with empty disks, because another ran for 2 ms with an old disk. The checker now asks which *run* the server lists. That seed has another trace by now, so the test is `a_run_with_an_old_disk_informs_only_the_servers_that_list_it`.
