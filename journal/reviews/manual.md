# Five pages for users

## Problem

`docs/` had 23 pages and about 40,000 words in one directory. A studio's pages stood between those on replication and the checkers, the
promises shared table rows with test names, and no page defined the terms.

## Options

| Option | Outcome |
|---|---|
| Put everything that a user may need into five pages | Not taken: the client's pages alone had about 6,300 words before C# and Bevy, much of it for options that most games do not use. |
| **Five pages with a short section for each option, which links to its reference in `docs/internals/`** | About 11,700 words with the glossary. A first match needs about 400. |

The page on commands, seats and outcomes was split by reader: the game's calls are in the client guide, and the backend's requests in
the API page. Each promise has a name, under which an internal page lists its tests. The cases outside the guarantees stay on the
users' page, although they are its densest part, because they are limits that a studio must know.

The cost is that a game which uses snapshots, the C interface or its own transport also needs a page in `docs/internals/`.
