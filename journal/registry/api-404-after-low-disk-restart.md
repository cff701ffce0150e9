# Servers that were low on disk space did not store new members

**Found by** a model tester of the room API.

**Symptom.** Three servers were added beside three with 7% of their disks free. After a power loss the old three started first, gave 404
for 20 of 20 rooms and made 20 second rooms.

**Cause.** The `members` file was written like a replay, so it was refused below the WAL's reserve. The failure was only logged.

**Fix.** The file may use the reserve (`FileSystem::unlock_reserve`). The cluster harness now withholds the reserve as the server does.

**Test.** `servers_that_are_low_on_disk_space_remember_new_members`.

**Cost.** Up to one more copy of each thread's file comes out of the reserve. A disk with no free block still keeps its old file,
which is the case of an old disk.
