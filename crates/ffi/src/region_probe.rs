//! The exported function that measures the path to a region.

use std::ffi::c_char;

use crate::FramelogStatus;
use crate::boundary::{Error, guard_call, read_text, write_output};

/// The path to one region.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default)]
pub struct FramelogRegionReport {
    /// 1 if any ping was answered. 0 if UDP is blocked or the server is down.
    pub is_udp_working: u32,
    /// The median round trip, or `UINT32_MAX` without an answer.
    pub rtt_us: u32,
    /// The share of the 20 pings that were lost in either direction.
    pub loss_percent: u32,
}

/// Pings `address`, the `HOST:PORT` of any server's port for players. It needs no room or token. It blocks for the name
/// lookup and for up to 0.9 s more, so call it on a thread of its own for each region.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn framelog_probe_region(
    address: *const c_char,
    report: *mut FramelogRegionReport,
) -> FramelogStatus {
    let probe = || {
        // SAFETY: the caller's pointer is passed on under the crate's contract.
        let address = unsafe { read_text("address", address) }?;
        let report = framelog_client::probe_region(address).map_err(|error| {
            let is_invalid = error.kind() == std::io::ErrorKind::InvalidInput;
            let status = if is_invalid { FramelogStatus::InvalidArgument } else { FramelogStatus::SystemError };
            Error::new(status, format_args!("cannot probe `address` = {address:?}: {error}"))
        })?;
        Ok(Some(FramelogRegionReport {
            is_udp_working: report.is_udp_working().into(),
            rtt_us: report.rtt_us.map_or(u32::MAX, |rtt_us| rtt_us as u32),
            loss_percent: report.loss_percent.into(),
        }))
    };
    // SAFETY: likewise.
    guard_call(|| unsafe { write_output("report", report, probe) })
}
