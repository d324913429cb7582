//! What a volunteer is shown of people: nobody whom "do not disclose" covers, and no free text, which could name one.

use std::collections::BTreeSet;

use floodline_api::{Found, Hit, Kind, Place};
use maud::{Markup, html};

use super::frame::Page;
use super::icons::icon;
use super::parts::{self, entry_line};
use super::{record, supplies};
use crate::entry::{Entry, EntryId, Source};
use crate::exchange::Twins;
use crate::news::Person;
use crate::people::Graph;
use crate::problem::Outcome;
use crate::screened::{Hidden, Screened};
use crate::sent::{self, Sent};
use crate::visit::Visit;

impl Hidden {
    pub fn is_nobody(self) -> bool {
        self == Self::Nobody
    }

    pub fn notice(self) -> Markup {
        html! {
            @match self {
                Self::Nobody => {}
                Self::Somebody => p.notice.withheld { (icon("lock")) span { (say!("screened.somebody")) } },
                Self::Everybody => p.notice.warning { (icon("lock")) span { (say!("screened.everybody")) } },
            }
        }
    }

    /// It is the same whether or not anybody was left out, since a list belongs to a place.
    pub fn notice_on_a_list(self) -> Markup {
        html! { @if self == Self::Everybody { (self.notice()) } @else { p.aside { (say!("screened.list")) } } }
    }
}

impl Visit {
    /// The people of a search's `entries` whom this visitor may see. The others' hits are taken out of `found`, and are
    /// reported if any is `likely`. Call it before filtering by place, or the filter would tell where they are.
    pub async fn screen_people(
        &self,
        graph: &mut Graph,
        found: &mut Found,
        entries: &[Entry],
        likely: &BTreeSet<EntryId>,
    ) -> (Vec<Screened<Person>>, Hidden) {
        let id = |hit: &Hit| EntryId::of_field(hit.record, &hit.field);
        let sight = self.sight(graph, found.hits.iter().map(id).collect()).await;
        found.hits.retain(|hit| !sight.hides(&id(hit)));
        (sight.people(graph, entries.iter().map(|entry| &entry.id)), sight.hidden_among(likely))
    }

    /// The person whose entry this is, if this visitor may see them.
    pub async fn screen_person(&self, graph: &mut Graph, id: &EntryId) -> (Option<Screened<Person>>, Hidden) {
        let sight = self.sight(graph, Vec::from_iter(graph.get(id).map(|_| id.clone()))).await;
        (sight.people(graph, [id]).pop(), sight.hidden_among([id]))
    }

    /// Newest first. A colleague's write may have checked a protected person in, so volunteers get only their own.
    pub async fn recent_writes(&self) -> Outcome<Vec<Sent>> {
        let mut writes = sent::recent(&self.device).await?;
        writes.retain(|sent| self.sees_everybody() || sent.by == self.staff_name());
        Ok(writes)
    }
}

/// An address says which device logged an entry, or on which roster it is. So a protected person's page is the same as
/// that of an entry which has expired, or of a guest who never existed.
pub async fn record_page(visit: &Visit, id: &EntryId) -> Outcome<Markup> {
    let (device, now) = (&visit.device, visit.device.now());
    let view = Twins::read(device, id.record).await?;
    let entries = Vec::from_iter(view.as_ref().and_then(|view| Entry::new(id.clone(), view, now)));
    let mut graph = Graph::around(device, entries, now).await?;
    let (person, hidden) = visit.screen_person(&mut graph, id).await;
    let entry = person.as_ref().and_then(|person| person.entries.iter().find(|entry| entry.id == *id));
    let stock_place = match view.as_ref().filter(|view| view.kind == Some(Kind::Supply) && id.guest.is_none()) {
        Some(supply) => visit.gate().await?.pass(supply.clone()).await?.map(|supply| Place::of(&supply)),
        None => None,
    };
    let untitled = html! { h1 { (say!("record.untitled")) } };
    let contents = match (&view, entry.zip(person.as_ref())) {
        (_, Some((entry, person))) => html! {
            @let name = person.principal().title();
            h1 { bdi { (name) } }
            p.summary { span { (parts::traits_of_person(person)) } }
            (parts::links_lacking(graph.cut_short))
            article.card.person.sheet {
                (parts::doubts(person))
                (parts::absent(&graph, person))
                @for entry in &person.entries { (entry_line(entry, &name, now)) }
            }
            div.actions {
                (record::sighting_button(visit, entry))
                @if entry.source == Source::Report { (super::slip::button(&id.to_string())) }
            }
            p.aside { (say!("screened.record")) }
        },
        _ if hidden == Hidden::Everybody => html! { (untitled) (hidden.notice()) },
        (None, _) if !device.read_unless_erased(id).await.is_err_and(|it| it.is_erased()) => html! {
            h1 { (say!("record.unavailable")) }
            (record::ask_for(visit, id, say!("record.unavailable_why"), say!("record.send_for")))
        },
        _ if let Some(place) = &stock_place => html! {
            (untitled) a.button href=(supplies::address_of(place)) { (icon("supplies")) (say!("section.supplies")) }
        },
        (Some(view), _) if view.kind == Some(Kind::Roster) && id.guest.is_none() => html! {
            (untitled)
            @if !view.pending.is_empty() { (record::ask_for(visit, id, say!("record.partial"), say!("record.fetch"))) }
            a.button href={ "/rosters/" (view.id) } { (icon("rosters")) (say!("rosters.open")) }
        },
        _ => html! { (untitled) p.lead { (say!("screened.nothing")) } },
    };
    Ok(visit
        .show(Page::new("find", say!("record.untitled"), html! { div #record data-live { (contents) } }).live())
        .await)
}
