# `framelog cluster --api-key` panics

**Found by** a model tester of the clients, before the change that caused it was released.

**Cause.** The fix in [archive-secret-options.md](../results/archive-secret-options.md) edits both forms of a secret's option, and clap panics for an option that a
subcommand lacks. Only `serve` and `status` have the file forms.

**Fix.** It edits those options that the subcommand has.

**Test.** `flag_works_in_a_command_without_its_file_form`.

**Cost.** None.
