# One hung disk slowed replay downloads on healthy servers

**Found by** a model tester of the operator's tools. A replay of 1.2 MB took 8 to 11 s through a server without a copy, against 0.2 s if the faulty server was dead.

**Cause.** Each 32 KiB chunk is a new query, which took the first holder that answered. A holder with a hung disk answers at once, and its read then times out after 1 s.

**Fix.** A holder's answer says whether its disk has hung for 2 s. The query takes such a holder only if no other has the replay.

**Rejected.** Reporting no replay from that holder. A disk that is only slow may have the last copy.

**Test.** `a_holder_with_a_hung_disk_does_not_delay_a_replay` fails without the rule.

**Cost.** One byte in that answer.
