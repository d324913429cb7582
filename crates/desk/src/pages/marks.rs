//! What staff decide about a person: who else they are, "do not disclose", and "reunited".

use axum::response::Redirect;
use axum::{Extension, Form};
use floodline_api::{Kind, RecordView};
use maud::{Markup, html};
use serde_json::json;

use super::form::{self, Typed, hidden, seen_text};
use super::icons::icon;
use super::others::Others;
use super::{Path, address};
use crate::device::Device;
use crate::entry::{Entry, EntryId, SAME, Source, WITHHELD};
use crate::fields::{seen, setting, text};
use crate::guard::Visitor;
use crate::people;
use crate::problem::Outcome;
use crate::{fingerprint, watches};

pub fn verdict_buttons() -> Markup {
    html! {
        button.primary name="same" value="yes" { (icon("tick")) (say!("record.same")) }
        button name="same" value="no" { (icon("cross")) (say!("record.not_same")) }
    }
}

pub async fn link(Extension(visit): Visitor, Path(id): Path<EntryId>, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    let (entry, other) =
        (Entry::open(&visit.device, &id).await?.1, Entry::open(&visit.device, &typed.get("other").parse()?).await?.1);
    let same = typed.get("same") == "yes";
    let written = people::judge(&visit.device, &id, &other.id, same, &typed.key()).await?;
    let what =
        if same { say!("sent.linked", name = entry.title()) } else { say!("sent.unlinked", name = entry.title()) };
    Ok(visit.wrote(&written, id.clone(), what, &address(&id)).await)
}

/// Setting the mark sets it on every linked entry. Lifting it lifts only the marks that were on the screen.
pub async fn withhold(
    Extension(visit): Visitor,
    Path(id): Path<EntryId>,
    Form(typed): Form<Typed>,
) -> Outcome<Redirect> {
    let (device, entry) = (&visit.device, Entry::open(&visit.device, &id).await?.1);
    let withheld = typed.get(WITHHELD) == "yes";
    let what = if withheld {
        say!("sent.withheld", name = entry.title())
    } else {
        say!("sent.released", name = entry.title())
    };
    let linked = Others::find(device, &entry, device.now()).await?.same;
    let mut written = None;
    for entry in &linked {
        if withheld {
            written = Some(people::mark(device, &entry.id, WITHHELD, true, &typed.key()).await?);
        } else if entry.withheld {
            let (edit, key) =
                (setting(entry.id.mark(WITHHELD), false), fingerprint([&*typed.key(), &entry.id.to_string()]));
            written = Some(device.edit(entry.id.record, edit, typed.seen(), key).await?);
        }
    }
    if withheld && linked.iter().all(|entry| entry.source == Source::Guest) {
        outlast_check_out(device, &entry, &typed.key()).await?;
    }
    Ok(match written {
        Some(written) => visit.wrote(&written, id.clone(), what, &address(&id)).await,
        None => Redirect::to(&address(&id)),
    })
}

/// A guest's name goes when they check out, but they must still be protected at their next shelter.
/// So the mark also goes on a sighting of them, which stays.
async fn outlast_check_out(device: &Device, guest: &Entry, key: &str) -> Outcome<()> {
    let facts = json!({
        "name": guest.name, "age": guest.age, "sex": guest.sex, "place": guest.place, "status": "alive",
        WITHHELD: true, format!("{SAME}{}", guest.id): true,
    });
    let known = facts.as_object().cloned().into_iter().flatten().filter(|fact| !text(&fact.1).is_empty());
    let sighting = device.create(Kind::Sighting, None, known.collect(), key.into()).await?.record;
    people::mark(device, &guest.id, &format!("{SAME}{sighting}"), true, key).await.map(drop)
}

pub async fn reunite(
    Extension(visit): Visitor,
    Path(id): Path<EntryId>,
    Form(typed): Form<Typed>,
) -> Outcome<Redirect> {
    let entry = Entry::open(&visit.device, &id).await?.1;
    let written = visit.device.edit(id.record, setting("status", "reunited"), typed.seen(), typed.key()).await?;
    watches::stop(&visit.device, id.to_string()).await?;
    Ok(visit.wrote(&written, id.clone(), say!("sent.reunited", name = entry.title()), &address(&id)).await)
}

pub fn reunite_button(report: &RecordView) -> Markup {
    form::action(
        &(address(&report.id.into()) + "/reunite"),
        html! {
            (hidden("seen", &seen_text(&seen(report, |field| field == "status"))))
            button.good { (icon("tick")) (say!("record.reunite")) }
        },
    )
}
