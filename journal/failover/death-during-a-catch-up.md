# A death during a catch-up stalled a player for over 300 ms

**Found** by CI, in one run of the promise case `deaths`: one seat stalled for 319 ms, from 2 ms after a server was killed. The case had passed in our own two full runs.

**Why it was rare.** The room was the 30th, so its scripted player returned after 19.2 s at almost the moment of the last kill. A catch-up on loopback takes 20 to 40 ms, and the kill has to fall into it.

**Cause.** A player with a backlog used the silence timeout of an idle room, 300 ms, which is the whole limit on stalls. That was hidden by the successor, which announces itself to the players that it knows.
It cannot do so if it lacks the address from which the player has just returned: that probe was lost, or the client has no connection to that replica. The client then waited for its timeout.

**Wrong guesses.**

1. That the first datagram after the absence was a hello to the leader alone. A sweep of 936 returns and deaths on virtual time had no stall over 182 ms: there the hellos leave with the probes.
2. That ended rooms were the cause, because this match had ended during the absence and ended rooms start no unsolicited streams. A second sweep had none over 183 ms. Their new leader still notifies the players.

**What showed it** was a temporary change of the promise check, with which about 50 players returned in the 90 ms before the kill. Two of four runs had stalls of 303 to 325 ms. A trace of one client's datagrams showed
that it had channels to two replicas only, and sent to the dead one alone for 300 ms. We did not find out why it lacked the third.

| Option | Verdict |
|---|---|
| Followers announce a change of leader too | It would also help games of earlier releases, but not a player whose only other replica has missed the return. Not built |
| The timeout of a live player, 35 ms | An overloaded leader is silent for that long, just when a quarter of the players catch up. Not built |
| **150 ms for a player with a backlog, and 300 behind a queue in its downlink** | Chosen. A full datagram takes 150 ms at 64 kbit/s |

The first form of it failed `player_plays_on_if_the_paths_from_one_or_two_replicas_drop_large_datagrams`: that player also has a backlog and hears little, and got no frame for 9 s.
We did not trace why the earlier hedges keep it from the working replica. The shorter timeout now applies only if the log has grown in the last 300 ms, which leaves a stream that is stuck to its own rule.

Spectators keep 300 ms: a throttled one is answered only every 160 ms, and its hedges would add load.

| Longest stall on virtual time, if the successor has missed the return | Round trip 1 ms | 20 ms | 50 ms |
|---|---|---|---|
| Before | 267 ms | 303 ms | 350 ms |
| After | 166 ms | 183 ms | 215 ms |

With the fix, six runs of that changed promise check on real processes had no stall over 242 ms.

**Test.** `failover_during_a_catch_up_stalls_for_under_250_ms_if_a_follower_has_missed_the_return` takes its cases from that sweep.
