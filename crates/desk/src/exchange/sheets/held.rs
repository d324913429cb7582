//! The deaths and marks that a file has brought for somebody whose erasure can still be undone.
//!
//! No write can reach an erased entry, so such a row's [`Facts`] wait among this device's own rows, where no page shows
//! them. They go on the entry if it is shown again, and are deleted if its erasure becomes final.

use std::collections::BTreeSet;

use floodline_api::{EntryId, Erasure, ErasureState, Place, name_print};
use floodline_names::{Agreement, compare};
use floodline_sheets::comparable;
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
    /// It has, or once had, the row's name.
    has_had_the_name: bool,
    facts: Facts,
}

/// The entries of the erasures that are not settled, which these facts may be about. Only a shelter knows their names.
fn subjects<'a>(erasures: &'a [Erasure], facts: &'a Facts) -> impl Iterator<Item = Held> {
    let held = |(entry, names): (&EntryId, &Vec<String>)| {
        let has_had_the_name = names.iter().any(|it| compare(it, &facts.name) == Agreement::Same);
        let may_be = has_had_the_name || names.is_empty() || facts.name.is_empty();
        may_be.then(|| Held { entry: entry.clone(), has_had_the_name, facts: facts.clone() })
    };
    let open = erasures.iter().filter(|it| matches!(it.state, ErasureState::Ordered | ErasureState::Confirmed));
    open.flat_map(move |erasure| {
        let entries = erasure.entries.iter().map(|it| (&it.entry, &it.names));
        let all = entries.chain(erasure.stragglers.iter().map(|it| (&it.entry, &it.names)));
        all.filter_map(held)
    })
}

/// The lines of those rows of a roster that have the name of a guest who has been erased from it.
pub async fn of_erased_guests<'a>(device: &Device, all: impl Iterator<Item = &'a Facts>) -> Outcome<BTreeSet<u64>> {
    let (rows, mut lines) = (Vec::from_iter(all.filter(|facts| facts.roster.is_some())), BTreeSet::new());
    if rows.is_empty() {
        return Ok(lines);
    }
    let erased = Erased::read(device).await?;
    for record in BTreeSet::from_iter(erased.hidden().filter(|it| it.guest.is_some()).map(|it| it.record)) {
        let Some(roster) = device.read(record).await? else { continue };
        let (place, prints) =
            (comparable(&Place::of(&roster).name), BTreeSet::from_iter(roster.erased.values().flatten()));
        let here = rows.iter().filter(|facts| facts.roster.as_ref().is_some_and(|it| it.is_empty() || *it == place));
        lines.extend(here.filter(|facts| prints.contains(&name_print(record, &facts.name))).map(|facts| facts.line));
    }
    Ok(lines)
}

/// Keeps the facts of rows that an erasure has kept out.
pub async fn hold(device: &Device, all: Vec<Facts>) -> Outcome<()> {
    if all.is_empty() {
        return Ok(());
    }
    let erasures = device.erasures().await?;
    let work = device.rows(move |rows| {
        for facts in &all {
            for held in subjects(&erasures, facts) {
                let key = fingerprint([&*held.entry.to_string(), &format!("{:?}", facts.source)]);
                rows.put(&format!("{HELD}{key}"), &held)?;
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
    for (key, Held { entry, has_had_the_name, facts }) in all {
        if !erased.hides(&entry) {
            facts.put_on(device, &entry, has_had_the_name).await?;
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
