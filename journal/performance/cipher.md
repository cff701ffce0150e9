# The cipher

**Problem.** A room-frame seals or opens eight datagrams of about 20 bytes, each under a key that was last used a tick ago.
AES-128-GCM keeps 320 bytes of key state. In the frame path benchmark it took 6,500 of 40,400 instructions and 35 of 347 L2 misses.

**Method.** A loop sealed 64 datagrams, 400 times; the table has the medians of three runs. *Cold* draws from 3,200 keys after
L2 was evicted. Real time on a busy AMD EPYC virtual machine, so only the ratios are reliable.

| ns per datagram | Key bytes | Tag bytes | 20 bytes, warm | 20 bytes, cold | 1,100 bytes |
|---|---|---|---|---|---|
| `aes-gcm` 0.11 | 320 | 12 | 280, 317, 282 | 437, 416, 454 | 888–956 |
| `chacha20poly1305` 0.11 | 32 | 16 | 1,571–1,618 | 1,619–1,775 | 3,372–3,556 |
| AEGIS-128L (`aegis` 0.9) | 16 | 16 | 63, 64, 65 | 92, 155, 101 | 147–172 |
| **Its key stream, then its tag over the ciphertext** | 16 | 12 | 110, 113, 117 | 162, 157, 242 | 257–298 |
| Its key stream, then AEGIS-MAC | 16 | 12 | 127, 137, 135 | 209, 208, 268 | 277–329 |

**Wrong guess:** that the fastest row would win. The library verifies only whole tags in that mode. Four more bytes are 5% of a
downstream datagram with its IP header, while the second pass is 0.4 µs of a room-frame's 40 or so. Bytes cost a cloud customer
about ten times what cores do, so that row would have made a match dearer. It also overwrites a datagram that fails authentication.

**Choice.** Encrypt-then-MAC from two library calls, under nonces that differ in a purpose byte. The tag stays at 96 bits. Keys are derived as
before, for one connection or link, and the sequence number never wraps. Tokens, hellos and checkpoints use BLAKE3 or no cipher, so they are unchanged.

| Frame path benchmark, per room-frame | Instructions | L2 misses | µs, alternating runs |
|---|---|---|---|
| Before | 42,454 | 370 | 5.54, 7.66 |
| After (`6e895e5`) | 40,574 | 309 | 4.96, 5.74 |

The gain does not depend on the inputs, and grows with their size.

**Portability.** Linux uses the library's C back end, which detects AES instructions. Every other target, WebAssembly included,
uses its pure Rust one and needs no C compiler for it. A test checks the C back end against a digest from the Rust one. WebAssembly was built; iOS,
Android and Windows were not, for lack of their toolchains.
