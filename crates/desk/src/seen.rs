//! When a person was seen, where that is not when the sighting was typed in.

use std::collections::BTreeMap;

pub use floodline_api::CLOCKS_AGREE_WITHIN_S;
use floodline_api::{Details, RecordView, SEEN_AT, STATUS, ValueView};
use jiff::civil::{Date, DateTime};
use jiff::tz::{Offset, TimeZone};
use jiff::{Timestamp, ZonedDateTime};
use serde_json::Value;

use crate::fields::text;

/// A time further than this in the future comes from a wrong clock.
pub const FUTURE_S: i64 = 600;
/// Written with a `SEEN_AT` that is a day: the offset of the writer's time zone on that day, in minutes east of UTC.
const SEEN_ZONE: &str = "kept/seen_at/zone";
/// How far the world's time zones are ahead of UTC, and behind it.
const ZONES_AHEAD_S: i64 = 14 * 3600;
const ZONES_BEHIND_S: i64 = 12 * 3600;

/// The first and the last second, since 1970, at which the person may have been seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seen {
    pub from: i64,
    pub until: i64,
    pub zone: Zone,
}

/// The time zone on which the seconds of a `Seen` rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Zone {
    /// The time needs none.
    Absolute,
    /// That of the device on which the day was stated.
    Writers(Offset),
    /// The writer gave none, so this device's is assumed.
    Assumed,
}

impl Seen {
    pub fn between(from: i64, until: i64) -> Self {
        Self { from, until, zone: Zone::Absolute }
    }

    pub fn moment(at: i64) -> Self {
        Self::between(at, at)
    }

    /// Reads a time in RFC 3339, or a local day or time such as `2027-01-05` or `2027-01-05 14:30`.
    /// A time before 1970 is a mistake: a browser's date input turns the year "27" into 0027.
    pub fn parse(text: &str) -> Option<Self> {
        Self::parse_in(text, Zone::Assumed).filter(|seen| seen.from >= 0)
    }

    fn parse_in(text: &str, zone: Zone) -> Option<Self> {
        let text = text.trim();
        let local = |time: DateTime| Some(time.to_zoned_datetime(zone.time_zone()).ok()?.timestamp().as_second());
        if !text.contains([' ', 'T', 't']) {
            let day: Date = text.parse().ok()?;
            return Some(Self { from: local(day.into())?, until: local(day.tomorrow().ok()?.into())? - 1, zone });
        }
        let (from, zone) = match text.parse::<Timestamp>() {
            Ok(time) => (time.as_second(), Zone::Absolute),
            Err(_) => (local(text.parse().ok()?)?, zone),
        };
        // People give times to the minute.
        Some(Self { from, until: if from % 60 == 0 { from + 59 } else { from }, zone })
    }

    /// What a record says of when one of its statuses was seen. A time that was given for an earlier
    /// status says nothing of it. One that cannot be read, is after its own writing, or was written apart from the
    /// status may stand for any time before.
    pub fn of(view: &RecordView, status: &ValueView) -> Option<Self> {
        Self::among(view, &view.details(SEEN_AT, STATUS), status)
    }

