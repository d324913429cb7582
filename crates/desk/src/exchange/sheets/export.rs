//! Rosters and supplies as CSV, with headings and HXL hashtags.

use std::collections::BTreeSet;

use floodline_api::{Doubt, GUEST, Kind};
use floodline_sheets::csv_line;

use super::cells::{Cell, Version};
use super::columns::{GUESTS, SUPPLIES};
use super::stored::Stored;
use super::twins::Twins;
use crate::device::Device;
use crate::entry::{Entry, has_expired, rfc_3339};
use crate::exchange::download::{Download, Lack};
use crate::exchange::pfif::fleet_mark;
use crate::privacy::Screen;
use crate::problem::{Outcome, Problem};
use crate::screened::{Gate, Screened, Texts};
use crate::unread::{Unread, Wait};

/// Programs may go by position, so new columns go last.
const GUEST_COLUMNS: [&str; 12] =
    ["place", "name", "age", "sex", "bed", "id", "notes", "disputed", "version", "camp", "updated", "unread"];
const SUPPLY_COLUMNS: [&str; 10] =
    ["place", "item", "quantity", "unit", "updated", "id", "notes", "disputed", "version", "camp"];

/// The mark at the start tells spreadsheets that the file is UTF-8.
pub(super) fn header(kind: Kind) -> String {
    let (names, columns): (&[_], _) =
        if kind == Kind::Supply { (&SUPPLY_COLUMNS, SUPPLIES) } else { (&GUEST_COLUMNS, GUESTS) };
    let hashtags = names.iter().filter_map(|name| columns.iter().find(|it| it.name == *name)).map(|it| it.hashtags[0]);
    format!("\u{feff}{}{}", csv_line(names), csv_line(hashtags))
}

