//! Dates in the past, as people type them and as spreadsheets write them back.

use jiff::civil::{Date, DateTime, Time};
use jiff::tz::{Offset, TimeZone};
use jiff::{SignedDuration, Timestamp, ToSpan, ZonedDateTime};
use serde::{Deserialize, Serialize};

use crate::text::{comparable, words};

/// How each month's name begins, in English, Spanish, French and Portuguese.
const MONTHS: [&[&str]; 12] = [
    &["jan", "ene"],
    &["feb", "fev"],
    &["mar"],
    &["apr", "abr", "avr"],
    &["may", "mai"],
    &["jun", "juin"],
    &["jul", "juil"],
    &["aug", "ago", "aou"],
    &["sep", "set"],
    &["oct", "out"],
    &["nov"],
    &["dec", "dic", "dez"],
];
/// Words that say nothing more than the rest of a date does.
const FILLERS: &str = "mon monday tue tues tuesday wed wednesday thu thur thurs thursday fri friday sat saturday sun sunday \
    st nd rd th of at t de del lunes martes miercoles jueves viernes sabado domingo \
    lundi mardi mercredi jeudi vendredi samedi dimanche er 年 月 日";
/// Bounds the work of finding a date among a cell's words.
const MAX_WORDS_SEARCHED: usize = 24;
/// Spreadsheets count days from here.
const SERIAL_EPOCH: Date = Date::constant(1899, 12, 30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DateOrder {
    DayFirst,
    MonthFirst,
    /// As in `27-01-20`.
    YearFirst,
}

/// The time that a date stands for. A day is all of that day, and a time with no seconds is all of that minute.
/// Midnight is all of its day, since that is how databases write a day.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Period {
    /// The day as it was written, whatever the time zone.
    pub day: Date,
    /// The first second and the last, since 1970.
    pub first: i64,
    pub last: i64,
    /// The cell has a time of day, even if that is midnight.
    pub has_clock: bool,
}

/// Reads a date. A time with no offset is in the zone of `now`, and a year that is missing or has two digits is the
/// latest that does not put the date after tomorrow.
pub fn read(cell: &str, order: DateOrder, now: &ZonedDateTime) -> Option<Period> {
    let text = comparable(cell);
    let (day, clock) = match serial(&text) {
        Some((day, seconds)) => (day, seconds.map(|time| Clock { time, has_seconds: true, offset: None })),
        None => {
            let (day, clock) = split_off_clock(&text)?;
            (read_day(day, order, now.date().tomorrow().ok()?)?, clock)
        }
    };
    let zone = clock.and_then(|clock| clock.offset).map_or_else(|| now.time_zone().clone(), TimeZone::fixed);
    let second = |time: DateTime| zone.to_timestamp(time).ok().map(Timestamp::as_second);
    let first = second(day.to_datetime(clock.map_or(Time::midnight(), |clock| clock.time)))?;
    let last = match clock.filter(|clock| clock.time != Time::midnight()) {
        None => second(day.tomorrow().ok()?.into())? - 1,
        Some(clock) => first + if clock.has_seconds { 0 } else { 59 },
    };
    Some(Period { day, first, last, has_clock: clock.is_some() })
}

/// What a cell suggests about whether its file puts the year first.
#[derive(PartialEq)]
pub enum YearFirst {
    /// It is then a date within a year of now, and nearer to now than in any other order.
    Likely,
    /// It is then no date, or a distant one where another order gives a recent one.
    RuledOut,
    Unknown,
}

