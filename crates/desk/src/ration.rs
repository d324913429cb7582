//! Slowing down whoever guesses at passwords or browses the kiosk.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use axum::http::StatusCode;

use crate::problem::{Outcome, Problem};

/// So many tries a minute for each address.
pub struct Ration {
    allowed: u32,
    max_addresses: usize,
    spent: Mutex<(Instant, BTreeMap<IpAddr, u32>)>,
}

impl Ration {
    pub fn per_minute(allowed: u32) -> Self {
        Self { allowed, max_addresses: 4096, spent: Mutex::new((Instant::now(), BTreeMap::new())) }
    }

    /// For a network that is larger than a camp's.
    pub fn for_up_to(self, max_addresses: usize) -> Self {
        Self { max_addresses, ..self }
    }

    pub fn take(&self, address: IpAddr) -> Outcome<()> {
        let mut spent = self.spent.lock().unwrap_or_else(PoisonError::into_inner);
        if spent.0.elapsed() > Duration::from_secs(60) {
            *spent = (Instant::now(), BTreeMap::new());
        }
        // Beyond the limit, new addresses share one ration, so that inventing addresses cannot lock the desk's own out.
        let has_own = address.is_loopback() || spent.1.len() < self.max_addresses || spent.1.contains_key(&address);
        let address = if has_own { address } else { Ipv4Addr::UNSPECIFIED.into() };
        if spent.1.get(&address) >= Some(&self.allowed) {
            return Err(Problem::new(StatusCode::TOO_MANY_REQUESTS, say!("problem.too_many")));
        }
        *spent.1.entry(address).or_default() += 1;
        Ok(())
    }

    pub fn give_back(&self, address: IpAddr) {
        let mut spent = self.spent.lock().unwrap_or_else(PoisonError::into_inner);
        spent.1.entry(address).and_modify(|count| *count = count.saturating_sub(1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn invented_addresses_lock_out_neither_this_computer_nor_a_known_browser() {
        let (ration, address) = (Ration::per_minute(3), |n: u32| IpAddr::from(Ipv4Addr::from_bits(0x0a00_0000 + n)));
        (0..5000).for_each(|n| _ = ration.take(address(n)));
        assert!(ration.take(Ipv4Addr::LOCALHOST.into()).is_ok() && ration.take(address(0)).is_ok());
    }
}
