# An owner stored the winners of only 1,024 contested keys

**Found by** reading, as a lead.

**Symptom.** 2,000 keys each needed a second first leader and got their tokens. After a power loss had brought the first rooms back, a retry of the 1,008th gave 503.

**Cause.** A limit on the `members` file left further winners in memory only.

**Fix.** Every winner is stored, for as long as its key lasts. Beyond 1,024 the file is written every 250 ms, not for each one.

**Test.** `each_of_2000_contested_keys_finds_its_winner`, which failed first.

**Cost.** About 30 bytes of that file for each contested key (computed).
