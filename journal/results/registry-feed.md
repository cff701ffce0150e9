# The feed, the listing and lost rooms on the registry

**Problem.** [The feed](result-feed.md) and the listing merged the answers of all nodes. One dead server made them incomplete for 75 minutes. Gaps were inferred from two clocks and a cursor with a position for
each thread. Three wiped servers of nine took 26 of 600 results with them, and the feed still called itself complete. Retention was an option of the holder, so a replacement with a shorter one erased 30 of 30 results.

## Decisions

| Question | Options | Why |
|---|---|---|
| When an end is reported | Once a second server acknowledges the record; **when the end commits** | A committed end is in two logs, which stay until the record is on two disks. The acknowledgement comes a second later, and a backend that ends a room expects it in the next page |
| Who reports it | Every holder; **the leader, and the others check** | One log entry for each room, not three. The checks are reads of up to 100 ids |
| What deletes a result | The holder's clock; **the answer `Closed`** | With a clock, an outage of the registry longer than the retention deletes results that no reader could get |
| Where the retention is | In the result; **in the archive's header** | Copies carry it without decoding anything, and partial replays have it too |
| Finding a page's results | Ask all nodes; store the holders in the registry; **the directory, in batches** | The first sends 1,000 ids to each of 900 nodes. The second rewrites millions of rows after a zone's loss |
| The listing's phases | A range scan of all nodes; **the same batches** | One mechanism for the feed, the listing and the audit. It sends about 2.4 messages for each live room on 900 nodes, against 0.9 (computed) |
| A result that nobody supplies | Hold the cursor; skip it; **name it in the cursor** | The first lets three dead servers stop every reader, and the second loses a result that returns |
| Who audits | The registry's leader; each shard's owner; **each node an equal range of ids** | The first does 150,000 lookups on one thread. The second needs the owners of 65,536 shards, about a second of hashing on each of 900 nodes (computed) |
| Whose denial makes a room lost | The holders that the directory lists; **every server that has neither drained nor been forgotten** | The directory is a hint, and its owners can be wiped with the holders |
| Auditing results | A pass over all; **when a request misses one** | They outnumber live rooms twentyfold, and a pass would report as lost what every reader already has |
| An old cursor's gap | Always; never; **by the wall-clock time in the cursor** | The first alarms every backend at the upgrade, and the second hides an outage |

The options that lost were compared on paper only.

**Costs.** One stopped server that nobody forgets prevents every verdict on a room of which nothing is left. Those rooms give 503, and `FramelogRoomsUnreachable` names the command. A minority has no feed and no listing.
`is_complete` covers what the registry has heard, so a result can be missing from a complete page for milliseconds, or for up to 3 s if its leader fails at the end.

**One exception to "only `Closed` deletes".** A server on a full disk cannot record its boot, so it cannot ask. It deletes the records whose retention has passed in its own running time, as before.

## Old and new answers

Simulated: the varied seeds 2,000,000 to 2,000,199, whose backend reads pages during the faults and checks each against the rooms that it knows. The old design is `96f8036`. The two designs did not run side by side
in one process, and the builds differ in other ways, so the seeds take different courses. Pages that got 503 are in neither row, and only the new design gives that for a lost majority.

| Pages | `96f8036` | Registry |
|---|---|---|
| Listing: complete, incomplete | 1,931; 817 | 1,717; 3 |
| Feed: complete, incomplete or with more to read | 2,271; 1,292 | 1,571; 179 |
| Omitted rooms, false gaps, false losses | 0 | 0 |

Eight of the new runs ended before their first page, because their seed list had a spare server that a founding now waits for.

The seeds find each of three planted bugs within 73 seeds: a result that is not deferred, a page that is complete in spite of one, and an end that only the leader reports.

## Speed

`docs/internals/archive.md` has the new times. `96f8036`, on the same processes and alternately, in three runs:

