# A draining server ignored a room that named it

**Found** by a tester's record checker, and then on three servers: `core-draining-server-ignores-its-room`.

**Symptom.** A room was created just after a server's SIGTERM, with that server as its third member. One other server then failed. The room paused although two of its servers ran, and the drain exited with status 0.

**Cause.** From 100 ms into its drain, a node that had been ready dropped every message for a room that it did not hold, so that new rooms would not prolong the drain. That included the polls and vote requests of a room without a majority.

**Fix.** The exception for nodes that had been ready is gone: a draining node ignores only a leader's entries. A vote gives it a replica, which then blocks its drain like any other.
That alone failed the test if the follower died: the leader still hears the draining node, and so never polls. So the node also takes the entries of a leader that reports any peer as suspected.
A server that has exited by then counts as an answer once three others run.

**Test.** `a_room_that_was_created_during_a_drain_goes_on_with_that_node_after_another_fails` in `crates/node`.

**A regression, found by the next tester.** "Any peer" was too wide. Beside a dead or departed fourth server, leaders always suspect one, so the draining node took every new room, and at 50 creations a second its drain never ended.
The suspect must now be a member of the room in entry 0. `a_drain_beside_a_dead_server_ends_while_rooms_are_created` fails without that.
