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

/// The decisions of `row` on which `other` has none, as a row that has nothing else.
pub(crate) fn only_in(row: &[u8], other: &[u8]) -> Vec<u8> {
    let [row, other] = [row, other].map(|it| parse(it).unwrap_or_default());
    let matches = judged(&row).filter(|ours| judged(&other).all(|theirs| theirs[ENTRY] != ours[ENTRY]));
    let flags = FLAGS.map(|flag| (flag, Value::from(row[flag] == true && other[flag] != true)));
    Value::from_iter(flags.into_iter().chain([(MATCHES, matches.cloned().collect())])).to_string().into_bytes()
}

/// The row `here` without these decisions. Nothing if that changes nothing.
pub(crate) fn without(here: &[u8], decisions: &[u8]) -> Option<Vec<u8>> {
    let (here, decisions) = (parse(here)?, parse(decisions)?);
    let mut rest = here.clone();
    for flag in FLAGS.into_iter().filter(|flag| decisions[flag] == true) {
        rest[flag] = false.into();
    }
    for found in rest.get_mut(MATCHES).and_then(Value::as_array_mut).into_iter().flatten() {
        if judged(&decisions).any(|it| it[ENTRY] == found[ENTRY] && it[VERDICT] == found[VERDICT]) {
            found[VERDICT] = Value::Null;
        }
    }
    (rest != here).then(|| rest.to_string().into_bytes())
}
