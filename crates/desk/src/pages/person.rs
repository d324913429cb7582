//! Filing a report, and logging a sighting.

use std::collections::BTreeMap;

use axum::response::Response;
use axum::{Extension, Form};
use floodline_api::Kind;
use maud::{Markup, html};
use serde_json::Value;

use super::form::{self, AGE, CONTACT, DESCRIPTION, Input, NAME, NOTES, PLACE, SEX, Shape, Typed, hidden};
use super::frame::Page;
use super::{address, waiting};
use crate::entry::{EntryId, FOLLOWS, SAME, WITHHELD};
use crate::guard::Visitor;
use crate::people::{self, Graph};
use crate::problem::{Outcome, Problem};
use crate::watches::{self, Watch};

const SEEN_AS: Input =
    Input::new("status", Shape::Choice(&["alive", "injured", "dead"])).labelled("seen_as").required();

const REPORT: &[Input] = &[NAME, AGE, SEX, PLACE.labelled("last_seen"), DESCRIPTION, CONTACT.labelled("family")];
const SIGHTING: &[Input] = &[NAME, SEEN_AS, PLACE.labelled("seen_at").required(), AGE, SEX, NOTES, CONTACT];

fn new_form(section: &'static str, inputs: &[Input], [title, lead, submit]: [String; 3], typed: &Typed) -> Page {
    let body = html! {
        h1 { (title) }
        p.lead { (lead) }
        div.card.sheet {
            (form::post(&format!("/{section}"), typed, html! {
                (hidden("about", typed.get("about")))
                (hidden(FOLLOWS, typed.get(FOLLOWS)))
                (form::inputs(inputs, typed))
                label.check {
                    input type="checkbox" name=(WITHHELD) value="yes" checked[!typed.get(WITHHELD).is_empty()];
                    span { span.label { (say!("record.withheld")) } span.hint { (say!("record.withheld_means")) } }
                }
                button.primary { (submit) }
            }))
        }
    };
    Page::new(section, title, body)
}

fn report_page(typed: &Typed) -> Page {
    new_form("report", REPORT, [say!("report.title"), say!("report.lead"), say!("report.submit")], typed)
}

fn sighting_page(typed: &Typed) -> Page {
    new_form("sighting", SIGHTING, [say!("sighting.title"), say!("sighting.lead"), say!("sighting.submit")], typed)
}

fn new_fields(typed: &Typed, inputs: &[Input]) -> Outcome<BTreeMap<String, Value>> {
    let mut fields = typed.fields(inputs)?;
    fields.extend((!typed.get(WITHHELD).is_empty()).then(|| (WITHHELD.into(), true.into())));
    Ok(fields)
}

pub async fn report_form(Extension(visit): Visitor) -> Markup {
    visit.show(report_page(&visit.query())).await
}

pub async fn report(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Response {
    let file = async {
        let mut fields = new_fields(&typed, REPORT)?;
        fields.insert("status".into(), "missing".into());
        let written = visit.device.create(Kind::Person, None, fields, typed.key()).await?;
        let watch = Watch { report: Some(written.record), ..waiting::watch(&visit, &typed) };
        let started = watches::start(&visit.desk, &visit.device, written.record.to_string(), watch).await;
        started.map_err(|it| Problem::new(it.status, say!("report.filed_without_search", why = it.advice)))?;
        let entry = written.record.into();
        let next = address(&entry);
        Ok(visit.wrote(&written, entry, say!("sent.report", name = typed.get("name")), &next).await)
    };
    visit.or_again(file.await, report_page(&typed)).await
}

/// A sighting that is logged from somebody's page is later than all that the page showed.
pub async fn sighting_form(Extension(visit): Visitor) -> Outcome<Markup> {
    let mut query = visit.query();
    if let Ok(about) = query.get("about").parse::<EntryId>() {
        let mut graph = Graph::new(visit.device.now());
        graph.look_up(&visit.device, [about.clone()].into()).await?;
        query.0.extend(graph.person(&about).map(|person| (FOLLOWS.into(), form::follows_text(&person))));
    }
    Ok(visit.show(sighting_page(&query)).await)
}

pub async fn sighting(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Response {
    let log = async {
        let about: Option<EntryId> = typed.get("about").parse().ok();
        let mut fields = new_fields(&typed, SIGHTING)?;
        if let Some(about) = &about {
            fields.insert(format!("{SAME}{about}"), true.into());
            fields.extend(typed.follows());
        }
        let record = about.as_ref().filter(|about| about.guest.is_none()).map(|about| about.record);
        let written = visit.device.create(Kind::Sighting, record, fields, typed.key()).await?;
        let entry: EntryId = written.record.into();
        if let Some(about) = &about {
            people::link(&visit.device, [about, &entry], true, &[], &typed.key()).await?;
        }
        let next = address(&entry);
        Ok(visit.wrote(&written, entry, say!("sent.sighting", name = typed.get("name")), &next).await)
    };
    visit.or_again(log.await, sighting_page(&typed)).await
}
