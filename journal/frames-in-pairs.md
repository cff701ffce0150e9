# Frames in pairs

**Problem.** Deferral saves only downstream datagrams, and few with analog inputs. The server needs every input, so an unchanged
one cannot wait on the way up without delaying its frame.

**Design.** With `frames_per_datagram = 2`, an even frame is due with the next one, and a client sends after every odd tick. Both sides then wait
for the same moment, so a frame loses one tick at most, and not one in each direction.