/// Nearly every date such as `05/01/27` could be of 2005, so only the distance from now can raise the doubt.
pub fn year_first(cell: &str, now: &ZonedDateTime) -> YearFirst {
    const YEAR_S: u64 = 366 * 86_400;
    let distance = |order| read(cell, order, now).map(|date| date.first.abs_diff(now.timestamp().as_second()));
    let other = [DateOrder::DayFirst, DateOrder::MonthFirst].into_iter().filter_map(distance).min();
    match (distance(DateOrder::YearFirst), other) {
        (Some(own), other) if own <= YEAR_S && other.is_none_or(|other| own < other) => YearFirst::Likely,
        (None, Some(_)) => YearFirst::RuledOut,
        (Some(own), Some(other)) if own > YEAR_S && other <= YEAR_S => YearFirst::RuledOut,
        _ => YearFirst::Unknown,
    }
}

/// The longest run of a cell's words that is a date, as in "Left on 14 Jan with family".
pub fn among_words<'a>(cell: &'a str, now: &ZonedDateTime) -> Option<&'a str> {
    if !cell.contains(char::is_numeric) {
        return None;
    }
    let (mut starts, mut end, mut longest) = (Vec::new(), 0, None::<&str>);
    for word in cell.split_inclusive(char::is_whitespace).take(MAX_WORDS_SEARCHED) {
        starts.push(end);
        end += word.len();
        if !words(word).iter().all(|part| is_part_of_a_date(part)) {
            starts.clear();
        }
        let runs = starts.iter().map(|&start| cell[start..end].trim_matches(|it: char| !it.is_alphanumeric()));
        let is_a_date = |run: &&str| {
            run.parse::<f64>().is_err()
                && [DateOrder::DayFirst, DateOrder::MonthFirst].iter().any(|&order| read(run, order, now).is_some())
        };
        longest = runs.filter(|run| Some(run.len()) > longest.map(str::len)).find(is_a_date).or(longest);
    }
    longest
}

/// Whether a word in lower case could be part of a date or a time: a number, a weekday, or a month in English.
pub fn is_part_of_a_date(word: &str) -> bool {
    const NAMES: &str = "january february march april may june july august september october november december";
    let is_a_month = |run: &str| run.len() > 2 && NAMES.split(' ').any(|month| month.starts_with(run));
    let mut letters = word.split(|letter: char| letter.is_ascii_digit());
    letters
        .all(|run| matches!(run, "" | "am" | "pm" | "h") || is_a_month(run) || FILLERS.split(' ').any(|it| it == run))
}

/// Whether the cell is how a spreadsheet or a database shows a date that it has taken from a blank.
pub fn is_day_zero(cell: &str) -> bool {
    let numbers = || cell.split(|it: char| !it.is_ascii_digit()).filter(|digits| !digits.is_empty());
    let is_an_epoch = |digits: &str| ["1899", "1900", "1904", "0001"].contains(&digits);
    numbers().count() > 1
        && (numbers().all(|it| it.parse() == Ok(0)) || numbers().find(|it| it.len() == 4).is_some_and(is_an_epoch))
}

/// The serial number from 1900 for one that counts from 1904, if the cell is such a number.
pub fn serial_from_1904(cell: &str) -> Option<String> {
    serial(cell).and(cell.parse::<f64>().ok()).map(|days| (days + 1462.0).to_string())
}

/// A spreadsheet's count of days, perhaps with a fraction of a day. Five digits cover the years from 1927 to 2173.
fn serial(text: &str) -> Option<(Date, Option<Time>)> {
    let days = text.replace(',', ".").parse::<f64>().ok().filter(|days| (1e4..1e5).contains(days))?;
    let seconds = SignedDuration::from_secs(((days.fract() * 86_400.0).round() as i64).min(86_399));
    let time = (!seconds.is_zero()).then(|| Time::midnight() + seconds);
    Some((SERIAL_EPOCH.checked_add((days as i64).days()).ok()?, time))
}

#[derive(Clone, Copy)]
struct Clock {
    time: Time,
    has_seconds: bool,
    offset: Option<Offset>,
}

