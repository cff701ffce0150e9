# Which check finds which bug

**Problem.** Four kinds of check pass on the replicated log, and that says nothing until each is seen to fail. Sixteen
bugs were planted, one at a time. `docs/internals/replication.md` has the table.

**Patches, not switches.** A switch in production code is a way to run a server with a known fork. Patches go stale,
which the script reports at once. Each needs a rebuild, so for the scripted and simulator columns I built one scratch
copy with the same edits behind an environment variable. The script gave the same numbers for the four bugs that ran both ways.
The random and model columns are the script's, from one protocol change earlier. Simulator seed 673 failed at that commit
without any bug, for a client that outlived its ended room, and is not counted.

**What I guessed wrong.**

- I expected the model check to be the strongest. Its five small configurations find 2 of the 16: most bugs need four or
  more faults, and the suite can afford three or four. It earned its place by the one design error that nothing else found.
- The random test finds 13, and the simulator 12. They miss different bugs. The simulator checks that a committed
  entry is on two disks, so it finds the sync bugs in 2 to 24 seeds, where the random test must wait for a power loss. The
  random test has large entries and partial snapshots, so only it finds the commit of an older term's entry.
- Ignoring a witness's epoch and finishing a move without a receipt are found by neither. Both need a particular old
  disk and two particular partitions. Only scripted tests guard them in CI.
- The first run showed three bugs that no scripted test caught, and one of them, the durable length kept at a
  truncation, escaped the random test too. Two got a test. The third fails the random test at its fourth seed.

**Four more bugs** came with the tombstone repair, the objections and the moves without a player, and the whole table
was measured again with the script at commit 0eea840. Only scripted tests find the four: three need a second damaged disk,
which the random checks exclude or seldom reach. Recovery from two logs without witnesses now takes 229 simulator seeds
instead of 6, and 280 of the random test instead of 11, because the planted rule 2 still hears objections.

**At `5e32cf8`** the replication crate's quick tests found 32 of the 33 bugs. None found the promise that is kept only in memory, although one scripted test had before.
`the_promise_of_an_epoch_survives_a_power_loss` now does. The seed counts of the table were not measured again.
The seeds found their three bugs within 14 seeds, and the simulated scenarios 15 of their 16. The patch for a kicked player made the sequencer panic first, and was updated: it now gives 520 seat violations.
