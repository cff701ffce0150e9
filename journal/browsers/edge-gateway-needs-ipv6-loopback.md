# With `--listen [::]` on a host without `::1`, the gateway served no browser

**Found by** a model tester of the clients. With IPv6 disabled by `sysctl`, native players played, `/readyz` succeeded, and every browser failed with `unreachable`.

**Cause.** The gateway relayed to `::1`, to which it could not bind.

**Fix.** It relays to `127.0.0.1` for either wildcard, because the server's socket always accepts both families. That has no cost.

**Test.** `a_wildcard_listen_address_needs_no_ipv6_loopback` fails without the fix.
