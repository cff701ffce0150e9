# One relaunch counted as several reconnects

**Found by** a model tester: at a round trip of 120 ms, 20 of 20 relaunches had `reconnects` 3, and roommates got `Returned`, `Dropped`, `Returned`.

**Causes.**

1. A hello, or another replica's report, made exactly one frame `Late`. The seat was absent again until the claim, a round trip later.
2. The report counted the claim as a further reconnect if such a frame preceded it.

**Fix.** Such a contact keeps the seat `Late` for the presence timeout, less two frames because only the next frame dates it. No frame waits for that seat.
The report remembers the seats with neither an input nor a claim since their disconnect, and takes their first claim as part of the return.
A checkpoint has those seats in an optional suffix, so earlier checkpoints decode unchanged.

That broke `a_match_goes_on_after_its_three_servers_have_become_unreachable_for_players`: forwarded hellos now kept the seats `Late`, which counted as playing, so no replica moved for 15 s. Only an input counts as playing now.

| Rejected, on paper | Why |
|---|---|
| Record no `Late` frame for a hello | That frame is the replicated record of the contact, on which the reconnect window rests |
| Date a reconnect by the first input | A game that catches up for a minute would be disconnected for that long |

**Cost.** `framelog replay inspect` can count one reconnect less for a relaunch in an earlier release's replay than its stored result does.

**Tests.** `relaunch_after_an_absence_is_one_reconnect` failed before. `first_claim_after_a_return_is_no_further_reconnect_whatever_the_checkpoint` covers the checkpoint.

## Two more ways to count twice

**Through a follower.** A session that reaches only a follower asks for a relay after 350 ms and a round trip. The follower relayed it only while the log showed it as absent, so the seat was absent again for a few frames between.
The follower now goes on for 1.5 s, with one message in 100 ms, until the seat has an input. Reporting every late player's contacts was rejected, because in an overload that is every player.

**At the end of an outage.** The frames that roommates have queued close at once, and outnumbered the frames for which a contact counts. Within 100 ms of a pause's end, they no longer count as silence for a player who was heard just before them.

`return_through_a_relay_is_one_reconnect` and `return_at_the_end_of_an_outage_is_one_reconnect` were the expected failures.
