//! Families who are waiting, and the matches that have come for them.

use std::collections::{BTreeMap, btree_map};

use axum::response::{Redirect, Response};
use axum::{Extension, Form};
use floodline_api::{RecordId, RecordView};
use floodline_fleet::Role;
use maud::{Markup, html};

use super::banner::{ENDED, notice, why_it_ended};
use super::form::{self, AGE, CONTACT, Input, NAME, SEX, Typed, hidden};
use super::frame::Page;
use super::icons::icon;
use super::marks::{reunite_button, undo_reunion_button, verdict_buttons, verdicts_shown};
use super::parts::{self, entry_line, traits, traits_of};
use super::photos;
use super::reasons::reasons;
use crate::address::{Path, address, escaped};
use crate::entry::{Entry, EntryId, Verdict};
use crate::fields::{field, text, values_here};
use crate::people::{self, Graph};
use crate::privacy::{Caution, cautions};
use crate::problem::Outcome;
use crate::visit::{Visit, Visitor};
use crate::watches::{Card, Ending, Hidden, Match, Search, Sought, Watch, news_of};
use crate::words::since;

const INPUTS: &[Input] = &[NAME, AGE, SEX, CONTACT.labelled("family")];
const WATCHES_SHOWN: usize = 40;
const MATCHES_SHOWN: usize = 4;

pub async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    let query = visit.query();
    if query.0.contains_key("name") {
        return Ok(visit.show(form_page(&query)).await);
    }
    visit.device.check_session().await?;
    let (now, cards, are_open) = (visit.device.now(), &visit.desk.cards, !query.0.contains_key("ended"));
    let from = query.get("from").parse().unwrap_or(0usize);
    // The cards may become complete while this page is being made from fewer.
    let is_complete = cards.is_complete();
    let (listed, mut families) = (cards.list(are_open, from, WATCHES_SHOWN), Vec::new());
    for (id, card) in listed.cards {
        families.extend(Family::read(&visit, id, card, now).await?);
    }
    let matches = families.iter().flat_map(|family| {
        let confirmed = family.watch.shown().filter(|found| found.verdict == Some(true));
        let matches = family.to_check().take(MATCHES_SHOWN).chain(confirmed).map(|found| found.entry.clone());
        matches.chain(family.watch.report.map(EntryId::from))
    });
    let mut graph = Graph::new(now);
    let cautions = cautions(&visit.device, &mut graph, matches.collect()).await?;
    // Many families' matches can be on one roster.
    let (mut shown, mut views) = (Vec::new(), BTreeMap::new());
    for family in &families {
        shown.push(if family.card.is_listed_as_open() {
            open_card(&visit, family, &graph, &cautions, &mut views, now).await?
        } else {
            ended_card(family, &graph, &cautions, visit.device.camp(), now)
        });
    }
    let title = if are_open { say!("waiting.title") } else { say!("waiting.ended") };
    let (alerts, unread_endings) = (cards.alerts(true).count, cards.alerts(false).count);
    let body = html! {
        div.heading {
            h1 { (title) }
            @if are_open { a.button href="/waiting?name=" { (icon("waiting")) (say!("waiting.add")) } }
        }
        p #waiting-count .lead data-live role="status" {
            @if !are_open { (say!("waiting.ended_lead")) }
            @else if alerts == 0 && is_a_vehicle(&visit) { (say!("waiting.lead_on_a_vehicle")) }
            @else if alerts == 0 { (say!("waiting.lead")) }
            @else { (say!("waiting.to_check", n = alerts)) }
        }
        div #watches data-live {
            @if are_open && unread_endings > 0 { (notice(ENDED, say!("waiting.ended_unread", n = unread_endings))) }
            @if !is_complete { p.notice.warning { (icon("warning")) (say!("waiting.reading")) } }
            @else if listed.total == 0 { p.empty { @if are_open { (say!("waiting.none")) } @else { (say!("waiting.ended_none")) } } }
            @for card in shown { (card) }
            div.actions {
                @if listed.total > from.saturating_add(WATCHES_SHOWN) {
                    a.button href={ "?from=" (from + WATCHES_SHOWN) @if !are_open { "&ended=" } } { (say!("list.next")) }
                }
                @if are_open { a.button.quiet href=(ENDED) { (say!("waiting.ended")) } }
                @else { a.button.quiet href="/waiting" { (say!("waiting.title")) } }
            }
        }
    };
    Ok(visit.show(Page::new("waiting", title, body).live()).await)
}

