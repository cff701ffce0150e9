# Leads in the API and the fleet

| Lead | Result |
|---|---|
| Replay downloads time out at 120 ms between servers | Not reproduced: `every_server_serves_a_replay_at_250_ms_between_servers`. By the code, each 32 KiB takes three round trips, and 1 s more if the chosen holder's disk is frozen |
| A creation took 10.1 s in a crash, a scale-out, a deploy and a scale-in | Not reproduced: `a_crash_a_scale_out_a_deploy_and_a_scale_in_refuse_no_key`. The time fits the [wait after a restart](../registry/api-keys-wait-after-restart.md) |
| Scans of all records stall the event loop | By the code, the holders are now swept in batches and the list of ended rooms is gone. The keys are still swept at once, every 5 s. Not measured |
| Slow DNS adds wrong `self_seeded_hashes` | [Open; a related merge is fixed](../registry/fleet-slow-dns-admits-foreign-server.md) |
| Two agreed lists of voters meet after a partition | Not reproduced: all adopt the later one, and keep their keys. `two_lists_that_meet_become_one_and_keep_their_keys` passed for all 63 later splits of seven servers, and CI runs 21 |
