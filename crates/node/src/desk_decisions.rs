//! What staff have decided about a standing search, and how a backup's decisions join those of the row here.
//!
//! The matcher makes a search's row again as soon as its report returns to a wiped laptop. So the presence of a row
//! does not show that staff have taken back what a backup says that they decided. Only a tombstone shows that.

use serde_json::Value;

/// The fields of the desk's `Watch` that staff set.
const FLAGS: [&str; 2] = ["is_stopped", "is_end_noted"];
const MATCHES: &str = "matches";
/// The fields of each match.
const ENTRY: &str = "entry";
const VERDICT: &str = "verdict";

fn parse(row: &[u8]) -> Option<Value> {
    serde_json::from_slice(row).ok().filter(Value::is_object)
}

fn judged(search: &Value) -> impl Iterator<Item = &Value> {
    search[MATCHES].as_array().into_iter().flatten().filter(|found| !found[VERDICT].is_null())
}

pub(crate) fn has_any(row: &[u8]) -> bool {
    takes_any_back(row, b"{}")
}

/// Whether `new` lacks a decision that `old` had.
pub(crate) fn takes_any_back(old: &[u8], new: &[u8]) -> bool {
    let (Some(old), Some(new)) = (parse(old), parse(new)) else { return false };
    FLAGS.iter().any(|flag| old[flag] == true && new[flag] != true)
        || judged(&old).any(|before| judged(&new).all(|now| now[ENTRY] != before[ENTRY]))
}

/// The row `here`, with each decision of `backed_up` on which it has none. Nothing if that changes nothing.
pub(crate) fn merged(here: &[u8], backed_up: &[u8]) -> Option<Vec<u8>> {
    let (here, backed_up) = (parse(here)?, parse(backed_up)?);
    let mut merged = here.clone();
    for flag in FLAGS.into_iter().filter(|flag| backed_up[flag] == true) {
        merged[flag] = true.into();
    }
    for decided in judged(&backed_up) {
        let matches = merged[MATCHES].as_array_mut()?;
        match matches.iter_mut().find(|found| found[ENTRY] == decided[ENTRY]) {
            Some(found) if found[VERDICT].is_null() => *found = decided.clone(),
            Some(_) => {}
            None => matches.push(decided.clone()),
        }
    }
    (merged != here).then(|| merged.to_string().into_bytes())
}
