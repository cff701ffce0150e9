# An unreadable `members` file prevented every start

**Found by** a model tester, as a lead.

**Cause.** A wrong checksum in `members` or `voters` was ignored, but EIO ended the start.

**Fix.** A media error counts as a wrong checksum, and the file is replaced. Other errors, such as the limit of open files, still end the start.

**Test.** `a_node_starts_although_its_member_file_or_its_voter_file_is_unreadable` failed before.
