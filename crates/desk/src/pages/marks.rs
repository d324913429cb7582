//! What staff decide about a person: who else they are, "do not disclose", and "reunited".

use std::collections::BTreeMap;

use axum::http::StatusCode;
use axum::response::{IntoResponse, Redirect, Response};
use axum::{Extension, Form, Json};
use floodline_api::{Edit, RecordView, UpdateId, WITHHELD_AS, Written};
use floodline_fleet::Role;
use maud::{Markup, html};
use serde_json::json;

use super::form::{self, Typed, follows_text, hidden, seen_text};
use super::icons::icon;
use super::parts::either;
use super::question::Question;
use crate::address::{Path, address};
use crate::device::Device;
use crate::entry::{DISPUTED, Entry, EntryId, FOLLOWS, WITHHELD};
use crate::fields::{distinct, setting};
use crate::ids::fingerprint;
use crate::news::{Fate, Person, ShownAccount, account_writers, undoing_reunion};
use crate::people::{self, Graph, verdicts_seen};
use crate::privacy::{self, Caution};
use crate::problem::{Outcome, Problem};
use crate::visit::Visitor;
use crate::words::term;

/// A longer name would not travel with the mark's summary.
const MAX_NAME_CHARS: usize = 120;
const RULED_OUT: &str = "ruled-out";
/// The answer that the entries which were ruled out are of this person after all.
const LINK_ALL: &str = "all";

/// What a verdict from this form replaces. One that a colleague gives meanwhile stays beside it.
pub fn verdicts_shown(one: &Entry, other: &Entry) -> Markup {
    hidden("seen", &seen_text(&verdicts_seen(one, other)))
}

/// The entries on a person's card that have been ruled out for `subject`, each with the verdicts that say so.
pub fn ruled_out_shown<'a>(subject: &Entry, entries: impl Iterator<Item = &'a Entry>) -> Markup {
    let shown = Vec::from_iter(entries.map(|entry| (&entry.id, verdicts_seen(subject, entry))));
    html! { @if !shown.is_empty() { (hidden(RULED_OUT, &serde_json::json!(shown).to_string())) } }
}

pub fn verdict_buttons() -> Markup {
    html! {
        button.primary name="same" value="yes" { (icon("tick")) (say!("record.same")) }
        button name="same" value="no" { (icon("cross")) (say!("record.not_same")) }
    }
}

pub async fn link(Extension(visit): Visitor, Path(id): Path<EntryId>, Form(typed): Form<Typed>) -> Outcome<Response> {
    let (entry, other) =
        (Entry::open(&visit.device, &id).await?.1, Entry::open(&visit.device, &typed.get("other").parse()?).await?.1);
    let same = typed.get("same") == "yes";
    let ruled_out: Vec<(EntryId, Vec<UpdateId>)> = serde_json::from_str(typed.get(RULED_OUT)).unwrap_or_default();
    if !ruled_out.is_empty() && typed.answer().is_empty() {
        let mut entries = Vec::new();
        for (id, _) in &ruled_out {
            let (_, it) = Entry::open(&visit.device, id).await?;
            entries.push(format!("{}, {}, {}", it.title(), term("status", it.status()), it.place));
        }
        let question = Question {
            text: say!("question.ruled_out", name = entry.title(), entries = entries.join("; ")),
            answers: vec![(LINK_ALL, say!("question.link_all")), ("one", say!("question.link_the_rest"))],
            back: address(&id),
        };
        return Ok(visit.ask("find", question, &typed).await);
    }
    for (other, seen) in ruled_out.iter().filter(|_| typed.answer() == LINK_ALL) {
        people::judge(&visit.device, [&id, other], same, seen, &typed.key()).await?;
    }
    let written = people::judge(&visit.device, [&id, &other.id], same, &typed.seen(), &typed.key()).await?;
    let what =
        if same { say!("sent.linked", name = entry.title()) } else { say!("sent.unlinked", name = entry.title()) };
    Ok(visit.wrote(&written, id.clone(), what, &address(&id)).await.into_response())
}

/// Setting the mark sets it on every linked entry. Lifting it lifts only this person's marks that were on the screen.
pub async fn withhold(
    Extension(visit): Visitor,
    Path(id): Path<EntryId>,
    Form(typed): Form<Typed>,
) -> Outcome<Redirect> {
    let (device, entry) = (&visit.device, Entry::open(&visit.device, &id).await?.1);
    let withheld = typed.get(WITHHELD) == "yes";
    if !withheld && device.handle.claims().role != Role::Shelter {
        return Err(Problem::new(StatusCode::FORBIDDEN, say!("record.only_a_shelter_lifts")));
    }
    let what = if withheld {
        say!("sent.withheld", name = entry.title())
    } else {
        say!("sent.released", name = entry.title())
    };
    let graph = Graph::around(device, vec![entry.clone()], device.now()).await?;
    let mut written = None;
    if withheld {
        let entries = graph.person(&id).ok_or_else(Problem::not_here)?.entries;
        // A mark would put a spare copy of a row on the lists, and the listed copy's mark covers it.
        for mut linked in entries.into_iter().filter(|it| it.id == id || !it.twin.is_redundant) {
            if linked.id == id && linked.name.is_empty() {
                linked.name = typed.get("name").into();
            }
            written = Some(set_mark(device, &linked, true, Vec::new(), &typed.key()).await?);
        }
    } else {
        for entry in marked(&graph, &id).own {
            written = Some(set_mark(device, entry, false, typed.seen().updates, &typed.key()).await?);
        }
    }
    Ok(match written {
        Some(written) => visit.wrote(&written, id.clone(), what, &address(&id)).await,
        None => Redirect::to(&address(&id)),
    })
}

