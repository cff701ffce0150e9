# One byte stream for the log, the wire and the replay

**Problem.** A frame has four homes: the replicated log, a downstream datagram, catch-up and the replay file. A thread
holds 1,500 replicas of up to 10,800 frames within 512 MiB, about 30 bytes an entry, and has about 12 µs per
room-frame beside the kernel's 28 µs. A raw four-seat frame alone is 32 bytes.

| Option (worked on paper) | Memory per entry | Work per downstream datagram |
|---|---|---|
| Raw frames in the log, delta-coded per client against its acknowledgement | 32 B + term + `Vec`, about 70 B | Encode 4 or 5 frames, for each of 4 clients |
| Raw recent frames, older blocks compressed with LZ4 | about 12 B | The same, and a second format for catch-up |
| Delta-code once, at the leader, and keep only that | 2 B + 8 B per changed input, 7.3 B at 10 changes a second | One `memcpy` of a log span |

**Choice.** The last. The price is that an entry means nothing without those before it, so a client always holds a
prefix of the log. The hash chain needs that anyway. A spectator who joins "live" also downloads from entry 0 (80 KB for
three minutes), which its game needs in any case, since the server has no state to give.

**Replication's own entries** would leak peer addresses to players if they were in that stream, and would break the
shared numbering if they were left out. They are empty payloads, one byte on the wire, with their content in a side table.

**No input acknowledgement.** The first sketch had the leader acknowledge inputs, as GGRS does between peers. That is
wrong here: the leader can die with an acknowledged input that no follower has. Clients repeat inputs until the frame is
*confirmed*, which also removes a field. Run-length coding keeps the repeats near 20 bytes.

**Gaps must be explicit.** The sketch also let the server infer from a datagram's first frame that earlier inputs would
never come. A queue of 128-byte inputs spans several datagrams, so that inference would drop real inputs. Skipped frames
are now a run of their own.

**Tokens are derived, not sealed.** A sealed blob, as in netcode, would travel in every hello. Deriving the client key
from (secret, room, grant) gives the same guarantee with a 128-byte hello, and a retried creation returns identical
tokens with no stored state.

**Not done.** A per-byte change mask would shrink large inputs in which few bytes change. It costs a byte per change for
the 8-byte inputs that matter here, and pushes the worst frame past one datagram unless the encoder picks per frame.
