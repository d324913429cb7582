//! The staff's side of the tray: reading what visitors have sent, and accepting or discarding it.

use axum::Extension;
use axum::response::Redirect;
use floodline_api::{CAMP, Kind, LOOKS, PLACE, Place, RELATIVES, SEEN_AT, WITHHELD};
use floodline_names::{Agreement, compare};
use maud::{Markup, html};
use serde_json::Value;

use super::frame::{Page, TRAY};
use super::icons::icon;
use super::parts::{self, field_label, field_value};
use super::visitors::Language;
use super::{form, marks, person};
use crate::address::Path;
use crate::age::Age;
use crate::device::Device;
use crate::entry::{Entry, TOLD_BY, instant};
use crate::fields::text;
use crate::ids::random_text;
use crate::people::YEARS_OUT_FOR_A_STRANGER;
use crate::problem::{Outcome, Problem};
use crate::seen::Seen;
use crate::tray::{self, Acceptance, Request, Submission, Ticket};
use crate::visit::Visitor;
use crate::words::since;

/// They are in order of arrival, so that a new one does not move the buttons.
const SHOWN: usize = 50;
/// A phone that has more than this many waiting gets a button that discards them all.
const MANY: usize = 5;
/// How many of a name's best hits are compared with a submission.
const NAMESAKES: u32 = 100;
/// The order of a card's fields. With its heading, they are all that a visitor can write.
const FACTS: [&str; 8] = ["age", "sex", PLACE, LOOKS, RELATIVES, "description", "text", "contact"];

pub async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    let read = visit.device.rows(|rows| {
        let tickets = tray::tickets(rows);
        let oldest = tray::foremost(&tickets, SHOWN)
            .into_iter()
            .filter_map(|ticket| Some((ticket.clone(), tray::get(rows, ticket)?)));
        Ok((oldest.collect::<Vec<_>>(), tray::is_full(rows, tickets.len()), tickets))
    });
    let (oldest, is_full, tickets) = read.await?;
    let body = html! {
        div.heading {
            h1 { (say!("tray.title")) }
            a.button href="/tray/poster" { (icon("print")) (say!("tray.poster")) }
        }
        p.lead { (say!("tray.lead")) }
        div #tray .screen-only data-live data-gone=(say!("tray.card_gone")) {
            @if is_full { p.notice.warning { (icon("warning")) (say!("tray.full")) } }
            @if tickets.is_empty() { p.empty { (say!("tray.none")) } }
            @for (ticket, submission) in &oldest { (card(ticket, submission, &tickets, &visit.device)) }
            @if tickets.len() > SHOWN { p.aside { (say!("device.others", count = tickets.len() - SHOWN)) } }
        }
    };
    Ok(visit.show(Page::new("tray", say!("tray.title"), body).live()).await)
}

