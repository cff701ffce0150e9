# A timer gave a key a second room

**Found by** a model reviewer of the guarantees, who called their row on second rooms wider than its proof.

**Symptom.** A key made a second room once all servers that knew it had been unreachable for 70 s, or for 10 s if they were two.

**Cause.** The wait for failed servers ended by a timer, in "no such key".

| Option (on paper) | Verdict |
|---|---|
| Refuse every new key while two servers in different zones are unconfirmed | Any two deaths within five hours would stop creation |
| Refuse only the keys with two failed owners | A quarter of the keys of six servers, after any two crashes |
| Bindings on the owners' disks | Would keep most keys working after a power loss that two servers do not survive. A new stored format and a sync in each creation. Not built |
| **Make two failures harmless, and wait after more** | Chosen |

**Fix.**

- Tokens are issued once three servers, or a majority, have the binding. Other nodes stand in for a silent owner.
- An owner renews a key whose holders have all stopped, and stores its room in the `members` file. Otherwise it forgot the key after 10 minutes or a restart.
- A *mass failure* is awaited for as long as its nodes are unconfirmed. Two servers that were the majority are one too. The `members` file keeps its nodes, and a new node asks for them.
  After a minute a key without two established owners is refused at once, without a search, and the error names the servers.

**Test.** `key_outages.rs` cuts off every set of two or three of four to seven servers for 13 minutes, while the rest run on, lose power or are deployed with empty disks. All four tests failed first. With
`lost_keys.rs`, they found two errors in my first version:

- I renewed a key only if a holder was missing. A holder that has restarted and cannot learn its commit index does not renew it either.
- A wiped node that learned of two awaited servers a minute after its start saw no restart near their failure, and released them. It now inherits the verdict.

A model tester of operations then found two needless refusals on real processes:

- Two separate crashes and a power loss within 60 s counted as a mass failure, because the `members` file did not say that the wait for them had ended. It now does
  (`a_power_loss_after_two_separate_crashes_refuses_no_key`).
- So did the loss of the smaller of two zones. Just ending that wait made second rooms, so a binding must now also be in two zones
  (`the_loss_of_the_smaller_of_two_zones_makes_no_second_room_and_no_lasting_refusal`).

Three tests asserted that keys resume by themselves after 70 s or 10 minutes. They now assert the refusal, and that keys resume once the ids run again.
`an_owner_with_an_empty_disk_waits_for_failed_servers_that_it_has_never_known` needed two of seven servers to issue tokens, and now uses three.

**Cost.** After a mass failure, the keys without two surviving owners get 503 until an operator starts those ids, or for 5 h 25 min. That is 26% if one server of each zone of nine fails (computed),
and all keys once the others have restarted. A creation waits for its third owner. An owner's `members` file grows by about 30 bytes for each key of the lost rooms.

## 404 behind a partition of over 5 h 25 min

Every room from before the partition has expired by then, so a hidden room was minted behind it. A room id now has 16 bits of its first leader's hash, and is never denied while that node and a second
server are recorded as failed. The other 32 bits are a counter with a random start, because 32 random bits would collide too often on a few servers. **Cost:** those servers' expired rooms give 503 until their ids run again.
The test is `a_room_behind_a_partition_of_seven_hours_is_not_denied`.

## 503 for a key with two rooms, after a power loss

Only the owners' memory said which room had won. An owner that hears of two rooms now stores the winner's id in its `members` file. It stores no binding, which an old disk could bring back after the key's reuse.
The test is `a_key_finds_the_winner_if_its_second_room_commits_just_before_a_power_loss`.

## What stays open

Each had a test that was expected to fail. What [remains of the second](api-rival-room-blocks-key.md) has `known_issue_a_key_gets_a_room_after_a_power_loss_between_its_second_room_and_its_tokens`.

| Case | Why |
|---|---|
| After a partition of 5 h 25 min, both sides bind a new key, and a listing omits the other side's rooms | Neither request names a server. It was [closed later](api-long-partition-splits-keys.md) |
| The owners restart before one has stored a winner, or before any was chosen | The answer is 503, which is safe. A fix needs a sync or a log entry in each creation |
