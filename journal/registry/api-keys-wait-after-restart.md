# Keys wait for a server that fails just after the others restart

**Found by** the simulator's varied seeds: 1024, 13002081, and beside a sick server 7066223, 8034851, 8051646 and 8061447. **No fix is possible.**

**Symptom.** All servers restart, and one dies or falls silent before it has confirmed its publications to the others. Creations with a key then get 503 until it has been listed as down for 10 s. Those without a key succeed.
In 8034851 that affected one shard, 2 s after the last restart: the silent server's last confirmation had excluded it, because a room there was still recovering.

**Why the wait must stay.** A, B and C are the servers, and B is down at first.

| The execution that could go on at once | The one in which that makes a second room | What A and B see in both |
|---|---|---|
| A restarts with its disk, C dies, and a key is sent for the first time | A and C bind the key. A restarts with a copy of its disk from before that, C is silent for 9 s, and the key is sent again | The same disks, the same request, and silence from C |

The second has one old disk and one pause, so it is within the fault model. The first needs no operator either way. `restarted_servers_await_a_silent_one_for_10_seconds_because_a_disk_may_be_old` runs both.

**Rejected (on paper).** Asking for confirmations before the member list has settled would shorten the first 0.5 s, but a server that does not return from the power loss causes the same wait.

The simulator's test expected 5 s and failed. It now asserts that creation resumes within 11 s.
