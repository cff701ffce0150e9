# Two servers that restarted together forgot the third

**Found by** model testers of the room API and of fleets (the latter as `fleet-restart-forgets-third-server`).

**Symptom.** One of three servers had been dead for over 60 s, or had drained. The other two restarted together, and never became ready.

**Cause.** The `members` file had only voters, and a node settles only once it knows three servers.

**Fix.** While fewer than three servers vote, the file has every member with its standing: voter, failed or handed over. The last two
are restored as down and without a vote. A failed one keeps its stored age, so a restart does not prolong the wait for it.

**Test.** `two_servers_that_restart_together_remember_the_third`.

**Cost.** None beyond version 6 of the file.
