# The demo page for a first-time user

## Problem

A trial as a new user found that the page worked only on a large screen with a keyboard, and only while no request
failed. At 390 px wide it had no touch input and names were 5 px high. At 1366 × 650 the scores and the graph were below
the fold. It named no goal and no winner. One 503 or one failed poll ended a loop for good.

## Decisions

- **Canvases follow their elements.** The bitmap was 1,600 px wide and scaled down, text included. It now has the
  element's size, and names are 14 CSS pixels at any width. The arena takes the height that the other rows leave.
- **The countdown precedes the connection.** A room starts when its last seat is claimed, so the page creates the room,
  counts 3 s and then connects. A countdown in the game's rules would have changed the state hashes of stored replays.
- **Game keys always reach the game.** Blurring a slider on `pointerup` missed focus by Tab or by its label. A slider
  keeps Page Up, Page Down, Home and End. A button gives up focus when activated, and Space jumps.
- **Both request loops retry without a limit.** A killed server restarts after 4 s, so a 503 is always temporary. The
  status is computed from the current state on each frame, so an error disappears with its cause.
- **Rollback depth replaces the count.** Under lag one rollback corrects several mispredictions, so the total grew more
  slowly as the network got worse. The page shows the deepest rollback of 10 s on the scale of the prediction window.
- **A demo room keeps the default reconnect window,** 20 s, and the page explains an expired seat. A window of 10 minutes
  was tried, so that a phone would keep its seat behind another app. It also extends the session's timeout by 580 s, so a
  lost cluster went unreported; the test of an unreachable join showed that.

## Tests

Tests hold an input until the page shows it in a confirmed frame, so they check the whole path and need no sleep.
Playwright needs its own Firefox build and keeps every page visible. The tests of Firefox and of hidden tabs therefore use
Puppeteer, with Chromium's background throttling left on. Firefox ESR 153 connected over WebTransport.

A wrong guess: that a short match would test the winner. Both 7 s matches of the screenshots ended with no knockout, as a
tie of four, so the ranking has a test of its own.

Five of six planted bugs failed a test: an ignored `pointercancel`, keys held in a hidden tab, a reversed tie-break, and
no retry of the poll or of the creation. Removing the button's `blur` did not: New match is also disabled during the
countdown, which drops its focus in Chromium.

Not tested: a real phone, Safari, and touch input or a suspended tab in Firefox.
