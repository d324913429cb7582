//! Who is staying where.

use std::collections::{BTreeMap, BTreeSet};

use axum::response::{IntoResponse, Redirect, Response};
use axum::{Extension, Form};
use floodline_api::{
    Edit, GUEST, IMPORT_KEY, Kind, MAX_LINKS_ASKED, Place, RecordId, RecordView, WITHHELD, WITHHELD_AS, Window,
};
use floodline_names::{Agreement, compare, fold};
use maud::{Markup, html};
use serde_json::{Map, json};

use super::banner::notice;
use super::form::{self, AGE, CAMP, Input, NAME, PLACE, SEX, Shape, Typed, hidden, seen_text};
use super::frame::Page;
use super::icons::icon;
use super::list::{self, List};
use super::others::Others;
use super::question::Question;
use super::{parts, resent};
use crate::address::{Path, address};
use crate::device::Device;
use crate::entry::{Entry, EntryId};
use crate::exchange::Twins;
use crate::fields::{distinct, is_disputed, setting, text, writers_in};
use crate::news::Fate;
use crate::people::{Graph, keep_check_in};
use crate::privacy::{Caution, Screen, cautions};
use crate::problem::{Outcome, Problem};
use crate::screened::{Gate, Screened};
use crate::visit::{Visit, Visitor};
use crate::words::{ago, since, term};

pub const GUEST_INPUTS: &[Input] = &[NAME, AGE, Input::new("bed", Shape::Code), SEX];
const ROSTER_INPUTS: &[Input] = &[PLACE.labelled("shelter").required(), CAMP];
const ROWS: usize = 60;
/// The rosters lately used at this desk, which come first among the valley's thousands.
const AT_HAND: &str = "rosters";
const MAX_AT_HAND: usize = 6;
/// In a roster's address: the guest who has just been checked in.
const CHECKED_IN: &str = "checked-in";

/// The records of one roster. There are several if shelters that were apart each imported it, and each then added guests.
struct Roster(Vec<RecordView>);

struct Row {
    guest: Screened<Entry>,
    beds: Screened<Vec<String>>,
}

fn are_one_roster(one: &RecordView, other: &RecordView) -> bool {
    let key = one.value(IMPORT_KEY);
    key.is_some() && key == other.value(IMPORT_KEY) && is_same_place(&Place::of(one), &Place::of(other))
}

impl Roster {
    fn place(&self) -> Place {
        Place::of(&self.0[0])
    }

    fn places(&self) -> Vec<Place> {
        Place::all(&self.0[0])
    }

    /// Each of these guests with every account of their bed. A guest is left out if the gate stops that.
    async fn rows(&self, guests: Vec<Screened<Entry>>, gate: &mut Gate<'_>) -> Outcome<Vec<Row>> {
        let mut rows = Vec::new();
        for guest in guests {
            let field = guest.id.guest_field().unwrap_or_default();
            let beds = distinct(self.record_of(&guest).values(&field).map(|value| text(&value.value["bed"])));
            rows.extend(gate.pass(beds).await?.map(|beds| Row { guest, beds }));
        }
        Ok(rows)
    }

    /// Everybody who has not been checked out, even if their details have not arrived.
    fn guests(&self) -> impl Iterator<Item = EntryId> {
        self.0.iter().flat_map(|view| {
            let fields = view.fields.keys().chain(&view.pending).filter(|field| field.starts_with(GUEST));
            BTreeSet::from_iter(fields.map(|field| EntryId::of_field(view.id, field)))
        })
    }

    fn record_of(&self, guest: &Entry) -> &RecordView {
        self.0.iter().find(|view| view.id == guest.id.record).expect("a guest is read from one of the records")
    }

    fn age_s(&self) -> u64 {
        self.0.iter().map(|view| view.age.seconds).min().unwrap_or_default()
    }

    fn guests_on_their_way(&self) -> usize {
        self.0.iter().flat_map(|view| &view.pending).filter(|field| field.starts_with(GUEST)).count()
    }
}

