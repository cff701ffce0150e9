# A Bevy plugin on the snapshots of bevy_ggrs

## Problem

A Bevy game's state is spread over entities and resources, so it cannot answer `SaveState` with one copy. Saving components,
respawning entities and remapping references to them is most of the work of a rollback plugin, and `bevy_ggrs` has it.

## Options

| Option | Finding |
|---|---|
| Use `GgrsPlugin` with another session | Not possible: its `Session` is a closed enum of GGRS sessions, and without one it resets the frame counters on every tick. |
| Write our own snapshots | Not tried. It would repeat that library, and games would lose their registrations. |
| **Use its `SnapshotPlugin`, checksums and time, and run their schedules from our requests** | About 200 lines. These plugins are public and need no GGRS session. |

`bevy_ggrs` 0.22 needs Bevy 0.19 and so Rust 1.95. The plugin uses 0.21 with Bevy 0.18, because the project's minimum is Rust 1.90.
A cold debug build of the dependencies, without Bevy's default features, took 3.5 CPU minutes and their clippy pass 1.3 more, on a busy
machine. That is why `bevy/` is a workspace of its own.

## What the source of bevy_ggrs showed

- **It keeps 60 snapshots.** The depth follows `MaxPredictionWindow`, whose field is private, and is 60 without that resource. A window
  of n needs n + 1 states, so `connect` refuses a window above 59.
- **Checksums depend on earlier matches.** They include `RollbackOrdered`, which lists every rollback entity ever spawned. Two players
  who have played different matches before would differ at frame 0. So the plugin owns the start of a match: it despawns those
  entities, resets the list and runs `MatchSetup`.
- **`ConfirmedFrameCount` discards older snapshots.** With sparse saving a rollback loads a state before the confirmed one, so the
  plugin sets it to the frame of the confirmed slot.

My first version ran `MatchSetup` before the first `advance`. Writing the manual showed that a game could then not read its map or
seed from the room's metadata. The first `SaveState` does not wait for the metadata either, so the plugin polls no request until it has arrived.

## Evidence

`.ci/bevy` builds the example from packages and plays 600 frames on three real server processes. The four players have windows of 0, 8, 30
and 59. The first never loads a state, so a rollback bug cannot be common to all. The second has played another match before. A pause
of all servers fills the windows, and each player's deepest rollback must equal its window.

| Change, one run each | Result |
|---|---|
| None | Rollbacks of 0, 8, 30 and 59 frames, and four equal final checksums |
| Planted: `LoadWorld` is not run | Fails with `Desync` at frame 1 |
| Planted: `RollbackOrdered` is not reset | Fails with `Desync` at frame 0, which names the second player |
| Planted: a window of 60 is allowed and used | Fails, because that player panics |
| A save interval of 7 for two players, a catch-up budget and `despawn_rollback` | Equal checksums, and rollbacks of 0, 11, 33 and 59 frames |

The last four rows predate the wait for the metadata. Nothing was run with a window, a renderer or Rust 1.90, and neither commands nor
spectators were run through the plugin.

The client guide's steps were also run once in a new crate, without the lock file. Four players reached equal checksums through a
SIGKILL of the leader.
