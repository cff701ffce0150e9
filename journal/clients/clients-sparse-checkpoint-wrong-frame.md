# A checkpoint after the last frame, with sparse saving

**Found by** a model tester of the clients. A game with a save interval of 10 was relaunched between frame 205 and the room's end. It
ended at the state of frame 200, and was named in `differing_seats`, in 3 of 3 matches.

**Cause.** For the last checksum, the session saved the last state over the slot of the last `ConfirmFrame`, and moved the
checkpoint to it. A game that had copied the slot at the `ConfirmFrame`, as the manual says, held an older state.

**Fix.** The last state goes to another slot, and the checkpoint stays. Rejected on paper:

- Only keeping the checkpoint's position, as the report suggested, breaks games that read the slot after all requests.
- Saving before the last `ConfirmFrame` is not always possible, because `Stopped` can arrive after that frame was confirmed.

**Test.** `checkpoint_after_the_last_frame_matches_the_last_confirmed_slot` failed before the fix.

**Cost.** `get_slot_count` is 2 instead of 1 for a prediction window of 0.
