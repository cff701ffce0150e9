# A snapshot download of over 15 s never ended

**Found by** a model tester of the clients. With 512 KiB at 1 Mbit/s and 150 ms RTT, and on similar links, 7 of 12 joiners had neither a frame nor an error after 150 s. `c8de75d` has it too.

**Cause.** The server checked for each chunk that the joiner could trust the digest, but it forgets every second digest after 16 s. It then answered `Missing`, although it had the bytes.
The client began again with the newest snapshot, which was eight later and so expired in the same way. Each chunk renewed its timeout.

**Fix.** Trust is decided once, by the offer. A chunk request only must not reveal what the requester may not see yet, so the server compares its visible length with the shortest for which it has offered that snapshot.
The client also replays from frame 0 after three replaced downloads, which covers an earlier release's server and repeated failovers.

**Not changed.** The download uses about an eighth of such a link, because it has one burst of 30 ms in flight. That is speed only.

**Tests.** `download_finishes_although_it_outlasts_the_retention_of_its_digest` and `join_ends_if_its_downloads_keep_being_replaced` failed before.

**Cost.** A download that has begun goes on if an attester leaves. A fourth download is not tried.
