# Keeping three copies of a replay

**Problem.** Each replica wrote its replay file once. A rolling restart with empty disks, which ends no match, lost every
result and replay older than 60 s, and a lost server left its files with two copies for the rest of the hour.

The size decides the design (computed): at 830 rooms a second on 300 servers and an hour of retention, a server holds
30,000 files. No drain of 5 s can move them.

| Option (on paper) | Why not |
|---|---|
| Hand over every file in a drain | Minutes for each server, and useless when the disk is kept. |
| Store a replay on its shard's owners | Every join and every restart changes owners, and would move files. |
| The directory's owners count copies | Their records are soft state, lost in the same restarts. |
| Check every file after each change of membership | 30,000 exchanges on every node for a change that concerns 14. |
| **Each holder remembers the two others, in groups** | Chosen. A node has a group for each copyset, and judges a change once per group. |

Both remaining holders notice a loss, and nobody is elected. They compute the same target from the set of holders, and the
target merges their requests. Hashing the holders, not the room, keeps the groups few. The target pulls with the request
that already serves downloads, so it sets the rate, and a truncated source fails without blocking the other.

- A holder is replaced only after 20 s, so a restart with its disk copies nothing.
- A draining node waits for two copies elsewhere, not three. That is already so in a rolling restart, and it copies only
  when several holders leave together.
- A copy's file is dated back. Otherwise a restart would start its retention again.

**Ended rooms.** A room serves its last frames to absent players for up to 20 s after its end, and its replicas no longer
move. Instead of reconfiguring ended logs, such a room counts in `framelog_under_replicated_rooms`, so a deploy waits.

**Measured.** On real processes, rolling restarts with empty disks of three servers, of six, and of six with SIGKILL kept
every result and replay. At `2fad00d` the same script got 404 for the rooms that had ended over 60 s before.

**A wrong guess: the header's checksum is enough.** A check on real processes flipped one bit in the body of one server's
files. That server returned them with status 200, they counted as copies, and a deploy spread them to all three disks: 43
of 88 downloads were wrong. The API streams chunks from any holder, so it cannot verify before it answers. The holder
does, on its archive thread, before any read that comes over 2 s after the last verification. A copy is verified again
when it is complete.

**Not done.** Nothing reads the files periodically, so damage is found only at a request or after a restart. Copies that
were made while a zone was down do not move back to it.
