//! The small pieces that say how a person, a field or a write stands.

use floodline_api::{GUEST, LOOKS, Place, RELATIVES, Stage, brief_text};
use maud::{Markup, html};
use serde_json::Value;

use super::icons::icon;
use crate::address::address;
use crate::age::Age;
use crate::entry::{DISPUTED, Entry, EntryId, Source, TOLD_BY};
use crate::fields::{distinct, text};
use crate::news::{Person, Timing};
use crate::people::Graph;
use crate::privacy::Caution;
use crate::seen::Seen;
use crate::words::{since, term};

pub fn ticks(stage: Stage) -> Markup {
    let (reached, name) = match stage {
        Stage::Saved => (1, "saved"),
        Stage::Custodied => (2, "custodied"),
        Stage::Lasting => (3, "lasting"),
    };
    html! {
        span.ticks data-stage=(name) {
            svg viewBox="0 0 46 18" aria-hidden="true" {
                @for tick in 0..3 { path.reached[tick < reached] d={ "m" (2 + 13 * tick) " 10 5 5 10-12" } {} }
            }
            (term("stage", name))
        }
    }
}

pub fn status(status: &str) -> Markup {
    html! { span.pill data-status=(status) { (term("status", status)) } }
}

/// A status, with whatever else a volunteer must know before reading it out.
pub fn standing(entry: &Entry) -> Markup {
    html! {
        @if entry.status() == DISPUTED {
            (disputed())
            @for account in &entry.statuses { span.pill { (say!("record.account", status = term("status", account))) } }
        } @else {
            (status(entry.status()))
            @if entry.disputed { (disputed()) }
        }
        @if entry.revoked { span.pill data-status="disputed" { (icon("warning")) (say!("record.from_revoked")) } }
    }
}

/// Every reason to doubt a person's latest news.
pub fn doubts(person: &Person) -> Markup {
    html! {
        @if person.has_unknown_order() { p.notice.warning { (icon("warning")) (say!("person.unknown_order")) } }
        @if person.is_contested { p.contested { (icon("warning")) (say!("record.contested")) } }
    }
}

/// What must go with an entry that is shown without its person: their latest news, but for what `is_shown` already.
pub fn other_news(entry: &Entry, graph: &Graph, is_shown: impl Fn(&EntryId) -> bool, now: i64) -> Markup {
    let Some(person) = graph.person(&entry.id) else { return html! {} };
    let is_wanted = |other: &&Entry| other.id != entry.id && !other.is_as_filed && !is_shown(&other.id);
    let others = Vec::from_iter(person.latest().iter().filter(is_wanted));
    html! {
        @if !others.is_empty() {
            p.notice { @if person.is_latest(&entry.id) { (say!("record.other_news")) } @else { (say!("record.later_news")) } }
            @for other in others { (entry_line(other, &entry.name, now)) }
            (doubts(&person))
        }
    }
}

pub fn links_lacking(is_cut_short: bool) -> Markup {
    html! { @if is_cut_short { p.notice.warning { (icon("warning")) (say!("record.links_lacking")) } } }
}

pub fn disputed() -> Markup {
    html! { span.pill data-status="disputed" { (icon("warning")) (say!("record.disputed")) } }
}

pub fn withheld() -> Markup {
    html! { span.pill data-status="withheld" { (icon("lock")) (say!("record.withheld")) } }
}

pub fn caution(caution: Option<&Caution>) -> Markup {
    html! {
        @match caution {
            Some(Caution::Marked) => (withheld()),
            Some(Caution::CannotTell) => span.pill data-status="unknown" { (icon("lock")) (say!("record.marks_unknown")) },
            Some(Caution::Alike) => span.pill data-status="withheld" { (icon("lock")) (say!("record.may_be_withheld")) },
            None => {}
        }
    }
}

/// A way to each entry that is linked to a person and is not here, whose page offers to send for it.
pub fn absent(graph: &Graph, person: &Person) -> Markup {
    html! { @for id in graph.absent(person) { a.notice.warning href=(address(id)) { (icon("warning")) (say!("record.linked_not_here")) } } }
}

/// Keeps a list off paper, since only its Print page goes by the whole rule for who is withheld.
pub fn not_for_paper(list: Markup) -> Markup {
    html! { div.screen-only { (list) } p.paper-only { (say!("list.use_print")) } }
}

/// A place with its camp. No page gives one without the other.
pub fn place(place: &Place) -> Markup {
    html! { bdi { (place.name) } @if !place.camp.is_empty() { " " bdi.camp { "(" (place.camp) ")" } } }
}

/// Every account of a place, so that a dispute is not shown as one of its sides.
pub fn places(places: &[Place]) -> Markup {
    html! { @for (at, one) in places.iter().enumerate() { @if at > 0 { " " em { (say!("list.or")) } " " } (place(one)) } }
}

/// The same as plain text, for a title or a sentence.
pub fn places_text(places: &[Place]) -> String {
    either(places.iter().map(Place::to_string).collect())
}

/// Every account of one value.
pub fn either(accounts: Vec<String>) -> String {
    accounts.join(&format!(" {} ", say!("list.or")))
}

/// An entry's name, or all of them if it is in dispute.
pub fn names(entry: &Entry) -> Markup {
    html! {
        bdi { (entry.title()) }
        @for name in entry.names.iter().take(entry.rival_names).skip(1) { " " em { (say!("list.or")) } " " bdi { (name) } }
    }
}

