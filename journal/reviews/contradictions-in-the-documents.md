# Twenty-one contradictions in the documents of c8de75d

**Found by** a model reviewer who listed the promises. Several were later closed by wording alone, so each was read again against the current documents, code and tests.

## One side was a bug

| Promise | What contradicted it | Now | Evidence |
|---|---|---|---|
| A player within its window gets an ended match's frames | Rooms served for 60 s, and redirects lasted 21 s | Fixed. A browser's handshakes [needed more](../browsers/browser-handshakes-cost-the-seat.md) | `a_removed_server_redirects_for_the_whole_reconnect_window`, `slow_an_ended_room_that_owes_frames_outlives_its_three_servers` |
| Forged datagrams change nothing | Two unauthenticated notices ended a join | [Fixed](../seats/edge-forged-notice-ends-join.md) | `forged_notices_do_not_end_a_join_while_the_servers_are_unreachable` |
| No match hangs | Clients waited for a lost prefix | [Fixed](../recovery/client-spectator-waits-for-lost-prefix.md). The replay is lost only with every copy | `clients_that_need_a_lost_prefix_time_out_while_the_match_goes_on` |
| Two wiped disks end a match with an error | A room created while a server was down could continue from an earlier history | [Narrowed](../recovery/objections-to-a-short-log.md): a player with the lost frames ends it. Without one, [it looks like a power loss](../recovery/indistinguishable-executions.md) | `players_stop_a_recovery_by_all_servers_that_would_shorten_the_history` |
| Safety holds under any mix of the listed faults | Mixes of them lost frames or results | Fixed for one damaged disk and honest players. Two damaged disks and memory snapshots left the fault model, with [arguments](../recovery/indistinguishable-executions.md). A false witness is an open bug | `no_spectator_or_api_call_sees_an_end_that_a_recovery_discards`, and the [known issues](../../KNOWN_ISSUES.md#known-issues) |
| Client packages match the server | They had the version of a release that it refuses | They are 0.2.0 | `Cargo.toml`, `web/package.json` |

## One side promised what would break a stronger promise

| Statement | Why it needs its condition | Evidence |
|---|---|---|
| A frame on two disks is final | One disk may be restored while the other is unreachable. Nobody can know of a frame that no client got, and a received one stays | `players_veto_two_logs_that_lack_frames_they_received` |
| Two of three servers suffice | A restarted server cannot know that its disk is current, so going on without the third or the players could fork | The same test, and `players_testify_when_two_servers_die_and_one_returns` |
| No spectator waits over 300 ms | With a replica down and every player offline, an earlier frame could be discarded later. Other long stalls are open bugs | `no_spectator_or_api_call_sees_an_end_that_a_recovery_discards`, and the known issues |
| A bad link costs only its own seat | A frame waits up to `max_wait_ms`, so that a lag spike loses no input, and a room can set 1 ms. The wait in a recovery is that of the second row | `silent_player_does_not_freeze_a_roommate`, `lag_switch_cannot_hold_a_roommate_in_deep_rollback` |
| Every join gets an answer | An altered token shares no key with a server, so any answer to it could be forged. The join ends with an error at its timeout | `an_edited_token_opens_nothing` |
| A seat is refused after exactly 20 s | A server cannot know a packet's delay. All documents now give the margin | `failovers_do_not_extend_the_window_at_any_tick_rate` |

## One side was a wrong description

The documents now agree on these, and no code had to change:

- A history hash detects accidents, not forgery.
- The failover stalls of 77 to 92 ms are no valid speed measurements.
- A key lasts for 5 minutes of its room's retention.
- A server that players cannot reach gets a replica only as a trial, or if no other can take it.
- Rooms that cannot recover stop counting for readiness.
- A deploy goes on when the restarted servers are ready.
- A server that is not ready says why, and there are several causes.
- A spectator token for an ended room gives 400. Released backends rely on that.

A lost server's replacement needs its `id`, and no longer its thread count.
