# Servers that players cannot reach

**Problem.** A server with a blocked or wrong client address is healthy for its peers. Its players use other replicas, so it
is the least loaded and attracts rooms. A room with three such replicas gets no frame.

| Option | Why not, or why |
|---|---|
| A server probes its own advertised address | Many NATs do not route that back, so a failure proves nothing. |
| Peers probe it | They are inside the firewall, and may have no route to public addresses. Both answers can be wrong. |
| Clients report it | One lying client could take a server out of service. |
| **The server compares its rooms with its socket** | Every player keeps a connection to every replica. If frames with inputs arrive for 5 s and no client does, players reach the others and not this one. One client that is heard refutes it, and if all players are offline there are no inputs. |

Only the last was built. It takes 5 s of play, so rooms that get three unreachable replicas before that are still lost.

**Recovery** needs a player too. After 60 s the server follows one room at a time, whose leader is reachable.

**A duplicate address** shows in the member list at once, but not who owns it. Both nodes then send a random datagram to it, and
the owner gets its own back or has heard a client before. A healthy cluster sends no probe.

**A wrong guess.** Every local replica counted as evidence at first. Players do not know a learner, so a server that had only a
slow learner declared itself unreachable (seed 2001950). Only voters count now.

On real processes, with a fourth server of either kind, 0 of 40 later rooms had a replica there.
