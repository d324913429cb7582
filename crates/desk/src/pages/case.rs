//! A person's messages and history, and the page of what other camps have written to this one.

use std::collections::{BTreeMap, BTreeSet};

use axum::response::Redirect;
use axum::{Extension, Form};
use floodline_api::RecordView;
use maud::{Markup, html};

use super::form::{self, Input, Shape, Typed, hidden};
use super::frame::Page;
use super::icons::icon;
use super::parts::{self, entry_line, field_label};
use crate::address::{Path, address};
use crate::cases::history::{self, Event};
use crate::cases::notices::{Content, MESSAGE, Notice, Signature, camp_of, is_same_camp};
use crate::device::Device;
use crate::entry::{Entry, EntryId, Source};
use crate::fields::setting;
use crate::ids::fingerprint;
use crate::news::Person;
use crate::people::Graph;
use crate::privacy::cautions;
use crate::problem::{Outcome, Problem};
use crate::visit::Visitor;
use crate::words::{since, term};

const TEXT: Input = Input::new("message", Shape::Brief).required();
/// The page of messages reads this many records. The others come up as those are dealt with.
const RECORDS_SHOWN: usize = 40;

/// Each of a person's entries, with its record.
pub struct Case(pub Vec<(Entry, RecordView)>);

impl Case {
    pub async fn read(device: &Device, person: &Person) -> Outcome<Self> {
        let mut entries = Vec::new();
        for entry in &person.entries {
            entries.extend(device.read(entry.id.record).await?.map(|view| (entry.clone(), view)));
        }
        Ok(Self(entries))
    }

    /// The earliest first, each with the camps that it was sent to, and whether they have read it.
    pub fn messages(&self, device: &Device, now: i64) -> Markup {
        let (mut copies, reader) = (BTreeMap::<_, Vec<_>>::new(), device.reader());
        for (entry, view) in &self.0 {
            for notice in Notice::on(view, &entry.id) {
                if let Content::Message { id, text } = notice.content.clone() {
                    copies.entry((id, text)).or_default().push((notice, view));
                }
            }
        }
        let mut messages = Vec::from_iter(copies);
        messages.sort_by_key(|(_, copies)| (copies[0].0.from.at, copies[0].0.from.by));
        html! {
            @if !messages.is_empty() { h2 { (say!("case.messages")) } }
            @for ((_, text), copies) in &messages {
                article.card.message {
                    (message(text, &copies[0].0.from, now))
                    @for (copy, view) in copies {
                        @let camp = copy.to.clone().unwrap_or_else(|| say!("case.any_camp"));
                        @for read in &copy.reads {
                            @let camp = read.camp.as_deref().unwrap_or(&camp);
                            p.aside.read { (icon("tick")) (say!("case.read_by", camp = camp, who = who(read), when = since(read.at, now))) }
                        }
                        @if copy.is_unread_at(&reader, view) { (read_button(copy, false)) }
                        @else if !copy.is_delivered() && !is_same_camp(&camp, reader.camp) {
                            p.aside { (say!("case.unread_at", camp = camp)) }
                        }
                    }
                }
            }
        }
    }

    /// The latest first, by the writers' clocks.
    pub fn history(&self, now: i64) -> Markup {
        let of_entry = |(entry, view): &(Entry, RecordView)| {
            let source = entry.source;
            history::events(view, &entry.id).into_iter().map(move |event| (source, event))
        };
        let mut events: Vec<_> = self.0.iter().flat_map(of_entry).collect();
        events.sort_by_key(|(_, event)| std::cmp::Reverse((event.at, event.by)));
        // One press of a button can write on several entries.
        let mut lines: Vec<_> = events.iter().map(|(source, event)| line(*source, event, now)).collect();
        lines.dedup();
        html! {
            ul.card.pairs.writes {
                @for (what, who) in &lines { li { div { bdi { (what) } small { (who) } } } }
            }
        }
    }
}

fn line(source: Source, event: &Event, now: i64) -> (String, String) {
    let change = |(field, value): &(String, String)| match &**field {
        _ if value.is_empty() => field_label(field),
        "status" => format!("{}: {}", field_label(field), term("status", value)),
        _ => format!("{}: {value}", field_label(field)),
    };
    let action = match (&*event.action, source) {
        (history::FILED, Source::Sighting) => "logged",
        (action, _) => action,
    };
    let changes: Vec<_> = event.changes.iter().map(change).collect();
    let what = format!("{} {}", term("did", action), changes.join(", "));
    (what, format!("{} · {}", named(event.staff.as_deref(), &event.device), since(event.at, now)))
}

fn named(staff: Option<&str>, device: &str) -> String {
    staff.map_or_else(|| device.into(), |staff| say!("case.staff_on", staff = staff, device = device))
}

fn who(signature: &Signature) -> String {
    named(signature.staff.as_deref(), &signature.device)
}

fn message(text: &str, from: &Signature, now: i64) -> Markup {
    html! {
        p.words dir="auto" { (text) }
        p.aside { (who(from)) " · " (since(from.at, now)) }
        @if from.revoked { p.notice.warning { (icon("warning")) (say!("case.revoked")) } }
    }
}

fn read_button(notice: &Notice, is_in_the_inbox: bool) -> Markup {
    form::action(
        &(address(&notice.entry) + "/read"),
        html! {
            (hidden("notice", &notice.from.by.to_string()))
            @if is_in_the_inbox { (hidden("inbox", "yes")) }
            div.actions { button.primary { (icon("tick")) (say!("case.mark_read")) } }
        },
    )
}

