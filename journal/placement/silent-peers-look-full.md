# Suggestions made an empty peer look full

**Found by** a tester: with one of three servers cut off or draining, and 60 short rooms a second at `max-rooms-per-thread` 25, about half of the creations of each 8 s gave `at_capacity`.

**Cause.** An adviser adds a third of each suggested room to its copy of the members' loads, until their next reports. Two servers have no copyset and exchange no reports, so the sums grew, and the check of the followers' capacity read them however old they were.
A repeated request also gets suggestions and makes no room, so a few hundred of those between two reports had the same effect without any fault.

**Fix.** Only a current report can refuse a room, and suggestions add at most a tenth of a peer's capacity between two reports. Asking the registry before the advisers would remove the repeated requests' suggestions, but adds a round trip to every creation.

**Tests:** `the_last_load_of_a_silent_server_refuses_no_room` and `repeated_requests_do_not_fill_an_empty_cluster`.
