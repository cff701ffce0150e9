# The test of a member's memory understates it

**Found by** a model reviewer of the directory. `each_member_adds_few_bytes_to_the_heap_of_a_server` takes the slope of a server's heap between 60 and 240 servers, with a limit of 300 bytes.
It was [266](../scale/memory-and-cluster-size.md), and failed at 321 to 347 after the fixes for the [cold start](../scale/cold-start-congestion.md). It passed again when the send queue was allowed to keep 32 KiB, not 16.

**Cause.** That queue now adds 7 KB to a server among 60, but 3 KB among 240, which lowers the slope from 322 to 300. With the queue emptied, the reviewer measured 308 to 326 bytes.
So a member takes more than the limit: about 26 KB too much for a server among 1,000 (computed).

**Fix.** The test empties the queue first, and then failed with 301 bytes. The two optional times in `ViewEntry` take 8 bytes each in place of 16, and a member now takes 285.
