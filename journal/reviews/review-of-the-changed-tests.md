# A review of the tests that changed with the registry and the earned waits

**Problem.** Between `54a09d53` and `2795e145`, authors changed, deleted or marked as known issues many tests of their own subjects. A wrong test may only be replaced by one as strict.
A reviewer who had written none of the code judged them. The verdicts are model-labelled.

**Method.** Reading only. Nothing was compiled or run, so no proposed edit has been tried, and each figure is its author's.

- **Read:** the diffs of the existing tests, harnesses and checkers in `lab/simulator`, `lab/testkit`, `lab/record`, `scenarios/`, `web/test`, `.ci`, and the crates `node`, `room`, `client`, `peer`,
  `replica-manager`, `cli`, `cluster`, `server`, `archive`, `marker` and `replication`. The names of all Rust tests were compared between the two revisions.
- **Read in part:** the tests and models of `metadata`, the promise check, and the deleted unit tests of `cluster`.
- **Not read:** the bodies of most new tests, so a replacement that is named below was often judged by its name; the deleted tests of `cluster_identity.rs`; the planted bugs; the tests of `ffi`, `protocol`, `gateway`, C# and the alerts;
  the black-box scripts; and the product's code, except the deadline, the suspicion timeout and the native WebSocket.

## Weaker

No check of a room's history was loosened. The table is in order of importance.

| | Test or check | What it now lets through | Smallest edit |
|---|---|---|---|
| 1 | `denials::minorities`, both remaining tests | The assertion that rooms are created is gone. Wherever the cut-off side creates none, which is now the rule for a minority, the loop breaks before its first assertion. | In `check_minority_rooms`, pass in a room from before the partition and check it too. |
| 2 | The seeds' `RegistryHistory::rebuilt_us` | Any sweep, needed or not, turns off the checks of a false gap and of a complete page for the rest of the run. Both were unconditional. Nothing in the seeds fails on a needless sweep. | Excuse one gap for each new lineage, and clear `seen_rooms` then. Fail on a sweep if no disk was damaged. |
| 3 | `one_command_resumes_creation_after_three_of_five_servers_are_destroyed` | 410 is right for a room with two forgotten disks, but the test accepts it for all 20. A false loss of a room with two surviving replicas passes. | Record the replicas before the kill. Require the room's id wherever servers 3 and 4 both have one. |
| 4 | `repeated_stalls_of_all_servers_do_not_extend_the_window`, now a known issue | No passing test has these repeated stalls, and the count of expired seats is never reached. The author's phase experiment supports that the bug is older. It is a wrong answer, and undiagnosed. | Keep a passing copy at a phase that passes. Correct the name in `docs/internals/promise-tests.md`. |
| 5 | `a_preference_does_not_keep_returning_rooms_to_a_bypassed_leader` | Any number of takeovers in the first 4 s; the limit was 8 in all. The known issue passes with any excess. | Restore `count <= ROOM_COUNT` if `5dce365e` has made it pass. Otherwise assert three times that. |
| 6 | `a_zone_that_returns_after_a_failover_admits_rooms_up_to_the_limit_of_the_cluster` | The case of 30 servers at 110% missed by 0.3 points, and now has no upper limit. | Assert `share <= 1.06` for it in the passing test. |
| 7 | `spike_within_max_wait_costs_no_input` | The product changed by design, but the cost of a first spike is no longer tested. | Add the case without the earlier spike, with an exact range of missed inputs. |
| 8 | The seeds' `awaited_server` | The dead server is started before the feed's audit if any thread is unready. The rule for restarts excuses only an unready voter. No counter shows how often. | Test only the voters, and add a coverage count. |
| 9 | `replays_outlast_a_rolling_restart_with_empty_disks_…` | It waits a fixed 3 s, but the promise is "as soon as the previous one is ready". | Wait for `is_ready`. |
| 10 | `a_zone_that_is_cut_off_while_another_has_drained_takes_one_command_at_most` | Nine of ten cases may need an operator or not, so a new need goes unnoticed. | List the cases that need one. |
| 11 | `an_ended_room_is_under_replicated_only_while_…` | Its matches were shortened twice after failures, from 4 s to 3.05 s, and no longer end after the failover. | Restore 4 s, and lengthen the run to just under the partition's end. |
| 12 | `a_crash_and_a_restart_among_*_nodes_cost_under_*_messages` (new) | The leader's limit rose from 20 to 25 a node, so the names are false. The count became stricter at the same time. | Rename them, or make the leader's case a known issue. |
| 13 | `replies_with_the_largest_metadata_and_outcome_fit_one_message`, deleted | Its nearest successor has no outcome, and no IPv6 replicas. | Add an outcome of 256 bytes to `largest_creation_is_repeatable_…`. |
| 14 | The unit tests of the readiness requests' budget, deleted | I found no test of the survey's interval for each room, which replaces that budget. | Test that interval at 100,000 rooms. |

