# Clients that wait for good

**Problem.** Four of 250,000 simulated seeds ended with a client that was stuck, unanswered or behind, and one more gave up. The failure
texts were alike and the causes were not. Printing each stuck client's links and the replies to its hellos separated them.

| Seed | Cause | Change |
|---|---|---|
| 2691816 | All replicas of an ended room had drained. The directory still listed them, so the search counted them as silent holders that might owe frames, and the replay's holders redirected the client to each other for 60 s. | A search does not wait for a node that has handed over |
| 4214259 | A player did not catch up within 10 s. The seed passes with the [new window](../netcode/loss-recovery.md#a-downlink-that-is-too-slow), and was not traced. | None of its own |
| 4123782 | The simulator's bootstrap address is one server's. A scale-in removed the token's other addresses, and the last phase killed that server for good. | The generator spares that server, since the documented address reaches any running one |
| 4101703 | A pause and a 34 s downlink outage left a player without a frame for 60 s. The outage ended 0.4 s before the timeout. | The checker's excuse for such an outage lasts 1 s longer. Any timeout has this boundary. |
| 4201794 | The room had one log and did not recover | None in the client |

**Wrong guesses.** For 4123782 I suspected the limit of eight links, which can keep the token's addresses from being tried again. That
client had four. For 2691816 the first guess was that no server answered; four did.

**Not built:** a simulated load balancer for the bootstrap address. The record attributes frames to servers by their source address.
