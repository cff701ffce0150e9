# A corrupt replay is never repaired if its record has a fourth copy

A tester stopped one of four servers for 30 s, so that its records got another holder, and flipped a bit in its pack. The server logged that the replay "is replaced from another copy", but
`framelog_under_replicated_replays` stayed at 1 for the rest of the retention. No data was lost.

**Cause.** A damaged holder offers the record without `stored`, and waits for a counter-offer. The other holders noted that as "no evidence of a copy", which calls for an offer only while fewer than two other copies are acknowledged.

**Fix.** A holder remembers the request (`needs_copy`) until the requester has a copy, and offers the record whatever the number of copies. Two more ways to lose the request are closed:

- An answer to an offer that was sent before the damage was found no longer counts. It ended the offers before any had told of the damage.
- A holder ignores the offer of a node that it lists as down, but answers it. So each failed read now repeats the request, and the scrubber reads a damaged record in every pass.

**Rejected.** The damaged holder could delete a surplus copy. It cannot tell a surplus from acknowledgements alone, since it collects only two, and others may count its copy.

The tester guessed that this also explains the [seed that kept lacking a copy](../registry/registry-behind-a-small-mtu.md#a-server-that-was-never-ready). That seed no longer repeats, so this is unconfirmed, and the known issue stays.

Test: `a_corrupt_fourth_copy_is_replaced`.
