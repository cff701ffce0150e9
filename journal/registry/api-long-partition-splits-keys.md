# Both sides of a long partition went on alone

**Found by** a model reviewer of the guarantees, as [a limit of the wait for failed servers](keys-outlast-long-outages.md).

[Agreed voters](agreed-voters.md) later replaced most rules of this entry, and closed the cases that it leaves open.

**Symptom.** After a partition of 5 h 25 min, both sides bound the same key, and each listing was complete without the other side's new rooms.

**Cause.** Each side concluded from a timer that the other's rooms had all expired, although nothing stopped it from creating more.

| Option (on paper) | Verdict |
|---|---|
| Never stop waiting for two failed servers | Any two crashes without a replacement under the same id would end listings and 404s for good |
| Never stop waiting for a mass failure | Three deaths among 300 servers would refuse all keys at a deploy weeks later. It also misses a minority of two |
| **Only one side may go on** | Chosen |

**Fix.** A node is *outnumbered* while the running servers are no majority beside those of a mass failure. It then stops waiting for nobody, so it binds no new key, denies no room and completes no listing.
After 30 minutes it also refuses creations without a key. The majority waits 35 minutes longer before a listing is complete, by when those rooms have expired. This needs no new stored state.

**Test.** `key_outages/partitions.rs` splits four to six servers in one to three zones in every way for 31 hours, also with a power loss or a deploy on both sides. Both tests failed first.

**Cost.** After the loss of most servers at once, keys wait for the operator without limit, and after 30 minutes all creation does. After two losses, listings give 503 for 6 h in place of 5 h 25 min.

## A server that changes sides

I found this by reading, and `no_server_that_changes_sides_lets_both_sides_bind_a_key` failed at once. Two of five servers are cut off. After a minute the other three are the voters, and one of them then moves
to the first two. Each side is now a majority of its own list, and both bound keys 10 s later.

The moving server now sees that two missing servers were the majority of the voters that they know. It awaits them as a mass failure, even if they share a zone, and its confirmations pass that on to nodes that were cut off.
My first two versions missed that it never lacks a majority itself, and that a round goes on without one silent zone. **Cost:** two of three servers that die within 10 s of a scale-out are a mass failure too.

## What stays open

Servers that join the minority until it is the larger side end its refusal, as they must if an operator replaces a destroyed majority under new ids. If the partition then lasts 5 h 25 min, both sides go on.
Refusing until the lost ids run again would close it, but would stop a healthy cluster for good after two of three servers were replaced. The test, `a_minority_that_outgrows_the_majority_makes_no_second_room`, passes with agreed voters.

## What a tester of the fix found

| Find | Cause |
|---|---|
| A server that changed sides after 61 to 63 s still split the keys | It heard the minority just before their time as voters ended, and the others dropped them just after |
| So did a server that was replaced on the minority's side with an empty disk | Only its disk knew that the other two were a majority |
| So did a majority that was cut off in two steps, after 10 minutes | The wait for the first step had ended, so the minority saw no mass failure |

The third is fixed: after 8 minutes without a majority, a node awaits every missing voter as a mass failure (`no_majority_that_is_cut_off_in_two_steps_lets_both_sides_bind_a_key`, which failed first).

**The first two stay open,** with tests that are expected to fail. I had closed them by applying that rule after 40 s, and taking any two missing voters for a possible majority. The tester showed that a zone's loss and one reboot of 45 s
then refused all new keys, which is far more common, so I undid it. It had also missed a server that changes sides twice, one that drains and starts on the other side, and a minority that restarts.
The cause of all five is that each side shrinks its voters without the other. Closing them needs an agreed set of voters.

A server that started just as two of four were cut off made the other two a majority. They saw that the missing two had been one, but their established owners went on deciding keys.
They now discard their confirmations (`no_server_that_starts_as_a_partition_begins_lets_both_sides_bind_a_key`, which failed first).

The tester also showed a cost of the first fix. A zone that fails while another has drained can be the majority of the remaining two, so new keys wait for it.
A test showed that it did bind keys alone, so that wait stayed. With agreed voters the other two zones go on (`a_zone_that_is_cut_off_while_another_has_drained_stops_no_key`).

The 30 minutes ran from the oldest failure. So 30 minutes after three of seven servers had died, one drain stopped all creation at once. A server that left in the last 30 minutes now counts as running for that purpose
(a test failed first). If it stayed away, creation still stopped, because servers that drain may start again on the other side. With agreed voters it goes on (`a_departure_long_after_a_mass_failure_makes_no_minority`).
