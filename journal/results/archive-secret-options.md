# Precedence of the options for secrets, and errors that printed them

**Found by** a model tester of the archive and the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| `--api-key-file` with `FRAMELOG_API_KEY` was refused | clap merges flags and variables for each option, and these are two | A flag disables both variables, in `serve` and `status` |
| An unquoted TOML key was printed | serde quotes the value | `Secret` has its own error |
| `--api-key OLD, NEW` printed `NEW` | clap quotes a stray argument | One of 16 or more bytes that is no flag is redacted |
| A key given as `api_key_file` was printed | The error names the path | A long path is omitted unless one of its directories exists |

**Tests.** `flag_overrides_the_variable_of_the_other_form` and `errors_do_not_print_a_key` failed before the fix.

**Cost.** A mistyped long file name in the working directory is no longer shown.
