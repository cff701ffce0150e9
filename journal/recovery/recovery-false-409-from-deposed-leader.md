# A deposed leader answered 409 from an uncommitted entry

**Found.** A model tester of recovery got `room_ended` for a room that ran on.

**Cause.** `Room::handle_control` passed on the errors of the leader's uncommitted tail.

**Fix.** It returns an error only if the committed history gives it and its events are stable. `RateLimited` is not final, and stays.

**Test.** `an_uncommitted_end_refuses_no_kick` fails without the fix. The script, which is a race, passed in one run with and one without `--control`.

**Cost.** Such an error takes a retry longer.
