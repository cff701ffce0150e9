# Results and replays in an object store

**Problem.** Replays live on the servers' disks until `retention-s` ends. A studio wants them for months, and beyond the loss of every disk.

| Option | Consequence |
|---|---|
| A consumer of the feed uploads | It needs no change in the servers, but a store that is down for longer than the retention loses matches, and the API cannot serve old rooms |
| The store replaces the archive | The end of a match and every drain would wait for the store |
| One object for each pack of the archive | Fewer requests, but a lookup by room needs an index, which must survive the loss of all disks too |
| **Each holder uploads what the store lacks, and keeps its copy until then** | Chosen |

- **Two objects for each room.** The JSON object is written last and implies the replay. A result is thus served with one small `GET`, and other tools read it without this crate. The price is two `PUT` requests a match.
- **No coordination.** The holders of a record wait 5 s times their rank, and check the store first. If two upload all the same, they write equal bytes.
- **The exported flag is not stored.** That keeps the archive's format, and stays right if the bucket is changed. A restart costs one `GET` for each record.
- **The retention is at most a day with a store**, since the feed, the keys and those checks grow with it.

## Measured

`archive::object_store` runs three servers against SeaweedFS 4.18. It stops the store for longer than the retention, checks that the overdue records are still served and copied after a disk is wiped, restarts the store, wipes all servers, and reads each result and replay again.

Not tested: AWS itself, roles and web identities, and a store that is slow instead of down.
