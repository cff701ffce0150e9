# Seed 9119293: a seat expired after 11.9 s

**Found by** a sweep at `fdee6d5`, and diagnosed much later with a build of that commit.

**How it showed.** The app was killed at 5.01 s, relaunched at 16.90 s, killed again 1 µs later, and relaunched at 26.73 s. Its seat expired at 25.00 s.

**Cause.** The servers had two address families, and the client's network only IPv6. A first hello went only to the IPv4 address, so the brief return reached nobody, but the record counted it.
`4bd67a7` changes only the record of such datagrams. With it applied to `fdee6d5`, the seed has the same trace and passes.

**Fix.** `64777977` sends the first hellos to both families.

**Test.** `the_first_hellos_of_a_relaunched_app_restart_the_window_on_any_address_family`.
