# An exported result was reported as lost

**Found by** a model tester on real processes. Three of six disks were destroyed after the export. 17 of 100 rooms were then only in `lost_rooms`, while a request for each result gave 200. With the store down they gave 410.

**Cause.** Neither the search for lost rooms nor the feed asked the object store, and only a 404 became `archive_unavailable`.

| Option | Verdict |
|---|---|
| The registry records each export | One more entry for every room, and the feed would still have to read the store |
| Defer the room in the cursor while the store is down | The feed would go on. A forged cursor could then probe other namespaces for lost rooms |
| **The feed reads each lost room from the store** | Chosen. It costs nothing until a room is lost |

A room that the store has moves from `lost_rooms` to `rooms`, and sets no `has_gap`. A page has at most 64 lost rooms, so that their reads fit one request.

**Cost.** While the store is down, a page with a lost room gives 503 `archive_unavailable`, and so does a lost room itself.
The registry still counts the room as lost, so the listing omits it, and its key gives 410.

**Test.** `the_feed_delivers_an_exported_result_whose_three_disks_are_lost`, on real processes with a real S3 service.
