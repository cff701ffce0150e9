//! Converts raw arguments to references, and errors and panics to status codes.

use std::cell::RefCell;
use std::ffi::{CStr, CString, c_char};
use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::{FramelogSession, FramelogStatus};

thread_local! {
    static LAST_ERROR: RefCell<CString> = RefCell::default();
}

pub(crate) struct Error {
    status: FramelogStatus,
    message: String,
}

impl Error {
    pub fn new(status: FramelogStatus, message: impl Display) -> Self {
        Self { status, message: message.to_string() }
    }

    pub fn from_argument(message: impl Display) -> Self {
        Self::new(FramelogStatus::InvalidArgument, message)
    }
}

pub(crate) type Result<T> = std::result::Result<T, Error>;

pub(crate) fn convert_to_c_string(text: impl Display) -> CString {
    CString::new(text.to_string().replace('\0', " ")).unwrap_or_default()
}

pub(crate) fn get_last_error() -> *const c_char {
    LAST_ERROR.try_with(|message| message.borrow().as_ptr()).unwrap_or(c"".as_ptr())
}

/// Runs the body of an exported function. No panic leaves it.
pub(crate) fn guard_call(body: impl FnOnce() -> Result<FramelogStatus>) -> FramelogStatus {
    let result = catch_unwind(AssertUnwindSafe(body)).unwrap_or_else(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
        Err(Error::new(FramelogStatus::InternalError, format!("framelog panicked: {}", message.unwrap_or_default())))
    });
    result.unwrap_or_else(|error| {
        // The slot is gone only while the thread exits, when nobody can read it.
        let _ = LAST_ERROR.try_with(|message| message.replace(convert_to_c_string(error.message)));
        error.status
    })
}

/// Like `guard_call`, for a function on a session. After a panic the session's state is unknown, so it stays unusable.
pub(crate) unsafe fn guard_session_call(
    session: *mut FramelogSession,
    body: impl FnOnce(&mut FramelogSession) -> Result<FramelogStatus>,
) -> FramelogStatus {
    guard_call(|| {
        // SAFETY: the crate's contract makes a non-null session pointer valid and exclusive.
        let session = unsafe { session.as_mut() }.ok_or_else(|| build_null_error("session"))?;
        if std::mem::replace(&mut session.is_poisoned, true) {
            return Err(Error::new(
                FramelogStatus::InternalError,
                "the session panicked earlier, and must be destroyed",
            ));
        }
        let result = body(session);
        session.is_poisoned = false;
        result
    })
}

fn build_null_error(name: &str) -> Error {
    Error::from_argument(format_args!("`{name}` is null"))
}

/// Stores the result of `produce`, which is not called if `output` is null. `None` becomes `FramelogStatus::Empty`.
pub(crate) unsafe fn write_output<T>(
    name: &str,
    output: *mut T,
    produce: impl FnOnce() -> Result<Option<T>>,
) -> Result<FramelogStatus> {
    if output.is_null() {
        return Err(build_null_error(name));
    }
    let Some(value) = produce()? else { return Ok(FramelogStatus::Empty) };
    // SAFETY: the crate's contract makes a non-null output pointer valid for writes.
    unsafe { output.write(value) };
    Ok(FramelogStatus::Ok)
}

/// A null pointer is an empty slice if `byte_count` is 0.
pub(crate) unsafe fn read_bytes<'a>(name: &str, bytes: *const u8, byte_count: usize) -> Result<&'a [u8]> {
    match byte_count {
        0 => Ok(&[]),
        _ if bytes.is_null() => Err(build_null_error(name)),
        _ if byte_count > isize::MAX as usize => {
            Err(Error::from_argument(format_args!("`{name}` has {byte_count} bytes")))
        }
        // SAFETY: the crate's contract makes `bytes` valid for reads of `byte_count` bytes.
        _ => Ok(unsafe { std::slice::from_raw_parts(bytes, byte_count) }),
    }
}

pub(crate) unsafe fn read_text<'a>(name: &str, text: *const c_char) -> Result<&'a str> {
    if text.is_null() {
        return Err(build_null_error(name));
    }
    // SAFETY: the crate's contract makes `text` a NUL-terminated string.
    unsafe { CStr::from_ptr(text) }.to_str().map_err(|_| Error::from_argument(format_args!("`{name}` is not UTF-8")))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{framelog_session_create_sync_test, framelog_session_destroy, framelog_session_report_checksum};

    #[test]
    fn panic_becomes_a_status_and_poisons_the_session() {
        let mut session = std::ptr::null_mut();
        // SAFETY: all pointers are valid, and the session is destroyed last.
        unsafe {
            assert_eq!(framelog_session_create_sync_test(2, 1, 4, &mut session), FramelogStatus::Ok);
            assert_eq!(guard_session_call(session, |_| panic!("planted defect")), FramelogStatus::InternalError);
            assert_eq!(CStr::from_ptr(get_last_error()), c"framelog panicked: planted defect");
            assert_eq!(framelog_session_report_checksum(session, 0, 0), FramelogStatus::InternalError);
            framelog_session_destroy(session);
        }
    }
}
