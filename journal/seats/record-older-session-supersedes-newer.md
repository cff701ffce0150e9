# An older session superseded a newer one

**Found by** two testers, of clients' records and of seats. Of two sessions that started 2 s apart in one pause, the one on the slower link won. A session that was suspended before its claim
took the seat from one that had played for 10 s.

**Cause.** The last claim in the log won, and nothing else ordered sessions.

**Fix.** A hello states its session's age, in former padding. A client answers each welcome with one more hello, which repeats the welcome's nonce. That age is at least the session's age at the welcome,
and another session's earlier hellos give at most its own. So a replica can *prove* that a session is the older one, whatever was delayed and however long its clock stood still.

- A proven older session is neither logged nor relayed, is no contact, and is refused once the holder's claim is stable.
- If it is known at the newer one's claim, the leader logs its claim first. The log then supersedes it for good, so no restart or move forgets the order.
- If a claimant only seems older, the replica drops the holder's connection, which makes the holder state its age again. The claimant wins once the holder has been silent for 2 s, or after 10 s.
- Replicas exchange ages and proofs, as described below.

A tester of seats broke the version without the last rule, with a relayed holder, in 24 of 24 rooms. That version also gave up after two challenges although it heard the holder, which lost 9 of 100 seats at 20% loss.
In seed 14005972 a forward jump of a clock made a false proof, and both sessions were refused. A stall no longer counts toward an age, and a proof needs a margin of 100 ms for shorter jumps.

**Rejected.** Refusing a session whose first hello preceded the holder's claim. Two sessions that start in one pause both meet that condition.

**The first fix was worse than the bug.** It compared estimated starts with a margin of 0.5 s. A server whose clock had stopped dated a relaunch before its dead predecessor, and refused the only live session for good.
A tester of clients' records showed that in 20 of 20 runs, and so did seed 11002580. It also kept the order only in memory.

**What no design can close.** Each pair of executions gives the servers the same messages, and the brief requires a seat for the relaunch in the second.

| First execution | Second execution |
|---|---|
| A starts, unheard. B starts, claims and falls silent. A arrives with an age above B's. | B starts, claims and dies. The servers' clocks stop, or all servers are down. A starts meanwhile, and arrives with that age. |
| A starts 10 ms before B, whose round trip of 40 ms is all downlink. | B starts 10 ms before A, and that round trip is half uplink. |

**Sessions at different replicas.** At first the leader passed a claim against a relayed holder to that holder's follower, which refused it or sent it back. That needed a replica that heard both sessions.
Otherwise the later claim won, in 14 of 30 rooms of a tester's partial partitions, and a newer session waited for 10 s, which was a regression.

A lower bound of an age holds on any replica, as a delayed hello does, and so does a proof. Session reports therefore replaced that detour:

- The first replica to hear a session reports its age to the others, so each knows the sessions that any has heard.
- A replica that doubts a claim, or does not know the holder, reports the claimant every 50 ms. The others answer with the holder's age, whether they hear it, and their comparison. The one that serves the holder challenges it.
- If no replica answers for an unknown holder within 300 ms, the claim is accepted: all have restarted, or run `c8de75d`, which ignores the reports.
- A claim that waits counts as a contact, unless it is proven older.

`newer_session_wins_at_once_whichever_replica_each_session_reaches` runs all nine pairs of replicas, and replaces two tests that were expected to fail. A launch costs up to six peer messages of about 20 bytes, and a relaunch after a restart of all servers 300 ms.

**A late answer.** A tester of seats dropped the newer session's first welcomes for 2 s, and the older one then won in 3 of 6 rooms. The late answer proved nothing, yet counted as the comparison, so the holder was never challenged.
Such an answer now counts only after four challenges (`holder_whose_first_welcomes_were_lost_keeps_its_seat_against_an_older_session` failed before). A session that is older by less than a round trip thus waits about 3 s, and [the hellos then decide](slow-loop-lets-older-session-win.md).

**Tests.** `crates/node/tests/rooms/reconnect/session_order.rs`, in which the cases with starts 300 ms apart and with a rolling restart failed before, and `crates/room/src/presence/sessions/tests.rs`.

**Cost.** 128 bytes for each handshake of a player. A contested holder repeats one handshake, and a relaunch that seems older waits 2 s. A launch that died before its claim counts toward the 100 claims.
The wire version is unchanged, and games need the new client.

**A side effect.** The further datagram changed the losses in `relaunched_players_and_late_spectators_use_snapshots_through_a_power_loss`, which then failed, as did 2 of 16 other seeds. All suppliers of a spectator's snapshot
had been relaunched, so it replayed the match. A spectator now waits up to its 3 s for the next snapshot.
