# The container recipe formed no cluster behind NAT

**Found by** a tester of operations, in network namespaces with 1:1 NAT.

**Cause.** With the image's wildcard address, a server told its peers the public address of `advertise`, where the peer port is closed. The recipe also had no zone.

**Fix.** If `advertise` is public, the default is the local address that leads to a private seed, if both are in one /16. Without that last condition a container on a bridge
would advertise an address that only its host reaches. The recipe names `FRAMELOG_PEER_LISTEN` for all other networks, and the warning names the advertised address.

**Test.** `a_wildcard_behind_nat_advertises_its_address_in_the_private_network_of_the_seeds`.

**Cost.** A server in that position whose peers reach only its public address must now set `peer-advertise`.
