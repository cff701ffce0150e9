# Webhooks

| Option | Consequence |
|---|---|
| Each room's leader posts | The event is lost with that server, unless the delivery is logged in the room |
| The registry's leader posts, with the cursor in the registry | No further process, but a slow endpoint and outbound connections sit beside the control plane, and every acknowledgement is a log entry |
| **A command follows the feed with a cursor file** | Chosen. It uses only the public API, and inherits the feed's guarantee and its reports of gaps. |

**Starts are not in the feed.** Adding them would be a third entry in the registry's log for each room. The command lists the running rooms instead, which is timely but can miss a short match or one during its own outage. The result has `started_at`, so the feed makes up for each missed start, before that room's end.

**One refused event blocks the later ones.** Skipping it would need a durable queue of its own, or would give up "at least once".

The process test kills the sender during a retry, plays a whole match without it, and kills a server. It does not produce `room.lost` or `feed.gap`.
