# A disk that returns after a run on its copy

**Problem.** After a power loss of all three hosts, an operator starts two servers on old copies, notices the mistake, and mounts the right disks. The copies' new markers list those disks' last boots and
later writes, so both disks were *outdated* and every live match was lost, although nothing had been committed in between. An independent test found it on real processes.

The marker cannot know whether the run on the copy acknowledged anything that matters. Each room can: its configuration names the boot of every voter.

| Option | Right disks return, copies never voted | The copy became a voter, and a second disk is wiped | Verdict |
|---|---|---|---|
| Outdated, as before | Every match is lost | Lost, with no frame changed | The bug |
| A longer disk is unrelated to that marker, so it is an ordinary log | Resumes | **Forks:** `diverged_and_wiped_disks` fails its safety property | Five lines, and the first idea. Rejected |
| The marker notes whether the run has acknowledged anything | Resumes on three servers | Lost | One recovery of any room would rule out the disk for all rooms. Needs a flag through the WAL pipeline. Not built |
| Every disk counts only for the boots that it lists | Resumes | Lost | Needs no flag, but also loses rooms whose two old disks are harmless beside a complete third. Not built |
| **A *diverged* disk counts only for the boots that it lists** | Resumes | Lost | Chosen |

A disk has diverged if a marker's run began on the same last boot with a shorter log. For that, the marker keeps the length on which its run began. A disk of equal length is the copy itself, and stays outdated.

The second row was also the rule *without* a reboot, where the original's own marker made it an ordinary log. That case is now diverged too, so it became stricter.

**What stays open, by reading.** The copy takes part in a recovery by all, the third node promises but gets no entry, the other two commit, one of them is wiped and the other returns to its original. Then no remaining log names the copy's boot.
Refusing a diverged disk beside any later promise would close that, but a recovery's own promises would then rule out its second attempt. It needs two damaged disks, and the guarantees list it with the disks that no marker exposes.

**The first version broke the metadata group,** which read only the verdict *outdated*. Two disks that returned after their copies had voted were ordinary logs there, so a committed key made a second room. A review found it with a test.
The group's voters name disks and not boots, so it takes a diverged disk for outdated, as before, and sweeps.

## A crash loop without a majority

After 128 restarts a verified disk no longer listed its voter's boot, so two servers could not resume. The WAL now lists every verified boot, of which a marker keeps 4,096. A status still has 128:
the newest, and those that the room's configuration or the deletion watermark names. Listing 4,096 boots always would rewrite 32 KiB with each deleted tombstone.
