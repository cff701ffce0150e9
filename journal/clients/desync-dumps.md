# Keeping the states of a desync

## Problem

Checksums travel every 250 ms, so `Desync` arrives tens of frames after its frame. A window of 8 has nine slots, and the faulty state is long overwritten.

## Options

| Option | Result |
|---|---|
| Keep every 60th state, and simulate forward on a desync | Not built. A fault that is not deterministic, which is the usual kind, would not repeat. |
| More slots, and a request to serialize the faulty one | Not built. It would serialize nothing in a healthy match. But the slot count is fixed by the configuration and cached by the C# and browser bindings, Bevy has only 60 snapshots, and 320 live states of an engine cost more than their bytes. |
| The game passes the bytes with each checksum | Chosen. It is one call, and most games serialize for the checksum anyway. A game that does not call it pays nothing. |

## How long to keep them

The leader compares only its newest 256 frames, so the log has the desync at most that far after its frame. A client decodes the log before it
confirms the frames in it, also after an outage. 320 frames therefore suffice at any round trip, and no timer is needed.
From then on later states are not stored, so the dump is still there at the end of the match.

A state of over about 100 KB reaches the limit of 32 MiB first. At 512 KB that is about a second at 60 Hz, which covers an ordinary desync but not one that a roommate reports after an outage.

The dump also has the state before the faulty one. If those two differ as well, the checksum has missed the first difference, and the diff says so.