    /// The same, given the record's dates.
    pub(crate) fn among<'a>(view: &RecordView, dates: &Details<'a>, status: &'a ValueView) -> Option<Self> {
        let read = |value: &ValueView| {
            let given = view.stamp(SEEN_AT, value)?;
            let text = Some(text(&value.value)).filter(|text| !text.trim().is_empty())?;
            let written = given.at.saturating_add(view.clock_doubt_s(given.by));
            let seen = Self::parse_in(&text, Zone::of(view, value));
            Some(match seen.filter(|seen| (0..=written.saturating_add(CLOCKS_AGREE_WITHIN_S)).contains(&seen.from)) {
                Some(seen) => Self { until: seen.until.min(written).max(seen.from), ..seen },
                None => Self::between(i64::MIN, written),
            })
        };
        let doubtful = dates.doubtful_for(status).map(|_| Self::between(i64::MIN, status.at));
        dates.of(status).filter_map(read).chain(doubtful).reduce(|a, b| Self {
            from: a.from.min(b.from),
            until: a.until.max(b.until),
            ..a
        })
    }

    /// A time that a sheet gave. A date alone is stored as its first second.
    pub fn day_or_moment(at: i64) -> Self {
        let day = Self::parse(&local(at).date().to_string());
        day.filter(|day| day.from == at).map_or(Self::moment(at), |day| Self::between(at, day.until))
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
        let Self { from, until, .. } = Self::parse(text)?;
        let is_a_day = until - from > 59;
        Some(if is_a_day { local(from).date().to_string() } else { Self::stored_time(from) })
    }

    /// The field to write with these, if their `SEEN_AT` is a day that has been stated on this device. A device in another
    /// time zone then takes it for the same hours.
    pub fn zone_note(fields: &BTreeMap<String, Value>) -> Option<(String, Value)> {
        let day = Self::parse(fields.get(SEEN_AT)?.as_str()?).filter(|seen| seen.is_a_day())?;
        Some((SEEN_ZONE.into(), (local(day.from).offset().seconds() / 60).into()))
    }

    /// Whether it begins after `other` ends, in whichever time zone the writer who gave none may have been.
    pub fn is_after_in_every_zone(self, other: Self) -> bool {
        let as_if_in_utc = |at: i64| at.saturating_add(local(at).offset().seconds().into());
        match (self.zone, other.zone) {
            (Zone::Assumed, Zone::Assumed) => self.from > other.until,
            (Zone::Assumed, _) => as_if_in_utc(self.from).saturating_sub(ZONES_AHEAD_S) > other.until,
            (_, Zone::Assumed) => self.from > as_if_in_utc(other.until).saturating_add(ZONES_BEHIND_S),
            _ => self.from > other.until,
        }
    }

    /// The value for `SEEN_AT` for a time in seconds since 1970.
    pub fn stored_time(seconds: i64) -> String {
        local(seconds).strftime("%FT%T%:z").to_string()
    }

    /// The last second of what was stated, though that may be after it was written.
    pub fn end(self) -> i64 {
        let last_day =
            Self::parse_in(&self.zone.at(self.until).date().to_string(), self.zone).filter(|_| self.is_a_day());
        last_day.map_or(self.until, |day| day.until)
    }

    /// Whether only the day is known.
    pub fn is_a_day(self) -> bool {
        self.zone.at(self.from).time() == jiff::civil::Time::midnight() && self.until.saturating_sub(self.from) > 59
    }

    /// The local day, and the local time unless only the day is known.
    pub fn day_and_time(self) -> (String, String) {
        let from = self.zone.at(self.from);
        (from.date().to_string(), if self.is_a_day() { String::new() } else { from.strftime("%H:%M").to_string() })
    }
}

impl Zone {
    /// The zone of a value of `SEEN_AT`. A date that was written again, or by a client that gives no zone, has the record's.
    fn of(view: &RecordView, date: &ValueView) -> Self {
        let note = view.values(SEEN_ZONE).max_by_key(|note| (note.by == date.by, note.at));
        let minutes = note.and_then(|note| i32::try_from(note.value.as_i64()?).ok());
        minutes.and_then(|it| Offset::from_seconds(it.checked_mul(60)?).ok()).map_or(Self::Assumed, Self::Writers)
    }

    fn time_zone(self) -> TimeZone {
        if let Self::Writers(offset) = self { TimeZone::fixed(offset) } else { TimeZone::system() }
    }

    fn at(self, seconds: i64) -> ZonedDateTime {
        Timestamp::from_second(seconds).unwrap_or_default().to_zoned_datetime(self.time_zone())
    }
}

/// A time in seconds since 1970, in this computer's time zone.
pub fn local(seconds: i64) -> ZonedDateTime {
    Zone::Assumed.at(seconds)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_is_all_of_the_local_day_and_an_offset_is_believed() {
        let read = |text| Seen::parse_in(text, Zone::Writers(jiff::tz::offset(6))).map(|it| (it.from, it.until));
        assert_eq!(read("1970-01-02"), Some((18 * 3600, 42 * 3600 - 1)));
        assert_eq!(read("1970-01-01 07:00"), Some((3600, 3659)));
        assert_eq!(read("1970-01-01T07:00:01Z"), Some((7 * 3600 + 1, 7 * 3600 + 1)));
        assert_eq!(["05/01/27", "Tuesday", "1970-02-30", ""].map(read), [None; 4]);
    }
}
