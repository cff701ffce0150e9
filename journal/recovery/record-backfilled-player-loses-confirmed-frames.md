# A recovery erased the frames of backfilled players

**Found.** A model tester with a record of requests saw about 280 confirmed frames of each room get other inputs, with one old disk.

**Cause.** The short log showed only vacant seats, so it recovered with no witness, while the leader had released the new claims on two copies.

**Fix.** `select_reports` requires one witness with a committed claim, and `skip_prefixes_without_witness` is its counterpart for the stable prefix.
The quick release needs a stable earlier claim. Letting every reopened seat block the recovery was rejected, because it also stops rooms whose
roommates can testify.

**Test.** `a_backfilled_player_keeps_its_confirmed_frames`. Its first form failed on the old rules during its setup, so only the script has shown the
bug. The script passes, with and without `--control`.

**Cost.** With a server down and no roommate acknowledging, a backfilled player waits up to 20 s. An unended room without players needs its third
server after a restart.