fn card(ticket: &Ticket, submission: &Submission, all: &[Ticket], device: &Device) -> Markup {
    let field = |name: &str| submission.fields.get(name).map(text);
    let from_sender: Vec<_> = all.iter().filter(|other| other.has_sender_of(ticket)).collect();
    let action = |ticket: &Ticket, verb: &str, button| form::action(&format!("{TRAY}/{}/{verb}", ticket.0), button);
    let language = Language::of(&submission.language).text("language-name");
    let question = if submission.is_withheld() { say!("tray.discard_marked_sure") } else { say!("tray.discard_sure") };
    html! {
        article.card.watch data-card=(ticket.0) {
            // The script swaps the list only when its text changes, and two cards can have the same words.
            span hidden { (ticket.0) }
            div.who {
                h2 { bdi { (field("name").unwrap_or_else(|| say!("person.name_unknown"))) } }
                (parts::status(&field("status").unwrap_or_default()))
                @if submission.is_withheld() { (parts::withheld()) }
            }
            p.aside { (say!("tray.written", when = since(submission.written_at, device.now()), language = language)) }
            @if submission.is_correction { p.notice.warning { (icon("warning")) span { (say!("tray.correction")) } } }
            @if submission.is_recovered { p.notice { (say!("tray.recovered")) } }
            dl.facts {
                @for name in FACTS.into_iter().chain([TOLD_BY]) {
                    @if let Some(value) = submission.fields.get(name) { dt { (field_label(name)) } dd { (field_value(name, value)) } }
                }
                @if let Some(camp) = field(CAMP).filter(|camp| camp != device.camp()) {
                    dt { (say!("tray.first_camp")) } dd { bdi { (camp) } }
                }
                @if let Some((day, time)) = field(SEEN_AT).and_then(|at| Seen::parse(&at)).map(Seen::day_and_time) {
                    dt { (field_label(SEEN_AT)) } dd { (day) " " (time) }
                }
            }
            div.actions {
                (action(ticket, "accept", html! { button.good { (icon("tick")) (say!("tray.accept")) } }))
                (action(ticket, "discard", html! {
                    button data-confirm=(question) { (icon("cross")) (say!("tray.discard")) }
                }))
                @if submission.is_withheld() {
                    (action(ticket, "drop", html! {
                        button.quiet data-confirm=(say!("tray.drop_sure")) { (say!("tray.drop")) }
                    }))
                }
                @if let Some(last) = from_sender.last().filter(|_| from_sender.len() > MANY) {
                    (action(last, "discard-all", html! {
                        button.quiet data-confirm=(say!("tray.discard_all_sure", count = from_sender.len())) {
                            (say!("tray.discard_all", count = from_sender.len()))
                        }
                    }))
                }
            }
        }
    }
}

