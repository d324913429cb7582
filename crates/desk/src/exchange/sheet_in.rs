//! Rows of a spreadsheet become guests on rosters, and stocktakes.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{GUEST, Kind, RecordId, RecordView};
use serde_json::{Value, json};
use tokio::sync::mpsc::Receiver;

use super::sheet::Row;
use super::{Fate, Import};
use crate::entry::EntryId;
use crate::fields::{field, seen, setting, text};
use crate::problem::{Outcome, Problem};
use crate::{fingerprint, random_text};

/// The first record of a kind for each value of some fields. In a dry run, one that would be made has no id.
type Directory = BTreeMap<String, Option<RecordId>>;

fn label<'a>(parts: impl IntoIterator<Item = &'a str>) -> String {
    fingerprint(parts.into_iter().map(|part| part.trim().to_lowercase()).collect::<Vec<_>>().iter().map(String::as_str))
}

async fn directory(import: &Import, kind: Kind, by: &[&str]) -> Outcome<Directory> {
    let (mut directory, mut records) = (Directory::new(), import.device.every(kind));
    while let Some(view) = records.next().await? {
        let view = import.device.filled_in(view, |field| by.contains(&field)).await?;
        let values: Vec<_> = by.iter().map(|name| field(&view, name)).collect();
        directory.entry(label(values.iter().map(String::as_str))).or_insert(Some(view.id));
    }
    Ok(directory)
}

/// The record that a row's id names, if it is here and of that kind, or else the one with its label.
async fn target(import: &Import, kind: Kind, row: &Row, labelled: Option<RecordId>) -> Outcome<Option<RecordView>> {
    for record in [row.get("id").parse().ok().map(|id: EntryId| id.record), labelled].into_iter().flatten() {
        if let Some(view) = import.device.read(record).await?.filter(|view| view.kind == Some(kind)) {
            return Ok(Some(view));
        }
    }
    Ok(None)
}

pub async fn rosters(import: &Import, mut rows: Receiver<Outcome<Row>>) -> Outcome<()> {
    let mut rosters = directory(import, Kind::Roster, &["place"]).await?;
    let mut met = BTreeSet::new();
    while let Some(row) = rows.recv().await.transpose()? {
        import.tally(row.line, guest(import, &mut rosters, &mut met, &row).await)?;
    }
    Ok(())
}

async fn guest(import: &Import, rosters: &mut Directory, met: &mut BTreeSet<String>, row: &Row) -> Outcome<Fate> {
    row.check()?;
    let mut guest = json!({ "name": row.get("name") });
    if !row.get("age").is_empty() {
        let age = row.get("age").parse::<u8>().ok().filter(|age| *age <= 130);
        guest["age"] = age.ok_or_else(|| Problem::invalid(say!("exchange.not_a_number", field = "age")))?.into();
    }
    match &*row.get("sex").to_lowercase() {
        "" => {}
        "f" | "female" => guest["sex"] = "f".into(),
        "m" | "male" => guest["sex"] = "m".into(),
        "x" | "other" => guest["sex"] = "x".into(),
        _ => return Err(Problem::invalid(say!("exchange.bad_sex"))),
    }
    if !row.get("bed").is_empty() {
        guest["bed"] = row.get("bed").parse::<u32>().map_or(row.get("bed").into(), Value::from);
    }

    // Namesakes of one age can share a shelter, so each row of a file is a guest of its own.
    let (place, identity) =
        (label([row.get("place")]), label(["place", "name", "age", "id"].map(|column| row.get(column))));
    let mut names = (0..).map(|nth: u32| fingerprint([&*identity, &nth.to_string()])[..10].to_owned());
    let own = names.find(|name| met.insert(name.clone())).expect("the numbers do not run out");
    let given = row.get("id").parse().ok().and_then(|id: EntryId| id.guest_field());
    let field = given.unwrap_or_else(|| format!("{GUEST}{own}"));

    let Some(roster) = target(import, Kind::Roster, row, rosters.get(&place).copied().flatten()).await? else {
        if !import.dry_run {
            let fields = [("place".into(), row.get("place").into()), (field.clone(), guest)].into();
            let roster = import.device.create(Kind::Roster, None, fields, random_text()).await?.record;
            rosters.insert(place, Some(roster));
            met.insert(format!("{roster}{field}"));
        }
        return Ok(Fate::Added);
    };
    // Someone who was checked in by hand has an id that the file does not know.
    let same = |known: &Value| text(&known["name"]) == row.get("name") && known["age"] == guest["age"];
    let mut by_hand =
        roster.fields.keys().filter(|name| name.starts_with(GUEST) && roster.value(name).is_some_and(same));
    let claim = |name: &&String| met.insert(format!("{}{name}", roster.id));
    let field = if roster.fields.contains_key(&field) { field } else { by_hand.find(claim).cloned().unwrap_or(field) };
    met.insert(format!("{}{field}", roster.id));

    let known = roster.value(&field).and_then(Value::as_object).cloned();
    let mut merged = known.clone().unwrap_or_default();
    merged.extend(guest.as_object().cloned().unwrap_or_default());
    if known.as_ref() == Some(&merged) {
        return Ok(Fate::AlreadyHere);
    }
    if !import.dry_run {
        let seen = seen(&roster, |name| name == field);
        import.device.edit(roster.id, setting(field, merged), seen, random_text()).await?;
    }
    Ok(if known.is_some() { Fate::Changed } else { Fate::Added })
}

pub async fn supplies(import: &Import, mut rows: Receiver<Outcome<Row>>) -> Outcome<()> {
    let mut supplies = directory(import, Kind::Supply, &["place", "item", "unit"]).await?;
    while let Some(row) = rows.recv().await.transpose()? {
        import.tally(row.line, stocktake(import, &mut supplies, &row).await)?;
    }
    Ok(())
}

async fn stocktake(import: &Import, supplies: &mut Directory, row: &Row) -> Outcome<Fate> {
    row.check()?;
    let quantity = row.get("quantity").parse::<i64>();
    let quantity = quantity.map_err(|_| Problem::invalid(say!("exchange.not_a_number", field = "quantity")))?;
    let label = label(["place", "item", "unit"].map(|column| row.get(column)));
    match target(import, Kind::Supply, row, supplies.get(&label).copied().flatten()).await? {
        Some(supply) if supply.value("quantity").is_some_and(|known| *known == quantity) => Ok(Fate::AlreadyHere),
        Some(supply) => {
            if !import.dry_run {
                let seen = seen(&supply, |name| name == "quantity");
                import.device.edit(supply.id, setting("quantity", quantity), seen, random_text()).await?;
            }
            Ok(Fate::Changed)
        }
        None if import.dry_run => Ok(if supplies.insert(label, None).is_some() { Fate::Changed } else { Fate::Added }),
        None => {
            let named = ["place", "item", "unit"].into_iter().filter(|column| !row.get(column).is_empty());
            let fields = named
                .map(|column| (column.into(), row.get(column).into()))
                .chain([("quantity".into(), quantity.into())]);
            supplies.insert(
                label,
                Some(import.device.create(Kind::Supply, None, fields.collect(), random_text()).await?.record),
            );
            Ok(Fate::Added)
        }
    }
}