/// A guest who dies stays on the roster until staff check them out. Only a linked entry can tell of that death.
async fn dead_guests(device: &Device, rosters: &[Roster]) -> Outcome<BTreeSet<EntryId>> {
    let (mut linked, mut graph) = (BTreeSet::new(), Graph::new(device.now()));
    let mut guests = Vec::from_iter(rosters.iter().flat_map(Roster::guests));
    let twins = Twins::of_guests_on(device, guests.iter().map(|guest| guest.record).collect()).await?;
    guests.extend(twins.keys().cloned());
    for batch in guests.chunks(MAX_LINKS_ASKED) {
        linked.extend(device.links(batch.to_vec()).await?.pairs.into_iter().map(|(guest, _)| guest));
    }
    linked.extend(Vec::from_iter(linked.iter().filter_map(|guest| twins.get(guest)).flat_map(|it| it.copies.clone())));
    graph.look_up(device, linked.clone()).await?;
    Ok(linked.into_iter().filter(|guest| graph.is_dead(guest)).collect())
}

pub async fn all(Extension(visit): Visitor) -> Outcome<Markup> {
    let (query, device) = (visit.query(), &visit.device);
    let mut at_hand = Vec::new();
    if query.get("q").is_empty() && query.get("after").is_empty() {
        for roster in device.rows(|rows| Ok(rows.get::<Vec<RecordId>>(AT_HAND).unwrap_or_default())).await? {
            at_hand.extend(device.read(roster).await?);
        }
    }
    let at_hand: Vec<_> = Twins::merge(device, at_hand).await?.into_iter().flatten().collect();
    let list = List::read(device, Kind::Roster, list::window(&visit), ROWS).await?;
    let others =
        list.rows.iter().map(|(_, roster)| roster).filter(|roster| at_hand.iter().all(|shown| shown.id != roster.id));
    let mut shown = Vec::<Roster>::new();
    for view in at_hand.iter().chain(others) {
        match shown.iter_mut().find(|roster| are_one_roster(&roster.0[0], view)) {
            Some(roster) => roster.0.push(view.clone()),
            None => shown.push(Roster(vec![view.clone()])),
        }
    }
    // A device that cannot follow links can still list its rosters.
    let dead = dead_guests(device, &shown).await.unwrap_or_default();
    // Desks that are apart cannot ask before they start a second roster.
    let is_repeated =
        |roster: &Roster| shown.iter().filter(|it| is_same_place(&it.place(), &roster.place())).count() > 1;
    let (mut gate, mut tiles) = (visit.gate().await?, Vec::new());
    for roster in &shown {
        tiles.extend(gate.pass(roster.places()).await?.map(|places| (roster, places)));
    }
    let body = html! {
        h1 { (say!("section.rosters")) }
        (list::filter(&query, say!("rosters.filter")))
        (list.head(&query))
        div.tiles.rosters {
            @for (roster, places) in &tiles {
                a href={ "/rosters/" (roster.0[0].id) } {
                    strong { (parts::places(places)) }
                    // A count that differed from the list would tell a volunteer where a protected person is.
                    @if visit.sees_everybody() { span { (say!("rosters.guests", n = roster.guests().filter(|guest| !dead.contains(guest)).count())) } }
                    @if is_repeated(roster) { small { (say!("supplies.listed_twice")) } }
                    small { (say!("rosters.updated", when = ago(roster.age_s()))) }
                }
            }
        }
        (list.foot(&visit, list.rows.is_empty() || tiles.is_empty()))
        @if visit.sees_everybody() { (new_roster(&visit.with_camp(Typed::default()).await)) }
    };
    Ok(visit.show(Page::new("rosters", say!("section.rosters"), body)).await)
}

fn new_roster(typed: &Typed) -> Markup {
    html! {
        section.card.sheet {
            h2 { (say!("rosters.new")) }
            (form::post("/rosters", typed, html! { (form::inputs(ROSTER_INPUTS, typed)) button.primary { (say!("rosters.create")) } }))
        }
    }
}

/// Only a convenience, so a failure is not reported.
async fn keep_at_hand(visit: &Visit, roster: RecordId) {
    let work = visit.device.rows(move |rows| {
        let others = rows.get::<Vec<RecordId>>(AT_HAND).into_iter().flatten().filter(|other| *other != roster);
        rows.put(AT_HAND, &[roster].into_iter().chain(others).take(MAX_AT_HAND).collect::<Vec<_>>())
    });
    let _ = work.await;
}

