# An error in the file of named keys logged the secret

**Found** by a tester who wrote `ratings = "SECRET"` in place of a table. The log had `invalid type: string "SECRET"`, and that secret became valid once the syntax was corrected.

**Cause.** Only the type of a secret hid its value. A secret in the place of any other type was quoted by that type's error.

**Fix.** The one reader of TOML files hides each word of the invalid value that is long enough to be a secret. An unknown field keeps its name.

**Test.** Three cases of `errors_do_not_print_a_key`, which failed before the fix.
