# An old disk made old failures new

**Found by** a model developer, while fixing [the same for drained servers](../operations/ops-returning-server-revives-removed-members.md).

**Symptom.** A server returned with a `members` file that named three servers which had crashed a day earlier. All servers then gave 503 for listings, unknown rooms and keys.

**Cause.** A restarted node counts each stored member as just failed, and passed that age to the others with its confirmations.

**Fix.** A confirmation says whether its sender has finished a round. Such a node ignores a failure from one that has not, if its table of departures already has it. The restarted node
stops waiting for a stored member once all running nodes have confirmed, the table has that failure, and no established node awaits it. Its next round brings the true ages.

My first version let established nodes drop such a member too. Gossip spreads the old disk's members, so they would have forgotten a failure that was still unconfirmed. I found that by reading.

**Test.** `an_old_disk_that_names_crashed_servers_causes_no_refusal`. **Cost.** One byte in a confirmation.
