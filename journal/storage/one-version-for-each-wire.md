# One version for each wire

**Problem.** Clients and servers shared one wire version, so no change between servers could raise it without locking out shipped games. Changes were therefore disguised:
23 optional last fields in the control plane, a second readiness protocol, a second hash of the seed list. Four known issues existed only beside an older server or client.

| Option | Verdict |
|---|---|
| Keep rolling upgrades from 96f8036 | Rejected. An old server still recovers by its players' reports, so a committed frame would not be final until the last one had gone |
| Raise the shared version | Rejected. Games in stores cannot be upgraded with the servers |
| **Clients stay at 2, servers go to 3 once** | Chosen. The cost is one full stop, which live matches outlast |

## Messages that can be skipped

Most peer messages had a length already. The heartbeat, the target and the link's ends had none, and an unknown kind ended its datagram. So did an unknown kind inside a room's, a repair's or a history message.

| Option | Verdict |
|---|---|
| A length only for future kinds, marked by a bit | No cost, but a heartbeat could never gain a field |
| **A length for every message** | Chosen |

`framelog-frame-path`, dev profile, the same commit with and without the change. Instructions are from callgrind with 200 rooms a server, and bytes from 500:

| For each room-frame | Before | After |
|---|---|---|
| Bytes between peers | 35.41 | 35.49 |
| Instructions for peer input | 7,816 | 7,811 |
| All instructions | 34,172 | 34,170 |

## Older clients

Clients of c8de75d have version 2 too, but state no session age, so an older session could take a newer one's seat. A hello without an age now gets the version notice.
That release prints "version 2" for both sides. A false number in the notice was rejected, because the next real version would need it.

## What was checked

The fixture of 96f8036 was written by its release binary before any format changed. It has four servers, because with three every room pauses at once, and it needs a live room beside a paused one.
Its feed test does not assert `has_gap`, which depends on the wall-clock time since the fixture was written.

On real processes, one run each on a busy machine:

- Three games and a delayed spectator, built from 96f8036, played one match through a leader's death, the return of one of two killed servers, and the loss of all three markers. All ended in the same state.
- Four servers of 96f8036 with eight such matches got SIGKILL, and this build started 25 s later. Every room had a leader after 1.0 s. All matches finished with agreeing checksums, every key named its room, and an earlier replay was unchanged.

## Tests that were deleted or replaced

| Old test | Now | Why |
|---|---|---|
| `messages_of_release_c8de75d_are_decoded`, `two_crashes_before_an_upgrade_refuse_no_key`, `a_new_seed_contacts_and_accepts_a_server_that_adds_itself_to_the_same_seeds` | `unknown_kinds_and_added_fields_are_skipped`, and the upgrade test | They ran older servers beside new ones |
| `a_node_finds_the_rooms_of_another_that_lack_its_zone_or_a_copy`, `known_issue_a_node_finds_the_replays_of_another_that_lack_a_copy` | None | They tested the check that stood in for an older server's confirmation |
| `cursors_pass_between_release_c8de75d_and_this_one` | `a_cursor_that_ends_after_its_positions_is_decoded` | No older server reads a new cursor |
| The two `known_issue_*_with_legacy_hellos_*` tests | `hello_without_an_age_has_an_unsupported_version` | Those clients are refused. Their control is now `older_session_that_is_first_heard_while_a_newer_one_plays_is_superseded` |
