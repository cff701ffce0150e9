# What a forgotten server means to its rooms

**Problem.** A reboot beside a dead server pauses their common rooms until the dead server's id runs again. `framelog server forget` states that its disk is destroyed, and should end that pause without a machine to start the id on.

**Rule.** A forgotten node counts as an answer without a log: it need not promise in a recovery by all, and need not answer for the verdict on a lost room. It is the room's one damaged disk.

| Option | Verdict |
|---|---|
| The host invents an empty status and a vote for it | Its invented boot would enter the new configuration, and the first append would wait for it. Not built |
| The candidate asks its host at each step | A node could be forgotten after another's early promise, which is the gap that condition 4 closes for late boots. Not built |
| **The candidate keeps the set from the start of its recovery, and a change ends the attempt** | Chosen |

The models gained a fault that stops a node for good, and a step by which each other node forgets it. Without the rule, all four new models failed the property that the room then commits or is reported as lost.

**The first version hung.** A node answered, died and was forgotten before it was suspected. Its answer still counted as a log, so the candidate began a recovery and waited for that promise for ever:
a recovery keeps the answers of suspected nodes. `two_forgotten_nodes` found it. A forgotten node's answers are now dropped.

With a step for each observer, three of the models had 7, 19 and 35 million states before that fix, and found no fork. They are now `deep_*`, and CI has smaller ones.

**Not modelled:** a forgotten id that returns with a new disk. A survivor stops counting it as forgotten once it hears that boot. One that has not heard it, or has restarted with an older member table, would take a new voter for
destroyed. That loses a commit only together with an undetected old disk.