/// A vehicle has no index of the news that it carries, so its searches see none of it.
fn is_a_vehicle(visit: &Visit) -> bool {
    matches!(visit.device.handle.claims().role, Role::Truck | Role::Drone)
}

fn search<'a>(visit: &'a Visit, id: &'a str) -> Search<'a> {
    Search { cards: &visit.desk.cards, device: &visit.device, id }
}

/// One search, with its report as that is now.
struct Family {
    id: String,
    card: Card,
    watch: Watch,
    report: Option<(RecordView, Entry)>,
}

impl Family {
    async fn read(visit: &Visit, id: String, mut card: Card, now: i64) -> Outcome<Option<Self>> {
        let Some(watch) = search(visit, &id).watch().await? else { return Ok(None) };
        let view = match watch.report {
            Some(report) => visit.device.read(report).await?,
            None => None,
        };
        let report = view.and_then(|view| Entry::even_if_expired(view.id.into(), &view, now).map(|it| (view, it)));
        if let Some((view, report)) = &report {
            card.sought = Sought::of_report(view, report, visit.device.handle.claims().device);
        }
        Ok(Some(Self { id, card, watch, report }))
    }

    fn to_check(&self) -> impl Iterator<Item = &Match> {
        self.watch.shown().filter(|found| found.needs_attention(self.card.is_open()))
    }

    /// Tells of each erased match that the family may have heard of, and gives nothing of it away.
    fn erased_matches(&self) -> Vec<Markup> {
        let notice = |found: &Match| {
            let noted = html! {
                (hidden("erased", &found.entry.to_string()))
                div.actions { button.primary { (icon("tick")) (say!("waiting.noted")) } }
            };
            html! {
                section.candidate {
                    p.eyebrow { (say!("waiting.erased")) }
                    p { strong { (say!("waiting.erased_why")) } }
                    (self.action("decide", noted))
                }
            }
        };
        self.watch.matches.iter().filter(|found| found.erased == Some(Hidden::Unread)).map(notice).collect()
    }

    fn action(&self, verb: &str, contents: Markup) -> Markup {
        form::action(&format!("/waiting/{}/{verb}", escaped(&self.id)), contents)
    }

    /// Who is sought, and who is waiting for them.
    fn heading(&self, caution: Option<&Caution>, own_camp: &str, now: i64) -> Markup {
        let (Watch { sex, family, .. }, sought) = (&self.watch, &self.card.sought);
        let (traits, family) =
            self.report.as_ref().map_or((traits(self.watch.ages(), sex), family.clone()), |(view, report)| {
                if report.expired && sought.is_imported {
                    return Default::default();
                }
                let contacts = values_here(view, "contact").iter().map(|contact| text(&contact.value));
                (traits_of(report), contacts.filter(|it| !it.is_empty()).collect::<Vec<_>>().join(" / "))
            });
        let other_camp = self.report.as_ref().and_then(|(view, _)| view.camp.as_ref()).filter(|camp| *camp != own_camp);
        html! {
            div.who { h2 { bdi { (sought.name) } } p { (traits) } (parts::caution(caution)) }
            p.aside {
                @if self.watch.report.is_some() && self.report.is_none() { (say!("waiting.report_not_here")) }
                @else { (say!("waiting.since", when = since(sought.since, now))) }
                @if sought.is_imported { " " (say!("waiting.imported")) }
                @if let Some(camp) = other_camp { " " (say!("waiting.other_camp", camp = camp)) }
                @if !family.is_empty() { " " strong { (parts::with_numbers_in_order(&say!("waiting.family", family = family))) } }
            }
        }
    }

    fn report_link(&self) -> Markup {
        html! {
            @if let Some((_, report)) = self.report.as_ref().filter(|(_, report)| !report.expired) {
                a.button.quiet href=(address(&report.id)) { (say!("waiting.open_report")) }
            }
        }
    }
}

