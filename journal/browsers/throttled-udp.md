# A native game left a working WebSocket for throttled UDP

**Found by** a model tester. A game played over WebSocket, and the firewall then admitted 2 kB/s of UDP. The session returned to UDP after 2 s, got no further frame, and failed with `DownlinkTooSlow` 12 s later.

**Cause.** Any datagram in 500 ms counted as working UDP, and only total silence opened the WebSockets.

**Fix.** The servers send the same datagrams on both paths, so the session compares the bytes, and returns only if UDP has carried half of them. A stricter share would keep lossy links on TCP, where they play worse.
The WebSockets also open when the backlog has grown by a second of frames, or through a period of the downlink monitor. That covers a limit that starts during the match, and one that passes the comparison.
The monitor discards its evidence when a server limits the stream, so an overloaded server's clients open no WebSockets for that.

**Cost.** If the bottleneck is the whole link, both paths share it until UDP has passed its next trial.

**Tests.** `udp_passes_its_trial_only_if_it_carries_half_of_the_stream` and `stream_falls_behind_long_before_it_is_too_slow_but_not_in_a_catch_up`.
