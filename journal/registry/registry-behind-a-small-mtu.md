# A leader behind a small MTU, and a distant learner

## Large datagrams

**Problem.** In 6 of 8,000 seeds a creation or a denial took over 1 s while one server's links dropped datagrams above 576 bytes. Twenty concurrent creations beside such a leader of the registry got no answer within 1 s in the cluster harness:
heartbeats pass, so nobody campaigns, and one full entry blocks every later one.

| Option | Verdict |
|---|---|
| Hand over when the node finds its links bad | That verdict needs lost traffic of rooms, which an idle server lacks. Raft's transfer also waits until the successor has every entry, which is what cannot happen. |
| Pad the heartbeats | Small appends also reset the followers' timers, and large requests towards the leader stay lost. |
| Datagrams of 500 bytes | Doubles the leader's datagrams under load. |
| **Probe each voter with a full datagram, and resign** | Chosen. The others were not built. |

The leader counts the passes of 100 ms in which it has heard a voter and got no reply to a probe, so neither a round trip nor a pause counts. After three from most voters it steps down and tells the most advanced one to campaign.
That is an ordinary election, so no rule of safety changes. A server resigns at most once in 4 s, in case all links are like that.

**Cost.** 20 datagrams of 1 KB a second for each other voter, while an entry has waited for a whole pass, or a server reports a request that it has sent three times. The first version probed all the time, which cost an idle leader 160 datagrams a second.
If only large requests towards the leader are lost, that report takes up to a second; no test covers this direction.

### A queue looked like a small MTU

"Neither a round trip nor a pause counts" was wrong. Probes start only when something is overdue, so behind a queue of over 300 ms the first three passes hear a voter's older messages and no reply.
At 21,400 creations a second on 250 machines, that deposed the leader twice in the first 1.5 s. A small probe now follows each large one, and only its reply without the other's is a miss.
`a_growing_queue_on_the_leaders_links_does_not_depose_it` failed first. The machines have not run this fix, so it is not known how much of their overload it removes.

### What remains

At `97a0701f`, four of the six seeds pass, which may only be their changed course. Seeds 91000685 and 91007396 still have a creation of over 1 s beside such a server, and their traces show no resignation by then.
I infer that a large batch of requests or responses is lost while the log stays small, so that only the slow report starts the probes. That was not traced, and the version that always probed (`042a7f3d`) was not run on them.
400 new seeds passed, too few for a failure of one in 1,300. Next: report an overdue request at once, or repeat it in a datagram of its own.

## A server that was never ready

Seed 91002358 has 250 ms between zones. A learner counted as caught up if it had what the leader had applied 100 ms before. With a near majority and a log that grows more often than every 150 ms, a distant learner never has,
so the voters never become as planned, and no starting server becomes ready. The limit is now a second. `a_distant_server_gets_its_vote_and_becomes_ready_while_the_log_keeps_growing` failed first.
That this was the seed's cause is an inference: it passes now, but on another course.

A second cause is open. While the probes were always on, seed 70041578 lost a link and then a server, and for 30 s afterwards "node 0.0 reports that 1 replays lack a copy". It passes on the present course, and was not traced.
