//! What a record tells of when one of its statuses was true.

use floodline_api::{EntryId, RecordView, SEEN_AT, STATUS, Stamp, UpdateId, ValueView};

use crate::entry::{EVERY_STATUS, FOLLOWS, SOURCE_DATE, TOLD_BY, instant, written_by};
use crate::exchange::IMPORTED;
use crate::fields::text;
use crate::imported::NEWS;
use crate::seen::Seen;

/// Whose clock dated a status.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clock {
    /// That of the device which made this update.
    Writer(UpdateId),
    /// That of the system from which it was imported.
    Foreign,
    /// The time is only that of some later change to the record.
    Unknown,
}

/// An entry has one of these for each of its concurrent statuses.
#[derive(Clone, Debug)]
pub struct Timing {
    /// When the status was written, by `clock`.
    pub written: i64,
    pub clock: Clock,
    /// That clock was disputed, and may have been out by this many seconds either way.
    pub doubt_s: i64,
    /// When the person was seen, if the writer has said.
    pub seen: Option<Seen>,
    /// That is only when a visitor typed it, by the clock of the laptop that took it in.
    pub is_seen_by_a_clock: bool,
    /// When a sheet says that it was true. The order in which sheets are imported then says nothing.
    pub backdated: Option<Seen>,
    /// An import wrote it. A list can be stale, so neither its date nor the time of its import shows that somebody lives.
    pub is_from_a_file: bool,
    /// How other entries refer to the status, in what they `follow`.
    pub label: String,
    /// The labels of the news that its writer listed as shown.
    pub follows: Vec<String>,
}

impl Timing {
    pub fn new(label: String, written: i64, clock: Clock) -> Self {
        Self {
            written,
            clock,
            doubt_s: 0,
            seen: None,
            is_seen_by_a_clock: false,
            backdated: None,
            is_from_a_file: clock == Clock::Foreign,
            label,
            follows: Vec::new(),
        }
    }

    /// `status` is missing for a record that has none. The stamp is then that of its create.
    pub fn of(view: &RecordView, status: Option<&ValueView>, stamp: Stamp) -> Self {
        Self::seen_at(view, status, stamp, status.and_then(|status| Seen::of(view, status)))
    }

    /// One for each of a record's statuses.
    pub fn all_in(view: &RecordView) -> Vec<Self> {
        let dates = view.details(SEEN_AT, STATUS);
        let timing = |it| Some(Self::seen_at(view, Some(it), view.stamp(STATUS, it)?, Seen::among(view, &dates, it)));
        view.values(STATUS).filter_map(timing).collect()
    }

    fn seen_at(view: &RecordView, status: Option<&ValueView>, Stamp { at, by }: Stamp, seen: Option<Seen>) -> Self {
        let date = written_by(view, SOURCE_DATE, by).find_map(|date| instant(&text(&date.value)));
        let (written, clock) = date.map_or((at, Clock::Writer(by)), |date| (date, Clock::Foreign));
        let lists: Vec<_> = match status {
            Some(status) => view.written_with((STATUS, status), FOLLOWS).collect(),
            None => written_by(view, FOLLOWS, by).collect(),
        };
        let lists = lists.into_iter().filter_map(|list| list.value.as_array());
        Self {
            seen,
            doubt_s: if clock == Clock::Foreign { 0 } else { view.clock_doubt_s(by) },
            // A visitor can give a day, but no time.
            is_seen_by_a_clock: by == view.id
                && view.fields.contains_key(TOLD_BY)
                && seen.is_some_and(|it| !it.is_a_day()),
            is_from_a_file: clock == Clock::Foreign || is_by_a_sheet(view, &view.id.into(), by),
            follows: lists.flatten().map(text).collect(),
            ..Self::new(label(view, by), written, clock)
        }
    }

    /// The first and the last second at which the status may have been true.
    pub fn span(&self) -> Seen {
        self.seen.or(self.backdated).unwrap_or(Seen::moment(self.written))
    }

    /// The `span`, widened by the doubt about the clock that gave it. Another device's times are compared with this.
    pub fn widest_span(&self) -> Seen {
        let (span, doubt_s) =
            (self.span(), if self.is_stated() || self.backdated.is_some() { 0 } else { self.doubt_s });
        Seen { from: span.from.saturating_sub(doubt_s), until: span.until.saturating_add(doubt_s), ..span }
    }

    /// Whether its time was given by a person or a file, and so rests on no device's clock.
    pub fn is_stated(&self) -> bool {
        self.seen.map_or(self.clock == Clock::Foreign, Seen::is_known) && !self.is_seen_by_a_clock
    }

    /// Whether one label in `follows` stands for all of an entry's concurrent statuses.
    pub fn lists_whole_entries(&self) -> bool {
        !self.follows.is_empty() && self.follows.iter().all(|label| label != EVERY_STATUS)
    }
}

/// Whether this update is the import of a sheet's row for that entry.
pub fn is_by_a_sheet(view: &RecordView, entry: &EntryId, by: UpdateId) -> bool {
    let prefix = entry.mark(IMPORTED);
    let mut marks = view.fields.range(prefix.clone()..).take_while(|(field, _)| field.starts_with(&prefix));
    marks.any(|(field, _)| written_by(view, field, by).next().is_some())
}

/// How other entries refer to the status that this update wrote. An import writes each version's status again, so
/// an imported one is named after its record, and after the last version that brought other news.
fn label(view: &RecordView, by: UpdateId) -> String {
    if written_by(view, SOURCE_DATE, by).all(|date| instant(&text(&date.value)).is_none()) {
        return by.to_string();
    }
    view.value(NEWS).map_or_else(|| view.id.to_string(), |news| format!("{}~{}", view.id, text(news)))
}
