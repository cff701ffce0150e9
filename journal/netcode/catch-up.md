# Catch-up and repeats on thin links

**Problem.** Every live datagram repeats all unacknowledged frames, and a returning player needs about 7.5 KB for 18 s. On
a 96 kbit/s downlink with a 500 ms queue, the first version never recovered: latency stayed at 630 ms for good. All figures
are simulated.

**The metastable state.** A full queue delays acknowledgements, so each datagram repeats more, so the queue stays full.
Repeats now draw on a credit, which shrinks when the round trip is 100 ms above its minimum.

**Wrong guess: limit repeats always.** With a third of the largest repeat per datagram, weak cellular froze 0.41% of frames;
with a sixth, 0.93%; with no limit outside a queue, 0.35% (reference 0.32%). After a loss burst the long repeat *is* the
recovery. The limit saved only 1% of the bytes.

**The backlog was sent three times.** A trace of one slow catch-up showed three interleaved streams:

- A silent link sent a hello every 250 ms in case the server had restarted. The welcome overtook the answer on the old
  connection, and the server streamed on both. Sending the hello after the probe did not help, since a server answers hellos
  first. Servers now say when they do not know a connection, and the blind hello goes out only every 2.5 s.
- The leader's answers were queued behind the backlog while a follower's got through, so the client asked for a relay. It
  now waits 350 ms instead of 70 ms when it expects a backlog, and needs four consecutive reports.

With those fixed and a first window of 3 KB instead of 9 KB, catch-up after 18 s takes under 0.8 s at 256 kbit/s, 2 s at
96 kbit/s and 6 s at 64 kbit/s. The test had passed once before by luck of phase, and now runs five phases at each rate.

**A silent player still gets frames.** The first design said that a client silent for 250 ms gets only probes. But a link that
holds packets through a spike then releases nothing recent, and the player waits another round trip. Sending every third frame's
datagram for 1.5 s more cut weak-cellular freezes from 0.70% to 0.62%.

**Playing before catching up.** An overloaded run on real processes starved some catch-ups for 14 s, and those players sent
no inputs, because they did not know how far the room was. An answer that holds a backlog back now carries an empty span with
the backlog's size.

**The backlog stays delta-coded in the client.** Entries are decoded twice, on receipt and when the game is ready. The whole
client costs 1.8 µs a frame for four 8-byte seats at 50 ms RTT, 2.6 µs at 300 ms, and 5.3 µs for twelve 80-byte seats
(real time on a warm core, encryption included), so the second pass does not matter.