fn ended_card(
    family: &Family,
    graph: &Graph,
    cautions: &BTreeMap<EntryId, Caution>,
    own_camp: &str,
    now: i64,
) -> Markup {
    let (sought, report) = (&family.card.sought, family.report.as_ref());
    let reunited = report.filter(|_| matches!(sought.ending, Some(Ending::Reunited { .. })));
    html! {
        article.card.watch.alert[family.card.needs_attention()] {
            (family.heading(report.and_then(|(_, report)| cautions.get(&report.id)), own_camp, now))
            section.candidate.confirmed[reunited.is_some()] {
                p { strong { (why_it_ended(sought)) } }
                @if let Some((view, report)) = reunited {
                    (entry_line(report, &report.name, now))
                    (parts::other_news(report, graph, |_| false, now))
                    @if let Some(device) = values_here(view, "status").first().and_then(|it| it.device.as_ref()) {
                        p.aside { (say!("waiting.ended_by", device = device)) }
                    }
                }
            }
            div.actions {
                @if family.card.needs_attention() {
                    (family.action("noted", html! { button.primary { (icon("tick")) (say!("waiting.noted")) } }))
                } @else if sought.ending.is_none() {
                    (family.action("resume", html! { button { (say!("waiting.resume")) } }))
                }
                (family.report_link())
            }
        }
    }
}

async fn open_card(
    visit: &Visit,
    family: &Family,
    graph: &Graph,
    cautions: &BTreeMap<EntryId, Caution>,
    views: &mut BTreeMap<RecordId, Option<RecordView>>,
    now: i64,
) -> Outcome<Markup> {
    let Family { watch, card, report, .. } = family;
    let with = |verdict| watch.shown().filter(move |found| found.verdict == Some(verdict));
    let (to_check, rejected) = (family.to_check().count(), with(false).count());
    // A search with no report is for the person whom staff have confirmed.
    let roots = match report {
        Some((_, report)) => vec![&report.id],
        None => with(true).map(|found| &found.entry).collect(),
    };
    let people = graph.people(roots.iter().copied());
    let (person, is_contested) = (people.first(), people.iter().any(|person| person.is_contested));
    // Of the matches that are confirmed, the latest news comes first.
    let mut confirmed: Vec<_> = with(true).filter(|found| !found.is_unread).collect();
    confirmed.sort_by_key(|found| {
        let position = person.iter().flat_map(|person| &person.entries).position(|entry| entry.id == found.entry);
        position.unwrap_or(usize::MAX)
    });
    let mut matches = family.erased_matches();
    let is_alerting = to_check + matches.len() > 0;
    let listed = Vec::from_iter(family.to_check().take(MATCHES_SHOWN).chain(confirmed.into_iter().take(MATCHES_SHOWN)));
    // A confirmed match never stands without its later news, unless that is confirmed on this card too.
    let is_told_elsewhere = |found: &Match, news: &EntryId| {
        listed.iter().any(|it| it.entry == *news && (it.verdict == Some(true) || found.verdict.is_none()))
    };
    for found in &listed {
        let view = match views.entry(found.entry.record) {
            btree_map::Entry::Occupied(known) => known.into_mut(),
            btree_map::Entry::Vacant(unread) => unread.insert(visit.device.read(found.entry.record).await?),
        };
        let shown = view.as_ref().zip(graph.shown(&found.entry)).map(|(view, entry)| ShownMatch {
            view,
            entry,
            other_news: parts::other_news(entry, graph, |id| is_told_elsewhere(found, id), now),
            news: news_of(entry, is_contested),
            was_linked: person
                .is_none_or(|person| report.is_none() || graph.undone(person).any(|(_, it)| it.id == entry.id)),
        });
        matches.push(candidate(family, found, shown, cautions.get(&found.entry), now));
    }
    Ok(html! {
        article.card.watch.alert[is_alerting] {
            (family.heading(roots.iter().find_map(|id| cautions.get(id)), visit.device.camp(), now))
            @if !card.is_open() { p.notice.warning { (icon("warning")) (say!("waiting.news_after_end", why = why_it_ended(&card.sought))) } }
            @if let Some(person) = &person { (parts::doubts(person)) }
            @if matches.is_empty() && is_a_vehicle(visit) { p { (say!("waiting.ask_at_a_shelter")) } }
            @else if matches.is_empty() { p { (say!("waiting.still_looking")) } }
            @for found in matches { (found) }
            @if to_check > MATCHES_SHOWN { p { (say!("waiting.further", n = to_check - MATCHES_SHOWN)) } }
            // A report's verdicts are undone on its own page.
            @if watch.report.is_some() && rejected > 0 { p.aside { (say!("waiting.rejected", n = rejected)) } }
            div.actions {
                @if let Some((view, _)) = report.as_ref().filter(|_| card.sought.ending.is_some()) {
                    (undo_reunion_button(view))
                } @else if let (Some((view, report)), Some(person), Some(_)) = (report, &person, with(true).next()) {
                    (reunite_button(view, report, person))
                }
                (super::slip::button(&family.id)) (family.report_link())
                @if watch.report.is_none() && rejected > 0 {
                    (family.action("reconsider", html! { button.quiet { (say!("waiting.reconsider", n = rejected)) } }))
                }
                @if card.is_open() {
                    (family.action("stop", html! {
                        button.quiet data-confirm=(say!("waiting.stop_sure", name = card.sought.name)) { (say!("waiting.stop")) }
                    }))
                } @else if card.sought.ending.is_none() {
                    (family.action("resume", html! { button { (say!("waiting.resume")) } }))
                }
            }
        }
    })
}

