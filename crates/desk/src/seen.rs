//! When a person was seen, where that is not when the sighting was typed in.

pub use floodline_api::CLOCKS_AGREE_WITHIN_S;
use floodline_api::{RecordView, SEEN_AT, STATUS, ValueView};
use jiff::civil::{Date, DateTime};
use jiff::tz::TimeZone;
use jiff::{Timestamp, ZonedDateTime};

use crate::fields::text;

/// A time further than this in the future comes from a wrong clock.
pub const FUTURE_S: i64 = 600;

/// The first and the last second, since 1970, at which the person may have been seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seen {
    pub from: i64,
    pub until: i64,
}

impl Seen {
    /// Reads a time in RFC 3339, or a local day or time such as `2027-01-05` or `2027-01-05 14:30`.
    /// A time before 1970 is a mistake: a browser's date input turns the year "27" into 0027.
    pub fn parse(text: &str) -> Option<Self> {
        Self::parse_in(text, TimeZone::system()).filter(|seen| seen.from >= 0)
    }

    fn parse_in(text: &str, zone: TimeZone) -> Option<Self> {
        let text = text.trim();
        let local = |time: DateTime| Some(time.to_zoned_datetime(zone.clone()).ok()?.timestamp().as_second());
        if !text.contains([' ', 'T', 't']) {
            let day: Date = text.parse().ok()?;
            return Some(Self { from: local(day.into())?, until: local(day.tomorrow().ok()?.into())? - 1 });
        }
        let from = text.parse().map(Timestamp::as_second).ok().or_else(|| local(text.parse().ok()?))?;
        // People give times to the minute.
        Some(Self { from, until: if from % 60 == 0 { from + 59 } else { from } })
    }

    /// What a record says of when one of its statuses was seen. A time that was given for an earlier
    /// status says nothing of it. One that cannot be read, is after its own writing, or was written apart from the
    /// status may stand for any time before.
    pub fn of(view: &RecordView, status: &ValueView) -> Option<Self> {
        let read = |value: &ValueView| {
            let given = view.stamp(SEEN_AT, value)?;
            let text = Some(text(&value.value)).filter(|text| !text.trim().is_empty())?;
            let written = given.at.saturating_add(view.clock_doubt_s(given.by));
            let seen = Self::parse(&text).filter(|seen| seen.from <= written.saturating_add(CLOCKS_AGREE_WITHIN_S));
            Some(match seen {
                Some(Self { from, until }) => Self { from, until: until.min(written).max(from) },
                None => Self { from: i64::MIN, until: written },
            })
        };
        let doubtful =
            view.doubtful_details(SEEN_AT, STATUS, status).map(|_| Self { from: i64::MIN, until: status.at });
        view.details(SEEN_AT, STATUS, status)
            .filter_map(read)
            .chain(doubtful)
            .reduce(|a, b| Self { from: a.from.min(b.from), until: a.until.max(b.until) })
    }

    /// A time that a sheet gave. A date alone is stored as its first second.
    pub fn day_or_moment(at: i64) -> Self {
        let day = Self::parse(&local(at).date().to_string());
        day.filter(|day| day.from == at).unwrap_or(Self { from: at, until: at })
    }

    /// The margin allows for a watch that is a little ahead of the device's clock.
    pub fn is_in_the_future(self, now: i64) -> bool {
        self.from > now.saturating_add(FUTURE_S)
    }

    pub fn is_known(self) -> bool {
        self.from != i64::MIN
    }

    /// The value for `SEEN_AT`. A time is stored with its offset, so that it means the same on every device.
    pub fn stored(text: &str) -> Option<String> {
        let Self { from, until } = Self::parse(text)?;
        let is_a_day = until - from > 59;
        Some(if is_a_day { local(from).date().to_string() } else { Self::stored_time(from) })
    }

    /// The value for `SEEN_AT` for a time in seconds since 1970.
    pub fn stored_time(seconds: i64) -> String {
        local(seconds).strftime("%FT%T%:z").to_string()
    }

    /// The last second of what was stated, though that may be after it was written.
    pub fn end(self) -> i64 {
        let last_day = Self::parse(&local(self.until).date().to_string()).filter(|_| self.is_a_day());
        last_day.map_or(self.until, |day| day.until)
    }

    /// Whether only the day is known.
    pub fn is_a_day(self) -> bool {
        local(self.from).time() == jiff::civil::Time::midnight() && self.until.saturating_sub(self.from) > 59
    }

    /// The local day, and the local time unless only the day is known.
    pub fn day_and_time(self) -> (String, String) {
        let from = local(self.from);
        (from.date().to_string(), if self.is_a_day() { String::new() } else { from.strftime("%H:%M").to_string() })
    }
}

/// A time in seconds since 1970, in this computer's time zone.
pub fn local(seconds: i64) -> ZonedDateTime {
    Timestamp::from_second(seconds).unwrap_or_default().to_zoned_datetime(TimeZone::system())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_is_all_of_the_local_day_and_an_offset_is_believed() {
        let read = |text| Seen::parse_in(text, TimeZone::fixed(jiff::tz::offset(6))).map(|it| (it.from, it.until));
        assert_eq!(read("1970-01-02"), Some((18 * 3600, 42 * 3600 - 1)));
        assert_eq!(read("1970-01-01 07:00"), Some((3600, 3659)));
        assert_eq!(read("1970-01-01T07:00:01Z"), Some((7 * 3600 + 1, 7 * 3600 + 1)));
        assert_eq!(["05/01/27", "Tuesday", "1970-02-30", ""].map(read), [None; 4]);
    }
}
