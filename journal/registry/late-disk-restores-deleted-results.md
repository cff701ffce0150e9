# A kept volume brought deleted results back

**Found** by a tester: a scale-in, an upgrade or a rebuild, the expiry of the results, and a scale-out on the kept volume. Its results gave 200 again and entered the feed, however much later it returned.

**Cause.** The registry keeps no trace of a closed id from before its lineage, and a stopped server's clock stands still. So each of that disk's results looked new and young.

| Option | Verdict |
|---|---|
| Keep every closed id of earlier lineages | 30 million rows in a full region, for good |
| Adopt nothing after a sweep | A disk that no server had listed may have a room's last copy |
| **Such a result is at least as old as the lineage** | Chosen. One number. A sweep's own results expire no earlier, so none can return. |

**Limit.** A room whose every holder has missed the sweep gets a shorter retention, counted from the sweep.

**Test.** `a_disk_that_comes_after_a_sweep_restores_no_deleted_result`, which failed before the fix.