Three more follow a cost of the registry. They are recorded by their authors, and no edit of a test would restore them:

- The heap for each member may be 400 bytes, not 300.
- The first creation may take 1 s, not 0.5 s.
- An empty server no longer rejoins while its seeds are down. The changelog says so.

## Replaced by a rule of the design

| Tests | Rule | The promise is still tested by |
|---|---|---|
| A minority creates rooms; unknown rooms give 503; keys wait for their holders; lists of departures | A final answer comes from committed entries, and never from silence | `a_room_behind_a_partition_is_never_denied_and_an_unknown_one_is`, `the_last_holder_is_awaited_…`, `a_key_outlasts_a_long_outage_of_all_its_holders`, `a_minority_creates_no_room_…` |
| Keys resume by themselves after most voters are lost; a restart after 10 minutes; `a_departure_long_after_a_mass_failure_…` | Only an operator declares a disk destroyed | The same tests with one `recover`, and `creation_needs_no_operator_*` |
| Owners, coordinators and searches; concurrent requests start one room | The registry binds keys | `a_retry_succeeds_after_the_server_of_the_first_attempt_…`, `a_key_outlives_all_replicas_of_its_room`. Extra rooms must have ended. |
| Weighted voters, merging lists, comparisons of seeds; spares and dead names as seeds at a first start | The founding record | The founding's model, `identity::*`, `members::*` |
| A lowered retention, and the archive's own expiry, also in four simulator tests | A result keeps its retention | `a_result_keeps_its_retention_…`, `an_expiry_deletes_the_older_results_…` |
| The feed clock, positions for each run, incomplete pages beside a silent server | The feed comes from the registry, which reads no wall clock | `results_behind_a_partition_are_deferred_…`, `a_result_that_expires_on_unreachable_servers_is_a_gap`, `old_file_times_and_a_wall_clock_step_…` |
| Cursors of `c8de75d` | Code only for programs before `96f8036` is deleted | `a_cursor_has_a_gap_once_its_unread_results_are_a_retention_old` |
| Fixed times of drains; `a_drained_server_is_awaited_only_if_…` | A drain exits once its vote has moved | The same tests, which poll the drain; `a_restarted_node_tells_a_drained_server_from_a_dead_one` |
| The texts of `/readyz`; five servers in place of four | The registry's leader is the first cause | `an_empty_disk_is_not_ready_beside_one_other_server_…` |
| The group's random faults allow a sweep if one zone has most voters | One zone's old disks must not hide a commit | `the_old_disks_of_a_zone_with_most_voters_start_a_sweep` |

`a_replay_that_cannot_be_written_is_served_from_memory` now fills the disks after the creation, presumably because a creation writes to the registry. No journal lists that change.

## As strict, or stricter

