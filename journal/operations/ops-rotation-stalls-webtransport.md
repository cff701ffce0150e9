# A crash during a rotation of the secret stalled WebTransport players

**Found by** a model tester of the operator's tools. A server that was killed with `OLD,NEW` and started with `NEW,OLD` stalled Chromium players for 2.1 to 2.6 s, against 116 ms with an unchanged list.

**Cause.** The key of the [stateless resets](../browsers/edge-webtransport-stalls-after-restart.md) came from the first secret alone, so the new process's resets were invalid for the old connections.

**Fix.** The gateway derives a key from each secret. Two bytes of a connection id name the key with which it was made.

| Rejected | Why |
|---|---|
| A key in the data directory | It is lost in a deploy with empty disks, and is a new stored format |
| One reset for each secret | quinn sends one, and together they could exceed the packet that they answer |
| A key without a secret | Anyone who sees a connection id could end that connection |

**Test.** `restarted_gateway_resets_sessions_after_a_rotation_of_the_secret` fails if only the first secret is used.

**Cost.** A connection id has 48 random bits, not 64. One rotation in 65,536 gives a server two keys with the same id, and then stalls as before.
