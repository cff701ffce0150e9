//! The resource limits that would otherwise stop all servers at about the same moment, long after their start.

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The API's connections may use half of these files.
const MIN_FILE_COUNT: u64 = 1024;
const MIN_FILE_BYTES: u64 = 1 << 30;

/// Raises each soft limit that is too low, and fails if its hard limit is.
pub fn raise_resource_limits() -> Result<()> {
    raise_limit(Resource::Nofile, MIN_FILE_COUNT, "open files (ulimit -n, LimitNOFILE)")?;
    raise_limit(Resource::Fsize, MIN_FILE_BYTES, "the bytes of a file (ulimit -f, LimitFSIZE)")
}

fn raise_limit(resource: Resource, min_limit: u64, description: &str) -> Result<()> {
    let Rlimit { current, maximum } = getrlimit(resource);
    if current.is_none_or(|limit| limit >= min_limit) {
        return Ok(());
    }
    let hard_limit = maximum.unwrap_or(u64::MAX);
    ensure!(hard_limit >= min_limit, "the limit on {description} is {hard_limit}, but a server needs {min_limit}");
    setrlimit(resource, Rlimit { current: Some(min_limit), maximum })
        .with_context(|| format!("cannot raise the limit on {description} to {min_limit}"))
}
