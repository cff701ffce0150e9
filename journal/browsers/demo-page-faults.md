# Six faults of the demo page

**Found by** a model tester who used the page as a new user would.

| Symptom | Cause | Fix |
|---|---|---|
| Each tap stopped the game for 100 ms | Chromium defers timers after a touch that might start a gesture | `touchstart` is cancelled on the buttons |
| A slide from ← to → did not turn the fighter | Only `pointerdown` chose the button | `pointermove` does too |
| After a restart of `framelog play`: 55 s of waiting, and "Killed server -1" | The match's servers no longer exist | The page says so when its leader is not in the list |
| After going back, sliders and labels disagreed | The browser restores values without an event | `autocomplete="off"` |
| The countdown showed the previous match's figures | Only a running match was rendered | New match clears them |
| "Loading…" for good if a script was blocked | The error handler was in a script that never ran | An inline handler |

**Tests.** One for each in `web/test/demo-page.test.ts`. The first checks that the touch is cancelled, not the 100 ms.

**Cost.** Going back resets the sliders.
