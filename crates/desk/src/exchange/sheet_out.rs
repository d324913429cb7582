//! Rosters and supplies as spreadsheets.

use std::collections::BTreeMap;

use floodline_api::{Doubt, GUEST, Kind, RecordView, ValueView};
use floodline_fleet::Role;
use serde_json::{Map, Value};

use super::digests::Digests;
use super::download::{Download, Lack};
use super::guests_in::details;
use super::history::{EDITED, ROSTER_UPDATES};
use super::pfif::fleet_mark;
use super::sheet::{GUESTS, SUPPLIES, headings, line};
use crate::device::Device;
use crate::entry::{CHECKED_OUT, Entry, EntryId, NOTES, has_expired, rfc_3339};
use crate::fields::{field, seen, text};
use crate::imported::Edition;
use crate::privacy::Screen;
use crate::problem::Outcome;
use crate::words::term;

/// The details of a guest that have columns of their own.
const GUEST_PARTS: [&str; 4] = ["name", "age", "sex", "bed"];

/// Stands for this device's fleet. It also has the camp if the device is alone, so that nobody could bring its records
/// back if it lost them.
pub async fn origin(device: &Device) -> String {
    let (camp, is_alone) = (device.handle.claims().camp, device.handle.is_alone().await);
    fleet_mark(device) + &camp.filter(|_| is_alone).map(|camp| format!(".{}", camp.0)).unwrap_or_default()
}

/// Whether a record was made in this device's camp. Two camps may each have a "School".
pub fn is_of_this_camp(device: &Device, record: &RecordView) -> bool {
    let handle = &device.handle;
    record.camp.as_ref() == handle.claims().camp.and_then(|camp| handle.fleet().camp_name(camp))
}

pub async fn rosters(device: &Device, download: &mut Download) -> Outcome<()> {
    let (now, origin) = (device.now(), origin(device).await);
    let (mut screen, mut rosters) = (Screen::open(device).await?, device.every(Kind::Roster));
    download.begin_with(headings(GUESTS));
    while let Some(page) = rosters.next_page(|_| true).await? {
        let guests = page.values().flat_map(|roster| Entry::all_in(roster, now)).collect();
        let (claims, mut editions) = (device.handle.claims(), BTreeMap::new());
        for roster in page.values().filter(|_| claims.role == Role::Shelter) {
            let at = Edition::time(device, &roster.id.to_string(), Some(roster.version)).await;
            editions.insert(roster.id, format!(".{}.{at}", claims.device.0));
        }
        for guest in screen.public(device, guests, now).await?.0 {
            let roster = &page[&guest.id.record];
            if roster.pending.iter().any(|field| field == "place" || *field == guest.id.mark(NOTES)) {
                download.lacks(Lack::Details, roster.id);
            }
            let edition = editions.get(&roster.id).map_or("", String::as_str);
            download.write(guest_row(roster, &guest.id, &origin, edition)).await?;
        }
        for roster in page.values().filter(|roster| !has_expired(roster, now)) {
            for _ in roster.pending.iter().filter(|field| field.starts_with(GUEST)) {
                download.lacks(Lack::People, roster.id);
            }
        }
    }
    download.end(&[rosters.gaps], |lack| line([lack.into()]), "").await
}

/// A field's values other than the one that fills its cell.
fn other_values<'a>(view: &'a RecordView, field: &str, shown: &'a Value) -> Vec<&'a ValueView> {
    view.fields.get(field).into_iter().flatten().filter(|value| value.value != *shown).collect()
}

/// Notes stay on one line, since a cell with several could be taken for rows with a stray quotation mark.
pub fn on_one_line(parts: impl IntoIterator<Item = String>) -> String {
    let parts: Vec<_> = parts.into_iter().filter(|part| !part.is_empty()).collect();
    parts.join("; ").replace(['\r', '\n'], " ").trim().into()
}

/// A guest's cell of notes, which also has the details that have no column.
pub fn guest_notes(roster: &RecordView, id: &EntryId, details: &Map<String, Value>) -> String {
    let noted = roster.fields.get(&id.mark(NOTES)).into_iter().flatten().map(|notes| text(&notes.value));
    let rest = details.iter().filter(|(part, _)| !GUEST_PARTS.contains(&part.as_str()));
    on_one_line(noted.chain(rest.map(|(part, value)| format!("{part}: {}", text(value)))))
}

fn guest_row(roster: &RecordView, id: &EntryId, origin: &str, edition: &str) -> String {
    let name = id.guest_field().unwrap_or_default();
    let value = roster.fields[&name].iter().find(|value| !value.removed).map(|value| value.value.clone());
    let value = value.unwrap_or_default();
    let details = details(&value);
    let [guest, age, sex, bed] = GUEST_PARTS.map(|part| on_one_line(details.get(part).map(text)));
    let notes = guest_notes(roster, id, &details);
    let account = |other: &ValueView| match other.removed {
        true => term("status", CHECKED_OUT),
        false => text(&other.value),
    };
    let place = roster.value("place").cloned().unwrap_or_default();
    let others = other_values(roster, &name, &value).into_iter().chain(other_values(roster, "place", &place));
    let disputed = on_one_line(others.map(account));
    let sources = [name, id.mark(NOTES), id.mark(EDITED)];
    let updates = seen(roster, |field| sources.iter().any(|source| source == field));
    let (id, place) = (id.to_string(), text(&place));
    let version = Digests::of([&id, &place, &guest, &age, &sex, &bed, &notes]).to_version(&updates, origin);
    let changed_at = sources.iter().filter_map(|field| roster.fields.get(field)).flatten().map(|value| value.at).max();
    let version =
        format!("{version}{ROSTER_UPDATES}{}.{}{edition}", roster.version.updates, changed_at.unwrap_or_default());
    line([place, guest, age, sex, bed, id, notes, disputed, version])
}

pub async fn supplies(device: &Device, download: &mut Download) -> Outcome<()> {
    let (now, origin, mut supplies) = (device.now(), origin(device).await, device.every(Kind::Supply));
    let was_catching_up = device.status().await?.catching_up;
    download.begin_with(headings(SUPPLIES));
    while let Some(page) = supplies.next_page(|_| true).await? {
        for supply in page.values() {
            let names = ["place", "item", "quantity", "unit", NOTES];
            if supply.pending.iter().any(|field| names.contains(&field.as_str())) {
                download.lacks(Lack::Details, supply.id);
            }
            let others = names.iter().filter_map(|name| Some(other_values(supply, name, supply.value(name)?)));
            let disputed = on_one_line(others.flatten().map(|other| text(&other.value)));
            let [place, item, quantity, unit, notes] = names.map(|name| on_one_line([field(supply, name)]));
            let updated = rfc_3339(now.saturating_sub_unsigned(supply.age.seconds));
            let updates = seen(supply, |field| field == EDITED);
            let version = Digests::of([&place, &item, &unit, &quantity, &notes, ""]).to_version(&updates, &origin);
            let cells = [place, item, quantity, unit, updated, supply.id.to_string(), notes, disputed, version];
            download.write(line(cells)).await?;
        }
    }
    if let Err(doubt @ (Doubt::Repaired | Doubt::Restoring | Doubt::PartOfADrive)) = device.marks().await? {
        download.may_lack_records(crate::words::doubt(doubt));
    } else if was_catching_up {
        download.may_lack_records(say!("exchange.catching_up"));
    }
    download.end(&[supplies.gaps], |lack| line([lack.into()]), "").await
}
