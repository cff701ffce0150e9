# Drains exited with votes that the registry needed

**Found** by testers on real processes: `core-scale-in-exits-with-votes`, `core-blocked-drains-exit-with-votes` and `core-draining-server-ignores-its-room`.

**Symptom.** Servers exited with status 0 while they were voters, and their disks were deleted. The rest had no majority, so creation, 404s and the feed gave 503 until an operator forced a rebuild.

| Trigger | Cause |
|---|---|
| Five of nine drain, and the network is out for 1.5 s | Without a leader, a voter was not needed if every staying server voted. Four of nine are no majority. |
| Two of three drain and are blocked, and servers are added. Or a voter reboots during a drain | The leader and the server both kept a release for good. |
| Most voters drain while the other servers are cut off or dead. Found by reading, from `check-scale-in-leaves-no-voter-majority`, whose script held | The leader moved all votes to the draining servers, called that settled, and released them. |
| Any | An unanswered `Leave` ended in an exit after 2 s. |

**Fix.**

- The leader derives the release in each pass. A voter gets it only if the healthy voters are a majority, or no server has failed. It ignores a `Leave` without one.
- A voter without a leader has no release, and repeats its `Leave` until it is answered.
- The server also waits while gossip shows a new or a silent server and the staying voters are no majority. Rooms can move to a new server before the leader has its first report.
- A voter that finds only draining and lost servers exits with status 2, because the lost ones may run behind a partition.

| Rejected | Why |
|---|---|
| Only taking the release back | The leader's answer lags gossip, so the race with added servers remains. |
| Making servers without a vote wait for a leader too | The registry cannot need them, and none could stop while it is down. |

**Cost.** On three servers, a drain beside a dead one waits until that returns, is replaced or forgotten, or is lost after 60 s. A voter's drain waits while the registry has no leader, unless all servers drain.

**Left open, and [closed later](drain-after-a-crash-during-a-drain.md).** If exactly one server stays and no other has failed within 60 s, the other voters still exit with status 0, and the registry needs their disks. None of these was built:

| Option | Price |
|---|---|
| Block the drain | Stopping a cluster one server at a time would never end. |
| Exit with status 2 | True, and the likeliest fix. The two drains need an order, so that the first still gets 0, and scripts that expect 0 from the second would break. |
| Shrink to one voter | One disk would hold the registry whenever two of three servers drain. The model of epochs does not cover it. |

`known_issue_servers_that_are_added_after_a_scale_in_to_one_server_get_the_votes` shows it.

**Tests.** The other four of `crates/cluster/tests/cluster/lifecycle/votes.rs` and the three of `crates/metadata/tests/group/drains.rs` failed before.
`keys_resume_after_a_death_that_follows_a_restart_and_a_replacement` required a drain beside a dead voter of three to complete. It now requires the opposite, and stops the server at the same time as before.
