# A session that was suspended while joining superseded a newer one

**Found by** a tester of seats, in 7 of 7 runs. The cause, the fix and the tests are [those of two sessions in one pause](record-older-session-supersedes-newer.md).
