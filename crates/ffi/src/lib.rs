//! The C ABI of the framelog client. The browser package calls the same functions, compiled to WebAssembly.
//!
//! # Safety
//!
//! Every pointer argument must be null or valid for the access that the function describes, for the duration of the
//! call. A session pointer must come from this library, must not have been destroyed, and must not be in use on
//! another thread. A null pointer is reported as `FramelogStatus::InvalidArgument` unless the function allows it.

#![allow(clippy::missing_safety_doc, reason = "one contract, stated above, holds for all functions")]

#[allow(unsafe_code)]
mod actions;
#[allow(unsafe_code)]
mod addresses;
#[allow(unsafe_code)]
mod boundary;
#[allow(unsafe_code)]
mod desync;
#[allow(unsafe_code)]
mod functions;
#[allow(unsafe_code)]
mod local;
#[cfg(target_arch = "wasm32")]
#[allow(unsafe_code)]
mod memory;
#[cfg(feature = "udp")]
#[allow(unsafe_code)]
mod region_probe;
#[allow(unsafe_code)]
mod replay;
mod session;
#[allow(unsafe_code)]
mod simulation;
mod types;

pub use actions::*;
pub use addresses::*;
pub use desync::*;
pub use functions::*;
pub use local::*;
#[cfg(feature = "udp")]
pub use region_probe::*;
pub use replay::*;
pub use session::FramelogSession;
pub use simulation::*;
pub use types::*;