- **The two sequencer tests** assert exact times of the new rule, and still separate their cases. They expect 75 and 60 ms; [the journal](../netcode/earned-waits.md#replaced-tests) still says 65. The suspicion timeout's tests are likewise exact.
- **The mobile test with syncs of 8 ms** is the same known issue as at `54a09d53`. **`known_issue_a_size_limit_between_servers_…`** gets an earlier spike in order to keep failing.
- **The three browser tests.** The route must name its WebSocket, the mock now echoes, the longer setup is the new time of a change of transport, and the join still has to end in its failure.
- **`a_drain_waits_for_a_move_…`** (380 ms, still within the drain's second) and **`a_refused_flush_…`** changed only a precondition. **`false_epochs_start_no_ballot`** reads the ballots themselves.
- **The cost model's three changes.** The quota of 25% follows the measured factor of 1.5, and three cores are the fewest whose default capacity admits the 500 rooms of `noisy-machines.toml`. The seeds' `cpu_throttle` is five times as
  generous. That is plausible for nearly idle servers, but [the table](../testing/cost-model.md) shows at most 2.3, so I could not confirm it.
- **Stricter:** the promise check (the feed, and no excuse of 15 s), the seeds' backend (unknown rooms, conflicts, and every created room in the feed), `key_outages`, the marker's and the replication model's cases, and the former known issues that now must pass.
- The audit log's test, `secret_options`, the OpenAPI test and the split of the promise cases lose no assertion.

## `max_wait_ms` in the manual

Nothing became false: the option is still an upper limit, `get_wait_us` keeps to it also for grouped frames, and `docs/internals/netcode.md` has the whole rule. But `docs/backend/rooms.md` suggests that a player gets 200 ms by default,
and "a timely one is not" missed in `docs/reference/guarantees.md` does not say what is timely. A first spike, or a frequent one, now gets 60 ms, and missed inputs on `phones` rose from 0.72% to 1.10%.
One sentence in each would do: "Once a roommate is held up, only a link with earlier and rare delay spikes is awaited for over 60 ms."

`docs/backend/rooms.md` also says that a repeated key returns its room, and does not name the 410 of a lost one there.

## Any certificate

Accepting any certificate exposes no secret that UDP does not. The HTTP request has a host name and a port, and no token. Each message is the same sealed datagram, and goes through the same `handle_datagram`.
The session changes its transport only once its silence has ended. Whoever intercepts the connection can read lengths, drop, delay and replay, as a router of UDP can. Three small differences remain:

- The bootstrap name is sent in clear, as the server name. A verified connection would send it too.
- An interceptor reaches the HTTP and WebSocket parsers without authentication. Messages are limited to one datagram.
- `HANDSHAKE_TIMEOUT` limits each read, not the handshake. A peer that sends a byte every 4 s keeps the thread for far longer than the "few seconds" of `docs/internals/networks.md`, and that server gets no new attempt meanwhile.
  One deadline in `UnvectoredStream::read` would end that.

## Repairs since

Another reviewer, who had written none of the code either, read the repairs and the later changes below. That was reading only too, and the verdicts are model-labelled.

| | State |
|---|---|
| 1 | Repaired in `e1d6e727`. Both tests check a room from before the partition, and every created room, not only the last. |
| 2 | Partly, in `8ad5cd6b`. A sweep excuses one gap of a cursor, and the check of a complete page is unconditional again. A needless sweep still fails no seed. |
| 3, 12 | Repaired before `2b161c60`. |
| 4 | Repaired in `e1d6e727`: two passing tests with four phases each. The known issue is [diagnosed](../seats/reconnect-window.md#repeated-stalls-of-all-servers), and open. |
| 5 | Bounded in `e1d6e727`, at three times the former limit. |
| 6 | Bounded in `e1d6e727`, at 1.06, for one seed. |
| 7 | Repaired in `e1d6e727`: a first spike costs 7 to 11 inputs. |
| 8 | Partly, in `8ad5cd6b`: it has the count, but still tests every thread and not only the voters. |
| 9 | Repaired in `e1d6e727`: it waits for readiness, for at most 3 s. |
| 10, 11, 13, 14 | Open. |

The manual has the two missing sentences, and `23cace52` limits the WebSocket's whole handshake.

## The six changes before `2b161c60`

| Test | Change | Verdict |
|---|---|---|
| `silent_dns_delays_no_literal_seed_match_or_exit` | The unresolvable names are added at a restart, because a first start needs every seed | As strict. The same 10 s cover the start, the match and the drain, and the resolver must still be queried. |
| `a_room_leaves_a_slow_server_once_and_stays_if_all_are_slow` | The room may leave by an election or one transfer, and must not return while the server is slow | **Weaker.** A broken handover passes if a stop of 40 ms causes an election; only the detection's log line is still required. Stops below the suspicion timeout would allow exactly one transfer again. The rule against a return is stricter. Two leader changes in 1 of 7 runs of a first version were never traced. |
| `a_room_behind_a_long_partition_is_unavailable_and_not_missing` | The room is created first, and its three servers are then cut off for 90 s | As strict: the same assertions, and the room is unreachable for 90 s, not 80. |
| `a_replacement_with_fewer_threads_that_drains_at_once_…` | The harness tells the registry the new thread count, and the wait has a limit | Stricter. |
| `known_issue_seeds_with_stalls_of_other_causes_pass` | A new failing seed; its ten earlier seeds must pass | Stricter then. It has since been deleted: see below. |
| `a_size_limit_between_servers_after_a_wait_…` | It must pass | Stricter, with the same 64 seeds. |

## The changes from `2b161c60` to `2d70dec8`

Read: the diffs of the existing tests, scenarios and checkers. Not read: most new tests, and `bench/`. No check of a room's history was loosened.

| Weaker | What it now lets through | Smallest edit |
|---|---|---|
| `matches_go_on_with_two_and_four_times_the_load_that_the_cpus_carry`, with unchanged text | Its quota derives from a server's idle use, which [optional syncs raised by a tenth](../performance/less-waiting.md#the-cost-under-overload). With the former quota it fails. So it hides a regression, and any later waste loosens it further. | Cap the demand at 0.164 cores, as a known issue until it passes. |
| Simulator runs with invariants (`98488a20`) | They force the dense path off, because the invariants read no frame buffer. No seed checks that path's durability; only comparisons with the general path and [real processes](test-of-the-dense-path.md) cover it. | Let the invariants add a buffer's frames, and force the path on in half of the seeds. |
| `known_issue_seeds_with_stalls_of_other_causes_pass`, deleted | Its seed changed course, and now must pass. The known issue has no test, as the README says. | Pin a failing seed again. |
| `lateness_shifts_later_events_only_beyond_the_maximum_lag`, deleted with its rule | Its successors compare all datagrams of the two orders, and void a late run. | None. |
| `machines/region.toml` and `rehearsal.toml` | 95% of the rooms run no game, so equal states are checked in the rest. Frames and inputs are checked in all, and two tests plant a fork and an altered input. | None. |

**As strict, or stricter:**

- **AF_XDP.** The socket tests run in three modes with the same assertions. `xdp_names_the_missing_privilege` lost its case of `CAP_BPF`, which is no error now; the send-only test requires that cause in the log.
- **The new polling test** (`2d70dec8`) removes the surplus transmit queue that forces generic mode, and keeps its assertions.
- **The driver's tests** assert the new exact calls. The congestion test keeps its three cases and adds two.
- **`check_deploy_after_scale_in`** keeps both old cases, with flushes off, and adds two with flushes. Only the new ones skip the precondition of a paused room.
- **The reserve's known issue** now searches 16 seeds for its failure. The passing test bounds only the first of them.
- **The passphrase's test vector** changed with Argon2id's costs, although the test's name says that keys never change. No release has stretched a passphrase, so no released token is affected. The memory test's limit fell with the allocation.
- **The region test** has all its assertions and more. **The slow server's test** only moved to idle CPUs. `colocated-machines.toml` has two more faults under the same gates.
- **Stricter:** `a_file_system_without_a_size_is_not_full`, and the replication harness, which compares each buffered append with the replica's own handling.
