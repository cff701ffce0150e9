# A player got answers without entries until the next change of leader

**Found by** seed 8057183 at `c149609`.

**Wrong guess.** The room had large frames and loss, so the send window was the suspect. A trace of it showed that the leader sent this player nothing at all.

**Cause.** The leader advertised the client address of one of its followers. The client took that follower for its primary, and the answers kept it from starting a relay.
It lived on the answers to its hedges, which carry the newest entries and repair no gap, and which stop at a lag of 48 entries.

**Fix.** A client asks for a relay if the current term's leader has the address at which a follower answers.

**Test.** `a_follower_relays_if_the_leader_advertises_that_followers_address` failed before the fix, which has no cost.