/// Asks before a place is given a second roster, since neither would then list all its guests.
pub async fn second_roster(
    visit: &Visit,
    typed: &Typed,
    place: &Place,
    renamed: &[RecordId],
) -> Outcome<Option<Question>> {
    let (device, mut question) = (&visit.device, None);
    for (_, roster) in
        List::read(device, Kind::Roster, Window::new(&place.to_string(), device.camp()), ROWS).await?.rows
    {
        if device.has_written(roster.id, typed.key()).await {
            return Ok(None);
        } else if !renamed.contains(&roster.id) && Place::all(&roster).iter().any(|its| is_same_place(its, place)) {
            question = Some(Question {
                text: say!(
                    "rosters.second_roster",
                    place = place,
                    guests = say!("rosters.guests", n = roster.guests())
                ),
                answers: vec![("yes", say!("rosters.keep_both"))],
                back: format!("/rosters/{}", roster.id),
            });
        }
    }
    Ok(question)
}

fn is_same_place(one: &Place, other: &Place) -> bool {
    fold(&one.to_string()) == fold(&other.to_string())
}

pub async fn create(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Response {
    let create = async {
        let fields = typed.fields(ROSTER_INPUTS)?;
        if let Some(response) = resent::correct(&visit, "rosters", &typed, &fields).await? {
            return Ok(response);
        }
        // A device that cannot list its rosters can still start one.
        if typed.answer().is_empty()
            && let Ok(Some(question)) = second_roster(&visit, &typed, &typed.place(visit.device.camp()), &[]).await
        {
            return Ok(visit.ask("rosters", question, &typed).await);
        }
        let written = visit.device.create(Kind::Roster, None, fields.clone(), typed.key()).await?;
        resent::note(&visit, &typed, &fields, &written).await;
        keep_at_hand(&visit, written.record).await;
        let (what, next) =
            (say!("sent.roster", place = typed.place(visit.device.camp())), format!("/rosters/{}", written.record));
        Ok(visit.wrote(&written, written.record.into(), what, &next).await.into_response())
    };
    visit.or_again(create.await, Page::new("rosters", say!("rosters.new"), new_roster(&typed))).await
}

/// The other records that are shown as one roster with this one.
pub async fn twins_of(device: &Device, view: &RecordView) -> Outcome<Vec<RecordView>> {
    let mut twins = Vec::new();
    if view.kind == Some(Kind::Roster) && view.fields.contains_key(IMPORT_KEY) {
        for (_, twin) in device.links(vec![view.id.into()]).await?.pairs {
            let twin = device.read(twin.record).await?;
            twins.extend(twin.filter(|twin| twin.kind == Some(Kind::Roster) && are_one_roster(view, twin)));
        }
    }
    Ok(twins)
}

async fn open(visit: &Visit, roster: RecordId, now: i64) -> Outcome<(Roster, Vec<Entry>)> {
    let roster = visit
        .device
        .read(roster)
        .await?
        .filter(|view| view.kind == Some(Kind::Roster))
        .ok_or_else(Problem::not_here)?;
    let twins = twins_of(&visit.device, &roster).await?;
    let mut roster = Roster([roster].into_iter().chain(twins).collect());
    let merged = Vec::from_iter(Twins::merge(&visit.device, roster.0.clone()).await?.into_iter().flatten());
    // If every guest is listed on a twin that has been renamed, this record is shown as it is.
    let roster = if merged.is_empty() { Roster(vec![roster.0.swap_remove(0)]) } else { Roster(merged) };
    let mut guests = Vec::from_iter(roster.0.iter().flat_map(|view| Entry::all_in(view, now)));
    guests.sort_by_cached_key(|guest| fold(&guest.name));
    Ok((roster, guests))
}

pub async fn page(Extension(visit): Visitor, Path(id): Path<RecordId>) -> Outcome<Markup> {
    let now = visit.device.now();
    let (roster, guests) = open(&visit, id, now).await?;
    let mut gate = visit.gate().await?;
    let place = parts::places_text(&gate.pass(roster.places()).await?.ok_or_else(Problem::not_here)?);
    let names_somebody = visit.sees_everybody() && names_somebody(&visit.device, &roster).await.unwrap_or_default();
    let mut graph = Graph::around(&visit.device, guests.clone(), now).await?;
    let (guests, hidden) = visit.screen_entries(&mut graph, guests).await;
    let rows = roster.rows(guests, &mut gate).await?;
    let guests = Vec::from_iter(rows.iter().map(|row| &row.guest));
    let listed = if visit.sees_everybody() { roster.guests().count() } else { guests.len() };
    let cautions = cautions(&visit.device, &mut graph, guests.iter().map(|guest| guest.id.clone()).collect()).await?;
    let newcomer = visit.query().get(CHECKED_IN).parse::<EntryId>().ok();
    let newcomer = guests.iter().find(|guest| Some(&guest.id) == newcomer.as_ref());
    let reports = match newcomer {
        Some(guest) => open_reports(&visit, guest, &graph, now).await?,
        None => 0,
    };
    let dead = guests.iter().filter(|guest| graph.is_dead(&guest.id)).count();
    let body = html! {
        div #reported data-live role="status" {
            @if let Some(guest) = newcomer.filter(|_| reports > 0) {
                (notice(&address(&guest.id), say!("rosters.is_reported", n = reports, name = guest.title())))
            }
        }
        div.heading {
            h1 { bdi { (place) } }
            @if visit.sees_everybody() { div.actions {
                a.button href={ "/rosters/" (id) "/edit" } { (icon("edit")) (say!("rosters.rename")) }
                a.button href={ "/rosters/" (id) "/print" } { (icon("print")) (say!("list.print")) }
            } }
        }
        @if names_somebody { p.notice.withheld { (icon("lock")) span { (say!("rosters.place_names_somebody")) } } }
        div.columns.form-first {
            (check_in_form(id, &Typed::default()))
            div #guests data-live {
                p.lead { (say!("rosters.guests", n = listed.saturating_sub(dead))) " · " (say!("rosters.updated", when = ago(roster.age_s()))) }
                @if !visit.sees_everybody() { (hidden.notice_on_a_list()) }
                @if roster.guests_on_their_way() > 0 {
                    a.notice.warning href=(address(&id.into())) { (say!("record.partial")) }
                }
                (parts::not_for_paper(table(&roster, &rows, &cautions, now, Some(&graph))))
            }
        }
    };
    Ok(visit.show(Page::new("rosters", place, body).live()).await)
}

