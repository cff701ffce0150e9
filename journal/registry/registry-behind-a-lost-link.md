# A creation beside one lost link

**Problem.** The promise check failed once: 1.85 s after the link between two of three servers was cut, a creation on one of them took 1,166 ms. The limit is 1 s.
It had passed many times before, so the first guess was a busy machine. That was wrong.

**Why no test saw it.** The harness sent a creation every 50 ms, beside links that were lost for good. Its requests kept the relay in use, and only the first
few could have been slow. The promise check sends about one a second.

A new test cuts each link among three servers, in one direction or both, and makes one creation after 0 to 3.4 s: 576 cases on virtual time.
Nearly every creation that had to cross the lost link to the group's leader within 2 s of the cut took over 800 ms, and the slowest took **3.2 s**.

**Cause.** Each datagram says whether its sender hears the receiver directly, and relaying ends when it does. That flag stayed true for 2 s after the last direct
datagram. So the first relayed answer told its receiver that the link was back, and each further exchange needed another three unanswered datagrams and 0.5 s.

**Fix.**

- The flag is false once an answer is overdue, or a relayed datagram has come without its original.
- A server that gets relayed datagrams relays its own, until the flag is true on both sides.
- An answer is overdue after 0.25 s, not 0.5 s. A request is sent at 0, 100, 300 and 700 ms, so its third attempt is now relayed, and not its fourth.

All 576 cases now take under 800 ms. The three changes were not measured apart.

**Not built:** sequence numbers that acknowledge each direct datagram. They are exact, but lengthen every datagram, and the flag already has the needed bit.
