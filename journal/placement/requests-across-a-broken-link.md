# Requests across a broken link

**Found by** a tester: with only the link between two of three servers cut, each of the two answered 503 `timeout` for the rooms that the other led. 19 of 72 requests failed twice in a row, while both were ready.

**Cause.** An operation gives up on a suspected node after one round trip, so that a dead one costs little. Only a retransmission, 40 ms later, went through a relay, and by then the round had restarted.
The tests on virtual time cut links, but had no suspicion of one node by one other.

**Fix.** Every operation sends a call to a suspected node through relays at once. It waits 5 ms longer for that node, and for its usual timeout if a relay has delivered a message of the node in the last 4 s.
Between distant servers the first round still gives up, and its late reply proves the relay for the second.

Rejected: the usual timeout for every suspected node, which would add 60 to 150 ms to each round beside a dead server.

**Test:** `servers_that_suspect_each_other_across_a_broken_link_answer_for_each_others_rooms`.