async fn names_somebody(device: &Device, roster: &Roster) -> Outcome<bool> {
    Ok(Gate::for_the_public(device).await?.pass(roster.places()).await?.is_none())
}

/// How many families, in any camp, may be looking for a guest. The guest's own page offers their reports.
async fn open_reports(visit: &Visit, guest: &Entry, graph: &Graph, now: i64) -> Outcome<usize> {
    let Some(person) = graph.person(&guest.id) else { return Ok(0) };
    Ok(Others::find(&visit.device, guest, person, graph, now).await?.open_reports())
}

fn check_in_form(roster: RecordId, typed: &Typed) -> Markup {
    html! {
        section.card.sheet {
            h2 { (say!("rosters.check_in_title")) }
            (form::post(&format!("/rosters/{roster}"), typed, html! {
                (form::inputs(GUEST_INPUTS, typed)) (form::withhold_box(typed)) button.primary { (say!("rosters.check_in")) }
            }))
        }
    }
}

pub async fn print(Extension(visit): Visitor, Path(id): Path<RecordId>) -> Outcome<Markup> {
    let now = visit.device.now();
    let (roster, guests) = open(&visit, id, now).await?;
    let present = guests.len();
    let (shown, graph) = Screen::default().public(&visit.device, guests, now).await?;
    let mut gate = Gate::for_the_public(&visit.device).await?;
    let mut shown = roster.rows(shown, &mut gate).await?;
    let withheld = present - shown.len();
    shown.retain(|row| !graph.is_dead(&row.guest.id));
    let place = gate.pass(roster.places()).await?.map_or_else(|| say!("rosters.unnamed"), |it| parts::places_text(&it));
    let absent = roster.guests_on_their_way();
    let body = html! {
        (list::print_heading(&place, now))
        @if withheld > 0 { p.notice.screen-only { (say!("rosters.print_withholds", n = withheld)) } }
        @if absent > 0 { p.notice.warning { (say!("rosters.print_lacks", count = absent)) } }
        (table(&roster, &shown, &BTreeMap::new(), now, None))
    };
    Ok(visit.show(Page::new("rosters", place, body)).await)
}

