# Bevy: `Ended` came before `MatchSetup`

**Found by** a model tester of the clients, by reading. A spectator of an ended match of two frames showed it: the game got `Ended` while its
world was still that of the previous match.

**Cause.** The plugin looked for the metadata only before `advance`. If that call received it, the requests waited for the next update, but
the events did not.

**Fix.** It also looks between `advance` and the requests, at no cost.

**Test.** `.ci/bevy` runs that spectator and checks the order.
