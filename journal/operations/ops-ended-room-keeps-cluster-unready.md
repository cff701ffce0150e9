# With a short retention, an ended room kept restarted servers unready

**Found by** a model tester of operations, in random restarts with `--retention-s 60` and reconnect windows of 600 s. `/readyz` gave 503 for over 90 s, because an ended room lacked a copy.

**Cause.** A removed replica of an ended room keeps its log until the local archive has the record. One whose record had already expired waited for as long as it thought a player absent, and reported its old voters as missing.

**Fix.** An expired record ends that wait too.

**Test.** `a_replica_that_outlives_its_record_and_the_other_replicas_keeps_no_node_unready` failed first, with the tester's error. The tester's random run did not fail in my one try before the fix, so it may have had another cause as well.
My first test aged a server's files, and passed without the fix: the retention counts running time.
