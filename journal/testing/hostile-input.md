# Hostile input

**Problem.** Every datagram is authenticated, so a byte-level fuzzer stops at the tag and reports success. The
attackers that matter hold a valid token, or sit on a path and replay.

**Choice.** The fuzz targets add tags and checksums themselves, and three of them attack a running three-node cluster
in which two real clients play. The cluster is deterministic, so traffic captured from one run is valid input for the
next: the corpus holds a real failover, restart and recovery. One run of such a target takes about 1.5 ms, and 20 ms or
more under libFuzzer's instrumentation, so they were also run without coverage feedback.

**What found the bugs.** Reading the code with an attacker's question found five, each then reproduced by a test.
A test of a promise found one, and mutation found one. The parsers themselves, which all go through one bounds-checked
reader, had none.

| Bug | Found by | Measured | Fix |
|---|---|---|---|
| A welcome proved the hello's source address, but a *repeated* hello from another address got the same welcome. Send the first with the victim's address, the second with your own. | Reading | 1,250 bytes drew 9,757 in a 15 s match; it grows with the history | A welcome that went to two addresses validates neither |
| A witness could report epoch 2⁶⁴ − 1. The next attempt must exceed it, so the room never recovered, even with all three servers back. | Reading | Stuck for good | A lead of over 4,096 attempts counts as a missing witness |
| A follower relayed every message of a client to the leader's peer socket, which heartbeats share. | Reading | 50,000 of 50,000 in a second | 500 a second for each token |
| Any acknowledgement released frames to spectators, even one beyond the log or from a later epoch. A replica that missed a recovery would then show entries that the recovery had discarded. | Reading | Not reproduced end to end; the test checks the release | Only an acknowledgement within this log and epoch counts |
| A receiver forgot a peer link's replay window after 90 s of silence. Thirty minutes later the tombstone was gone too, and a replay of the first appends brought the room id back. | Reading | The room existed again | Link ids are ordered, and a receiver keeps one position for each sender |
| A player's final acknowledgement reached a follower before the commit of the end did, and was ignored. A new session on the token then got the whole match. | A test of the promise | On the first try | Keep each player's acknowledged length, and compare when asked |
| An entry that passed the WAL's checksum but did not decode panicked the node, on every restart. | Mutation | Within 600 runs | The replica is retired and copied again from its peers |

**Replay on peer links: options.** Keeping every window for ever grows with each link that gossip opens. A handshake
for each link costs a round trip before every directory query to a distant node. Ordered link ids cost about 24 bytes for
each boot of each sender. Their trap: with two addresses for one node, an old link that is still in use can rank below
a closed one, and would be refused for ever after a long partition. So a sender replaces a link that has had no echo for
60 s, which is less than the 90 s after which a receiver forgets one. Closing idle links after 3 s, to save memory
(`5dfe6a1`), sprang that trap: on real processes with a second seed address, a 6 s partition became a 60 s outage. Now
only the cipher goes after 3 s, and the link keeps its own position for 90 s. The rooms resume 40 ms after the heal.

**A false alarm.** libFuzzer reported a WAL that returned a batch which was never written. It had learned the 64-bit
checksum from the traced comparison and forged a record, in 1.4 million runs. The checksum is for damage, not for an
attacker who can write the disk, so the target now accepts a record whose checksum is in the input.

**Runs** after the fix of the panic, with overflow checks and debug assertions, on a shared machine. None failed apart
from the false alarm. The three cluster targets are the least explored, and their coverage was still growing.

| Target | libFuzzer runs | Edges covered | Runs without feedback |
|---|---|---|---|
| `token` | 9.4 million | 561 | |
| `checkpoint` | 10.8 million | 939 | |
| `packet` | 6.9 million | 1,224 | |
| `replay` | 5.7 million | 701 | |
| `wal_segment` | 10.8 million | 274 | |
| `server_messages` | 1.6 million | 2,129 | 2.1 million |
| `client_messages` | 131,000 | 5,020 | 53,000 |
| `peer_messages` | 181,000 | 7,425 | 153,000 |
| `wal_batches` | 224,000 | 6,716 | 88,000 |

## Idle API connections

Found by reading, not by fuzzing: the HTTP server accepted without limit, and needs no key to connect. With the usual
limit of 1,024 open files, 1,100 idle connections made `/healthz` time out and a replay write fail with `EMFILE` (real
processes). The next WAL segment would have ended the process. A matchmaker that leaks connections does the same.

| Option (on paper) | Verdict |
|---|---|
| Raise the file limit | Only moves the failure |
| A cap with an idle timeout | Leaked connections block the API and its health checks until they time out |
| **A cap of 512 that evicts the oldest** | Chosen. An idle connection closes at once, and a busy one finishes its request |
