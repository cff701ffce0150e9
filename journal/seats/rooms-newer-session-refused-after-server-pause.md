# A dead session supersedes its successor after a server's pause

**Found by** a model tester of the fix in [record-older-session-supersedes-newer.md](record-older-session-supersedes-newer.md). An app joined and died
while a server was paused. Its relaunch got a final `Superseded` from that server, in 10 of 10 rooms.

**Cause.** A replica dated a session's start by the time at which it read the hello. The dead session's hellos had waited in the socket, so it seemed the newer one.

**Fix.** A session is refused only if its latest possible start precedes the holder's earliest possible start, which allows for the wait in the socket.
A session that completes its handshake was repeating its hello until then, so no wait is allowed for it.

**Failed attempt.** Without that second rule the first bug came back, in 13 of 20 rooms: a woken server knows only that any datagram may have waited for the whole pause.

**Test.** `hello_that_waited_in_the_socket_does_not_date_the_holder_after_its_successor`.

**Cost.** If all of the holder's hellos waited in a socket and it completed no handshake there, the later claim wins. A hello that the network delays by more than the distance between the two starts still misdates it.
