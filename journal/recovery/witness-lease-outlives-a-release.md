# A witness lease could outlive a release

**Found.** A tester with a record of requests got two results for one room in two ways: a backfilled session that started during the leader's 20 s wait, and a
relaunched session that released the end without receiving it. A review of the lease found two more, both of which undid a confirmed kick.

**Cause.** A release is safe only if every lease has expired.

- A session's lease ran from its creation, although no leader waits for a session whose claim is unstable.
- The early release for a new session waited for no lease (recovery-new-session-frames-discarded.md).
- After one release, a move and the last seat's closure were released at once while the stable length had not changed. But the release may have given a session
  its claim, and in a lobby a player can return and renew its lease without anything new to acknowledge.

**Fix.** A session is a current witness only once it has received its own claim. `Release` waits again if it has released a claim, or if a player reports that
it has a released entry.

**Tests.** `a_session_that_has_not_received_its_claim_is_no_current_witness`, `a_session_that_gets_its_claim_by_a_release_is_awaited_again` and
`a_player_who_returns_to_a_lobby_after_a_release_is_awaited_again` failed before. The model `release` has the lease as one bit, so it checks who must report, and not the timing.

**Cost.** A move or a closure can wait a second 20 s if a player appears in between and acknowledges nothing more.
