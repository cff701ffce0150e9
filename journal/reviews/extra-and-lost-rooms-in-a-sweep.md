# Extra rooms and lost rooms in a rebuilt registry

**Problem.** [A tester](registry-test.md#finds) got two results for one match after a sweep, and second rooms for the keys of lost matches. Only the registry knew which room of a creation had won, and a partial replay had no key.
In the cluster harness, six concurrent requests just before `recover --discard-logs` listed six rooms. The earlier attempt had missed that because the command first probes for 2 s, by when the extra results were deleted.

## Extra rooms

| Option | Verdict |
|---|---|
| Do not archive an extra room | A replica that lacks the end would report it as live, with nobody to contradict it. |
| Drop a playerless room if its key has another | Deletes a real result if the key had expired in between, and does nothing for requests without a key. |
| Commit the registration to the room's log before any token | Closes every case. It adds a third commit to each creation, and a repeated key would need the room's servers. On paper only. |
| **An end reason of its own, which a sweep reports as a discard** | Chosen. The reports may come in any order: a discard removes an adopted room and offers its key to the others. |

The creating node's message can be lost, or the node can die. So the leader of a room that has had no player for 5 s asks the registry, closes the id if it is unregistered, and discards the room. Only an id that this registry has issued is closed that way.
A discard that arrives after the sweep has answered keys counts as an ordinary end if the room has its key, because tokens may be out. A room with a player is never discarded.

**What remains:** the registry loses its logs before anybody has learned the registration's answer. The rooms' disks are then the same whether it got tokens or not, so the sweep keeps it. Only the third commit would differ, and the guarantees state the case.

## Lost rooms

A partial replay now carries the creation, and a sweep restores the room as lost, with its key and namespace. A report with a leader revives it, in either order. If a leaderless replica on a server without the partial replay reports first,
the room has its key and is listed until the search finds it lost.

The test on real nodes failed before the fix on the listing. It did not reproduce the second room, and I did not find out which report had supplied the key. The registry's unit test covers a key that comes from a partial replay alone.

## A server that joins without a voter

It asked its seed for the member table once, before gossip could carry the request, and afterwards asked only the dead voters. `recover` on it then reached nobody. A greeting now says that its sender lacks the table, and the answer triggers another request.
