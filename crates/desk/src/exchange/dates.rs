//! The dates that people type in a sheet, and that spreadsheets write back in their own country's form.

use jiff::civil::{Date, DateTime, Time};
use jiff::tz::Offset;

use crate::entry::instant;

pub const DAY_S: i64 = 24 * 60 * 60;
const MONTHS: [&str; 12] = ["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"];

/// Seconds since 1970. A time with no offset is taken as UTC. A date whose day and month could be either way round is
/// taken to be the later of the two that is not in the future, since a stocktake is recent.
pub fn parse(text: &str, now: i64) -> Option<i64> {
    instant(text).or_else(|| as_utc(text.parse().ok()?)).or_else(|| parse_local(&text.to_lowercase(), now))
}

fn as_utc(time: DateTime) -> Option<i64> {
    Some(Offset::UTC.to_timestamp(time).ok()?.as_second())
}

fn parse_local(text: &str, now: i64) -> Option<i64> {
    let words: Vec<_> = text.split(|it: char| !it.is_alphanumeric() && it != ':').filter(|it| !it.is_empty()).collect();
    let (&[first, second, third], rest) = words.split_first_chunk()?;
    let time = time_of_day(&rest.concat())?;
    let read = |[year, month, day]: [&str; 3]| {
        let year = if year.len() == 2 { format!("20{year}") } else { year.into() };
        let named = MONTHS.iter().zip(1..).find(|(name, _)| month.starts_with(*name)).map(|(_, number)| number);
        let date =
            Date::new(year.parse().ok().filter(|_| year.len() == 4)?, named.or(month.parse().ok())?, day.parse().ok()?);
        as_utc(date.ok()?.to_datetime(time))
    };
    let orders = match first.len() {
        4 if first.parse::<u16>().is_ok() => vec![[first, second, third]],
        _ => vec![[third, second, first], [third, first, second]],
    };
    orders.into_iter().filter_map(read).filter(|&date| date <= now.saturating_add(DAY_S)).max()
}

/// Reads such times as `14:05`, `2:05:30pm`, or none.
fn time_of_day(text: &str) -> Option<Time> {
    let formats = ["%H:%M", "%H:%M:%S", "%I:%M%p", "%I:%M:%S%p"];
    let time = formats.into_iter().find_map(|format| Time::strptime(format, text).ok());
    time.or(text.is_empty().then(Time::midnight))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_is_read_in_the_forms_that_spreadsheets_write() {
        let now = parse("2027-03-10T12:00Z", 0).unwrap();
        for (iso, forms) in [
            ("2027-01-05", &["2027/01/05", "1/5/2027", "05/01/27", "05.01.2027", "5 Jan 2027", "January 5, 2027"][..]),
            ("2027-03-02", &["3/2/2027", "2/3/2027", "2-Mar-27", "2027.3.2"]),
            ("2027-06-01", &[]),
            ("2027-02-20T14:05Z", &["2027-02-20 14:05", "20/02/2027 14:05:00", "2/20/2027 2:05 PM"]),
            ("2027-02-20T08:05Z", &["2/20/2027 8:05", "2/20/2027 8:05:00 AM"]),
        ] {
            assert!(parse(iso, now).is_some());
            forms.iter().for_each(|form| assert_eq!(parse(form, now), parse(iso, now), "{form}"));
        }
        for unclear in ["", "Friday", "5/1", "13/13/2027", "6/7/2027", "1/5/2027 evening", "1 2 3", "46392"] {
            assert_eq!(parse(unclear, now), None, "{unclear}");
        }
    }
}
