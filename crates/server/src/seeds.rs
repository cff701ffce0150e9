//! Resolves `--seeds`. Each seed has its own loop, so a name server that does not answer delays only its names.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use framelog_metadata::Seeds;
use futures_util::future::{join, join_all};
use tokio::sync::watch;

const RESOLUTION_INTERVAL: Duration = Duration::from_secs(5);

/// Calls `announce_addresses` with the addresses of `seeds`, at once and after each change. A seed whose name does not
/// resolve keeps its last addresses. `own_address` is used only if `seeds` is empty.
pub(crate) async fn resolve_seeds_periodically(
    seeds: &[String],
    own_address: SocketAddr,
    resolve_seed: impl AsyncFn(&str) -> io::Result<BTreeSet<SocketAddr>>,
    mut announce_addresses: impl AsyncFnMut(Seeds),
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
            let has_unresolved_name = found.iter().any(BTreeSet::is_empty);
            announce_addresses(Seeds { addresses: addresses.into_iter().collect(), has_unresolved_name }).await;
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
        let record_announcement = async |seeds: Seeds| {
            announcements.push((start.elapsed().as_secs(), seeds.addresses, seeds.has_unresolved_name))
        };
        let seeds = ["silent", "slow", "literal"].map(String::from);
        let resolution = resolve_seeds_periodically(&seeds, own, resolve_seed, record_announcement);
        timeout(Duration::from_secs(30), resolution).await.unwrap_err();
        assert_eq!(announcements, [(0, vec![literal], true), (2, vec![literal, named], true)]);
    }
}
