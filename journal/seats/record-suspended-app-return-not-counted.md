# A brief return did not count at restarted replicas

**Found by** a tester who checked a record of clients' requests. An app was suspended for 15 s while all servers restarted, ran for less than a round trip,
and was suspended for 10 s more. 10 of 10 lost their seats.

**Cause.** A restarted replica recognizes only a hello, and a client added one only to links that had been silent for 750 ms. A resumed app first reads the old datagrams in its socket.

**Fix.** The first round after a gap of 750 ms sends a contact hello to every server. If the app's clock stopped too, it sees no gap. The old datagrams then show it: a server
reports having held a message for longer than that message has existed.

**The same mistake elsewhere.** A relaunched app sent its first hellos over one address family, so a return of under 100 ms on an IPv6-only network was lost. Contact hellos now go to all of a server's addresses, also in the
first round. A simulator test had asserted that those seats expire, and now asserts that none does. A network with only NAT64 still needs the lookup of its prefix first.

**Tests.** `brief_return_of_a_suspended_app_counts_at_restarted_replicas`, `the_first_hellos_of_a_relaunched_app_restart_the_window_on_any_address_family`.

**Cost.** One datagram of 128 bytes to each address at a resume, and at a join if the servers have two address families. Games need the new client.
