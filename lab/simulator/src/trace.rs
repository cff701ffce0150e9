//! Prints the `tracing` events of simulated code with the virtual time and the node that emitted them.

use std::cell::Cell;
use std::fmt;

use framelog_protocol::NodeId;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::ParseError;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

thread_local! {
    static CONTEXT: Cell<(u64, Option<NodeId>)> = const { Cell::new((0, None)) };
}

/// Sets the time and the node that label the following events of this thread.
#[inline]
pub(crate) fn set_trace_context(now_us: u64, node_id: Option<NodeId>) {
    CONTEXT.set((now_us, node_id));
}

/// Returns the label of the current event, such as `3.141592 node 2.0`.
pub(crate) fn format_trace_context() -> String {
    match CONTEXT.get() {
        (now_us, Some(node_id)) => format!("{:.6} node {node_id}", now_us as f64 / 1e6),
        (now_us, None) => format!("{:.6}", now_us as f64 / 1e6),
    }
}

struct VirtualTime;

impl FormatTime for VirtualTime {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        write!(writer, "{:<18}", format_trace_context())
    }
}

/// Prints the events that match `filter`, in the syntax of `RUST_LOG`, to standard output. Call it at most once.
pub fn enable_trace(filter: &str) -> Result<(), ParseError> {
    let subscriber = tracing_subscriber::fmt().with_env_filter(EnvFilter::try_new(filter)?).with_timer(VirtualTime);
    subscriber.with_ansi(false).with_level(false).with_target(false).init();
    Ok(())
}
