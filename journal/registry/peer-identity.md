# Who is at a peer address

**Problem.** The cluster secret was the only identity. On real processes with `402d2b3`
(`crates/cli/tests/processes/identity.rs`):

- two clusters with one secret merged when one reused a dead server's address;
- a second server with a running server's id led 9 of about 30 new rooms;
- recorded datagrams gave a restarted server, alone on its network, a member list of three;
- a server started with `## production API keys` as one of its keys.

## Replays

A receiver without a clock or a disk needs something fresh of its own in each datagram. Its boot id is that, and a
heartbeat's echo already carried it, so a working link pays no byte. A link is for one boot. Any other receiver drops the
messages and introduces itself.

A handshake on every link would add a round trip to most control messages, because links close after 0.4 s. Senders
instead take the boot id from the member list, and keep the last 0.5 s of messages to a silent peer, to repeat them if
it was wrong. Handshake datagrams stay outside the table of closed links: there, a newer closed link bars all older ones
of its sender. The link counter now carries into the random prefix instead of panicking.

## Clusters

Knowing a node's boot id is now what lets another talk to it, so the introduction is the one place to check.

| Option (on paper) | Why not |
|---|---|
| A configured cluster name | It is a second secret. Whoever copies one copies the other, and the default stays unsafe. |
| A random id alone | Seeds that lose their disks together, or two halves that start apart, would draw two ids and never merge. |
| A hash of the seeds as written | `framelog:7800` is the same text in two namespaces, which is where addresses get reused. |
| A hash of the resolved seeds alone | Released configurations may give each server other seeds. |
| A growing set of seed lists | One new server that names a seed in each cluster merges them for good. |
| **A stored random id, or the same resolved seeds, or a first join** | Chosen. |

The hard case is the documented deploy with empty disks while a stale seed belongs to the other cluster: the restarted
server looks like a new one that wants to join there. The other cluster has by then been rejected by its peers, remembers
their seed list, and says so in its introduction. A new server also looks for its own seed list for 0.5 s first.

Two clusters with the same seed addresses and secret still merge. Execution A: a cluster's only seed restarts with an
empty disk. Execution B: it dies, and another cluster's first server starts there with the same options. No byte differs,
and A must work.

## Duplicate ids

An id at a new address is a restart or a duplicate, and only an answer from the old address tells which. Other nodes
ignore the new address for 1 s and name the two to each other. The later one then stays up but not ready. Exiting would
have been simpler, but a replacement that starts while its predecessor drains worked before, and still does. If the first
server is paused or unreachable for that second, the second one takes over, and yields when the two meet. Rooms are safe
meanwhile, because replicas are named by boot id.

## Secrets

`402d2b3` refused lines that start with `# `. More markers would still accept a title or a row of `=`. Skipping comments
could skip a generated secret that starts with `#`, and so change which one seals. Values in a source of several lines must
now be tokens, which prose is not; one line may still be a passphrase. A title that is a token, such as
`production-api-keys`, cannot be told from a weak key.
