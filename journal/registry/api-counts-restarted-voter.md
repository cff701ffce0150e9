# The API took a restarted server for a voter, and reported an ended room as waiting

**Found.** `a_deposed_leader_does_not_revive_an_ended_room_on_two_wiped_disks` failed in 2 of 7 runs on a busy machine.

**Cause.** The API believes a leader only if a majority of its voters name it. A leader that had just woken from a pause asked the boots that it knew. Their
successors, which had empty disks and had become its learners, answered, and `Round` filed each answer under the boot that was asked.

**Fix.** A description of a room is filed under its sender.

**Test.** `restarted_voters_do_not_show_the_api_that_a_deposed_leader_is_current` failed before.

**Cost.** None.
