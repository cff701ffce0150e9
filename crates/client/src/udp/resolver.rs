//! Runs the system's blocking resolver on a short-lived thread for each lookup.

use std::net::{IpAddr, ToSocketAddrs};
use std::thread::{Builder, JoinHandle};

/// A lookup can wait for the name server of the previous network for many seconds, so it must not hold back the next.
const MAX_LOOKUPS_PER_HOST: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Resolver {
    /// Dropping a handle detaches its thread, which ends with its lookup.
    lookups: Vec<(String, JoinHandle<Vec<IpAddr>>)>,
}

impl Resolver {
    /// Skips the lookup at the limit, or if no thread can be started. The session asks again.
    pub fn start_lookup(&mut self, host: &str) {
        if self.lookups.iter().filter(|(other_host, _)| other_host == host).count() < MAX_LOOKUPS_PER_HOST {
            let query = (host.to_owned(), 0);
            let resolve_host =
                move || query.to_socket_addrs().into_iter().flatten().map(|address| address.ip()).collect();
            let thread = Builder::new().name("framelog-dns".into()).spawn(resolve_host);
            self.lookups.extend(thread.map(|thread| (host.to_owned(), thread)));
        }
    }

    /// Returns a finished lookup's host and addresses. A failed one has none.
    pub fn poll_result(&mut self) -> Option<(String, Vec<IpAddr>)> {
        let index = self.lookups.iter().position(|(_, thread)| thread.is_finished())?;
        let (host, thread) = self.lookups.remove(index);
        Some((host, thread.join().unwrap_or_default()))
    }
}