/// What a guest's other entries say that this roster does not: a death, or a later stay somewhere else.
fn later_news(guest: &Entry, graph: &Graph) -> Markup {
    let Some(person) = graph.person(&guest.id) else { return html! {} };
    let elsewhere = person.stays().next().filter(|stay| stay.place.key() != guest.place.key());
    html! {
        @match (person.fate(), elsewhere) {
            (Some(Fate::Dead), _) => (parts::status("dead")),
            (Some(Fate::Disputed), _) => (parts::disputed()),
            (_, Some(stay)) => small { (say!("rosters.also_at", place = stay.place)) },
            _ => {}
        }
    }
}

/// With a `graph`, it is the staff's table, which has buttons. Without, it is for paper.
fn table(
    roster: &Roster,
    rows: &[Row],
    cautions: &BTreeMap<EntryId, Caution>,
    now: i64,
    graph: Option<&Graph>,
) -> Markup {
    let with_actions = graph.is_some();
    html! {
        @if rows.is_empty() { p.empty { (say!("rosters.nobody")) } } @else {
            table.card {
                thead { tr {
                    th { (say!("field.name")) } th { (say!("field.age")) } th.wide { (say!("field.sex")) } th { (say!("field.bed")) }
                    @if with_actions { td.screen-only {} } @else { th.wide { (say!("list.updated")) } }
                } }
                tbody { @for Row { guest, beds } in rows {
                    @let (name, roster) = (guest.id.guest_field().unwrap_or_default(), roster.record_of(guest));
                    tr {
                        th scope="row" {
                            a href=(address(&guest.id)) { (parts::names(guest)) }
                            " " (parts::caution(cautions.get(&guest.id)))
                            @if let Some(graph) = graph { " " (later_news(guest, graph)) }
                            @if is_disputed(roster, &name) { " " (parts::disputed()) }
                        }
                        td { (guest.age_text()) }
                        td.wide { (term("sex", &guest.sex)) }
                        td { bdi { (parts::either(beds.to_vec())) } }
                        @if with_actions {
                            td.screen-only.end { (form::action(&(address(&guest.id) + "/check-out"), html! {
                                (hidden("seen", &seen_text(&writers_in(roster, &name))))
                                (hidden("name", &guest.name))
                                button aria-label=(say!("rosters.check_out_who", name = guest.name))
                                    data-confirm=(say!("rosters.check_out_sure", name = guest.name)) { (say!("rosters.check_out")) }
                            })) }
                        } @else {
                            td.wide { (since(guest.at, now)) }
                        }
                    }
                } }
            }
        }
    }
}

/// Asks before a guest who seems to be on the roster already is counted twice. `entry` is the one to be written, which
/// is on the roster only if the form is being sent again.
async fn second_check_in(visit: &Visit, entry: &EntryId, typed: &Typed) -> Option<Question> {
    // A device that cannot read the roster can still check a guest in.
    let (_, guests) = open(visit, entry.record, visit.device.now()).await.ok()?;
    if guests.iter().any(|guest| guest.id == *entry) {
        return None;
    }
    let (guests, _) = visit.screen_entries(&mut Graph::new(visit.device.now()), guests).await;
    let (name, age) = (typed.get("name"), typed.age());
    let has_name = |guest: &Entry| guest.names.iter().any(|theirs| compare(name, theirs) >= Agreement::Likely);
    let guest = guests.iter().find(|guest| has_name(guest) && guest.could_be(age, typed.get("sex"), 0))?;
    Some(Question {
        text: say!("rosters.second", name = guest.title(), traits = parts::traits_of(guest)),
        answers: vec![("yes", say!("rosters.check_in_anyway"))],
        back: format!("/rosters/{}", entry.record),
    })
}