/// Splits a date from a time that follows it, such as `14:05`, `2:05:30 pm` or `09:12:44.120+03:00`.
fn split_off_clock(text: &str) -> Option<(&str, Option<Clock>)> {
    let Some(colon) = text.find(':') else { return Some((text, None)) };
    let day = text[..colon].trim_end_matches(|letter: char| letter.is_ascii_digit());
    let clock = text[day.len()..].replace(' ', "").replace("a.m", "am").replace("p.m", "pm");
    let (time, zone) = clock.split_at(clock.find(['+', '-', 'z', 'u', 'g']).unwrap_or(clock.len()));
    let offset = match zone.trim_start_matches("utc").trim_start_matches("gmt") {
        _ if zone.is_empty() => None,
        "" | "z" => Some(Offset::UTC),
        offset => {
            // Google Forms writes GMT+3 and GMT+5:30.
            let (sign, digits) = offset.split_at_checked(1)?;
            let zero = if digits.split(':').next()?.len() % 2 == 1 { "0" } else { "" };
            let offset = [sign, zero, digits].concat();
            Some(jiff::fmt::temporal::Pieces::parse(&format!("2000-01-01T00:00{offset}")).ok()?.to_numeric_offset()?)
        }
    };
    let formats = ["%H:%M", "%H:%M:%S%.f", "%I:%M%p", "%I:%M:%S%p"];
    let has_seconds = time.matches(':').count() == 2;
    let time = formats.into_iter().find_map(|format| Time::strptime(format, time).ok())?;
    Some((day, Some(Clock { time, has_seconds, offset })))
}

fn read_day(text: &str, order: DateOrder, latest: Date) -> Option<Date> {
    let (mut numbers, mut named_month) = (Vec::new(), None);
    for word in words(text).iter().flat_map(|word| runs(word)) {
        if word.starts_with(|letter: char| letter.is_ascii_digit()) {
            numbers.push(word.to_owned());
        } else if !FILLERS.split(' ').any(|filler| filler == word) {
            let month = MONTHS.iter().position(|starts| starts.iter().any(|start| word.starts_with(start)))?;
            if named_month.replace((month + 1).to_string()).is_some() {
                return None;
            }
        }
    }
    let numbers: Vec<&str> = numbers.iter().map(String::as_str).collect();
    let in_order = |a, b| if order == DateOrder::DayFirst { (b, a) } else { (a, b) };
    let (year, (month, day)) = match (named_month.as_deref(), &numbers[..]) {
        (Some(month), &[year, day]) if year.len() == 4 => (year, (month, day)),
        (Some(month), &[day, year]) => (year, (month, day)),
        (Some(_), &[number]) if is_a_month_of_a_year(text, number, latest) => return None,
        (Some(month), &[day]) => ("", (month, day)),
        (None, &[year, month, day]) if year.len() == 4 => (year, (month, day)),
        (None, &[year, month, day]) if order == DateOrder::YearFirst => (year, (month, day)),
        (None, &[a, b, year]) => (year, in_order(a, b)),
        (None, &[compact]) if compact.len() == 8 => (&compact[..4], (&compact[4..6], &compact[6..])),
        _ => return None,
    };
    let (month, day) = (month.parse().ok()?, day.parse().ok()?);
    let latest_of = |years: [i16; 2]| {
        years.into_iter().filter_map(|year| Date::new(year, month, day).ok()).find(|date| *date <= latest)
    };
    match year.len() {
        0 => latest_of([latest.year(), latest.year() - 1]),
        2 => {
            let year = latest.year() / 100 * 100 + year.parse::<i16>().ok()?;
            // A date that is at most a year ahead is a slip or a misreading, and not one from the last century.
            if year <= latest.year() + 1 { Date::new(year, month, day).ok() } else { latest_of([year, year - 100]) }
        }
        4 => Date::new(year.parse().ok()?, month, day).ok(),
        _ => None,
    }
}

