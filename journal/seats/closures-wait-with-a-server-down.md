# With a server down, leaves and kicks waited 20 s and the API gave 503

**Found.** A tester of the fix for record-last-kick-undone-two-results.md saw 503 for a room that a player had left, a kick of the last player that
waited 20 s and then gave 409, and a room that stayed unavailable after all its players had left during a pause.

**Causes.**

- Only a roommate could acknowledge a closure. A kicked session got the entry, but its acknowledgement was dropped with its other messages, and a
  leaving session asked for no entries.
- A leaving session was no current witness, so it could not help the recovery that ended the pause.
- The API had no state to report while an event was unstable.
- An archived room refused every kick, although a kick of a closed seat succeeds.

**Fix.** A closed seat's session is a witness until its refusal: it gets the entries up to its closure, and acknowledges them. A leave is therefore
no longer stable by itself. If no acknowledgement comes within 1 s, the leader reports the stable prefix (`StableHistory`), unless a predecessor
appended the unstable entries or a player may have the end. A kick of a closed seat succeeds in an archived room.

**Rejected.** Making every leave stable at its commit needs a leaving session that never testifies. Then a player who leaves just before or during a pause
blocks the recovery from two servers. Counting its report if the log has its leave is unsafe: that may be a deposed leader's entry.

**Tests.** `stable_prefix/closures.rs`: five of its seven cases failed before. The model `last_seat_closure` fails if a leaving session testifies while its
leave is stable by itself.

**Cost.** While a server is down, a closure that nobody acknowledges, such as the kick of an offline last player or the leave of an app that exits at
once, takes effect in the API after up to 20 s. The kick gives 503 until then. Each event copies the room's state once.
