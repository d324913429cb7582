//! A person's messages and history, and the page of what other camps have written to this one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::response::Redirect;
use axum::{Extension, Form};
use floodline_api::{MAX_FIELD_NAME_BYTES, RecordView};
use maud::{Markup, html};

use super::editing::{is_respelling, may_be_one_place};
use super::form::{self, Input, Shape, Typed, hidden};
use super::frame::Page;
use super::icons::icon;
use super::parts::{self, entry_line, field_label};
use crate::address::{Path, address};
use crate::cases::history::{self, Event};
use crate::cases::notices::{Content, MESSAGE, Notice, Signature, camps_of, is_same_camp};
use crate::cases::{Case, status};
use crate::device::Device;
use crate::entry::{Entry, EntryId, Source, Verdict};
use crate::fields::setting;
use crate::ids::fingerprint;
use crate::people::Graph;
use crate::privacy::cautions;
use crate::problem::{Outcome, Problem};
use crate::visit::Visitor;
use crate::words::{since, term};

const TEXT: Input = Input::new("message", Shape::Brief).required();
/// The page of messages reads the cases of this many entries. The others come up as those are dealt with.
const ENTRIES_SHOWN: usize = 40;

/// The earliest first, each with the camps that it is for, and whether they have read it.
pub async fn messages(case: &Case, device: &Device, now: i64) -> Outcome<Markup> {
    let (notices, reader) = (case.messages(device.camp()), device.reader());
    if notices.is_empty() {
        return Ok(html! {});
    }
    let camps = device.overview().await?.camps;
    // A name that this device does not know is a new camp's, unless it is a way of writing one that has the message.
    let is_awaited = |notice: &Notice, camp: &str| {
        let is_real = camps.iter().any(|real| is_same_camp(&real.name, camp));
        let mut reached = notice.reads.iter().chain([&notice.from]).filter_map(|it| it.camp.as_deref());
        let is_alike = reached.any(|other| may_be_one_place(other, camp) || is_respelling(other, camp));
        !is_same_camp(camp, reader.camp) && (is_real || !is_alike)
    };
    let any_camp = say!("case.any_camp");
    Ok(html! {
        h2 { (say!("case.messages")) }
        @if !case.reaches_beyond(reader.camp) { p.notice.warning { (icon("warning")) (say!("case.no_recipient")) } }
        @for notice in &notices {
            article.card.message {
                @if let Content::Message(text) = &notice.content { (message(text, &notice.from, now)) }
                @for read in &notice.reads {
                    @let camp = read.camp.as_deref().unwrap_or(&any_camp);
                    p.aside.read { (icon("tick")) (say!("case.read_by", camp = camp, who = who(read), when = since(read.at, now))) }
                }
                @for camp in notice.unread_in().filter(|camp| camp.is_none_or(|camp| is_awaited(notice, camp))) {
                    p.aside { (say!("case.unread_at", camp = camp.unwrap_or(&any_camp))) }
                }
                @if notice.is_unread_at(&reader) { (read_button(notice, false)) }
            }
        }
    })
}

