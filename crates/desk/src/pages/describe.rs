//! Searching by age, sex, place, relatives and words, and linking any two entries by hand.

use std::collections::BTreeMap;

use axum::response::Redirect;
use axum::{Extension, Form};
use floodline_api::{Description, Fit, Kind, Window};
use floodline_names::parse_age;
use futures_util::future::try_join_all;
use maud::{Markup, html};

use super::form::{self, AGE, Input, MAX_LINE, PLACE, RELATIVES, SEX, Shape, Typed, hidden};
use super::frame::Page;
use super::icons::icon;
use super::list::List;
use super::marks::{ruled_out_shown, verdicts_shown};
use super::parts::{self, entry_line, traits_of};
use super::{coverage, photos};
use crate::address::{address, escaped};
use crate::appearance::Appearance;
use crate::entry::{Entry, EntryId, Source, Verdict};
use crate::people::Graph;
use crate::privacy::cautions;
use crate::problem::Outcome;
use crate::visit::{Visit, Visitor};

/// In the address of a search: the entry to which its results can be linked.
pub const LINK: &str = "link";
const WORDS: Input = Input::new("words", Shape::Line);
const AMONG: Input = Input::new("among", Shape::Choice(&["reports", "sightings"]));
const INPUTS: &[Input] = &[AMONG, AGE.labelled("about_age"), SEX, WORDS, RELATIVES, PLACE];
/// This many summaries are opened and ranked again, with whatever long text is here.
const CANDIDATES: usize = 200;
/// Reads that are made together share one sync. A phone makes one at a time, since each may bring long text over its radio.
const READ_TOGETHER: usize = 100;
const SHOWN: usize = 20;

/// The entry that staff are finding a match for, if they are.
pub async fn linking(visit: &Visit, query: &Typed) -> Outcome<Option<Entry>> {
    let (Ok(id), true) = (query.get(LINK).parse::<EntryId>(), visit.sees_everybody()) else { return Ok(None) };
    Ok(Some(Entry::open(&visit.device, &id).await?.1))
}

/// The address of a search by name, at `/`, or by description.
pub fn search_address(path: &str, subject: Option<&Entry>) -> String {
    subject.map_or(path.into(), |entry| format!("{path}?{LINK}={}", escaped(&entry.id.to_string())))
}

pub fn linking_notice(subject: Option<&Entry>) -> Markup {
    html! {
        @if let Some(entry) = subject {
            p.notice {
                span { strong { (say!("describe.linking", name = entry.title(), traits = traits_of(entry))) } }
                a href=(address(&entry.id)) { (say!("form.cancel")) }
            }
        }
    }
}

/// `person` has the entries that are shown as one with `other`.
pub fn link_button(subject: &Entry, other: &Entry, person: &[Entry]) -> Markup {
    let is_ruled_out = |entry: &&Entry| subject.verdict_on(entry) == Some(Verdict::Different);
    let other = [other].into_iter().chain(person).find(|entry| !is_ruled_out(entry)).unwrap_or(other);
    let ruled_out = person.iter().filter(is_ruled_out).filter(|entry| entry.id != other.id);
    let [one, two] = [subject, other].map(|entry| format!("{} ({})", entry.title(), traits_of(entry)));
    form::action(
        &(address(&subject.id) + "/link"),
        html! {
            (hidden("other", &other.id.to_string()))
            (verdicts_shown(subject, other))
            (ruled_out_shown(subject, ruled_out))
            button name="same" value="yes" data-confirm=(say!("describe.link_sure", one = one, other = two)) {
                (icon("tick")) (say!("record.same"))
            }
        },
    )
}

pub async fn submit(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    typed.fields(INPUTS)?;
    let values: Vec<_> = INPUTS.iter().map(|input| (input.field, typed.get(input.field))).collect();
    Ok(Redirect::to(&format!("{}&{LINK}={}", visit.address_with("/describe", &values), escaped(typed.get(LINK)))))
}

/// Its looks, and as much of its description as the input has room for.
fn words_of(appearance: &Appearance) -> String {
    let mut words = appearance.looks.clone();
    for word in appearance.description.split_whitespace() {
        if words.chars().count() + word.chars().count() < MAX_LINE {
            words.extend([" ", word]);
        }
    }
    words.trim().into()
}

/// A search for an entry's match starts from what the entry says.
fn described(entry: &Entry) -> BTreeMap<String, String> {
    let values = [
        (AMONG, if entry.source == Source::Report { "sightings" } else { "reports" }.into()),
        (AGE, entry.age.map(|_| entry.age_text()).unwrap_or_default()),
        (SEX, entry.sex.clone()),
        (WORDS, words_of(&entry.appearance)),
        (RELATIVES, entry.appearance.relatives.clone()),
    ];
    values.map(|(input, text)| (input.field.into(), text)).into()
}

