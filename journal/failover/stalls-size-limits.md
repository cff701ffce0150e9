# Stalls on paths that drop large datagrams

**Found by** simulator seeds. Neither is fixed.

| Path | Cause | Test |
|---|---|---|
| From the leader to its players | Small frames and answers pass, so the leader is not silent. A client leaves it [after 1.5 s](../clients/clients-stream-stalls-on-small-mtu.md) with a gap. A shorter timeout would also fire on slow, lossy links, and was not tried | `known_issue_players_whose_leader_can_send_them_only_small_datagrams_meet_the_stall_limit`, about 1.7 s |
| From the leader to its followers | Single frames pass. After a wait for a player, several are appended together and do not, so the detection and the election follow the wait | `known_issue_a_size_limit_between_servers_after_a_wait_for_a_player_meets_the_stall_limit`, over 300 ms in 4 of 16 phases and at most 384 ms |
