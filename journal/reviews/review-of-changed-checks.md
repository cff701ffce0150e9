# A review of checks that changed after they failed

**Problem.** Several tests, checker rules and seed rules were changed by their own authors after a failure. Such a change can be a
correction, or a limit that follows the product. A reviewer who had written none of them judged each; the verdicts are model-labelled.

**Method.** Where it could be run, the earlier rule or workload was restored, or a bug was planted that the check exists to find.
Rare episodes were forced on in seeds from 3,000,000. Figures are simulated, on the product of `f15d712`, unless marked.

## Wrongly weakened

| Change | What it let through | Now |
|---|---|---|
| P22 ignores permitted pauses (`4f406ae`) | It excused the whole window of any `pause` or `degraded` fault. A record passed in which a room confirmed frames for 30 s without a returned player's input | Only the time in which the room confirmed no new input is excused |
| A full cluster never scales in (`7dfcd4a`) | P31 and P34 do not depend on free capacity. The first rule was wrong too: drains rightly waited in 22 of 51 seeds | The backend frees the capacity up to 10 s into the drains, which must then complete. 100 of 100 pass |
| Every scale-in has a bootstrap address | No seed scaled in with the default configuration | Only seeds with unreliable players have one. 150 of 150 pass |
| Only keys first sent in an episode must succeed in it | No repetition of an earlier, successful creation was checked. Of 100 seeds, one has such a key that gets only 503: it had started two rooms, and all who knew the winner restarted | A key that has had a room must succeed too, unless it started two |
| Two copies of each result before a permanent loss (`c3a2607`), and no episode beside a dormant room (`b184562`) | Waiting for the copies is sound. But the harness asks for the room, which is what starts its repair, so both rules hid that a room with one log was not repaired by itself | Since `2f7d0f9` it is. The skip and the request are gone |

## As strict as before

| Change | Evidence |
|---|---|
| A pause before the first frame counts (`130df65`) | It extends only a fault's window, and counts toward `resume_max_ms`. A new test shows that, and that a later stall still fails |
| The late-recovery test searches for its moment (`0347491`) | It fails if the late replica dates the return by its own log. But the search finds 51 and 166 ms where the test assumed 100, which moved both limits by up to 66 ms. They are exact again |
| A slow device's rollback depth, 7 to 8 (`cf680ca`) | Only one of 15 added cases reaches 8, and the frame rate limits rose from 12 to 15-38. The three original cases are limited to 7 again |
| The repair tests have smaller rooms and fewer servers (`099251a`) | They also pass with four seats at 60 Hz, and with 12 servers. The 300-server test's capacity fell from 340 to 100 (`d9c76c6`); 340 was not run |
| The deploy and partition tests have other workloads (`1416a8b`) | Stricter by reading: a slow disk and 100 rooms reach the cases that the tests are for |
| A full cluster has no gray failure, and a scale-in lists all servers as seeds (`7dfcd4a`) | P24 and P35 require free capacity. A server with no disk and no live seed cannot find its cluster |
| Answers of unaware servers and about erased rooms are exempt; a room counts toward the damage limit before its commit | By reading: each needs two lost disks, which is outside the fault model |
| The promise check runs four cases at once, not nine (`9ba0a84`) | Each case's load and limits are unchanged |
| Its 10% of missed inputs applies to at least 60 (`bc36ce9`) | A player with under a second of play may miss up to 6. The new limit of 1% for a case is ten times stricter for all others |

## A bootstrap server with a gray failure

In seed 2616637 a scale-in removed every address of a token, and then the one server behind the bootstrap address lost its
peers. A relaunched app reached no replica, so P5 does not apply, and an address that stands for a load balancer would not
stay on that server. The harness was wrong: it now picks another server for the fault. The product could still do better, since a
checkpoint does not hold the replicas' addresses that its session knew.

## Tests that could not fail

**The player absent for 21 s** was never reproduced on real processes, and the test passed with the bug planted. A woken server
reads its peer socket first, and steps down before it sees the old datagrams. The peers' datagrams must be lost as well.

| Real processes, 30 rooms | Leader stopped for 2 s | And its peers' datagrams dropped |
|---|---|---|
| `402d2b3`, under `framelog run` | No violation | 25 seat violations |
| `f15d712`, with a leader that dates a datagram when it reads it | The test passes | It fails |
| `f15d712` | It passes | It passes |

**Silent DNS** now has a test with a resolver in a private namespace. With two names that take 30 s each, `402d2b3` forms no cluster in 60 s.
`f15d712` starts, plays and drains a server within the test's 10 s.

**Presses** were in no seed. With a press dropped at a missed frame, 4 of 20 seeds now fail; with one repeated after 20 unconfirmed
frames, 5 of 20. Without a bug, 1,000 seeds pass with 154,315 confirmed presses, 1,715 missed frames that carried one, and 11,524 expired presses.

The seeds also lacked two kinds of gray failure: a wrong advertised address, and a disk that hangs as its server becomes a learner.

## What the restored cases found

- Without a bootstrap address a drain outlasted 30 s (seeds 5034504 and 5035792 at `2f7d0f9`). The traces suggest that an ended room's
  expiry counted as a move, and restarted the wait for absent players.
