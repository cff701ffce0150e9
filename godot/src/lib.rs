//! A Godot 4 extension with one node, `FramelogSession`. `example/` is a complete game.

mod effects;
mod frame_loop;
mod session;

use godot::prelude::*;

struct FramelogExtension;

// SAFETY: this is the library's only entry point, and it runs no code of its own.
#[gdextension]
unsafe impl ExtensionLibrary for FramelogExtension {}
