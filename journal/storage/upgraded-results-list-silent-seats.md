# Results of 402d2b3 listed every seat as silent

**Found by** a tester of the archive. After an upgrade, results that had been `agreed` had every seat in `silent_seats`, although the players had
answered each request for a checksum.

**Cause.** Those releases asked for no checksum of the last frame, so their results name no reporting seat, and each held seat counted as silent.

**Fix.** A seat is silent only in a result whose server asked it. `checksum_agreement` stays `unreported`.

**Test.** `ended_rooms_keep_their_results_and_replays` required a list that was not empty, which was the bug. It now requires an empty one.

**Limit.** A room whose old server stopped between its end and the write of its replay file is archived from its log, whose last entry equals that of a
room in which no seat reported. Its seats are still listed.