/// Tells the command line which of these entries a mark covers, so that it warns by the same rule as the pages.
pub async fn cautions(
    Extension(visit): Visitor,
    Json(entries): Json<Vec<EntryId>>,
) -> Outcome<Json<BTreeMap<EntryId, Caution>>> {
    Ok(Json(privacy::cautions(&visit.device, &mut Graph::new(visit.device.now()), entries).await?))
}

/// The marked entries that cover an entry through its links, expired ones included.
pub struct Marked<'a> {
    pub own: Vec<&'a Entry>,
    /// Those of people who have been said to be somebody else. Only their own pages can lift their marks.
    pub others: Vec<&'a Entry>,
}

pub fn marked<'a>(graph: &'a Graph, id: &'a EntryId) -> Marked<'a> {
    let all = graph.possibly(id).into_iter().filter_map(|id| graph.get(id)).filter(|entry| entry.is_withheld());
    let same = graph.person_even_if_expired(id);
    let (own, others) = all.partition(|entry| same.iter().any(|it| it.id == entry.id));
    Marked { own, others }
}

pub(super) async fn set_mark(
    device: &Device,
    entry: &Entry,
    withheld: bool,
    seen: Vec<UpdateId>,
    key: &str,
) -> Outcome<Written> {
    let mut edit = setting(entry.id.mark(WITHHELD), withheld);
    edit.set.insert(entry.id.mark(WITHHELD_AS), json!([entry.name.chars().take(MAX_NAME_CHARS).collect::<String>()]));
    device.edit(entry, edit, seen, fingerprint([key, &entry.id.to_string(), &entry.name])).await
}

/// Asks before a reunion takes the place of a death, or of accounts that differ.
pub fn doubt_of_reunion(person: &Person, entry: &Entry) -> Option<Question> {
    let text = match person.fate() {
        Some(Fate::Dead) => say!("question.reunite_dead", name = entry.title()),
        _ if person.status() == DISPUTED => {
            let statuses = person.latest().iter().flat_map(|entry| &entry.statuses).map(|it| term("status", it));
            say!("question.reunite_disputed", name = entry.title(), statuses = either(distinct(statuses)))
        }
        _ => return None,
    };
    Some(Question { text, answers: vec![("met", say!("question.reunite_anyway"))], back: address(&entry.id) })
}

pub async fn reunite(
    Extension(visit): Visitor,
    Path(id): Path<EntryId>,
    Form(typed): Form<Typed>,
) -> Outcome<Response> {
    let (view, entry) = Entry::open(&visit.device, &id).await?;
    if typed.answer().is_empty()
        && !visit.device.has_written(id.record, typed.key()).await
        && let Some(person) = Graph::around(&visit.device, vec![entry.clone()], visit.device.now()).await?.person(&id)
        && let Some(question) = doubt_of_reunion(&person, &entry)
    {
        return Ok(visit.ask("find", question, &typed).await);
    }
    let mut changes = setting("status", "reunited");
    changes.set.extend(typed.follows());
    let edit = Edit { version: Some(view.version), ..typed.with_account(&changes)? };
    let written = visit.device.edit_account(&view, edit, &changes, typed.seen(), typed.key()).await?;
    visit.desk.cards.request_run(&id.to_string());
    Ok(visit
        .wrote(&written, id.clone(), say!("sent.reunited", name = entry.title()), &address(&id))
        .await
        .into_response())
}

pub async fn undo_reunion(
    Extension(visit): Visitor,
    Path(id): Path<EntryId>,
    Form(typed): Form<Typed>,
) -> Outcome<Redirect> {
    let (view, entry) = Entry::open(&visit.device, &id).await?;
    // The form may have been sent twice, or a colleague may have been quicker. The page then shows how things stand.
    let is_as_shown = view.values("status").filter_map(|status| status.by).all(|by| typed.seen().contains(&by));
    let Some((edit, rivals)) = undoing_reunion(&view).filter(|_| is_as_shown) else {
        return Ok(Redirect::to(&address(&id)));
    };
    // The rivals go first, so that a failure in between never leaves one side of a dispute standing alone.
    for (at, rival) in rivals.into_iter().enumerate() {
        visit.device.edit(&view, rival, Vec::new(), fingerprint([&*typed.key(), &at.to_string()])).await?;
    }
    let written = visit.device.edit(&view, edit, typed.seen(), typed.key()).await?;
    visit.desk.cards.request_run(&id.to_string());
    Ok(visit.wrote(&written, id.clone(), say!("sent.reunion_undone", name = entry.title()), &address(&id)).await)
}

pub fn undo_reunion_button(report: &RecordView) -> Markup {
    let contents =
        html! { (hidden("seen", &account_writers(report).to_string())) button { (say!("record.undo_reunion")) } };
    html! { @if undoing_reunion(report).is_some() { (form::action(&(address(&report.id.into()) + "/undo-reunion"), contents)) } }
}

pub fn reunite_button(report: &RecordView, entry: &Entry, person: &Person) -> Markup {
    form::action(
        &(address(&report.id.into()) + "/reunite"),
        html! {
            (hidden("seen", &account_writers(report).to_string()))
            (hidden(form::ACCOUNT, &json!(ShownAccount::of(report, entry)).to_string()))
            (hidden(FOLLOWS, &follows_text(person)))
            button.good { (icon("tick")) (say!("record.reunite")) }
        },
    )
}
