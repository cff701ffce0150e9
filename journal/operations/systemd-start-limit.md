# systemd gave up on a server after five starts

**Found by** a review of the unit. With `RestartSec=1`, a server that cannot bind its address for five seconds reaches the default limit of five starts in 10 s, and stays down.

**Fix.** `StartLimitIntervalSec=0`. **Test.** `the_example_unit_restarts_the_server_without_a_limit` reads the unit. It was not run under systemd.
