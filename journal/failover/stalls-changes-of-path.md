# Stalls when a client's path changes

**Found by** simulator seeds. None is fixed. The figures are simulated.

**A rebind while a large command waits.** A new address gets no more bytes than it sent, and the padding covers one frame. In seed 60006731 the next entry was a command of over 500 bytes, so the stream
waited a round trip for the validation. Distant spectators stall for up to 454 ms with commands, and 130 ms without. Full padding would multiply the uplink bytes of every interrupted client.
Test: `known_issue_a_rebind_while_a_large_command_waits_meets_the_stall_limit`.

**A failover around a switch of the address family.** A link to a follower races its addresses only once a hedge has been unanswered for a round trip and 150 ms. In seed 60005602 the switch came before the first frame, and 700 ms before the death.
I made the other links race whenever the primary's route changed. The directed test still failed, because there the switch and the death overlap, so the change had no test and was dropped.
Racing on every hedge was not tried: a needless change of path costs a round trip in each failover. Test: `known_issue_a_failover_around_a_switch_to_another_address_family_meets_the_stall_limit`.

**A relay is removed.** A player who is served through a follower must notice its loss, and then ask the leader or the other follower. At 200 ms of round trip that took up to 356 ms.
Test: `known_issue_distant_players_whose_relay_is_removed_meet_the_stall_limit`.
