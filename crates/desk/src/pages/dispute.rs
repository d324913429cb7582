//! Values that disagree: showing them side by side, and keeping one.

use axum::response::Redirect;
use axum::{Extension, Form};
use floodline_api::{
    AwaitedValue, Edit, GUEST, Kind, PLACE, PendingValues, Place, RecordView, STATUS, UpdateId, ValueView,
};
use maud::{Markup, html};

use super::form::{self, Typed, hidden, seen_text};
use super::icons::icon;
use super::parts::{self, field_label, field_value};
use super::photos;
use crate::address::{Path, address};
use crate::entry::{DATED, EntryId, KEPT};
use crate::exchange::Twins;
use crate::fields::{is_disputed, setting, values_here};
use crate::news::{Side, account_writers, date_of, has_a_place_apart, has_rival_statuses, is_account_field};
use crate::problem::{Outcome, Problem};
use crate::seen::Seen;
use crate::visit::Visitor;
use crate::words::since;

/// The hidden input that says which other field a side settles, and the one that has its value's update.
const WITH: &str = "with";
const KEEP_WITH: &str = "keep-with";

/// The rival accounts of a report or a sighting.
fn accounts<'a>(id: &EntryId, view: &'a RecordView) -> Vec<Side<'a>> {
    let is_of_a_person = id.guest.is_none() && !matches!(view.kind, Some(Kind::Roster | Kind::Supply));
    if is_of_a_person { Side::all_in(view) } else { Vec::new() }
}

/// Whether `show_all` shows a field, so that no value of it may be given as settled.
pub fn covers(id: &EntryId, view: &RecordView, field: &str) -> bool {
    is_disputed(view, field) || (is_account_field(field) && !accounts(id, view).is_empty())
}

/// Every dispute in these fields. A status, its date, a place and its camp are shown and settled together.
pub fn show_all<'a>(id: &EntryId, view: &RecordView, fields: impl Iterator<Item = &'a str>, now: i64) -> Markup {
    let accounts = accounts(id, view);
    let is_alone = |field: &&str| is_disputed(view, field) && (accounts.is_empty() || !is_account_field(field));
    html! {
        @if !accounts.is_empty() {
            section.card.dispute {
                (heading(if has_rival_statuses(view) { STATUS } else { PLACE }))
                p { (say!("record.dispute_why")) }
                @let rivalry = Rivalry::of(view);
                div.sides { @for side in &accounts { (account(id, view, side, &rivalry, now)) } }
            }
        }
        @for field in fields.filter(is_alone) { (sides(id, field, &view.fields[field], &[], now)) }
    }
}

fn heading(field: &str) -> Markup {
    html! { h2 { (icon("warning")) (say!("record.dispute_title", field = field_label(field))) } }
}

fn by(value: &ValueView) -> String {
    value.by.map(|by| by.to_string()).unwrap_or_default()
}

fn signature(value: &ValueView, now: i64) -> Markup {
    html! { p.aside { (say!("record.by", device = value.device.as_deref().unwrap_or("?"), when = since(value.at, now))) } }
}

/// The hidden inputs by which a form names its account.
fn naming(side: &Side) -> Vec<(&'static str, String)> {
    let parts = [(STATUS, side.status), (PLACE, side.place)].into_iter().filter_map(|(field, it)| Some((field, it?)));
    let named = parts.zip([["field", "keep"], [WITH, KEEP_WITH]]);
    named.flat_map(|((field, value), [name, keep])| [(name, field.into()), (keep, by(value))]).collect()
}

/// What is the same for all of a record's accounts.
struct Rivalry {
    seen: String,
    is_of_statuses: bool,
    would_drop_the_status: bool,
}

impl Rivalry {
    fn of(view: &RecordView) -> Self {
        let would_drop_the_status =
            Side::has_a_status_from_a_rival(view) || (has_a_place_apart(view) && !is_disputed(view, PLACE));
        Self {
            seen: account_writers(view).to_string(),
            is_of_statuses: has_rival_statuses(view),
            would_drop_the_status,
        }
    }
}

fn account(id: &EntryId, view: &RecordView, side: &Side, rivalry: &Rivalry, now: i64) -> Markup {
    let status = side.status;
    let date = status
        .and_then(|status| date_of(view, status))
        .map(|date| Seen::parse(&date).map(Seen::day_and_time).map_or(date, |(day, time)| format!("{day} {time}")));
    let contents = html! {
        @for (name, value) in naming(side) { (hidden(name, &value)) }
        (hidden("seen", &rivalry.seen))
        div.value {
            @if let Some(status) = status {
                div { @if status.removed { (say!("record.removed")) } @else { (field_value(STATUS, &status.value)) } }
            }
            @if status.is_none() && rivalry.would_drop_the_status {
                div { (say!("record.no_status")) }
            }
            @if let Some(date) = date { div { (say!("person.sighted_on", date = date.trim())) } }
            @if let Some(place) = side.place {
                div { @if place.removed { (say!("record.removed")) } @else { (parts::place(&Place::in_value(place))) } }
            }
        }
        @if side.is_joined(view) { p.aside { (say!("record.both_right")) } }
        @else if let Some(value) = side.status.filter(|_| rivalry.is_of_statuses).or(side.place).or(status) { (signature(value, now)) }
        button { (say!("record.keep")) }
    };
    form::action(&(address(id) + "/resolve"), contents)
}

