# The fixture of `54a09d53`

That commit counts as released, but the work after it was written when its formats needed no migration. A throwaway program ran four of its servers and its client library, with a passphrase as the secret.
It followed the script of the `96f8036` fixture, after first losing one match by emptying two disks. So the data has ended, archived, running, paused, waiting and lost rooms, history files, a partial replay and markers.

A marker is bound to its host's boot and to its file, so the stored ones are copies: they must neither vouch for the disks nor stop the start. `deep_a_cluster_of_the_release_is_upgraded_while_its_matches_run` has real ones, because it runs the old binary.

The fixture found [one loss](../operations/passphrase-cost-invalidates-tokens.md) at once. CI now also plays a game of `54a09d53` through a failover and both kinds of recovery, and one beside a game of `96f8036`.
