# The WAL writes its last block again

**Suspicion,** by reading. An append writes whole 4 KiB blocks with direct I/O, so it writes the synced bytes at the start of the last block again. If a power loss
could leave other bytes there, it would erase acknowledged records, and on all three servers at once.

**Finding: not on storage that leaves each sector old or new.** The rewritten bytes equal the old ones, so every mixture of old and new has them. Nothing was changed.

| Source | What it says |
|---|---|
| NVMe, atomic operations (read in a mirror of the specification) | A torn write leaves some logical blocks with the old data and some with the new. The power-fail unit is counted from 1, so one block is always atomic. For a longer write it formally promises nothing about the range |
| [Amazon](https://docs.aws.amazon.com/AWSEC2/latest/UserGuide/storage-twp.html) and [Azure](https://learn.microsoft.com/en-us/azure/virtual-machines/disks-torn-write-prevention) disks | Aligned writes of 4 to 16 KiB on supported instances, and of 8 and 16 KiB, are all or nothing. Azure describes a torn write as a mix of old and new data |
| Linux, `Documentation/driver-api/nvdimm/btt.rst` | SSDs usually finish a sector. Persistent memory can tear within one, again into old and new data |
| PostgreSQL, `XLogWrite` | Writes its last, partly filled 8 KiB page again at each flush, and has no second copy of that page |
| [SQLite](https://www.sqlite.org/psow.html) | Calls the property powersafe overwrite, and assumes it by default. Without it a half-written sector reads as all zeros or ones |

A buffered append would be no different: the kernel writes the whole last page back. So the assumption is that of every log that does not pad.

**Test.** `a_write_that_leaves_each_sector_old_or_new_loses_no_synchronized_batch` mixes the 512-byte sectors of a real segment from before and after an append. The emulated power
losses had torn only the appended bytes, so nothing had covered this. No real device was powered off.

| Alternative (computed, not built) | Why not |
|---|---|
| Start every sync in a new block | At 400 syncs a second the WAL grows by at least 1.6 MB/s, even for one room whose batches have tens of bytes. Retention counts payload, so the disk use and the replay at a start would grow about a hundredfold there. It also protects only if the damage stays within 4 KiB, which a larger flash page or a parity stripe exceeds |
| Alternate between two copies of the last block | Has the same limit, and needs a new format and a second write whenever a block fills |

**What remains.** A device that destroys a sector in a power loss is a damaged disk, like one that ignores `fdatasync`. The server then cuts the WAL at that sector, and the two other replicas supply the rest.
Two such devices in one room are outside the guarantees.