/// A match that is on this device, and may be shown.
struct ShownMatch<'a> {
    view: &'a RecordView,
    entry: &'a Entry,
    /// Its person's latest news, unless the card has that elsewhere.
    other_news: Markup,
    /// What staff will have seen of it, once they have decided on it or noted it.
    news: String,
    /// If it has been ruled out: it had been linked to the person, and was more than a possible match.
    was_linked: bool,
}

fn candidate(family: &Family, found: &Match, shown: Option<ShownMatch>, caution: Option<&Caution>, now: i64) -> Markup {
    let entry = shown.as_ref().map(|shown| shown.entry);
    let (watch, name) = (&family.watch, &family.card.sought.name);
    let pair = family.report.as_ref().map(|(_, report)| report).zip(entry);
    let sought = pair.map_or_else(|| watch.person(), |(report, _)| report.person());
    let verdict = pair.and_then(|(report, entry)| report.verdict_on(entry));
    let is_judged = pair.is_some_and(|(report, entry)| report.links_with(entry).any(|link| link.says_same));
    // Reading news of a match that has been judged is no new verdict.
    let is_only_read = found.is_unread && found.verdict.is_some();
    let is_the_report = watch.report.is_some_and(|report| found.entry == report.into());
    let needs_attention = found.needs_attention(family.card.is_open());
    html! {
        section.candidate.confirmed[!needs_attention] {
            p.eyebrow {
                @if is_the_report { (say!("waiting.news")) }
                @else if found.verdict == Some(false) {
                    @if shown.as_ref().is_none_or(|it| it.was_linked) { (say!("waiting.ruled_out")) } @else { (say!("waiting.ruled_out_elsewhere")) }
                }
                @else if is_only_read { (say!("waiting.changed")) }
                @else if found.verdict.is_some() { (say!("waiting.confirmed")) }
                @else if is_judged && verdict == Some(Verdict::Same) { (say!("waiting.confirmed_elsewhere")) }
                @else if found.is_linked && verdict.is_none() { (say!("waiting.linked")) }
                @else { (say!("waiting.possible")) }
            }
            @if found.verdict == Some(false) { p { strong { (say!("waiting.ruled_out_why")) } } }
            @if verdict == Some(Verdict::Disputed) {
                p.notice.warning { (icon("warning")) (say!("record.verdicts_differ_why")) }
            }
            @match &shown {
                Some(ShownMatch { view, entry, other_news, .. }) => {
                    // A roster may not have kept the name of a guest who has left.
                    @let title = match entry.name.is_empty() && entry.id.guest.is_some() {
                        true => say!("waiting.guest_like", name = name),
                        false => entry.title(),
                    };
                    div.who {
                        h3 { bdi { (title) } }
                        p { (traits_of(entry)) }
                        @if entry.is_withheld() { (parts::withheld()) } @else { (parts::caution(caution)) }
                    }
                    (entry_line(entry, &entry.name, now))
                    (other_news)
                    @if found.verdict.is_none() && !is_the_report { (reasons(&sought, &entry.person(), found.probability)) }
                    @if let Some((report, _)) = pair.filter(|_| !is_the_report) { (photos::side_by_side([report, entry])) }
                    @if !view.pending.is_empty() { p.aside { (say!("waiting.details_coming")) } }
                    @else if !field(view, "text").is_empty() { p.prose.excerpt dir="auto" { (field(view, "text")) } }
                }
                _ => p { a href=(address(&found.entry)) { (say!("waiting.not_shown", name = name)) } },
            }
            @if needs_attention || watch.report.is_none() {
                (family.action("decide", html! {
                    (hidden("entry", &found.entry.to_string()))
                    @if let Some(report) = watch.report.filter(|_| !is_only_read) { (hidden("report", &report.to_string())) }
                    (hidden("name", name))
                    @if let Some(shown) = &shown { (hidden("news", &shown.news)) }
                    @if let Some((report, entry)) = pair { (verdicts_shown(report, entry)) }
                    div.actions {
                        @if is_the_report || is_only_read {
                            @let same = if found.verdict == Some(false) { "no" } else { "yes" };
                            button.primary name="same" value=(same) { (icon("tick")) (say!("waiting.noted")) }
                        }
                        @else if found.verdict.is_some() { button.quiet name="same" value="no" { (say!("record.unlink")) } }
                        @else { (verdict_buttons()) }
                    }
                }))
            }
        }
    }
}

