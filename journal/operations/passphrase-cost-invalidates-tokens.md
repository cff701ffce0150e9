# A cheaper passphrase invalidated the tokens of `54a09d53`

**Found** by the first run of the `stored_data` tests on the new fixture of `54a09d53`. Its results, replays, keys and lost room opened, but no player or spectator of a live, paused or waiting room got a frame.

**Cause.** Argon2id had gone from 19 MiB and two passes to 7 MiB and five, to [start 400 servers on one machine](../scale/cold-start-on-shared-cores.md). Another cost gives another key.
That was harmless while no release had stretched a passphrase, and the test vector was changed with it. Since `54a09d53` counts as released, its upgrade would have ended every live match of a cluster whose secret is a passphrase.

| Option | Verdict |
|---|---|
| Derive both keys | Needs the 19 MiB too, takes twice as long, and keeps code for an old release |
| **The released costs** | Chosen |

**Cost.** A server with a passphrase holds 12 MiB more while it stretches it. 400 that start at the same instant on one machine may need 7.4 GiB, not 2.7. A generated secret is not stretched.

**Tests.** Four `slow_*` tests of `crates/server/tests/stored_data.rs` failed before the fix. `only_passphrases_are_stretched_and_their_keys_never_change` has its released vector again.