/// The guest whom this form has checked in already, unless staff have gone back to the form for somebody else.
async fn saved_before(visit: &Visit, roster: RecordId, typed: &Typed) -> Option<(resent::Earlier, Entry)> {
    let earlier = resent::earlier(visit, typed).await?;
    let guest =
        Entry::read(&visit.device, &EntryId::of_field(roster, &earlier.saved), visit.device.now()).await.ok()??;
    (!guest.has_left() && compare(&guest.name, typed.get("name")) != Agreement::Different).then_some((earlier, guest))
}

pub async fn check_in(Extension(visit): Visitor, Path(id): Path<RecordId>, Form(typed): Form<Typed>) -> Response {
    let check_in = async {
        let guest: Map<_, _> = typed.fields(GUEST_INPUTS)?.into_iter().collect();
        let mut field = format!("{GUEST}{}", &typed.fingerprint()[..10]);
        let (mut entry, mut seen, mut key) = (EntryId::of_field(id, &field), Vec::new(), typed.key());
        match saved_before(&visit, id, &typed).await {
            Some((earlier, saved)) if earlier.is_repeated_by(&typed) => {
                return Ok(Redirect::to(&format!("/rosters/{id}?{CHECKED_IN}={}", saved.id)).into_response());
            }
            Some((_, saved)) if typed.answer().is_empty() => {
                let question =
                    resent::question(say!("question.resent", name = saved.title()), format!("/rosters/{id}"));
                return Ok(visit.ask("rosters", question, &typed).await);
            }
            Some((earlier, saved)) if typed.answer() == resent::CORRECTION => {
                keep_check_in(&visit.device, &saved.id).await?;
                (field, seen, key) =
                    (earlier.saved, vec![earlier.form.update], resent::key_after(&earlier.form, &typed));
                entry = saved.id;
            }
            _ if typed.answer().is_empty() => {
                if let Some(question) = second_check_in(&visit, &entry, &typed).await {
                    return Ok(visit.ask("rosters", question, &typed).await);
                }
            }
            _ => {}
        }
        // The mark is in the same write as the guest, so that no device ever has the one without the other.
        let mut edit = setting(&field, guest);
        if typed.withholds() {
            edit.set.insert(entry.mark(WITHHELD), true.into());
            edit.set.insert(entry.mark(WITHHELD_AS), json!([typed.get("name")]));
        }
        let written = visit.device.edit(&entry, edit, seen, key).await?;
        resent::note_saved(&visit, &typed, field, &written).await;
        keep_at_hand(&visit, id).await;
        let what = say!("sent.checked_in", name = typed.get("name"));
        let next = format!("/rosters/{id}?{CHECKED_IN}={entry}");
        Ok(visit.wrote(&written, entry, what, &next).await.into_response())
    };
    let again = Page::new("rosters", say!("rosters.check_in_title"), check_in_form(id, &typed));
    visit.or_again(check_in.await, again).await
}

pub async fn check_out(
    Extension(visit): Visitor,
    Path(id): Path<EntryId>,
    Form(typed): Form<Typed>,
) -> Outcome<Redirect> {
    // A check-out ends only the values that its page showed, so beside a later one it would leave the guest listed.
    let (view, seen) = (visit.device.read(id.record).await?, typed.seen());
    let values = view.iter().zip(id.guest_field()).flat_map(|(view, field)| view.fields.get(&field)).flatten();
    let is_stale = values.filter(|value| !value.removed).any(|value| value.by.is_some_and(|by| !seen.contains(&by)));
    if is_stale && !visit.device.has_written(id.record, typed.key()).await {
        let advice = say!("rosters.changed_since", name = typed.get("name"));
        return Err(crate::problem::Problem::new(axum::http::StatusCode::CONFLICT, advice));
    }
    keep_check_in(&visit.device, &id).await?;
    let edit = Edit { unset: id.guest_field().into_iter().collect(), ..Edit::default() };
    let written = visit.device.edit(&id, edit, seen, typed.key()).await?;
    let next = format!("/rosters/{}", id.record);
    Ok(visit.wrote(&written, id, say!("sent.checked_out", name = typed.get("name")), &next).await)
}
