//! Rosters and supplies as spreadsheets.

use floodline_api::{GUEST, Kind};

use super::Download;
use super::sheet::{GUESTS, SUPPLIES, headings, line};
use crate::device::Device;
use crate::entry::{Entry, rfc_3339};
use crate::fields::{field, text};
use crate::privacy::Screen;
use crate::problem::Outcome;

pub async fn rosters(device: &Device, download: &Download) -> Outcome<()> {
    let now = device.now();
    let mut screen = Screen::open(device).await?;
    download.write(headings(GUESTS)).await?;
    let mut rosters = device.every(Kind::Roster);
    while let Some(page) = rosters.next_page(|field| field.starts_with(GUEST)).await? {
        let guests = page.values().flat_map(|roster| Entry::all_in(roster, now)).collect();
        for guest in screen.public(device, guests, now).await?.0 {
            let roster = &page[&guest.id.record];
            let bed =
                guest.id.guest_field().and_then(|name| Some(text(&roster.value(&name)?["bed"]))).unwrap_or_default();
            let age = guest.age.map(|age| age.to_string()).unwrap_or_default();
            download.write(line([guest.place, guest.name, age, guest.sex, bed, guest.id.to_string()])).await?;
        }
    }
    Ok(())
}

pub async fn supplies(device: &Device, download: &Download) -> Outcome<()> {
    let now = device.now();
    download.write(headings(SUPPLIES)).await?;
    let mut supplies = device.every(Kind::Supply);
    while let Some(supply) = supplies.next().await? {
        let supply = device.filled_in(supply, |field| ["item", "unit"].contains(&field)).await?;
        let cells = ["place", "item", "quantity", "unit"].map(|name| field(&supply, name));
        let updated = rfc_3339(now - supply.age.seconds as i64);
        download.write(line(cells.into_iter().chain([updated, supply.id.to_string()]))).await?;
    }
    Ok(())
}
