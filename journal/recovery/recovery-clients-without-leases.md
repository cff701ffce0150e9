# Clients of `c8de75d` vouched for short logs, and were not awaited

**Found by** a model reviewer of the exclusions, and by the author of the [wait for absent players](recovery-short-logs-end-together.md).

**Symptoms.** Such clients let a recovery from two servers discard a released result, with one old disk. With two damaged disks, an absent player had 750 ms to object.

**Causes.** A report had a flag for an *expired* lease, so a client that knows no leases seemed to hold one. And a room whose confirming players lacked receipts skipped the wait.

**Fix.** The flag now states that a lease holds. A recovery by three servers waits for every absent player, whatever the roommates run.

**First attempt.** Rooms with only such clients then never recovered from two servers: a model tester lost 6 of 6 matches with intact disks. Now a voter that has kept running stands in for the lease, if it committed a frame
within 17 s before the promises. Frames that it reads just after a stall date from before it. That fails if its clock stopped, or it was over 3 s behind its leader, like [any false lease](recovery-false-witness.md).

**Not fixed.** If all named sessions answer without receipts, that recovery still goes on without a lease, which misses an offline second device after a release and two damaged disks.
Waiting there was built, and closed the case. But these clients count the wait toward their timeout, so every power loss of 39 to 60 s would end all their matches, with intact disks.
Nothing that a server can send restarts their timer, other than a new entry.

**Tests.** `returning_clients_without_receipts_object_to_short_logs` failed before. `a_running_voter_stands_in_for_clients_without_leases` covers the first attempt. `clients_without_leases_do_not_discard_a_released_result` was written after the flag had changed.
`known_issue_a_second_device_objects_to_short_logs_that_clients_without_leases_confirm` shows the rest.

**Cost.** A room in which every player runs that release waits for its third server if both others have restarted. Beside an absent player, such a client outlasts an outage of 39 s, not 60 s.