/// Whether the text is how a spreadsheet shows a recent month, as in `Jan-27`. It does not give the day.
fn is_a_month_of_a_year(text: &str, number: &str, latest: Date) -> bool {
    let is_recent = |year: i16| (0..=1).contains(&(latest.year() % 100 - year));
    text.trim_end().strip_suffix(number).is_some_and(|month| month.ends_with('-'))
        && number.parse().is_ok_and(is_recent)
}

/// Splits a word such as `5th` or `05jan2027` where digits meet other characters.
fn runs(word: &str) -> impl Iterator<Item = &str> {
    let runs = word.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
    runs.map(|run| str::from_utf8(run).expect("a run ends beside an ASCII digit, which is a whole character"))
}

#[cfg(test)]
mod tests {
    use super::DateOrder::{DayFirst, MonthFirst};
    use super::*;

    fn now() -> ZonedDateTime {
        "2027-03-10T12:00+06:00[+06:00]".parse().unwrap()
    }

    fn days(cell: &str) -> [Option<String>; 2] {
        [DayFirst, MonthFirst].map(|order| read(cell, order, &now()).map(|period| period.day.to_string()))
    }

    #[test]
    fn a_date_that_has_one_meaning_is_read_in_either_order() {
        for cell in [
            "2027-01-05",
            "2027/1/5",
            "20270105",
            "2027年1月5日",
            "२०२७-०१-०५",
            "5 Jan 2027",
            "05JAN27",
            "5-Jan",
            "Jan 5th",
            "Tuesday, January 5, 2027",
            "martes, 5 de enero de 2027",
            "5 janv. 2027",
            "46392",
            "46392.5",
            "2027-01-05T23:12:44.120-03:00",
        ] {
            assert_eq!(days(cell), [Some("2027-01-05".into()), Some("2027-01-05".into())], "{cell}");
        }
    }

    #[test]
    fn a_date_in_numbers_depends_on_the_order() {
        assert_eq!(days("05/01/27"), [Some("2027-01-05".into()), Some("2027-05-01".into())]);
        assert_eq!(days("25.12.84"), [Some("1984-12-25".into()), None]);
        assert_eq!(days("20 Dec")[0].as_deref(), Some("2026-12-20"));
    }

    #[test]
    fn a_time_is_local_unless_it_has_an_offset_and_is_as_exact_as_it_was_written() {
        let noon_in_utc = "2027-02-20T12:00Z".parse::<Timestamp>().unwrap().as_second();
        for (cell, first, last) in [
            ("2027-02-20 18:00", 0, 59),
            ("2/20/2027 6:00:00 PM", 0, 0),
            ("Feb 20, 2027 at 6:00 p.m.", 0, 59),
            ("2027-02-20T12:00:00Z", 0, 0),
            ("2027-02-20 12:00 UTC", 0, 59),
            ("2027-02-20T15:00:00.5+03:00", 0, 0),
            ("2027/02/20 3:00:00 PM GMT+3", 0, 0),
            ("2027/02/20 5:30:00 PM GMT+5:30", 0, 0),
            ("46438.75", 0, 0),
            ("2027-02-20 00:00:00", -18 * 3600, 6 * 3600 - 1),
            ("2027-02-20T00:00:00Z", -12 * 3600, 12 * 3600 - 1),
            ("2027-02-20", -18 * 3600, 6 * 3600 - 1),
        ] {
            let period = read(cell, MonthFirst, &now()).expect(cell);
            assert_eq!((period.first - noon_in_utc, period.last - noon_in_utc), (first, last), "{cell}");
        }
    }

    #[test]
    fn what_is_not_a_date_is_not_read() {
        for cell in [
            "",
            "Friday",
            "5/1",
            "13/13/2027",
            "1/5/2027 evening",
            "1 2 3",
            "2027",
            "14:30",
            "5 Jan 2027 25:00",
            "May 2026",
            "Jan-27",
        ] {
            assert_eq!(days(cell), [None, None], "{cell}");
        }
    }
}
