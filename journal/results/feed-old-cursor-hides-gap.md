# A cursor of c8de75d got no `has_gap` after the upgrade

**Found by** a model tester of operations. A reader stored a cursor, 10 rooms ended, all servers were upgraded, and the results expired. The next page was complete and had no gap.

**Cause.** Such a cursor has [no age](feed-gap-after-restarts.md), and that was treated like a first page. A server of `c8de75d` also drops the age from a newer cursor.

**Fix.** The cursor does name the runs of its page. A result is an original in the logs of two or more failure domains. So if the runs that have started since are on one server, or in one
of three zones, a remaining log reports any gap. Otherwise nothing can, and the page has `has_gap`.

**Rejected.** A gap for every cursor without an age, or with any new run: a reader that keeps up would get one in each upgrade.

**Test.** `a_cursor_of_c8de75d_has_a_gap_after_a_deploy_unless_it_is_read_in_each_step` failed before.

**Cost.** A reader that reads no page during two steps of that upgrade gets `has_gap` once, even if nothing has expired.

**Two regressions.** A model tester of this fix got a false gap when servers joined in three zones at once, although every run of the cursor still ran. Seed 51000712 got one with no old release at all:
a restarted server answered a first page that no node had replied to, so the cursor named runs and had no age. The gap now also needs a run of the cursor that has ended, and such a first page names none.
`a_cursor_of_c8de75d_has_no_gap_after_servers_join_in_every_zone` and that seed failed before. With two zones, the upgrade of one still gives the needless gap, because that zone can have every original of a result.

**Not covered,** by reading: all holders of a result leave, and no run starts. A cursor does not say which of its runs were current.