fn form_page(typed: &Typed) -> Page {
    let body = html! {
        h1 { (say!("waiting.add")) }
        p.lead { (say!("waiting.add_lead")) }
        div.card.sheet {
            (form::post("/waiting", typed, html! { (form::inputs(INPUTS, typed)) button.primary { (say!("waiting.start")) } }))
        }
    };
    Page::new("waiting", say!("waiting.add"), body)
}

/// A shelter would find the report by itself, and this only spares the volunteer the wait. Any other device has to note it.
pub async fn start_for_report(visit: &Visit, report: RecordId, name: &str) -> Outcome<()> {
    let sought = Sought { name: name.into(), since: visit.device.now(), ..Sought::default() };
    let is_shelter = visit.device.handle.claims().role == Role::Shelter;
    let row = (!is_shelter).then(|| Watch { report: Some(report), ..Watch::default() });
    search(visit, &report.to_string()).start(sought, row).await
}

pub async fn start(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Response {
    let start = async {
        typed.fields(INPUTS)?;
        let watch = Watch {
            name: typed.get("name").into(),
            age: typed.age().lowest(),
            highest_age: typed.age().highest(),
            sex: typed.get("sex").into(),
            family: typed.get("contact").into(),
            since: visit.device.now(),
            ..Watch::default()
        };
        search(&visit, &typed.key()).start(Sought::of_row(&watch), Some(watch)).await?;
        Ok(Redirect::to("/waiting"))
    };
    visit.or_again(start.await, form_page(&typed)).await
}

/// For a report the verdict is also written down, so that other shelters need not judge it again.
pub async fn decide(Extension(visit): Visitor, Path(id): Path<String>, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    if let Some(erased) = typed.0.get("erased") {
        search(&visit, &id).note_erasure(erased.parse()?).await?;
        return Ok(Redirect::to("/waiting"));
    }
    let (entry, same, name): (EntryId, _, _) =
        (typed.get("entry").parse()?, typed.get("same") == "yes", typed.get("name"));
    let mut next = Redirect::to("/waiting");
    if let Some(report) = typed.get("report").parse().ok().filter(|report: &EntryId| *report != entry) {
        let written = people::judge(&visit.device, [&report, &entry], same, &typed.seen(), &typed.key()).await?;
        let what = if same { say!("sent.linked", name = name) } else { say!("sent.unlinked", name = name) };
        next = visit.wrote(&written, report, what, "/waiting").await;
    }
    search(&visit, &id).decide(entry, same, typed.0.get("news").cloned()).await?;
    Ok(next)
}

pub async fn reconsider(Extension(visit): Visitor, Path(id): Path<String>) -> Outcome<Redirect> {
    search(&visit, &id).reconsider().await?;
    Ok(Redirect::to("/waiting"))
}

pub async fn stop(Extension(visit): Visitor, Path(id): Path<String>) -> Outcome<Redirect> {
    search(&visit, &id).stop().await?;
    Ok(Redirect::to("/waiting"))
}

pub async fn resume(Extension(visit): Visitor, Path(id): Path<String>) -> Outcome<Redirect> {
    search(&visit, &id).resume().await?;
    Ok(Redirect::to("/waiting"))
}

pub async fn note_ending(Extension(visit): Visitor, Path(id): Path<String>) -> Outcome<Redirect> {
    search(&visit, &id).note_ending().await?;
    Ok(Redirect::to(ENDED))
}
