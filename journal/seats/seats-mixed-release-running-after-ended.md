# During an upgrade, an ended room was reported as running again

**Found.** A tester of rolling upgrades kicked the last, offline player beside a lossy follower of `c8de75d`. In 36 of 80 rooms the answers alternated between `ended` and `running`.

**Cause.** That release counts a log without open seats as stable, and reports its end at once. The new leader did not, and after 1 s reported the state before the kick.

**Fix.** A leader never reports the earlier state once the end is committed. Inferring the follower's release from its stable length was rejected on paper: its acknowledgement leaves before it applies the end.

**Test.** `the_api_reports_the_stable_seats_until_an_unacknowledged_closure_is_released` expected the earlier state for a room of one seat, and now expects 503.

**Cost.** While a server is down, a room whose last closure nobody acknowledges gives 503 for up to 20 s.