impl Case {
    /// The latest first, by the writers' clocks.
    pub fn history(&self, now: i64) -> Markup {
        let of_entry = |(entry, view): &(Entry, Arc<RecordView>)| {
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
            @match &notice.content {
                Content::Status(status) => (hidden("status", status)),
                _ => (hidden("notice", &notice.from.by.to_string())),
            }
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

/// Writes a copy for each other camp that has an entry of the person, so that the message stays with that entry even if
/// its link is undone. With no such camp, it goes on this entry.
pub async fn send(Extension(visit): Visitor, Path(id): Path<EntryId>, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    let (device, text) = (&visit.device, TEXT.read(typed.get(TEXT.field))?.unwrap_or_default());
    // Another camp is alerted only by what is in a summary.
    if !form::fits_in_a_summary(typed.get(TEXT.field)) {
        return Err(form::too_long_for_a_summary(&term("field", TEXT.field), typed.get(TEXT.field)));
    }
    let entry = Entry::open(device, &id).await?.1;
    let person = Graph::around(device, vec![entry.clone()], device.now()).await?.person(&id);
    let case = Case::read(device, &person.ok_or_else(Problem::not_here)?).await?;
    let mut camps = BTreeSet::from([Some(device.camp().to_lowercase())]);
    let mut tells_another_camp = |(entry, view): &(Entry, Arc<RecordView>)| {
        let before = camps.len();
        camps.extend(camps_of(entry, view).iter().map(|camp| camp.as_deref().map(str::to_lowercase)));
        camps.len() > before
    };
    let mut entries: Vec<_> = case.0.iter().collect();
    // The same entries are chosen if the form is sent again.
    entries.sort_by_key(|(entry, _)| &entry.id);
    let mut targets: Vec<_> = entries.iter().filter(|it| tells_another_camp(it)).map(|it| &it.0.id).collect();
    // A copy names the entry that it was sent from, so that it goes when that entry is erased.
    let mark = format!("{MESSAGE}{}/{id}", &typed.fingerprint()[..8]);
    targets.retain(|target| target.mark(&mark).len() <= MAX_FIELD_NAME_BYTES);
    let mut fields = Vec::from_iter(targets.into_iter().map(|target| (target, target.mark(&mark))));
    fields.extend(fields.is_empty().then(|| (&id, id.mark(&format!("{MESSAGE}{}", &typed.fingerprint()[..8])))));
    let mut written = None;
    for (target, field) in fields {
        let edit = setting(field, text.clone());
        let key = fingerprint([&*typed.key(), &target.to_string()]);
        written = Some(device.edit(target, edit, Vec::new(), key).await?);
    }
    let written = written.expect("there is at least one target");
    let what = match case.reaches_beyond(device.camp()) {
        true => say!("sent.message", name = entry.title()),
        false => say!("sent.message_waits", name = entry.title()),
    };
    Ok(visit.wrote(&written, id.clone(), what, &address(&id)).await)
}

pub async fn mark_read(
    Extension(visit): Visitor,
    Path(id): Path<EntryId>,
    Form(typed): Form<Typed>,
) -> Outcome<Redirect> {
    let edit = match typed.get("status") {
        "" => Notice::marking_as_read(&id, typed.get("notice").parse()?, visit.device.camp()),
        read => status::marking_as_read(&id, read, &typed.key()),
    };
    visit.device.edit(&id, edit, Vec::new(), typed.key()).await?;
    visit.desk.inbox.review(&visit.device, &mut Graph::new(visit.device.now()), [id.clone()].into()).await?;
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
    let (device, now, inbox) = (&visit.device, visit.device.now(), &visit.desk.inbox);
    let (mut graph, is_complete) = (Graph::new(now), inbox.is_complete().await);
    let mut notices =
        inbox.review(device, &mut graph, inbox.entries().into_iter().take(ENTRIES_SHOWN).collect()).await?;
    notices.sort_by_key(|notice| (notice.entry.clone(), notice.from.at, notice.from.by));
    let entries = notices.iter().map(|notice| notice.entry.clone()).collect();
    let cautions = cautions(device, &mut graph, entries).await?;
    let body = html! {
        h1 { (say!("case.inbox")) }
        p.lead { (say!("case.inbox_lead")) }
        div #notices data-live {
            @if !is_complete { p.notice.warning { (icon("warning")) (say!("case.reading")) } }
            @else if notices.is_empty() { p.empty { (say!("case.none")) } }
            @for of_one in notices.chunk_by(|one, next| one.entry == next.entry) {
                article.card.watch.alert {
                    @if let Some(entry) = graph.shown(&of_one[0].entry) {
                        div.who { h2 { bdi { (entry.title()) } } (parts::caution(cautions.get(&entry.id))) }
                        (entry_line(entry, &entry.name, now))
                        (parts::other_news(entry, &graph, |_| false, now))
                    }
                    @for notice in of_one { section.candidate.message { (content(notice, &graph, now)) (read_button(notice, true)) } }
                    @if of_one.iter().any(|notice| matches!(notice.content, Content::Message(_))) { (undone(&of_one[0].entry, &graph, now)) }
                }
            }
        }
    };
    Ok(visit.show(Page::new("messages", say!("case.inbox"), body).live()).await)
}

/// A message stays with its entry when a link is undone, so its reader is shown whom else it may have been about.
fn undone(entry: &EntryId, graph: &Graph, now: i64) -> Markup {
    let Some(person) = graph.person(entry) else { return html! {} };
    html! {
        @for other in BTreeMap::from_iter(graph.undone(&person).map(|(_, other)| (&other.id, other))).into_values() {
            p.notice.warning { (icon("warning")) (say!("case.undone")) }
            (entry_line(other, "", now))
        }
    }
}

fn content(notice: &Notice, graph: &Graph, now: i64) -> Markup {
    match &notice.content {
        Content::Message(text) => message(text, &notice.from, now),
        Content::Status(status) => html! { p.words { (say!("case.status_changed")) " " (parts::status(status)) } },
        Content::Verdict(id) => {
            let other = graph.shown(id);
            let verdict = graph.get(&notice.entry).and_then(|entry| match graph.get(id) {
                Some(other) => entry.verdict_on(other),
                None => entry.links.get(id).filter(|link| link.says_different).map(|_| Verdict::Different),
            });
            let are_joined = graph.person(id).is_none_or(|it| it.entries.iter().any(|entry| entry.id == notice.entry));
            let text = match other {
                _ if verdict == Some(Verdict::Different) => say!("case.ruled_out"),
                _ if !are_joined => say!("record.verdicts_differ_why"),
                Some(report) if report.source == Source::Report => say!("case.family_found", name = report.title()),
                _ => say!("case.linked"),
            };
            html! { (message(&text, &notice.from, now)) @if let Some(other) = other { (entry_line(other, "", now)) } }
        }
    }
}