/// Whether a record says all that the submission does, so that accepting it would only make a double. It fails if
/// a record was made from this very draft, and has been erased.
async fn is_on_record(device: &Device, submission: &Submission) -> Outcome<bool> {
    let mut records = Vec::new();
    if let Some(key) = submission.key() {
        records.extend(device.links(vec![key]).await?.pairs.into_iter().map(|(_, entry)| entry.record));
    }
    if let Some(name) = submission.name() {
        records.extend(device.search(name, NAMESAKES, false).await?.hits.into_iter().map(|hit| hit.record));
    }
    let is_same = |ours: &Value, theirs: &Value| match (instant(&text(ours)), instant(&text(theirs))) {
        (Some(ours), Some(theirs)) => ours.abs_diff(theirs) <= tray::SAME_TIME_WITHIN_S,
        _ => ours == theirs,
    };
    for record in records {
        let Some(record) = device.read_unless_erased(&record.into()).await? else { continue };
        let says = |(field, ours): (&String, &Value)| {
            let is_its_camp = field == CAMP && Place::all(&record).iter().any(|place| *ours == place.camp);
            is_its_camp || record.values(field).any(|theirs| is_same(ours, &theirs.value))
        };
        if submission.fields.iter().all(says) {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn waiting(device: &Device, ticket: &Ticket) -> Outcome<Option<Submission>> {
    let ticket = ticket.clone();
    device.rows(move |rows| Ok(tray::get(rows, &ticket))).await
}

async fn remove(device: &Device, ticket: Ticket) -> Outcome<()> {
    let removal = device.rows(move |rows| {
        tray::remove(rows, &ticket);
        Ok(())
    });
    removal.await
}

/// The submission leaves the tray only once its record is on disk, so a crash in between loses nothing.
pub async fn accept(Extension(mut visit): Visitor, Path(ticket): Path<Ticket>) -> Outcome<Redirect> {
    // Another laptop may have accepted the same draft. After a crash here, the write is repeated under its first key.
    let is_double = match waiting(&visit.device, &ticket).await?.filter(|it| it.is_recovered || it.acceptance.is_none())
    {
        Some(submission) => is_on_record(&visit.device, &submission).await?,
        None => false,
    };
    let key = visit.desk.handle.key_prefix().await?.key(&random_text());
    let (acceptance, begun) = (Acceptance { staff: visit.device.author.clone(), key }, ticket.clone());
    let begun = visit.device.rows(move |rows| tray::begin_accepting(rows, &begun, acceptance)).await?;
    let (Submission { kind, fields, .. }, Acceptance { staff, key }) =
        begun.ok_or_else(|| Problem::invalid(say!("tray.gone")))?;
    if is_double {
        remove(&visit.device, ticket).await?;
        return Ok(Redirect::to(TRAY));
    }
    let name = fields.get("name").map(text);
    visit.device.author = staff;
    let written = match kind {
        Kind::Person => person::file_report(&visit, fields, key).await?,
        _ => visit.device.create(kind, None, fields, key).await?,
    };
    remove(&visit.device, ticket).await?;
    let entry = written.record.into();
    let (what, next) = match name {
        Some(name) if kind == Kind::Person => (say!("sent.report", name = name), TRAY.into()),
        Some(name) => (say!("sent.sighting", name = name), TRAY.into()),
        None => person::after_unnamed_sighting(&entry),
    };
    Ok(visit.wrote(&written, entry, what, &next).await)
}

/// A card is often discarded as a double, and its "do not disclose" must outlast it.
pub async fn discard(Extension(visit): Visitor, Path(ticket): Path<Ticket>) -> Outcome<Redirect> {
    if let Some(card) = waiting(&visit.device, &ticket).await?.filter(|card| card.acceptance.is_none())
        && let Some(request) = card.request()
    {
        keep_request(&visit.device, &card, request).await?;
    }
    drop_card(Extension(visit), Path(ticket)).await
}

/// Makes a marked sighting with no status and no place, which covers just whom the card did. The cards and the entries that
/// the card is likely to double are marked too, so that their own pages say so.
async fn keep_request(device: &Device, card: &Submission, request: Request) -> Outcome<()> {
    let key = device.handle.key_prefix().await?.key(&random_text());
    let mut fields = card.fields.clone();
    fields.retain(|field, _| ["name", "sex", WITHHELD, TOLD_BY].contains(&field.as_str()));
    fields.insert("text".into(), say!("tray.stand_in").into());
    let hits = device.matches(&request.name).await?.hits;
    let doubles = hits.iter().filter(|hit| compare(&request.name, &hit.name) >= Agreement::Likely);
    let doubles = Vec::from_iter(doubles.filter_map(|hit| Entry::of_hit(hit, device.now())));
    let covers_as_much =
        |it: &Entry| it.is_from_a_visitor && it.is_withheld() && (&it.name, &it.sex) == (&request.name, &request.sex);
    if !doubles.iter().any(covers_as_much) {
        device.create(Kind::Sighting, None, fields, key.clone()).await?;
    }
    let ages = Age::of(card.fields.get("age").into_iter());
    for entry in
        doubles.iter().filter(|it| !it.is_withheld() && it.could_be(ages, &request.sex, YEARS_OUT_FOR_A_STRANGER))
    {
        marks::set_mark(device, entry, true, Vec::new(), &key).await?;
    }
    device.rows(move |rows| tray::withhold_cards_of(rows, &request)).await
}

/// Discards a card together with any request that it makes.
pub async fn drop_card(Extension(visit): Visitor, Path(ticket): Path<Ticket>) -> Outcome<Redirect> {
    let removal = visit.device.rows(move |rows| {
        // Staff must not be left to think that they have stopped something which a colleague has accepted.
        tray::discard(rows, &ticket).then(|| Redirect::to(TRAY)).ok_or_else(|| Problem::invalid(say!("tray.gone")))
    });
    removal.await
}

pub async fn discard_all(Extension(visit): Visitor, Path(last): Path<Ticket>) -> Outcome<Redirect> {
    let removal = visit.device.rows(move |rows| {
        tray::discard_up_to(rows, &last);
        Ok(Redirect::to(TRAY))
    });
    removal.await
}
