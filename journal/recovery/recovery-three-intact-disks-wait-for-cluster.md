# Three intact disks and all their players waited for a lost half of the cluster

**Found by** a model tester of the [wait for the cluster](recovery-former-members-resume-alone.md), which caused it.

**Symptom.** Half of the servers were gone, and a room's three restarted. Its match never resumed, and after 130 s its clients had not timed out.

**Cause.** That wait applied whatever the players reported. Its notices also extended their pause timeout by up to 5 minutes.

**Fix.** It applies only while some token is silent: a player of the moved room would object. Once only the cluster is awaited, the clients' timeouts run.

**Test.** `a_room_whose_players_are_all_connected_recovers_without_the_rest_of_its_cluster` failed before.

**Cost.** Former members still resume if every token has [a session that has been cut off since before the move](former-members-trust-relaunched-apps.md).
