# The manual, by task

**Problem.** The README had 2,240 words, of which about 1,350 were 41 known issues in no order that a user could search. `guarantees.md` had 2,675 words, most of them case analysis in table cells of up to 70 words.
The three guides had 3,300 to 4,600 words each, and sent a C or C# user into `internals/`. The changelog had 7,500 words, and named releases by commit. The journal had 594 files in one directory.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How to sort the journal | By kind (decision, bug, measurement), or by topic | By topic, in 15 directories. Most entries are a bug, its options and a measurement at once, and a reader comes with a subject |
| A header in each entry, with date and status | It would say which entries are superseded | Not done: a status that is guessed for 594 files would be wrong in many. The index says that an entry describes its time |
| One file for each known issue | Fewer merge conflicts | One file, with an entry of two lines. A user searches one page by symptom |
| Names for `402d2b3` and `c8de75d` | Their packages state 0.1.0 | 0.1.1 and 0.1.2, which the changelog maps to the commits |
| The link check | `lychee` is a program that CI would install, and it also checks URLs | A test of about 70 lines on `pulldown-cmark`. It takes 0.05 s, and needs no network |
| A stale journal index | Fail CI, or regenerate before a release | Regenerate. A failure would make each new entry edit one shared file |

The move was one scripted commit that changed no text, and split the three guides at their headings. The rewrite followed. The link test then reported 12 anchors that the rewrite had broken.
The same commit raised the version, and missed `framelog-bevy = "0.2"` in `.ci/bevy`, because the search was for `0.2.0`.

| Page | Words before | After |
|---|---|---|
| README | 2,240 | About 700 |
| Guarantees | 2,675 | 960, beside a fault model |
| Changelog | 7,511 | About 3,800 |

Each of the promises kept its name and its figures. The exact definition of the reconnect window, the conditions for progress and the exceptions moved to the fault model.
The changelog's earlier versions keep their upgrade steps, and their fixes are merged by symptom. Commit 180fa2fe has the long text.

A script compared each identifier and path in the pages' code spans with the source, and found none that was gone. It cannot find a stale sentence. Reading found three:
the simulator's page described excuses that predate the registry, the list of internals said that servers do not run the registry, and the promise "One cluster" had no row among the tests.

## As a new user

The pages' author ran these steps from the pages alone, on real processes, so this is no independent test.

1. Getting started, as written: a local cluster, the minimal game, a match and the feed.
2. A new game of 50 lines with presses, an automatic input delay, commands, the ready signal, an outcome, checkpoints, offline play, a region probe and a replay.
   The leader was killed, and then one game, which resumed from its checkpoint. Both games ended with the same state, and the result was `agreed` and `completed`.
3. Three servers from the deploy page, during a match. One was killed and replaced under its id with an empty disk and a new address, and was ready after 2 s.
   Another was replaced under a new id, and the old one forgotten. The match ended with equal scores, and `framelog doctor` found no problem.

| What was confusing or wrong | Change |
|---|---|
| The old first page had no command to copy for creating a room, because ports and key were random | It fixes both, and has a loop that starts the games |
| Its ten-second match was over before one could find the leader's process | 30 s, and the page names the columns to read |
| No page showed `UdpSession::connect`, the imports or `wait_for_tick` | The game loop begins with them |
| Replacing one dead server was a row in the section on losing many | A section of two steps |
| The deploy page's local example had one seed, which an empty replacement of that server cannot ask | Three seeds, and a log file for each server |
| My draft said that two of three servers create no rooms, and that the local cluster leaves a killed server dead. Both were wrong | Corrected after the run |
| How to read a checkpoint back, the fields of a command, and that `rtt_us` is optional had to be guessed | Stated |
| The game sent its first command again after the relaunch, and it arrived twice | The page says so |
| The room's `namespace` was missing from its fields | Added |