/// It must be outside the parts of a page that are kept up to date, or what is being typed would be lost.
pub fn message_form(entry: &EntryId) -> Markup {
    let contents = html! { (TEXT.show(&Typed::default())) button { (say!("case.send")) } };
    html! { div.card { (form::action(&(address(entry) + "/message"), contents)) } }
}

/// Writes a copy for each other camp that has an entry of the person. With none, it is a note on this entry.
pub async fn send(Extension(visit): Visitor, Path(id): Path<EntryId>, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    let (device, text) = (&visit.device, TEXT.read(typed.get(TEXT.field))?.unwrap_or_default());
    // Another camp is alerted only by what is in a summary.
    if !form::fits_in_a_summary(typed.get(TEXT.field)) {
        return Err(Problem::invalid(say!("problem.too_long", field = term("field", TEXT.field))));
    }
    let entry = Entry::open(device, &id).await?.1;
    let person = Graph::around(device, vec![entry.clone()], device.now()).await?.person(&id);
    let case = Case::read(device, &person.ok_or_else(Problem::not_here)?).await?;
    let mut camps = BTreeSet::from([Some(device.camp().to_lowercase())]);
    // A copy is announced where the person is, and at the camp that made the entry.
    let mut tells_another_camp = |view: &RecordView| {
        let (before, told) = (camps.len(), [camp_of(view), view.camp.clone().or(camp_of(view))]);
        camps.extend(told.map(|camp| camp.as_deref().map(str::to_lowercase)));
        camps.len() > before
    };
    let mut entries: Vec<_> = case.0.iter().collect();
    // The same entries are chosen if the form is sent again.
    entries.sort_by_key(|(entry, _)| &entry.id);
    let mut targets: Vec<_> = entries.iter().filter(|(_, view)| tells_another_camp(view)).map(|it| &it.0.id).collect();
    targets.extend(targets.is_empty().then_some(&id));
    let mut written = None;
    for target in targets {
        let edit = setting(target.mark(&format!("{MESSAGE}{}", &typed.fingerprint()[..8])), text.clone());
        let key = fingerprint([&*typed.key(), &target.to_string()]);
        written = Some(device.edit(target.record, edit, Vec::new(), key).await?);
    }
    let written = written.expect("there is at least one target");
    Ok(visit.wrote(&written, id.clone(), say!("sent.message", name = entry.title()), &address(&id)).await)
}

pub async fn mark_read(
    Extension(visit): Visitor,
    Path(id): Path<EntryId>,
    Form(typed): Form<Typed>,
) -> Outcome<Redirect> {
    let edit = Notice::marking_as_read(&id, typed.get("notice").parse()?, visit.device.camp());
    visit.device.edit(id.record, edit, Vec::new(), typed.key()).await?;
    visit.device.read(id.record).await?.iter().for_each(|view| _ = visit.desk.inbox.review(&visit.device, view));
    Ok(Redirect::to(&if typed.get("inbox").is_empty() { address(&id) } else { "/messages".into() }))
}

pub async fn history_page(Extension(visit): Visitor, Path(id): Path<EntryId>) -> Outcome<Markup> {
    let (device, now) = (&visit.device, visit.device.now());
    let entry = Entry::open(device, &id).await?.1;
    let person = Graph::around(device, vec![entry], now).await?.person(&id).ok_or_else(Problem::not_here)?;
    let history = Case::read(device, &person).await?.history(now);
    let body = html! {
        h1 { (say!("case.history_of", name = person.principal().title())) }
        p.lead { (say!("case.history_lead")) }
        div.sheet { (history) }
        a.button href=(address(&id)) { (say!("case.back")) }
    };
    Ok(visit.show(Page::new("find", say!("case.history"), body)).await)
}

pub async fn inbox(Extension(visit): Visitor) -> Outcome<Markup> {
    let (device, now, mut notices) = (&visit.device, visit.device.now(), Vec::new());
    for record in visit.desk.inbox.records().into_iter().take(RECORDS_SHOWN) {
        notices.extend(device.read(record).await?.iter().flat_map(|view| visit.desk.inbox.review(device, view)));
    }
    notices.sort_by_key(|notice| (notice.entry.clone(), notice.from.at, notice.from.by));
    let (entries, mut graph): (Vec<_>, _) = (notices.iter().map(|it| it.entry.clone()).collect(), Graph::new(now));
    graph.look_up(device, entries.iter().cloned().collect()).await?;
    let cautions = cautions(device, &mut graph, entries).await?;
    let body = html! {
        h1 { (say!("case.inbox")) }
        p.lead { (say!("case.inbox_lead")) }
        div #notices data-live {
            @if notices.is_empty() { p.empty { (say!("case.none")) } }
            @for of_one in notices.chunk_by(|one, next| one.entry == next.entry) {
                article.card.watch.alert {
                    @if let Some(entry) = graph.shown(&of_one[0].entry) {
                        div.who { h2 { bdi { (entry.title()) } } (parts::caution(cautions.get(&entry.id))) }
                        (entry_line(entry, &entry.name, now))
                    }
                    @for notice in of_one { section.candidate.message { (content(notice, &graph, now)) (read_button(notice, true)) } }
                }
            }
        }
    };
    Ok(visit.show(Page::new("messages", say!("case.inbox"), body).live()).await)
}

fn content(notice: &Notice, graph: &Graph, now: i64) -> Markup {
    match &notice.content {
        Content::Message { text, .. } => message(text, &notice.from, now),
        Content::SamePerson(other) => {
            let other = graph.shown(other);
            let text = match other {
                Some(report) if report.source == Source::Report => say!("case.family_found", name = report.title()),
                _ => say!("case.linked"),
            };
            html! { (message(&text, &notice.from, now)) @if let Some(other) = other { (entry_line(other, "", now)) } }
        }
    }
}
