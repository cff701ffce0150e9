# Drains through the API

**Problem.** Only SIGTERM drained a server, ids were assigned by hand, and nothing said how many rooms still fit or which servers could go.

| Question | Options | Choice |
|---|---|---|
| What does a drained process do? | Exit, as after SIGTERM; or stay | It stays. systemd and Kubernetes restart a process that exits, and it would join again before the autoscaler destroys it. |
| How is a drain undone? | Reverse each component's drain; or start the server again inside its process | The restart. A drain has announced its departure, moved replicas and handed over records, and the restart is the one tested way back from any of those states. The rooms that it still leads fail over. |
| Where does an id come from? | The metadata group assigns it; or the server draws it | Drawn. A server needs its id to talk to the group at all. Two equal ids are refused like a copied configuration. |
| Who computes the capacity? | A formula in the manual; or the admission rule | The rule itself, so the two cannot differ. |
| Who exports it? | Every server; or one | The one with the lowest id. It takes a request to every thread, so all servers together would send a quadratic number. |

`removable_servers` removes servers one by one from a copy of the admission state, so it holds for all of them together. It is 0 while any server is silent, since an autoscaler should not shrink a cluster during a fault.

## Measured

`autoscaling.rs` in the process tests compares `admissible_rooms` with the rooms that are then admitted, and runs `deploy/autoscale` through a tenfold rise and fall of the load.
With one of six servers down, the first estimate was 250 rooms and 230 were admitted: the zone's survivor filled up with replicas before it led its share. The estimate now accounts for that.
The first autoscaler drained servers between two steps of a rise, because one step adds more than its margin. It now waits after each start.
Both tests use a small `max-rooms-per-thread`. Where the CPU limits admission first, `admissible_rooms` is an upper bound.
