# A pack whose index could not be read was never deleted

**Found by** the author of [the archive](archive.md), who left it open.

**Cause.** A pack is deleted with its last record, and this one had none.

**Fix.** It stays for one retention after the start, because the error may be transient and the next start may read it. By then all its
records have expired, and it is deleted.

**Test.** `a_pack_with_an_unreadable_index_is_deleted_after_one_retention`.

**Cost.** None. Each start begins that retention again.
