# A drain that left one server counted as a failure

**Found by** a model tester of operations.

**Symptom.** Two of three servers drained with status 0, and two new ones started. Listings and unknown rooms gave 503.

**Cause.** The drain ended once one server had everything, but `Cluster::leave` announced a handover only if two stayed.

**Fix.** One is enough for both. **Test.** `a_drain_that_leaves_one_server_is_a_handover`. **Cost.** None.
