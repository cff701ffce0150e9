# On a full disk, a new or old data directory ended the server

**Found by** a review of the promise that a server on a full disk continues by itself.

**Cause.** Creating `identity.toml`, and converting the WAL and replays of layout version 1, treated a full disk like any other error.

**Fix.** Each of the three is repeated until there is space. The identity must precede every other write, so the server cannot run without it, and opens no port meanwhile.
A repeated conversion of the WAL skips the batches that it has already passed to their threads.

**Test.** `a_start_on_a_full_disk_waits_for_space_and_is_healthy_while_it_restores`. It replaces a test that expected `DataDirectory::open` to succeed without that file.