/// The cells of a guest or a supply, each with its column.
pub(super) struct Row(Vec<(&'static str, String)>);

impl Texts for Row {
    fn texts(&self) -> Vec<String> {
        let from_clients = self.0.iter().filter(|(column, _)| !["name", "id", "version", "updated"].contains(column));
        from_clients.map(|(_, cell)| cell.clone()).collect()
    }
}

impl Row {
    pub(super) fn into_line(self) -> String {
        csv_line(self.0.into_iter().map(|(_, cell)| cell))
    }
}

/// A row that names a protected person is left out whole. Importing it without a cell would clear that cell.
async fn write(download: &mut Download, row: Option<Screened<Row>>) -> Outcome<()> {
    download.withheld(row.is_none().into());
    match row {
        Some(row) => download.write(row.map(Row::into_line)).await,
        None => Ok(()),
    }
}

pub(super) fn row(stored: &Stored, fleet: &str) -> Row {
    let columns: &[_] = if stored.id.guest.is_some() { &GUEST_COLUMNS } else { &SUPPLY_COLUMNS };
    let cell = |column: &&str| match *column {
        "place" => stored.texts[Cell::Place].clone(),
        "name" | "item" => stored.texts[Cell::Name].clone(),
        "age" => stored.texts[Cell::Age].clone(),
        "sex" => stored.texts[Cell::Sex].clone(),
        "bed" => stored.texts[Cell::Bed].clone(),
        "quantity" => stored.texts[Cell::Quantity].clone(),
        "unit" => stored.texts[Cell::Unit].clone(),
        "notes" => stored.texts[Cell::Notes].clone(),
        "id" => stored.id.to_string(),
        "camp" => stored.place.camp.clone(),
        "updated" => rfc_3339(stored.changed_at),
        "unread" => {
            let text = |it: &Unread| if it.texts.is_empty() { say!("unread.on_its_way") } else { it.to_text() };
            Vec::from_iter(Unread::all_of(stored.view, &stored.id).iter().map(text)).join("; ")
        }
        "disputed" => stored.other_accounts(),
        "version" => {
            Version { digests: stored.digests.clone(), updates: Some(stored.view.version.updates), fleet: fleet.into() }
                .to_string()
        }
        other => unreachable!("an export has no column {other}"),
    };
    Row(columns.iter().map(|column| (*column, cell(column))).collect())
}

/// Reads every record of a kind once, so that a file which was imported in two places is exported once.
async fn twins(device: &Device, kind: Kind) -> Outcome<Twins> {
    let (mut twins, mut all) = (Twins::default(), device.every(kind));
    while let Some(page) = all.next_page(|_| true).await? {
        page.values().flat_map(|view| Stored::all_in(view, device.now())).for_each(|it| twins.note(&it));
    }
    for record in twins.records() {
        let view = device.read(record).await?.ok_or_else(Problem::no_answer)?;
        Stored::all_in(&view, device.now()).iter().for_each(|it| twins.note_copy(it));
    }
    Ok(twins)
}

pub async fn rosters(device: &Device, download: &mut Download) -> Outcome<()> {
    let (now, fleet, twins) = (device.now(), fleet_mark(device), twins(device, Kind::Roster).await?);
    let (mut screen, mut rosters) = (Screen::open(device).await?.passing_on(Wait::Text), device.every(Kind::Roster));
    download.begin_with(header(Kind::Roster));
    while let Some(mut page) = rosters.next_page(|_| true).await? {
        page.values_mut().for_each(|roster| twins.add_notes(roster, now));
        page.values_mut().for_each(|roster| twins.add_beds(roster, now));
        let stored: Vec<_> = page.values().flat_map(|roster| Stored::all_in(roster, now)).collect();
        let redundant: BTreeSet<_> = stored.iter().filter(|it| twins.is_redundant(it)).map(|it| &it.id).collect();
        let guests =
            page.values().flat_map(|roster| Entry::all_in(roster, now)).filter(|it| !redundant.contains(&it.id));
        let (public, mut graph) = screen.public(device, guests.collect(), now).await?;
        let public: BTreeSet<_> = public.into_iter().map(|it| it.id.clone()).filter(|it| !graph.is_dead(it)).collect();
        for guest in stored.iter().filter(|guest| public.contains(&guest.id)) {
            if guest.is_incomplete() {
                download.lacks(Lack::Details, guest.id.record);
            }
            write(download, screen.pass(device, &mut graph, row(guest, &fleet)).await?).await?;
        }
        for roster in page.values().filter(|roster| !has_expired(roster, now)) {
            for _ in roster.pending.iter().filter(|field| field.starts_with(GUEST)) {
                download.lacks(Lack::People, roster.id);
            }
        }
    }
    download.withheld(screen.withheld_count());
    download.end(&[rosters.gaps], |lack| csv_line([lack]), "").await
}

pub async fn supplies(device: &Device, download: &mut Download) -> Outcome<()> {
    let was_catching_up = device.status().await?.catching_up;
    let (fleet, twins, mut supplies) =
        (fleet_mark(device), twins(device, Kind::Supply).await?, device.every(Kind::Supply));
    download.begin_with(header(Kind::Supply));
    while let Some(mut page) = supplies.next_page(|_| true).await? {
        page.values_mut().for_each(|supply| twins.add_notes(supply, device.now()));
        page.values_mut().for_each(|supply| twins.add_amounts(supply));
        let stored: Vec<_> = page.values().flat_map(|supply| Stored::all_in(supply, device.now())).collect();
        let mut gate = Gate::for_the_public(device).await?;
        for supply in stored.iter().filter(|supply| !twins.is_redundant(supply)) {
            if supply.is_incomplete() {
                download.lacks(Lack::Details, supply.id.record);
            }
            write(download, gate.pass(row(supply, &fleet)).await?).await?;
        }
    }
    if let Err(doubt @ (Doubt::Repaired | Doubt::Restoring | Doubt::PartOfADrive)) = device.marks().await? {
        download.may_lack_records(crate::words::doubt(doubt));
    } else if was_catching_up {
        download.may_lack_records(say!("exchange.catching_up"));
    }
    download.end(&[supplies.gaps], |lack| csv_line([lack]), "").await
}
