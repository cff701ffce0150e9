# Objections to a short log

**Problem.** With one wiped disk, one old disk and a third replica that lagged, rule 2 adopted a log without the last
confirmed frames and played on. Clients that had them rejected it, but the API, the replay and new spectators showed the
other history. The servers cannot tell this from one wiped disk alone, which must recover. Only players can.

| Option | Result |
|---|---|
| A lost disk turns rule 2 into rule 3 (on paper) | Safe, but one absent player blocks the recovery from a power loss with one empty disk |
| Wait for each seat for its reconnect window (on paper) | Safe for every player who keeps a seat. Any dropped phone costs its roommates 20 s |
| Servers sign each span, so that an objection is a proof (on paper) | A liar could not object, and one objection would always do. It costs 4 to 8 bytes in every datagram, for a triple fault. Signing every eighth span misses the usual loss, one or two frames |
| Ask for a bounded time, and stop only on an objection | Built, in b2e14a2 |

An objection cannot be verified, and a lying player must not be able to void a match after an ordinary power loss. So
with three logs the objectors must outnumber the seats that confirm the log. With a known lost disk
one suffices, as in rule 3. The verdict is a floor just above the best log, written to the WAL. Without that the room
would recover as soon as the objectors had given up.

**What I got wrong.**

| Found by | Mistake | Fix |
|---|---|---|
| 2 of the first 60 seeds | A test client with a stuck acknowledgement reports its true hash with an old length. That read as an objection, so one buggy client ended the match | The hash alone decides: it must be nowhere in the log |
| 3 of 5,000 seeds | I corrected the length on receipt, but a report stored while rule 3 applied was judged after the third node arrived | It is corrected when the verdict is due, which also bounds the scans of the log |
| 1 of 110,000 seeds | A former member and a promoted learner, neither in the other's configuration, took the voters' promises from each other every 100 ms. Without the wait the better one had always won at once | For 2 s a node that has promised refuses a worse log, unless it suspects its candidate |
| The independent promise check | With three logs I asked for more than half of all seats, so an absent player outvoted the only connected one, and a spectator got the shorter history | Silent seats abstain. A liar can now end a match after a power loss if its roommates are all away |

**Cost.** Simulated, from the heal until a seed's slowest room confirms: p50 90 ms, p99 590 ms and p99.9 750 ms before
(100,000 seeds), and 250, 1,580 and 2,050 ms after (10,000 seeds). The tail is rooms that no client has asked for, which
wait 1.5 s and have nobody to keep waiting. A room whose players are connected waits one round of testimony, and 750 ms
if a disk is lost and a seat is silent.

On separate machines, six servers with 620 rooms resumed 1.8 to 2.8 s after a power loss, against a target of 1 s, and
I suspected this wait. In the one case that I traced, counted from the last process start, it was 0.03 to 0.07 s for the
running matches that I sampled. Replaying 80 MB of WAL took 0.70 s, rebuilding the rooms 0.23 s, and the sequencer's wait
for an absent player up to 0.45 s. Only four rooms without a client waited the 1.5 s. Replay was not profiled.

## The end of a lost room

After such a verdict, or two wiped disks, the only explicit end was the client's 60 s timer, and a relaunch reset it.

| Option | Result |
|---|---|
| A final refusal, "room lost" (on paper) | A stale former member, or a node whose directory is partitioned, would refuse players of a healthy room for good |
| Keep the timer in the checkpoint (on paper) | An app may relaunch with only its token |
| Servers report how long the room has been unavailable | Built. The client applies its own `pause_timeout_ms`, to the shortest time reported, and only if it has heard of no leader in its first 3 s. I first took the longest, which a stale replica could supply, and counted a server's clock jump as pause, which one seed in 110,000 found |
