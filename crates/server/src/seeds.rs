//! Resolves `--seeds`. Each seed has its own loop, so a name server that does not answer delays only its names.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::{join, join_all};
use tokio::sync::watch;

const RESOLUTION_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(crate) struct ResolvedSeeds {
    pub addresses: Vec<SocketAddr>,
    /// The seeds that have no address yet.
    pub unresolved_names: BTreeSet<String>,
}

/// Calls `announce_addresses` with the addresses of `seeds`, at once and after each change. A seed whose name does not
/// resolve keeps its last addresses. `own_address` is used only if `seeds` is empty: the list identifies the cluster, so
/// it must be equal on all servers with equal `seeds`.
pub(crate) async fn resolve_seeds_periodically(
    seeds: &[String],
    own_address: SocketAddr,
    resolve_seed: impl AsyncFn(&str) -> io::Result<BTreeSet<SocketAddr>>,
    mut announce_addresses: impl AsyncFnMut(ResolvedSeeds),
) -> Infallible {
    let (sender, mut addresses_by_seed) = watch::channel(vec![BTreeSet::new(); seeds.len()]);
    let track_seed = async |index: usize| {
        for attempt_index in 0_u64.. {
            match resolve_seed(&seeds[index]).await {
                Ok(found) if sender.borrow()[index] != found => {
                    sender.send_modify(|addresses| addresses[index] = found)
                }
                Err(error) if attempt_index == 0 => {
                    tracing::warn!(seed = seeds[index], %error, "cannot resolve a seed yet")
                }
                _ => {}
            }
            tokio::time::sleep(RESOLUTION_INTERVAL).await;
        }
    };
    let default_seed = seeds.is_empty().then_some(own_address);
    let announce_changes = async {
        loop {
            let found = addresses_by_seed.borrow_and_update().clone();
            let addresses: BTreeSet<_> = found.iter().flatten().copied().chain(default_seed).collect();
            let unresolved = seeds.iter().zip(&found).filter(|(_, addresses)| addresses.is_empty());
            let unresolved_names = unresolved.map(|(seed, _)| seed.clone()).collect();
            announce_addresses(ResolvedSeeds { addresses: addresses.into_iter().collect(), unresolved_names }).await;
            addresses_by_seed.changed().await.expect("the sender outlives this loop");
        }
    };
    join(join_all((0..seeds.len()).map(&track_seed)), announce_changes).await.1
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_silent_name_delays_no_other_seed_and_a_failing_one_keeps_its_address() {
        let [own, literal, named] = [1, 2, 3].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let (start, mut announcements) = (Instant::now(), Vec::new());
        let resolve_seed = async |seed: &str| match seed {
            "silent" => std::future::pending().await,
            "literal" => Ok([literal].into()),
            _ if start.elapsed().is_zero() => {
                sleep(Duration::from_secs(2)).await;
                Ok([named].into())
            }
            _ => Err(io::ErrorKind::TimedOut.into()),
        };
        let record_announcement = async |seeds: ResolvedSeeds| {
            announcements.push((
                start.elapsed().as_secs(),
                seeds.addresses,
                Vec::from_iter(seeds.unresolved_names).join(","),
            ))
        };
        let seeds = ["silent", "slow", "literal"].map(String::from);
        let resolution = resolve_seeds_periodically(&seeds, own, resolve_seed, record_announcement);
        timeout(Duration::from_secs(30), resolution).await.unwrap_err();
        assert_eq!(
            announcements,
            [(0, vec![literal], "silent,slow".into()), (2, vec![literal, named], "silent".into())]
        );
    }
}
