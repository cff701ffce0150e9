//! For how long a zone has been out. A brief return, such as that of a server in a crash loop, does not end an outage.

/// A longer time without a fit peer begins an outage.
const MAX_GAP_US: u64 = 500_000;
/// An outage ends once the zone has had a fit peer for this long without a gap.
const RECOVERY_DURATION_US: u64 = 10_000_000;

#[derive(Clone, Copy, Debug)]
pub(crate) struct ZoneHealth {
    last_fit_us: u64,
    /// The end of the latest gap.
    fit_since_us: u64,
    outage_start_us: Option<u64>,
}

impl ZoneHealth {
    pub fn new(now_us: u64) -> Self {
        Self { last_fit_us: now_us, fit_since_us: now_us, outage_start_us: None }
    }

    pub fn record_fit_peer(&mut self, now_us: u64) {
        if now_us > self.last_fit_us + MAX_GAP_US {
            self.outage_start_us.get_or_insert(self.last_fit_us);
            self.fit_since_us = now_us;
        }
        self.last_fit_us = now_us;
        self.outage_start_us.take_if(|_| now_us >= self.fit_since_us + RECOVERY_DURATION_US);
    }

    pub fn get_outage_us(&self, now_us: u64) -> u64 {
        now_us.saturating_sub(self.outage_start_us.unwrap_or(self.last_fit_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_return_ends_an_outage() {
        let mut health = ZoneHealth::new(0);
        let mut run_fit = |tenths: std::ops::RangeInclusive<u64>| {
            tenths.clone().for_each(|tenth| health.record_fit_peer(tenth * 100_000));
            health.get_outage_us(tenths.end() * 100_000)
        };
        assert_eq!(run_fit(0..=10), 0);
        assert_eq!(run_fit(30..=40), 3_000_000);
        assert_eq!(run_fit(60..=150), 14_000_000);
        assert_eq!(run_fit(151..=160), 0);
    }
}
