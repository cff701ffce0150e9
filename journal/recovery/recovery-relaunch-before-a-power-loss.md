# A relaunch just before a power loss blocks a recovery from two servers

**Found by** reading the code, and then measured on virtual time with a round trip of 20 ms. **Open.**

**Symptom.** An app is relaunched, the power fails, and only two servers return. The room stays paused until the third does.

| Before the power loss | A relaunch blocks the recovery if it came |
|---|---|
| Three servers ran, or a roommate was connected | Up to 30 ms earlier, and not 35 ms or more |
| A server was down, and the room has one token | At every delay tried, up to 3 s. By the rules, until the claim is released after 20 s |

A checkpoint makes no difference.

**Cause.** In the first row the claim has reached no disk, which is a relaunch during the pause: the earlier session may have had frames that an old disk has lost, and it is gone.
In the second the new session has no lease, because it has not received its claim.

**Why a lease from the session's start is not safe.** The earlier session may have been offline for 19 s. The leader then [releases](recovery-released-result-discarded.md) entries one second after the relaunch, and an old disk can hide that.
`a_session_that_has_not_received_its_claim_is_no_current_witness` has that execution, and the two servers see the same in both. So the pause stays.

**Tests.** `known_issue_the_only_player_testifies_to_two_servers_after_a_relaunch_while_the_third_is_down`, and `an_app_that_was_relaunched_two_round_trips_before_a_power_loss_testifies_to_two_servers` for the bound.
