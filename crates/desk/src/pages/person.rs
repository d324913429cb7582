//! Filing a report, and logging a sighting.

use std::collections::BTreeMap;

use axum::response::{IntoResponse, Response};
use axum::{Extension, Form};
use floodline_api::{Kind, SEEN_AT, Written};
use maud::{Markup, html};
use serde_json::Value;

use super::form::{
    self, AGE, CAMP, CONTACT, DESCRIPTION, Input, LOOKS, NAME, NAME_IF_KNOWN, NOTES, PLACE, RELATIVES, SEEN_AS, SEX,
    Typed, UNACCOMPANIED, hidden,
};
use super::frame::Page;
use super::icons::icon;
use super::parts::traits_of_person;
use super::question::{Question, contradictions};
use super::{describe, resent, waiting};
use crate::address::address;
use crate::entry::{EntryId, FOLLOWS, SAME, WITHHELD};
use crate::news::Person;
use crate::people::{self, Graph};
use crate::problem::{Outcome, Problem};
use crate::screened::Screened;
use crate::targets::Target;
use crate::visit::{Visit, Visitor};

const REPORT: &[Input] =
    &[NAME, AGE, SEX, PLACE.labelled("last_seen"), CAMP, LOOKS, RELATIVES, DESCRIPTION, CONTACT.labelled("family")];
const SIGHTING: &[Input] = &[
    NAME_IF_KNOWN,
    SEEN_AS,
    PLACE.labelled("seen_where").required(),
    CAMP,
    AGE,
    SEX,
    UNACCOMPANIED,
    LOOKS,
    RELATIVES,
    NOTES,
    CONTACT,
];
/// How many of those come before the inputs for when the person was seen.
const BEFORE_WHEN: usize = 4;
/// The answer that a sighting is of somebody other than the person from whose page it was logged.
const SOMEBODY_ELSE: &str = "somebody-else";
const SAME_PERSON: &str = "same";

fn new_form(section: &'static str, [title, submit]: [String; 2], lead: Markup, inputs: Markup, typed: &Typed) -> Page {
    let body = html! {
        h1 { (title) }
        (lead)
        div.card.sheet {
            (form::post(&format!("/{section}"), typed, html! { (inputs) (form::photo_input(typed)) (form::withhold_box(typed)) button.primary { (submit) } }))
        }
    };
    Page::new(section, title, body)
}

fn report_page(typed: &Typed) -> Page {
    let (words, lead) = ([say!("report.title"), say!("report.submit")], html! { p.lead { (say!("report.lead")) } });
    new_form("report", words, lead, form::inputs(REPORT, typed), typed)
}

/// `subject` is the person whom the form is about, if it is about anybody and this device has their record.
fn sighting_page(typed: &Typed, subject: Option<&Screened<Person>>) -> Page {
    let lead = html! {
        @if typed.get("about").is_empty() { p.lead { (say!("sighting.lead")) } } @else {
            p.notice.about.sheet {
                (icon("sighting"))
                span {
                    strong {
                        @if let Some(person) = subject { (say!("sighting.about", name = described(person))) }
                        @else { (say!("sighting.about_unavailable")) }
                    }
                    " " a href="/sighting" { (say!("sighting.somebody_else")) }
                }
            }
        }
    };
    let inputs = html! {
        (hidden("about", typed.get("about")))
        (hidden(FOLLOWS, typed.get(FOLLOWS)))
        (form::inputs(&SIGHTING[..BEFORE_WHEN], typed))
        (form::seen_inputs(typed))
        (form::inputs(&SIGHTING[BEFORE_WHEN..], typed))
    };
    new_form("sighting", [say!("sighting.title"), say!("sighting.submit")], lead, inputs, typed)
}

fn described(person: &Person) -> String {
    format!("{} ({})", person.principal().title(), traits_of_person(person))
}

fn new_fields(typed: &Typed, inputs: &[Input]) -> Outcome<BTreeMap<String, Value>> {
    let mut fields = typed.fields(inputs)?;
    fields.extend(typed.photo()?);
    fields.extend(typed.withholds().then(|| (WITHHELD.into(), true.into())));
    Ok(fields)
}

pub async fn report_form(Extension(visit): Visitor) -> Markup {
    visit.show(report_page(&visit.with_camp(visit.query()).await)).await
}

/// Writes a report, and starts its standing search.
pub async fn file_report(visit: &Visit, fields: BTreeMap<String, Value>, key: String) -> Outcome<Written> {
    let name = fields.get(NAME.field).map(crate::fields::text).unwrap_or_default();
    let written = visit.device.create(Kind::Person, None, fields, key).await?;
    let started = waiting::start_for_report(visit, written.record, &name).await;
    started.map_err(|it| Problem::new(it.status, say!("report.filed_without_search", why = it.advice)))?;
    Ok(written)
}

