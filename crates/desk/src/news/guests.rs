//! When a guest's status was true. A sheet's row can be much older than its import, and can give news of a past stay.

use std::collections::BTreeSet;

use floodline_api::{EntryId, RecordView, SINCE, Stamp};

use super::timing::{Clock, Timing, is_by_a_sheet};
use crate::entry::{check_in, written_by};
use crate::presence::bad_news;
use crate::seen::Seen;

/// The date of the latest row that lists a guest, unless they had `left` by then. A stay runs at least until that date.
pub fn last_listed(view: &RecordView, guest: &EntryId, left: Option<Stamp>) -> Option<Seen> {
    let prefix = guest.mark("");
    let marks = view.fields.range(prefix.clone()..).take_while(|(field, _)| field.starts_with(&prefix));
    let imports = BTreeSet::from_iter(marks.flat_map(|(_, values)| values).filter_map(|value| value.by));
    let rows = imports.into_iter().filter_map(|by| crate::exchange::date_of_row(view, guest, by));
    rows.filter(|row| left.is_none_or(|left| row.until < left.at)).max_by_key(|row| row.until)
}

/// `left` is the check-out of a guest who has one, and whether a sheet gave its time. Nothing if the roster does not tell.
pub fn guests_timing(view: &RecordView, guest: &EntryId, left: Option<(Stamp, bool)>) -> Option<Timing> {
    let timing = |label, Stamp { at, by }, is_backdated: bool| Timing {
        backdated: is_backdated.then(|| Seen::day_or_moment(at)),
        is_from_a_file: is_backdated || is_by_a_sheet(view, guest, by),
        doubt_s: view.clock_doubt_s(by),
        ..Timing::new(label, at, Clock::Writer(by))
    };
    let check_in = check_in(view, guest);
    let of_check_in = |it: Stamp| {
        let is_from_a_sheet = written_by(view, &guest.mark(SINCE), it.by).any(|since| since.value.is_i64());
        let mut stay = timing(guest.to_string(), it, is_from_a_sheet);
        if let Some((span, listed)) = stay.backdated.as_mut().zip(last_listed(view, guest, left.map(|left| left.0))) {
            span.until = span.until.max(listed.until);
        }
        stay
    };
    let Some(news) = bad_news(view, guest) else { return check_in.map(of_check_in) };
    let came_with_the_guest = check_in.is_some_and(|it| it.by == news.by);
    let label = if came_with_the_guest { guest.to_string() } else { news.by.to_string() };
    match left {
        Some((left, is_backdated)) if came_with_the_guest || left.by == news.by => {
            Some(timing(left.by.to_string(), left, is_backdated))
        }
        _ => {
            Some(Timing { backdated: crate::exchange::date_of_row(view, guest, news.by), ..timing(label, news, false) })
        }
    }
}
