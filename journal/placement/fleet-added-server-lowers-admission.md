# A smaller server lowered admission

**Found.** A tester of fleets added a server with a capacity of 100 to three with 375. The cluster admitted 611 rooms instead of 750.

**Cause.** The admission share counted nodes, not their capacities.

**Fix.** It weighs each node by its capacity. Load reports carry that of the peers, and a node asks the other servers, one every 300 ms. Until a server has
answered it counts with the mean, as a server of `c8de75d` that is no peer always does. A field in the member record would have changed the wire version.

**Test.** `a_smaller_server_does_not_lower_admission`. The script admits 748 rooms, because each node rounds its share down. A list of the servers still
to ask broke the limit of 300 bytes of heap for each member, so a node keeps only 12 bytes for each answer.

**Cost.** Two messages for each node and server after a start. A node of a new fleet of 300 servers has estimates for up to 90 s.
