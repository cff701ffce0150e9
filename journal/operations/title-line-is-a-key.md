# A title with a token's syntax is a valid key

**Found by** the author of [the checks on secrets](../registry/peer-identity.md#secrets), who left it as a limit. A model reviewer reproduced it. **Open.**

**Symptom.** A key file with the line `production-api-keys` above a generated key is accepted, and that line is a key too.

**Cause.** Each of several lines must have the syntax of a bearer token, which such a title has. Any rule that refuses it also refuses a chosen key of that form, with which a released server starts. No fix was tried.

**Test.** `known_issue_a_title_with_the_syntax_of_a_token_is_no_key`.
