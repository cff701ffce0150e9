# A file system that allocates inodes on demand counted as full

**Found** by a tester, who replaced the reply of `statfs` with that of ceph-fuse: the existing files as all inodes, and none free. With 100 GiB free, every creation gave `at_capacity`.

**Cause.** Only a total of 0 inodes counted as "no limit".

| Option | Verdict |
|---|---|
| A list of file system types | ceph-fuse is only "FUSE", like many that do have a limit |
| Ignore 0 free inodes | A disk that is really full would look empty again |
| **With 0 free, try to create a nameless file** | Chosen. It costs one creation for each check, only on such a disk or a full one |

**Tests.** `a_file_system_that_allocates_inodes_on_demand_is_not_full` runs a real server under `strace`, and failed before. The script holds with and without its control.
