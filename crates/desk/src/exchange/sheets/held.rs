//! The deaths and marks that a file has brought for somebody whose erasure can still be undone.
//!
//! No write can reach an erased entry, so such a row's [`Facts`] wait among this device's own rows, where no page shows
//! them. They go on the entry if it is shown again, and are deleted if its erasure becomes final.

use std::collections::BTreeSet;

use floodline_api::{EntryId, Erasure, ErasureState};
use floodline_names::{Agreement, compare};
use serde::{Deserialize, Serialize};

use super::left_out::Facts;
use crate::device::Device;
use crate::erased::Erased;
use crate::ids::fingerprint;
use crate::problem::Outcome;

const HELD: &str = "held row/";

#[derive(Serialize, Deserialize)]
struct Held {
    /// A hidden entry that the row may be about.
    entry: EntryId,
    facts: Facts,
}

/// The entries of the erasures that are not settled, which these facts may be about. Only a shelter knows their names.
fn subjects<'a>(erasures: &'a [Erasure], facts: &'a Facts) -> impl Iterator<Item = &'a EntryId> {
    let may_be = |names: &[String]| {
        names.is_empty() || facts.name.is_empty() || names.iter().any(|it| compare(it, &facts.name) == Agreement::Same)
    };
    let open = erasures.iter().filter(|it| matches!(it.state, ErasureState::Ordered | ErasureState::Confirmed));
    open.flat_map(move |erasure| {
        let entries = erasure.entries.iter().map(|it| (&it.entry, &it.names));
        let all = entries.chain(erasure.stragglers.iter().map(|it| (&it.entry, &it.names)));
        all.filter(move |(_, names)| may_be(names)).map(|(entry, _)| entry)
    })
}

/// Keeps the facts of rows that an erasure has kept out.
pub async fn hold(device: &Device, all: Vec<Facts>) -> Outcome<()> {
    if all.is_empty() {
        return Ok(());
    }
    let erasures = device.erasures().await?;
    let work = device.rows(move |rows| {
        for facts in &all {
            for entry in subjects(&erasures, facts) {
                let key = fingerprint([&*entry.to_string(), &format!("{:?}", facts.source)]);
                rows.put(&format!("{HELD}{key}"), &Held { entry: entry.clone(), facts: facts.clone() })?;
            }
        }
        Ok(())
    });
    work.await?;
    // An undo may have come meanwhile.
    settle(device).await
}

/// Writes the held facts of each entry that is shown again, and deletes those of each that has been destroyed.
pub async fn settle(device: &Device) -> Outcome<()> {
    let all = device.rows(|rows| Ok(rows.all::<Held>(HELD))).await?;
    if all.is_empty() {
        return Ok(());
    }
    let (erased, mut settled) = (Erased::read(device).await?, BTreeSet::new());
    for (key, Held { entry, facts }) in all {
        if !erased.hides(&entry) {
            facts.put_on(device, &entry).await?;
        } else if erased.destroys([&entry]).is_none() {
            continue;
        }
        settled.insert(format!("{HELD}{key}"));
    }
    let work = device.rows(move |rows| {
        settled.iter().for_each(|key| rows.delete(key));
        Ok(())
    });
    work.await
}