/// What to tell staff, and the page to go on to. No standing search can find somebody with no name, so the likely
/// reports are offered at once.
pub fn after_unnamed_sighting(entry: &EntryId) -> (String, String) {
    (say!("sent.unnamed"), format!("/describe?{}={entry}", describe::LINK))
}

pub async fn report(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Response {
    let file = async {
        let given = new_fields(&typed, REPORT)?;
        if let Some(response) = resent::correct(&visit, "report", &typed, &given).await? {
            return Ok(response);
        }
        let mut fields = given.clone();
        fields.insert("status".into(), "missing".into());
        let written = file_report(&visit, fields, typed.key()).await?;
        resent::note(&visit, &typed, &given, &written).await;
        let entry = written.record.into();
        let next = address(&entry);
        Ok(visit.wrote(&written, entry, say!("sent.report", name = typed.get("name")), &next).await.into_response())
    };
    visit.or_again(file.await, report_page(&typed)).await
}

async fn subject(visit: &Visit, typed: &Typed) -> Outcome<Option<Screened<Person>>> {
    let Ok(about) = typed.get("about").parse::<EntryId>() else { return Ok(None) };
    let mut graph = Graph::new(visit.device.now());
    graph.look_up(&visit.device, [about.clone()].into()).await?;
    Ok(visit.screen_person(&mut graph, &about).await.0)
}

/// A sighting that is logged from somebody's page is later than all that the page showed, unless it is given a date.
pub async fn sighting_form(Extension(visit): Visitor) -> Outcome<Markup> {
    let mut query = visit.with_camp(visit.query()).await;
    let subject = subject(&visit, &query).await?;
    query.0.extend(subject.iter().map(|person| (FOLLOWS.into(), form::follows_text(person))));
    Ok(visit.show(sighting_page(&query, subject.as_ref())).await)
}

/// Asks before a form that was opened for one person gives them the news of another.
fn doubt(typed: &Typed, subject: &Screened<Person>) -> Option<Question> {
    let differences = contradictions(typed, &subject.entries);
    let name = subject.principal().title();
    (differences.count() > 0).then(|| Question {
        text: say!("sighting.doubt", subject = described(subject), typed = differences.typed),
        answers: vec![(SOMEBODY_ELSE, say!("sighting.log_apart")), (SAME_PERSON, say!("sighting.log_as", name = name))],
        back: address(&subject.principal().id),
    })
}

pub async fn sighting(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Response {
    // A device that cannot read the person's records can still save news of them.
    let subject = subject(&visit, &typed).await.unwrap_or_default();
    let log = async {
        let mut fields = new_fields(&typed, SIGHTING)?;
        let name = fields.contains_key(NAME.field).then(|| typed.get(NAME.field));
        if name.is_none() && !fields.contains_key(LOOKS.field) {
            return Err(Problem::invalid(say!("sighting.needs_name_or_looks")));
        }
        fields.extend(typed.seen_at(visit.device.now())?.map(|seen| (SEEN_AT.into(), seen.into())));
        // Whoever has answered the question below has already said that this is another sighting.
        let is_answered = [SAME_PERSON, SOMEBODY_ELSE].contains(&typed.answer());
        if !is_answered && let Some(response) = resent::correct(&visit, "sighting", &typed, &fields).await? {
            return Ok(response);
        }
        if !is_answered && let Some(question) = subject.as_ref().and_then(|subject| doubt(&typed, subject)) {
            return Ok(visit.ask("sighting", question, &typed).await);
        }
        let given = fields.clone();
        let about: Option<EntryId> = typed.get("about").parse().ok().filter(|_| typed.answer() != SOMEBODY_ELSE);
        if let Some(about) = &about {
            if subject.is_none() {
                Target::from(about).check(&visit.device).await?;
            }
            fields.insert(format!("{SAME}{about}"), true.into());
            fields.extend(typed.follows());
        }
        let record = about.as_ref().filter(|about| about.guest.is_none()).map(|about| about.record);
        let written = visit.device.create(Kind::Sighting, record, fields, typed.key()).await?;
        resent::note(&visit, &typed, &given, &written).await;
        let entry: EntryId = written.record.into();
        if let Some(about) = &about {
            people::link(&visit.device, [about, &entry], true, &[], &typed.key()).await?;
        }
        let (what, next) = match name {
            Some(name) => (say!("sent.sighting", name = name), address(&entry)),
            None if about.is_some() || !visit.may_open("/describe") => (say!("sent.unnamed"), address(&entry)),
            None => after_unnamed_sighting(&entry),
        };
        Ok(visit.wrote(&written, entry, what, &next).await.into_response())
    };
    visit.or_again(log.await, sighting_page(&typed, subject.as_ref())).await
}
