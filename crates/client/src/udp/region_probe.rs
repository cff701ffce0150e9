//! Measures the path to each of several regions, before the player has a room.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use framelog_protocol::{PING_BYTES, decode_pong, encode_ping};

use super::socket::bind_socket;

const PING_COUNT: usize = 20;
const PING_INTERVAL: Duration = Duration::from_millis(15);
/// The last ping has about 600 ms for its answer.
const PROBE_DURATION: Duration = Duration::from_millis(900);

/// The path to one region.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct RegionReport {
    /// The median round trip, or `None` if no ping was answered: UDP is blocked, or the server is down.
    pub rtt_us: Option<u64>,
    /// The share of the 20 pings that were lost in either direction.
    pub loss_percent: u8,
}

impl RegionReport {
    pub fn is_udp_working(&self) -> bool {
        self.rtt_us.is_some()
    }

    fn from_round_trips(round_trips: [Option<Duration>; PING_COUNT]) -> Self {
        let mut round_trips = Vec::from_iter(round_trips.into_iter().flatten());
        round_trips.sort_unstable();
        Self {
            rtt_us: round_trips.get(round_trips.len() / 2).map(|median| median.as_micros() as u64),
            loss_percent: (100 * (PING_COUNT - round_trips.len()) / PING_COUNT) as u8,
        }
    }
}

/// Calls [`probe_region`] for all `addresses` at once, and returns their results in the same order.
pub fn probe_regions(addresses: &[impl AsRef<str> + Sync]) -> Vec<io::Result<RegionReport>> {
    map_concurrently(addresses, |address| probe_region(address.as_ref()))
}

fn map_concurrently<T: Sync, R: Send>(items: &[T], map: impl Fn(&T) -> io::Result<R> + Sync) -> Vec<io::Result<R>> {
    let map = &map;
    std::thread::scope(|scope| {
        let start_thread =
            |item| std::thread::Builder::new().name("framelog-probe".into()).spawn_scoped(scope, move || map(item));
        let threads = Vec::from_iter(items.iter().map(start_thread));
        threads
            .into_iter()
            .map(|thread| thread?.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}

/// Pings `address`, the `HOST:PORT` of any server's port for players. Of a name with both address families it returns the
/// faster. It blocks for the name lookup and for up to 0.9 s more, so call it off the game's thread. An error means that
/// `address` is invalid or does not resolve, or that the system has no socket.
pub fn probe_region(address: &str) -> io::Result<RegionReport> {
    let addresses = Vec::from_iter(address.trim().to_socket_addrs()?);
    let find_first = |is_ipv6| addresses.iter().copied().find(|address| address.is_ipv6() == is_ipv6);
    let results = map_concurrently(&Vec::from_iter([false, true].into_iter().filter_map(find_first)), probe_address);
    let get_rank = |result: &io::Result<RegionReport>| {
        (result.is_err(), result.as_ref().ok().and_then(|report| report.rtt_us).unwrap_or(u64::MAX))
    };
    results.into_iter().min_by_key(get_rank).unwrap_or(Err(ErrorKind::NotFound.into()))
}

fn probe_address(&address: &SocketAddr) -> io::Result<RegionReport> {
    let socket = bind_socket(address)?;
    let first_nonce = getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?;
    let (start, mut send_times, mut round_trips) = (Instant::now(), Vec::new(), [None; PING_COUNT]);
    while round_trips.contains(&None) {
        let sent_count = send_times.len();
        let deadline = if sent_count < PING_COUNT { PING_INTERVAL * sent_count as u32 } else { PROBE_DURATION };
        let timeout = deadline.saturating_sub(start.elapsed());
        if !timeout.is_zero() {
            socket.set_read_timeout(Some(timeout))?;
            let mut buffer = [0; PING_BYTES];
            let nonce = socket.recv(&mut buffer).ok().and_then(|byte_count| decode_pong(&buffer[..byte_count]).ok());
            if let Some(index) =
                nonce.map(|nonce| nonce.wrapping_sub(first_nonce)).filter(|index| *index < sent_count as u64)
            {
                round_trips[index as usize].get_or_insert(Instant::now() - send_times[index as usize]);
            }
        } else if sent_count < PING_COUNT {
            send_times.push(Instant::now());
            // A failed send is a lost ping: the device may lack a route, or a local firewall may refuse it.
            _ = socket.send_to(&encode_ping(first_nonce.wrapping_add(sent_count as u64)), address);
        } else {
            break;
        }
    }
    Ok(RegionReport::from_round_trips(round_trips))
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    #[test]
    fn loss_is_counted_despite_duplicates_and_foreign_answers() {
        let [lossy, silent] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let [lossy_address, silent_address] = [&lossy, &silent].map(|socket| socket.local_addr().unwrap().to_string());
        std::thread::spawn(move || {
            for index in 0..PING_COUNT {
                let mut ping = [0; PING_BYTES];
                let (_, source) = lossy.recv_from(&mut ping).unwrap();
                ping[8] ^= u8::from(index % 4 == 0);
                (0..2).for_each(|_| _ = lossy.send_to(&framelog_protocol::encode_pong(&ping).unwrap(), source));
            }
        });
        let results = probe_regions(&[lossy_address.as_str(), &silent_address, "127.0.0.1"]);
        let summaries =
            results.into_iter().map(|result| result.ok().map(|report| (report.is_udp_working(), report.loss_percent)));
        assert_eq!(Vec::from_iter(summaries), [Some((true, 25)), Some((false, 100)), None]);
    }
}