/// Age and sex, as far as they are known.
pub fn traits(age: impl Into<Age>, sex: &str) -> String {
    distinct([years(age.into()), term("sex", sex)].into_iter()).join(" · ")
}

fn years(age: Age) -> String {
    match age {
        Age::Years(lowest, highest) if lowest < highest => say!("person.between", lowest = lowest, highest = highest),
        Age::Years(years, _) => say!("person.years", n = years),
        Age::Unknown | Age::Unclear => say!("person.age_unknown"),
    }
}

/// An entry's age, which may be a range, or in months.
fn age_of(entry: &Entry) -> String {
    entry.age_in_words().map_or_else(|| years(entry.ages), String::from)
}

pub fn traits_of(entry: &Entry) -> String {
    let alone = entry.is_unaccompanied.then(|| say!("field.unaccompanied"));
    distinct([age_of(entry), term("sex", &entry.sex)].into_iter().chain(alone)).join(" · ")
}

pub fn traits_of_person(person: &Person) -> String {
    distinct([age_of(person.aged()), term("sex", person.sex())].into_iter()).join(" · ")
}

/// An entry's place. One where the person only went missing is not given as where they are.
pub fn whereabouts(entry: &Entry) -> Markup {
    html! {
        @if entry.place.is_empty() { (say!("person.place_unknown")) }
        @else if entry.place_is_apart { (say!("person.place_apart", place = places_text(&entry.places))) }
        @else if entry.place_is_stale { (say!("person.went_missing_at", place = places_text(&entry.places))) }
        @else { (places(&entry.places)) }
    }
}

fn sighted_on(seen: Seen) -> String {
    let (day, time) = seen.day_and_time();
    say!("person.sighted_on", date = format!("{day} {time}").trim())
}

pub fn what_and_when(entry: &Entry, now: i64) -> String {
    let when = since(entry.at, now);
    let of_one_account = |timing: &Timing| match timing.seen.filter(|seen| seen.is_known()) {
        Some(seen) => sighted_on(seen),
        None if timing.seen.is_some() => say!("person.undated", when = since(timing.written, now)),
        None => say!("person.sighted", when = since(timing.written, now)),
    };
    match entry.source {
        _ if entry.timings.iter().any(|timing| timing.seen.is_some()) => {
            either(distinct(entry.timings.iter().map(of_one_account)))
        }
        _ if entry.time_seen().is_some() => sighted_on(entry.time_seen().unwrap_or(entry.span())),
        Source::Report => say!("person.reported", when = when),
        Source::Sighting if entry.is_as_filed => say!("person.reported", when = when),
        Source::Sighting => say!("person.sighted", when = when),
        Source::Guest => match entry.left {
            Some(left) => say!("person.left", when = since(left.at, now)),
            None => say!("person.checked_in", when = when),
        },
    }
}

/// One line of a person's news, which opens its record.
pub fn entry_line(entry: &Entry, under_name: &str, now: i64) -> Markup {
    html! {
        a.entry href=(address(&entry.id)) {
            span.standing { (standing(entry)) }
            span.where {
                (whereabouts(entry))
                @if !entry.name.is_empty() && entry.name != under_name { small { (say!("person.as", name = entry.name)) } }
            }
            span.when { (what_and_when(entry, now)) }
        }
    }
}

pub fn field_label(field: &str) -> String {
    match field {
        _ if field.starts_with(GUEST) => term("field", "guest"),
        _ if field.starts_with(floodline_api::ALIAS) => term("field", "alias"),
        _ if field.starts_with("notes/") || field.contains("/notes/") => term("field", "notes"),
        _ if field.starts_with("of/") => term("field", field.rsplit('/').next().unwrap_or(field)),
        _ => term("field", field),
    }
}

pub fn field_value(field: &str, value: &Value) -> Markup {
    html! {
        @match value {
            Value::String(word) if field == "status" => (status(word)),
            Value::String(sex) if field == "sex" => (term("sex", sex)),
            Value::String(teller) if field == TOLD_BY => (term(TOLD_BY, teller)),
            _ if [LOOKS, RELATIVES].contains(&field) => div.prose dir="auto" { (brief_text(value)) },
            Value::String(url) if url.starts_with("data:image/") => (say!("field.photo")),
            Value::Object(parts) => @for (name, part) in parts { div { (field_label(name)) ": " bdi { (text(part)) } } },
            other => div.prose dir="auto" { (with_numbers_in_order(&text(other))) },
        }
    }
}

/// After right-to-left words, a browser shows the groups of a phone number in reverse order unless the number is isolated.
pub fn with_numbers_in_order(text: &str) -> Markup {
    let (mut pieces, mut rest) = (Vec::new(), text);
    while let Some(start) = rest.find(|it: char| it == '+' || it.is_numeric()).filter(|_| !text.is_ascii()) {
        let (words, tail) = rest.split_at(start);
        let length = tail.find(|it: char| !it.is_numeric() && !"+-.,:/ ".contains(it)).unwrap_or(tail.len());
        let number = tail[..length].trim_end_matches(|it| "-.,:/ ".contains(it));
        pieces.push((words, number));
        rest = &tail[number.len()..];
    }
    html! { @for (words, number) in pieces { (words) bdi dir="ltr" { (number) } } (rest) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_phone_number_keeps_its_order_after_arabic() {
        let shown = field_value("contact", &"أخوه <b>: +963 944 123 456.".into()).0;
        assert!(shown.contains("&lt;b&gt;: <bdi dir=\"ltr\">+963 944 123 456</bdi>."), "{shown}");
    }
}
