# One driver for the server, the simulator and the tests

**Problem.** The loop around `Node` was written five times: in the server, the simulator, the session tests, the fuzz cluster and the benchmark of the
frame path. Only the server's answered waiting clients at a start, read the peer socket again after a stall of 5 ms, sent client datagrams in portions, and waited for
the receipt of a handover. The simulator's seeds so never ran those four. Writing the shared loop showed two more differences: the simulator never ended a drain with an
error, and it read the client socket in every turn.

## Design

`Driver` holds the order, the pacing and the phases. `Io` is what it is connected to, and a turn returns when the next one is due.

| Question | Choice | Other option |
|---|---|---|
| Who owns the `Io`? | It is an argument of each call | `Driver<Io>` cannot work in the simulator, where a server's threads share its link, quota and WAL, and borrow them for one turn |
| Who owns the `Node`? | The caller | Owning it is tidier, but tests replace, snapshot and inspect nodes in hundreds of places |
| Who waits? | The caller, told by `NextTurn` | A blocking `run` fits only the server. The wait for a receipt so became a phase |
| How can a simulated thread stall inside a turn? | A turn has two halves, which the simulator runs as separate events | With atomic turns no datagram arrives during one, so the second read would be shared but never do anything |
| How is CPU time charged? | `Io::get_time_us` includes the work so far, and `Io::run_step` reports each batch of datagrams and each stage with its room count | Charging after the turn hides its length from the pacing and from the stall check |

The simulator does not charge for room visits yet. That is one override of `run_step` and one constant in `cpu.rs`.

## What sharing the loop found

- **The server did not count empty or oversized client datagrams as rejected.** The fuzz cluster had passed them to the node directly, so its test of that counter
  passed on a path that production lacks. The driver now counts them, in the counter and in the client queue's delay.
- **A simulated server went on running after a drain that the real one ends with an error.** The tests of that case now read the exit.

## Checks (simulated)

- The scripted tests and seeds 0 to 299 pass. Of 600 untried seeds from 80000000, two failed: in each a spectator stalled for 0.35 or 0.44 s when a kick of the only player ended
  the room. That cause was not traced further, and no run without the driver can repeat those seeds.
- The benchmark of the frame path had imitated the pace with three constants. Under the driver's own pacing it has 6,848 turns where it had 6,821, and the same 2.541 datagrams to players and
  0.013 syncs for each room-frame.

## Changed tests, for review

| Test | Change | Why |
|---|---|---|
| `the_tail_of_a_removed_replica_moves_from_the_wal_to_its_files_on_a_low_disk`, `the_wal_keeps_the_tail_of_a_removed_replica_while_its_write_fails` | Both now request the WAL's release, for the same 15 s | The first failed when the room happened to be written again one batch before the sample: 26 further bytes cause no rewrite. By the same chance the second could pass without testing anything |
| `a_drain_of_all_servers_at_one_instant_fails_on_each`, `servers_with_live_rooms_exit_once_all_drain_and_not_while_one_is_silent` | They expect the same errors, and read them from the processes' exits | They asked a node that the real server would have ended |

The session tests' world and player are now in `lab/testkit`, and the ten modules that test the server's rules are in `crates/node/tests/rooms`, with their
assertions unchanged.

**Still separate.** The simulated disk ignores the interval between syncs, and the simulator writes no drain record. The three small virtual networks of the session tests, the fuzz
cluster and the benchmark remain.
