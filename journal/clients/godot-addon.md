# The Godot addon

## The state is serialized

GDScript passes dictionaries and arrays by reference. A slot that held the value of `_save_state` would change with the live state, and a rollback
would restore nothing: the usual first bug of a rollback game in Godot. The node therefore stores `var_to_bytes` of it. The same bytes are the
default checksum, the snapshot and the desync dump, so a script gets all three without code. The price is one encoding for each saved frame.

## Effects

An effect is identified by its frame and its name. The other choice, a name within a few frames, would keep a sound that a rollback shifts by a frame,
but two real hits in consecutive frames would then be one, and the game could not count confirmations.

Signals are emitted after all requests of a rendered frame, not in `_step_frame`. An effect that a rollback removes in the same rendered frame thus never starts.

## The loop

The node runs in the internal process notification. A script that defines `_process` or calls `set_process(false)` would otherwise stop its own session and lose the seat.

Callbacks go through `Object.call` and not through virtual functions, so a missing one is found when the match starts, with its name in the error.

## Godot in CI

Debian 12 has only Godot 3, and conda-forge has none. `.ci/install-godot` unpacks Debian unstable's package with its libraries, and runs it with their own loader.
The extension is built against the host's older C library, and loads.

The Rust player of the test runs to each coin and stops just before it. Its roommates predict that it runs on, so a misprediction does not depend on chance or on loss.