| Request | 120 rooms | 22,000 rooms | 20 s after a server's death |
|---|---|---|---|
| The whole feed | 6, 5, 18 ms | 2.2, 1.6, 7.9 s, with 4% repeated entries | 4.1, 1.7, 11 s, incomplete |
| An empty page of it | 1.8, 1.9, 9.9 ms | 4.5, 3.7, 26 ms | 7.8, 2.7, 24 ms |
| The whole listing | 1.8, 2.2, 7.1 ms | 0.64, 0.51, 2.2 s | 503 |

The machine was busy with builds, most of all in the third run and at the end of the new design's third. A small page now costs about 3 ms more, for the leader's batch and its confirmation by a majority.
Simulated on 300 servers with 1 ms a message, a backlog of 13,500 results takes 0.44 s, and a listing of 18,000 ended rooms 90 ms.

## What failed

- **The first design deleted a late server's results.** Outside a sweep the registry called an unknown id of an earlier release `Closed`, and a check could overtake that server's own report. The batched read now answers
  `Unregistered` until the asking server has finished its sweep. This was found on paper.
- **A deleted result came back as 200 or as a timeout.** Its holders stay in the directory, and its ended replica answered in its place. A node that has expired the record now denies the room.
- **A page right after an end missed it,** because a read waited only for committed entries. A read of the feed now waits for the commands that the leader had received.
- **An early expiry would have freed no space.** The open pack was closed only every 1/32 of the retention, which is three days at 90. An expired record now closes it.
- **A lost match's drain needs the other replicas to know** that the longest prefix cannot be archived. They wait for a partial replay of that length, so the answer of a lost room now carries the abandoned length.

## Replaced tests and scripts

| Removed or changed | Rule that it asserted | Replacement |
|---|---|---|
| `ops-lower-retention-gives-503`, `a_changed_retention_gives_the_replay_within_the_shorter_one_…`, `a_rolling_restart_that_lowers_the_retention_…`, `a_retention_that_was_lower_during_an_outage_…` | A lower option deletes stored results | `a_result_keeps_its_retention_on_servers_with_another_one`, `a_record_keeps_its_retention_on_nodes_…`, `an_expiry_deletes_the_older_results_…`, `the_expire_command_deletes_…` |
| `api-feed-skips-retained-results`, `a_new_reader_gets_a_copy_that_has_outlived_its_origin` | A stopped server keeps its copies longer than the cluster | `an_expiry_deletes_…_and_on_one_that_returns`; a result has one expiry |
| Five tests of the feed clock, and two of `c8de75d` cursors | Gaps are inferred from clocks | `a_gap_is_reported_after_every_server_that_had_the_result_has_restarted`, `a_cursor_has_a_gap_once_its_unread_results_are_a_retention_old`. A cursor of `c8de75d` now always has a gap |
| `no_page_is_complete_while_a_partition_hides_rooms`, and single assertions that a silent server makes a page incomplete | Pages need every server | `results_behind_a_partition_are_deferred_and_delay_no_others`, `the_listing_and_the_feed_are_complete_after_the_death_of_any_of_twelve_servers` |
| `a_position_in_an_earlier_run_skips_no_new_result`, and two of gaps behind younger results | Each run has its own order | `the_feed_restarts_with_a_gap_after_all_disks_were_emptied`, `results_that_expire_before_younger_ones_are_a_gap_…` |
| Four tests of the archive's own expiry | The archive deletes by its clock | The same tests, which check the remaining retention and then expire the records |
| Four simulator tests that lowered the retention at a restart | As the first row | They start with 60 s |
| `replays_outlast_a_rolling_restart_with_empty_disks_…` | | It waits 3 s after each zone. It wiped all disks before the registry had a second log, which `/readyz` prevents |
| The seeds' last audit of the feed | The feed works beside any one dead server | If that server died while another had not regained its vote, as 10 ms after a reboot in seed 90000767, it is started before the audit. The registry gives that case up |
| The seeds' check that a complete page has every result that a node had at the previous page | As the cost above | A complete page has every room that any earlier page had, a second reader's included. At the end every created room must be in the feed, not only every ended one |
