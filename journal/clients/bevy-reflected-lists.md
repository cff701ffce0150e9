# A rollback did not shorten a reflected list

**Found by** the author of [the entity snapshots](bevy-entities-after-a-rollback.md). A `Vec` in a type that was registered `with_reflect` kept the elements that mispredicted frames had pushed.

**Cause.** `ReflectStrategy` of `bevy_ggrs` restores a value with `apply`, which overwrites and appends, and never truncates. Version 0.22 has the same code.

| Option | Verdict |
|---|---|
| Repair the values after `LoadWorld` | The plugin does not know the registered types, and the snapshots are generic in them |
| Refuse `with_reflect` | The plugin could detect it only by type names, which need Bevy's `debug` feature. It would also break every game whose reflected types have no list |
| Build each value anew from the snapshot | It needs `FromReflect`, which the existing bound lacks, and resets the ignored fields |
| **Re-export `bevy_ggrs` with another `RollbackApp`, whose strategy truncates after `apply`** | Chosen. A game that imports it as the manual shows needs no change |

**Test.** `load_restores_the_length_of_every_reflected_list` has lists in each kind of container, in a resource and in both kinds of component, with respawns.

**Still open.** A game that depends on `bevy_ggrs` itself, and imports the trait from there, has the original strategy:
`known_issue_list_that_is_registered_through_a_direct_dependency_keeps_mispredicted_elements`.
