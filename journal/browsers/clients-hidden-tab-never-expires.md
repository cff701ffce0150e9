# A hidden tab's seat never expired

**Found by** a model tester of the clients. A page with the manual's loop was hidden. After 60 s its seat was still `Late`, not `Absent`, and the opponent's outcome did not end the duel.

**Cause.** The browser's session also transmits when a datagram arrives. Each such round renewed the server's stream, whose frames caused the next round, without any call by the game.

**Fix.** An arrival causes a transmission only within 2 s of the last `advance`. That keeps a loop at 1 Hz working. Native sessions transmit only in the game's calls, so they never had this.

**Test.** "a page whose loop stops goes silent" in `web/test/reconnect.test.ts` counted 19 datagrams a second before.

**Cost.** A hidden page whose timer the browser has slowed to one a minute used to keep its seat, and now loses it. The manual names a worker's timer for that.