- In 1 of 150 further scale-ins at capacity, one replay stayed on a draining server for 30 s ([rare failures](../testing/rare-failures.md#drains)).

## Changes since `f15d712`

Another reviewer judged these, by reading them and the traces of some 25 failing seeds. No bug was planted for them.

| Check | Verdict |
|---|---|
| The limit 160 ms + max(tick, 100 ms) + 4 × max(round trip, 10 ms) | **Weaker than P9** below 10 Hz and above 10 ms between zones. A tick of 1 s or a round trip of 250 ms cannot meet 300 ms, and the guarantees say so. It is not slack: it failed three seeds with distant zones |
| A spectator's gap counts from a player's acknowledgement | **Weaker than P9,** and the argument that P1, P9 and P23 conflict holds. It is also too strict: a packet to a dead leader counts as an acknowledgement |
| New entries behind a lost one end a stall | Follows P9, which measures before the downlink. But any loss in the last second enables it, on the uplink too, so on a lossy link only the freeze limits would notice a slow repair. The seeds have none |
| A client's gap across a heal is part of the pause | Sound: P23 gives a pause no limit in milliseconds, and the seeds still require a frame within 5 s |
| A pause lasts until a new input is confirmed; a client is owed frames only until the end is requested, and its catch-up ends only while a player is online | Sound. The first moves time into `resume_max_ms`, and the others exclude times in which the record cannot tell whether a frame exists |
| A downlink outage of over 19.5 s excuses a give-up for 1 s more | Sound: P6 permits a refusal there. The outage itself must still have that length |
| The last loss spares the bootstrap server | Sound. The fault moves to another replica of the same room, so no seed loses it |
| A reboot waits for the other server's readiness (`01e5844`) | Sound: two restarted voters may pause a room (P23). It applies to one of ten kinds of sick server |
| `iter_excused_pauses` | Stricter than before: a subset of the earlier intervals |
| `has_competing_room` | **Weaker than P35,** for a key that started two rooms in an earlier phase. A second room still fails the seed. It exempts the key even while a server knows the winner, which is more than its reason needs |
| `is_dormant` | Exempts nothing: it needs a deleted tombstone, and no seed lasts 30 minutes. So the seeds do not test that rule either |
| A lone late input is awaited for 100 ms, not 18 | Follows a change of the product, and is as exact. 100 ms is the slack that the roommates report in it, and a new test keeps the short wait in an outage |
| The replaced `RepeatCredit` tests | Stricter: they require 85% of a narrow link and under 5% of delayed round trips, where the old one required a halving |

| Safety rule | Verdict |
|---|---|
| [Lone logs](../recovery/lone-logs.md), `deletion.rs` | **A fork,** now closed: a paused leader revived a deleted room on a restarted voter. The comparison of watermarks is right, also for boots that a disk no longer lists |
| [Forgotten epochs](../recovery/forgotten-epochs.md), `recovery.rs` | No unsafe execution found beyond the stated 2^-24. The backoff took a large step for millions of failed attempts, which stalled recoveries for up to 2 s; fixed |
| [The confirmed end](../recovery/confirmed-end.md) | None found. A log with a confirmation that a recovery has discarded can win only if one disk is restored twice, which the guarantees exclude |
| `release.rs` | None beyond the documented release without a witness. A deposed leader can still release in the 80 to 170 ms before it steps down, but only when that timeout expires just then, and a result also needs a peer's acknowledgement |
| [Unconfirmed nodes](../registry/unconfirmed-nodes.md), `is_unbound` | None found. An exhaustive search overlaps every quorum, and an equal hash shows that no acceptor has restarted |
| [Retired files](../storage/retired-history-files.md) | No loss found. They blocked a drain for good once two members of an ended room had left; fixed |

## Refusals and second rooms

A further reviewer judged these by reading only. None of the executions below was run.

| Check | Verdict |
|---|---|
| An unroutable brief return is recorded as lost (`4bd67a7`) | As strict as P5: those datagrams reach no replica. Any scripted step within 500 ms makes a return brief, also one that starts no absence |
| A hung-learner episode without a learner waits for readiness (`dfb6a67`) | As strict as P9 and P24, which assume one fault at a time. The wait fails the seed after 30 s. An episode that finds a learner is unchanged |
| `LostKeys` and the guarantees' row on second rooms | **Weaker than P20,** which has no exception. The check is also slightly weaker than the row: `is_known` reads only running processes, and `holders` has only servers with entry 0. So a stopped server counts as wiped if its restored or corrupted disk still has the room, and is ignored if it had only the binding or the result. It is stricter for partitions, pauses and one zone |
| [One lost disk and one unreachable server](../recovery/indistinguishable-executions.md#the-room-api) | The executions are indistinguishable, and P35 requires an answer once the wiped server is healthy. The 10 s limit is a policy. The row also covers one lost disk and two unreachable servers in different zones, where P35 requires no answer |

| Product change | Verdict |
|---|---|
| `Presence::extend_window` (`390d02b`) | **Open: its reports can break P7 and P27.** The extension itself is bounded: it is idempotent for one reading, and a failover adds only the time without frames. But after a burst the leader now repeats its reports until the window ends. Pause it for 2 s with a frozen clock: it resumes and reports a `remaining_us` that is 2 s too long, and its successor seats the player after 21.5 s. A report that waits in a paused follower's socket does the same if that follower leads later. Reports of contacts already had both defects; now a burst or the last frame starts reports too |
| Deferred outcomes (`1bb3bd9`) | None found. Each is validated again before it is appended, and a backfill removes it |
| The key of a version 1 result (`0b9c332`) | None found. It helps only while a replica exists. The fallback also applies to a key past its 300 s retention, which can only return the first room |
| `is_refusal_final` | No fork or lost frame found. **Two gaps are open.** A paused replica still names a leader when it resumes, so until it steps down it can send `SeatExpired` for an entry that a recovery from a restored disk has discarded. That ends a session which the recovered room has seated (P22). And `Replaced` skips the wait that `Kicked` has, so a backfill committed together with its kick, followed by two failures, can leave a recovery waiting for the third replica (P23) |
