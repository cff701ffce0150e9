# A return at exactly 20 s is not safe

**Problem.** The window is 20 s, and a return is guaranteed only until 19.5 s, because a contact within 0.4 s of the logged one is not reported. A return after 21 s is always refused.

**Tried.** Adding 450 ms to every window failed 11 tests of the rooms. The allowances for a redirect, a pause and a browser's handshakes are 0.7 s each, so they then reach past the refusal at 21 s. I did not examine each failure, and reverted it.

**Open.** It needs either a later guaranteed refusal, or smaller allowances and more reports. Test: `known_issue_return_at_the_end_of_the_window_loses_the_seat`.
