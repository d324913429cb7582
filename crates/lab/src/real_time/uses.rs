//! What contacts have brought to some devices, by purpose.

use std::collections::BTreeMap;
use std::fmt;

use floodline_api::Status;
use serde::Serialize;

use crate::outcome::USEFUL;

/// Bytes, as they were framed and encrypted.
#[derive(Debug, Default, Serialize)]
pub struct Uses(BTreeMap<&'static str, u64>);

impl Uses {
    pub fn of<'a>(devices: impl IntoIterator<Item = &'a Status>) -> Self {
        let mut total = Self::default();
        for (purpose, bytes) in devices.into_iter().flat_map(|status| status.contact_traffic.by_purpose()) {
            *total.0.entry(purpose).or_default() += bytes;
        }
        total
    }

    pub fn since(&self, before: &Self) -> Self {
        Self(self.0.iter().map(|(&purpose, bytes)| (purpose, bytes.saturating_sub(before.0[purpose]))).collect())
    }

    /// New summaries and bodies.
    pub fn useful(&self) -> u64 {
        USEFUL.iter().filter_map(|purpose| self.0.get(purpose)).sum()
    }

    pub fn has_news(&self) -> bool {
        self.useful() > 0 || self.0.get("receipts") > Some(&0)
    }

    pub fn others(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.0.iter().map(|(&purpose, &bytes)| (purpose, bytes)).filter(|(purpose, _)| !USEFUL.contains(purpose))
    }
}

impl fmt::Display for Uses {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let items = self.0.iter().filter(|(_, bytes)| **bytes > 0).map(|(purpose, bytes)| format!("{purpose} {bytes}"));
        write!(f, "{} bytes ({})", self.0.values().sum::<u64>(), items.collect::<Vec<_>>().join(", "))
    }
}
