# A comment after a comma became a key

**Found by** two model testers, of the edge and of operations (`ops-commented-key-is-accepted`). With the file `KEY,#previous-key-removed`,
the comment was a valid bearer key. A file of NUL bytes was accepted too.

**Cause.** The check for comments split a line at white space, and the parser at commas.

**Fix.** The check splits at both, and control characters are refused. An option without white space may still have values that start
with a marker, because the released manual offers that for existing secrets.

**Still open.** A title that has a token's syntax, such as `production-api-keys`, cannot be told from a chosen key.

**Test.** `comment_after_a_comma_and_control_characters_are_no_keys` failed before the fix. Such files now stop a server's start.