pub async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    let mut query = visit.query();
    let subject = linking(&visit, &query).await?;
    if query.get(AMONG.field).is_empty() {
        query.0.extend(subject.as_ref().map_or([(AMONG.field.into(), "reports".into())].into(), described));
    }
    let is_blank = INPUTS[1..].iter().all(|input| query.get(input.field).is_empty());
    let results = if is_blank { None } else { Some(results(&visit, &query, subject.as_ref()).await?) };
    let body = html! {
        h1 { (say!("describe.title")) }
        (linking_notice(subject.as_ref()))
        details.narrow open[is_blank] {
            summary { (say!("describe.change")) }
            div.card.sheet {
                form role="search" method="post" action="/describe" autocomplete="off" {
                    (hidden(LINK, query.get(LINK)))
                    (form::inputs(INPUTS, &query))
                    button.primary { (icon("find")) (say!("find.search")) }
                }
            }
        }
        div.sheet { @if let Some(results) = results { (results) } }
        div.actions { a.button href=(search_address("/", subject.as_ref())) { (say!("describe.by_name")) } }
    };
    Ok(visit.show(Page::new("find", say!("describe.title"), body)).await)
}

async fn results(visit: &Visit, query: &Typed, subject: Option<&Entry>) -> Outcome<Markup> {
    let (device, now) = (&visit.device, visit.device.now());
    let description = Description {
        age: parse_age(query.get(AGE.field)),
        sex: query.get(SEX.field).into(),
        relatives: query.get(RELATIVES.field).into(),
        words: query.get(WORDS.field).into(),
    };
    let kind = if query.get(AMONG.field) == "sightings" { Kind::Sighting } else { Kind::Person };
    let window = Window::new(query.get(PLACE.field), device.camp()).best_fits(description.clone());
    let list = List::read(device, kind, window, CANDIDATES).await?;
    let mut fits = Vec::new();
    for rows in list.rows.chunks(if device.is_shelter() { READ_TOGETHER } else { 1 }) {
        for view in try_join_all(rows.iter().map(|(_, summary)| device.filled_in(summary.clone(), |_| true))).await? {
            fits.extend(Entry::new(view.id.into(), &view, now).zip(description.fit(&view)));
        }
    }
    let mut graph = Graph::around(device, fits.iter().map(|(entry, _)| entry.clone()).collect(), now).await?;
    let is_judged = |entry: &Entry| {
        subject.is_some_and(|it| it.id == entry.id || it.verdict_on(entry).is_some_and(|it| it != Verdict::Disputed))
    };
    fits.retain(|(entry, _)| graph.shown(&entry.id).is_some() && !is_judged(entry));
    fits.sort_by_key(|(entry, fit)| (entry.status() == "reunited", fit.order()));
    let has_more = fits.len() > SHOWN || list.next.is_some();
    fits.truncate(SHOWN);
    let cautions = cautions(device, &mut graph, fits.iter().map(|(entry, _)| entry.id.clone()).collect()).await?;
    Ok(html! {
        p.lead { (coverage::scope(list.scope, device)) " " (say!("describe.covers")) }
        (coverage::held_back(list.held_back.as_ref()))
        @if fits.is_empty() { p.empty { (say!("find.not_yet")) } }
        @for (entry, fit) in &fits {
            article.card.person {
                div.who {
                    h3 { bdi { (entry.title()) } } p { (traits_of(entry)) } (parts::caution(cautions.get(&entry.id)))
                }
                @let person = graph.person(&entry.id).map(|it| it.entries).unwrap_or_default();
                @for entry in &person { (entry_line(entry, &entry.name, now)) }
                (reasons(fit))
                @if let Some(subject) = subject { (photos::side_by_side([subject, entry])) (link_button(subject, entry, &person)) }
                @else {
                    @if entry.appearance.has_photo { (photos::photo(&entry.id)) }
                    p.aside dir="auto" { (entry.appearance.looks) }
                }
            }
        }
        @if has_more { p { (say!("describe.more")) } }
    })
}

fn reasons(fit: &Fit) -> Markup {
    html! {
        p.aside {
            @if fit.shares_a_relative { (say!("describe.shares_a_relative")) " " }
            @if !fit.words.is_empty() { (say!("describe.shares_words", words = fit.words.join(", "))) }
            @else if !fit.shares_a_relative && fit.years_apart.is_some() { (say!("describe.only_age")) }
        }
    }
}
