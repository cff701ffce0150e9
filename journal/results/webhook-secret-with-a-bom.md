# `framelog webhooks` refused a secret file with a byte order mark

**Found** by a tester. The command read its file by itself, and not with the function that reads all other secrets. It now uses that one.

**Test.** `secret_file_may_have_a_byte_order_mark`.
