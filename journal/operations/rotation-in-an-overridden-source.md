# A rotation in an overridden source left the retired secret valid

**Found** by a tester who followed the runbook under the systemd unit. The runbook wrote `cluster_secret` into the configuration file, and the unit's `--cluster-secret-file` silently overrode it.
Every restart succeeded, and a server with only the retired secret could still join. The same tester found that step 3 waited only for matches that had *started*, so it dropped the players of a lobby.

**Fix.** A secret, or the file of named keys, that is in `--config` and also in a flag or a variable stops the start and fails a reload. So does a cluster secret in both a flag and a variable.
The runbook names the unit's file, and waits for all rooms that were *created* before the end of step 2.

**One pair only warns:** a flag for the API key beside `FRAMELOG_API_KEY` or its file form. I first meant to refuse that too. But the operator's commands read the same variables,
and refusing that pair was itself reported as a bug and fixed earlier. A rotation of the API key that has no effect also shows at once, because the new key gets 401. Nothing shows it for the cluster secret.

**Cost.** A server that relied on such an override does not start until one source is removed. The changelog has the step.

**Tests.** In `crates/cli/tests/secret_options.rs`, `a_secret_in_the_configuration_file_beside_another_source_stops_the_start`, `a_cluster_secret_in_a_variable_beside_its_flag_stops_the_start`
and the warning in `flag_overrides_the_variable_of_the_other_form`. All three failed before the fix. The runbook's wording has no test.