/// A dispute in a field of which only some values have arrived. Keeping one gives up the others unread.
pub fn show_pending(id: &EntryId, field: &str, values: &PendingValues, now: i64) -> Markup {
    sides(id, field, &values.here, &values.awaited, now)
}

fn sides(id: &EntryId, field: &str, values: &[ValueView], awaited: &[AwaitedValue], now: i64) -> Markup {
    // Nobody has read a value that is not here, and replacing it would erase it on every device that has it. The loss of
    // its writer does not show that there is no such device. It only means that the rest need not wait to be settled.
    let seen: Vec<_> = values.iter().filter_map(|value| value.by).collect();
    let is_waiting = awaited.iter().any(|value| !value.lost);
    let may_settle = !is_waiting && (awaited.is_empty() || values.len() > 1);
    html! {
        section.card.dispute {
            (heading(field))
            p {
                @if may_settle { (say!("record.dispute_why")) }
                @else if is_waiting { (say!("record.dispute_waits")) }
                @else { (say!("record.dispute_unread")) }
            }
            div.sides {
                @for value in values {
                    (form::action(&(address(id) + "/resolve"), html! {
                        (hidden("field", field))
                        (hidden("keep", &by(value)))
                        (hidden("seen", &seen_text(&seen)))
                        div.value {
                            @if !value.removed && field == PLACE { (parts::place(&Place::in_value(value))) }
                            @else if let Some(photo) = photos::disputed(id, field, value) { (photo) }
                            @else if !value.removed { (field_value(field, &value.value)) }
                            @else if field.starts_with(GUEST) { (say!("record.checked_out")) }
                            @else { (say!("record.removed")) }
                        }
                        (signature(value, now))
                        @if may_settle { button { (say!("record.keep")) } }
                    }))
                }
                @for value in awaited {
                    div {
                        div.value.pending { @if value.lost { (say!("record.writer_lost")) } @else { (say!("record.on_its_way")) } }
                        p.aside { (say!("record.by", device = &value.device, when = since(value.at, now))) }
                    }
                }
            }
        }
    }
}

/// The device works out a count as it writes, so that the count keeps every amount that has arrived since it was shown.
pub async fn resolve(
    Extension(visit): Visitor,
    Path(id): Path<EntryId>,
    Form(typed): Form<Typed>,
) -> Outcome<Redirect> {
    let view = visit.device.read(id.record).await?.ok_or_else(Problem::not_here)?;
    let (field, mut seen, accounts) = (typed.get("field"), typed.seen(), accounts(&id, &view));
    let edit = if DATED.contains(&field) && !accounts.is_empty() {
        let is_named = |side: &&Side| naming(side).iter().all(|(name, value)| typed.get(name) == value);
        // The inputs of a joined account name its status alone too.
        let (edit, left) = accounts
            .iter()
            .filter(is_named)
            .max_by_key(|side| naming(side).len())
            .ok_or_else(already_resolved)?
            .keeping(&view);
        seen.updates.retain(|update| !left.contains(update));
        edit
    } else if let Some(edit) = Twins::keeping(&visit.device, &view, field, typed.get("keep").parse().ok()).await? {
        seen.updates.retain(|update| values_here(&view, field).iter().any(|own| own.by == Some(*update)));
        edit
    } else {
        keeping_value(&view, field, typed.get("keep").parse().ok())?
    };
    let written = visit.device.edit(&view, edit, seen, typed.key()).await?;
    Ok(visit.wrote(&written, id.clone(), say!("sent.resolved", field = field_label(field)), &address(&id)).await)
}

fn already_resolved() -> Problem {
    Problem::invalid(say!("record.already_resolved"))
}

fn keeping_value(view: &RecordView, field: &str, keep: Option<UpdateId>) -> Outcome<Edit> {
    let kept = values_here(view, field).iter().find(|value| value.by == keep);
    Ok(match kept.ok_or_else(already_resolved)? {
        kept if kept.removed => Edit { unset: vec![field.into()], ..Edit::default() },
        &ValueView { by: Some(by), ref value, .. } if value.is_i64() => {
            Edit { keep: [(field.into(), by)].into(), ..Edit::default() }
        }
        kept => {
            let mut edit = setting(field, kept.value.clone());
            let first = view.stamp(field, kept).filter(|_| DATED.contains(&field));
            edit.set.extend(first.map(|first| (format!("{KEPT}{field}"), serde_json::json!(first))));
            edit
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_beside_a_missing_one_is_shown_and_keeping_it_never_replaces_the_unread_one() {
        let [one, other, missing] = [1, 2, 3].map(|seq| UpdateId { seq, ..UpdateId::default() });
        let page = |here: &[UpdateId], lost| {
            let value = |&by| ValueView { value: "She needs insulin".into(), by: Some(by), ..ValueView::default() };
            let values = PendingValues {
                here: Vec::from_iter(here.iter().map(value)),
                awaited: vec![AwaitedValue { by: missing, device: "hill-phone".into(), at: 0, lost }],
            };
            show_pending(&one.into(), "text", &values, 0).into_string()
        };
        for lost in [false, true] {
            let (alone, disputed) = (page(&[one], lost), page(&[one, other], lost));
            assert!(alone.contains("She needs insulin") && alone.contains("hill-phone"));
            assert_eq!((alone.contains("Keep this one"), disputed.contains("Keep this one")), (false, lost));
            assert!(disputed.contains(&seen_text(&[one, other])) && !disputed.contains(&missing.to_string()));
        }
    }
}
