# `"--api-key KEY"` as one argument printed the key

**Found by** a model tester of the clients. A container's argument list invites this mistake.

**Cause.** clap quotes an unknown argument, and one that starts with `--` was exempt from redaction.

**Fix.** What follows a space, or the name of an option for a secret, is redacted if it has 16 or more bytes. It costs nothing.

**Test.** `errors_do_not_print_a_key`.
