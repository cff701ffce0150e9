# What counts as a secret, and what a token tells about it

**Problem.** `${CLUSTER_SECRET}`, `$(openssl rand -hex 32)`, `{{ cluster_secret }}` and the path of the secret's file each formed a
ready cluster that issued tokens (real processes, 4 of 4). All servers share such a mistake, so nothing shows it. In a file of several
lines, the title `production-api-keys` was a valid key. The parser had a list of six comment markers, and each round of tests had added one.

| Option | Why not |
|---|---|
| Extend the list of forbidden forms | Each template language has its own. The list was the cause. |
| Warn | A warning in the log of a healthy cluster is not read. |
| Only hexadecimal | It refuses Base64, which the manual allowed, and every development passphrase. |
| Anything with the alphabet of Base64 | `/etc/framelog/secret` and `production-api-keys` have it. |
| Only padded Base64 | `openssl rand -base64 24` and `48` have no padding. |
| **Allow two forms: a generated value anywhere, and a passphrase of letters, digits and hyphens on a single line** | Chosen. It has no list of mistakes. |

Unpadded Base64 is told from words by how often it changes between upper case, lower case and digits: at a quarter of its characters or
more, where random text has 58%. Of 300,000 random values each, that refused 50 of 24 bytes, 2 of 32 bytes and none of 48 bytes. A refusal
is an error at the start that names the fix. My first idea, a minimum share of each letter case, accepts `Production-API-Keys-2027`.

What the rule cannot see: `replace-with-your-secret` is a passphrase, and a title of 32 or more characters in camel case can pass as Base64.

## Camel case: the count of changes was the wrong statistic

"Can pass" was too kind. Of 40,000 generated titles in camel case, 98% passed, because each word adds two changes. Half of the titles were runs of
words from the manual, and half random words of an operator. Each row also drew 200,000 random values of 32 characters.

| Rule | Titles that pass, of 40,000 | Random values refused, of 200,000 |
|---|---|---|
| Changes of class at a quarter of the characters | 39,400 | 38 |
| That, and under 55% of common lower-case letters | 2,160 | 26 more |
| That, and a limit on common letters plus changes between vowels and consonants | 650 | 41 more |
| Instead, a likelihood ratio from letter frequencies and changes of class, limit 2 bits | 34 | 29 |
| **The same, limit 4 bits** | 65 | 12 |

I chose 2 bits first. One of the existing test's 1,000 random values scored 3.04 and failed it, which reminded me that a refused secret is the likelier accident.
At 4 bits both errors are rarer than before. None of 50,000 titles and paths in five other styles passed. Of random values of 43 characters, 5 in 200,000 are refused (3 before).
A padded value has the limit 15 bits, which refused 3 of 200,000 values of 16 bytes and none of 32 bytes. The titles that still pass consist of abbreviations and digits,
such as `DevProdUsV2MyServerOldUsV2KeysMy`. No rule on the text alone can separate all of those from Base64.

## Guessing from a token

A token holds a key id, which was 32 bits of one BLAKE3 hash of the secret, and a key that is one more hash. So any player could test
guesses offline, and with the secret forge every token and all peer traffic. The gateway's QUIC reset tokens were a second such oracle, which needs no token.

| Derivation | One guess on one core (C or Rust libraries, called from Python) |
|---|---|
| BLAKE3 | 1.1 µs, most of it the call |
| Argon2id, 19 MiB, 2 passes | 42 ms |

| Option | Why not |
|---|---|
| A random key id | The client key is an oracle too. |
| A random salt for each cluster | Servers need the key to talk, so they cannot agree on a salt first. It would be a second secret. |
| Stretch every secret | It adds nothing to 128 random bits, and would change the keys and slow the start of every cluster that follows the manual. |
| **Stretch all but generated values of 32 or more characters, and keep the unstretched key for opening only** | Chosen. Stored tokens and receipts stay valid, and nothing new is sealed with the old key. |

The gateway gets only the stretched keys, because it signs with whichever key a packet names.

Two weaknesses remain for a passphrase, and a rotation to a generated secret removes both. A token from an earlier release is still a fast oracle.
And a server's notice of an unknown key id tells whether a guess of the old id is right, at the rate of its notice budget.

## Refusing passphrases

One rule would close the placeholders, the titles and both oracles: accept only generated values. We considered it again, on paper, and did not build it. The manual of `54a09d53` allows passphrases and has one as its example,
so servers that follow it would stop starting. Accepting them only on loopback would still stop such a cluster in production, at a full stop in which its rooms need the old secret.

## Replaced tests

| Old | New | Why |
|---|---|---|
| `known_issue_a_title_with_the_syntax_of_a_token_is_no_key` | `annotations_beside_a_secret_are_refused_without_being_printed`, `placeholders_paths_and_titles_are_no_keys` | Fixed |
| Passphrases with spaces and symbols in `generated_values_and_passphrases_are_accepted` | `placeholders_and_paths_are_refused` | They have the syntax of placeholders |
| Two passphrases on two lines in `flags_override_the_file_and_errors_do_not_quote_secrets` | Two hexadecimal values | Such a line cannot be told from a title |
