# A power loss right after a scale-in forgets the handover

**Found by** a model tester of operations.

**Symptom.** One of four servers drained with status 0, and the other three were killed at once. After their restart, listings and unknown rooms gave 503, in 6 of 8 runs.

**Cause.** A node exits without an acknowledgement of its handover, and its peers store that up to 250 ms later.

I first left this open. Once a [mass failure](../registry/keys-outlast-long-outages.md) was awaited for hours, another tester showed that two such servers stopped every key.

**Fix.** After its announcement, a node runs on until a server that stays has synced the handover to its `members` file. Gossip repairs the others from that copy.

**Test.** `a_power_loss_right_after_a_scale_in_keeps_the_handover`.

**Cost.** A drain ends up to 0.3 s later (simulated). If no server answers, as while all others run c8de75d, it ends after 2 s without the receipt.
