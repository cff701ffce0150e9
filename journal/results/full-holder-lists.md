# Servers that had left filled the lists of a record's holders

**Found** by a tester on real processes, with no fault: `admin-staggered-drains-never-end` and `admin-scale-in-keeps-servers-unready`.

**Symptom.** Nine of twelve servers got SIGTERM 1.5 s apart, and one never exited: "Not handed over: results and replays", although the three that stayed had all of them.
After a deploy and a scale-in, a restarted server stayed unready in the same way.

**Cause.** A record lists five other holders, and a full list dropped the weakest evidence. Four servers acknowledged a record and then left, so their acknowledgements kept four entries.
The two staying holders evicted each other from the fifth, and absent holders are forgotten only once two copies count.

**Fix.** A full list drops a holder that is down or draining before any other. A longer list would only have needed a larger scale-in.

**The other bounded lists of nodes.**

| List | Eviction before | Now |
|---|---|---|
| A room's six holders in the directory | The oldest publication, which is that of a holder that stays | One that is down or draining first |
| The six holders in a reply, for a room and its partial replays | The partial replays' holders | Those that are down first |

Both were found by reading.

**Tests.** `staggered_drains_of_nine_of_twelve_servers_all_complete` in `crates/archive`, and `holders_that_have_left_do_not_displace_those_that_stay` in `crates/cluster`.
