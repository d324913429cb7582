//! Values that disagree: showing them side by side, and keeping one.

use axum::response::Redirect;
use axum::{Extension, Form};
use floodline_api::{AwaitedValue, Edit, GUEST, PLACE, PendingValues, Place, RecordView, ValueView};
use maud::{Markup, html};

use super::form::{self, Typed, hidden, seen_text};
use super::icons::icon;
use super::parts::{self, field_label, field_value};
use super::photos;
use crate::address::{Path, address};
use crate::entry::{DATED, EntryId, KEPT};
use crate::fields::{setting, values_here};
use crate::problem::{Outcome, Problem};
use crate::visit::Visitor;
use crate::words::since;

pub fn show(id: &EntryId, view: &RecordView, field: &str, now: i64) -> Markup {
    sides(id, field, &view.fields[field], &[], now)
}

/// The same for a field of which only some values have arrived. Keeping one gives up the others unread.
pub fn show_pending(id: &EntryId, field: &str, values: &PendingValues, now: i64) -> Markup {
    sides(id, field, &values.here, &values.awaited, now)
}

fn sides(id: &EntryId, field: &str, values: &[ValueView], awaited: &[AwaitedValue], now: i64) -> Markup {
    let by = |value: &ValueView| value.by.map(|by| by.to_string()).unwrap_or_default();
    let seen: Vec<_> = values.iter().filter_map(|value| value.by).chain(awaited.iter().map(|value| value.by)).collect();
    // A value that can still be sent for should be read before anybody decides against it.
    let may_settle = awaited.iter().all(|value| value.lost);
    html! {
        section.card.dispute {
            h2 { (icon("warning")) (say!("record.dispute_title", field = field_label(field))) }
            p { @if may_settle { (say!("record.dispute_why")) } @else { (say!("record.dispute_waits")) } }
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
                        p.aside { (say!("record.by", device = value.device.as_deref().unwrap_or("?"), when = since(value.at, now))) }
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
    let (field, keep) = (typed.get("field"), typed.get("keep").parse().ok());
    let kept = values_here(&view, field).iter().find(|value| value.by == keep);
    let edit = match kept.ok_or_else(|| Problem::invalid(say!("record.already_resolved")))? {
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
    };
    let written = visit.device.edit(id.record, edit, typed.seen(), typed.key()).await?;
    Ok(visit.wrote(&written, id.clone(), say!("sent.resolved", field = field_label(field)), &address(&id)).await)
}

#[cfg(test)]
mod tests {
    use floodline_api::UpdateId;

    use super::*;

    #[test]
    fn a_value_beside_a_missing_one_is_shown_and_can_be_kept_once_the_other_writer_is_lost() {
        let [here, missing] = [1, 2].map(|seq| UpdateId { seq, ..UpdateId::default() });
        let page = |lost| {
            let value = "She needs insulin".into();
            let values = PendingValues {
                here: vec![ValueView {
                    counted: None,
                    stands_for: None,
                    value,
                    removed: false,
                    by: Some(here),
                    device: None,
                    camp: None,
                    at: 0,
                    revoked: false,
                    by_shelter: false,
                }],
                awaited: vec![AwaitedValue { by: missing, device: "hill-phone".into(), at: 0, lost }],
            };
            show_pending(&here.into(), "text", &values, 0).into_string()
        };
        for lost in [false, true] {
            assert!(page(lost).contains("She needs insulin") && page(lost).contains("hill-phone"));
            assert_eq!(page(lost).contains("Keep this one"), lost);
        }
        assert!(page(true).contains(&seen_text(&[here, missing])));
    }
}
