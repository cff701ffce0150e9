# Bevy: wrong references and parents after a rollback

**Found by** a tester, with two players and a spectator at 60 ms RTT and no fault. The players ended with 0 knockouts where the spectator
had about 58, and the result was often `agreed`, because both were equally wrong.

## Causes

All are in `EntitySnapshotPlugin` and `ChildOfSnapshotPlugin` of `bevy_ggrs` 0.21. The first three had scripts, and the others come from its source.

| Effect | Cause |
|---|---|
| A respawned entity keeps a dead reference | Components are mapped for the keys of the entity map, and a respawned entity's key is its dead value |
| A flag that a mispredicted ship had adopted is gone for good | The ship is despawned with its children, after the flag was counted as present |
| With sparse saving, a reference stays dead | The second load of one state maps the new value to the old one |
| The order of `Children` differs, and a parent without `Rollback` is not restored | Only `ChildOf` is saved, and it is inserted again in query order |
| `Children` has an entity after `despawn_rollback` | It stays there until the frame is confirmed, which differs between players |
| A `Disabled` entity is duplicated, or keeps mispredicted components | The snapshots' queries skip it |
| A respawn adds required components, and its observers spawn entities | The load ignores what its own insertions cause |

## Options

| Option | Finding |
|---|---|
| `bevy_ggrs` 0.22 | Not tried. It needs Bevy 0.19 and Rust 1.95, so every game would have to move. |
| Respawn under the same `Entity` | Not possible: Bevy 0.18 raises the generation at each despawn, and has no public way back |
| Save again after each load | Not built. It fixes only the third cause, and costs what sparse saving avoids. |
| **Replace those two plugins, and keep the snapshots of components and resources** | `bevy/src/entities.rs`. Games keep their registrations, and checksums are unchanged. |

The map now has three keys for each entity: its saved, its previous and its current value. A load is repeated until a pass leaves each entity in
its archetype, at most four times. **Cost:** a rollback across a spawn, a despawn or an insertion runs `LoadWorld` at least twice.

`enable_snapshots` and `enable_custom_prediction` reached the inner session, and the plugin ignored their requests, so a joiner simulated frame n on
the state of frame 0. They now return an error. If a game enables them on the inner session, the first request removes the session with that error.

## Tests

`world_under_rollback_equals_one_without` applies random spawns, despawns, references, reparenting, sorting and disabling, with 12 seeds at each of five save
intervals. It compares each frame with a world that never loads. `.ci/bevy` runs it.

| Change | First failing frame of seed 0 |
|---|---|
| The plugins of `bevy_ggrs` | 9 |
| One pass for each load | 17 |
| `despawn_rollback` does not detach | 36 |
| `Children` is not sorted | 80 |

## Still open

`rollback_*_with_reflect` restores a value with `apply`, which never shortens a list ([since fixed](bevy-reflected-lists.md)). The plugin cannot
tell which types use it. An immutable component cannot be mapped either, because a relationship's hook removes a dead target at its insertion. The manual names the alternative to each.
