//! What a spreadsheet makes of a cell when it opens a file and saves it again. Such a cell is not a new value.

use jiff::ZonedDateTime;
use jiff::civil::Date;

use crate::date::{self, DateOrder};
use crate::text::comparable;

const ORDERS: [DateOrder; 2] = [DateOrder::DayFirst, DateOrder::MonthFirst];

/// The day, and the second within it. Two spellings are compared in the same way whenever and wherever that is done, so
/// the present is a fixed day at the end of a leap year.
fn instant(cell: &str, order: DateOrder) -> Option<(Date, i64)> {
    let now = ZonedDateTime::new(jiff::Timestamp::constant(2_240_524_800, 0), jiff::tz::TimeZone::UTC);
    let is_short = cell.len() < 60 && cell.contains(char::is_numeric);
    is_short.then(|| date::read(cell, order, &now))?.map(|period| (period.day, period.first.rem_euclid(86_400)))
}

fn is_a_number(cell: &str) -> bool {
    cell.replace(',', ".").parse::<f64>().is_ok_and(f64::is_finite)
}

/// The pairs of numbers, such as the age `7-8` or the bed `3/12`, that a spreadsheet would have turned into this date.
pub fn pairs_taken_for(cell: &str) -> Vec<String> {
    let mut pairs = Vec::new();
    // "Oct-45" has no day, and comes from 10-45.
    for text in [cell, &format!("1 {cell}")].into_iter().filter(|_| !is_a_number(cell)) {
        for (day, _) in ORDERS.into_iter().filter_map(|order| instant(text, order)) {
            let (year, month, day) = (day.year() % 100, i16::from(day.month()), i16::from(day.day()));
            pairs.extend([(month, day), (day, month)].into_iter().filter(|_| text == cell));
            pairs.extend((day == 1 && (text == cell || cell.contains(char::is_alphabetic))).then_some((month, year)));
        }
    }
    let spellings = |(a, b)| {
        ['-', '/', '.'].map(|mark| [format!("{a}{mark}{b}"), format!("{a}{mark}{b:02}"), format!("{a:02}{mark}{b:02}")])
    };
    pairs.into_iter().flat_map(spellings).flatten().collect()
}

/// Whether `later` says no more than `earlier`, as a spreadsheet could have written it back.
pub fn is_resaved(earlier: &str, later: &str) -> bool {
    let is_same_time = |order| match (instant(earlier, order), instant(later, order)) {
        // Spreadsheets write times without their seconds.
        (Some((day, second)), Some(later)) => later == (day, second) || later == (day, second / 60 * 60),
        _ => false,
    };
    let is_a_truth = || matches!(&*comparable(earlier), "true" | "false") && comparable(earlier) == comparable(later);
    earlier == later
        || if is_a_number(earlier) && is_a_number(later) {
            is_same_number(earlier, later)
        } else {
            is_a_truth()
                || ORDERS.into_iter().any(is_same_time)
                || pairs_taken_for(later).iter().any(|it| it == earlier)
        }
}

/// A number without a plus sign, and without the zeros at either end that do not change it. With three digits after it,
/// a mark may separate thousands, so those stay.
fn bare(number: &str) -> String {
    let number = number.trim_start_matches(['+', '0']);
    match number.split_once(['.', ',']).filter(|(_, fraction)| fraction.len() != 3 && !fraction.contains(['e', 'E'])) {
        Some((whole, fraction)) => format!("{whole}.{fraction}").trim_end_matches('0').trim_end_matches('.').into(),
        None => number.into(),
    }
}

/// A spreadsheet drops a number's leading zeros and shortens a long one to `2.54712E+11`. It never puts them back.
fn is_same_number(earlier: &str, later: &str) -> bool {
    match later.replace(',', ".").split_once("E+") {
        Some((digits, exponent)) => earlier.parse::<f64>().is_ok_and(|number| {
            format!("{number:.*e}", digits.len().saturating_sub(2))
                == format!("{digits}e{}", exponent.trim_start_matches('0'))
        }),
        None => bare(earlier) == bare(later) && later.len() <= earlier.len(),
    }
}

/// One text for the usual spellings of a cell, for use in a key. Dates that differ only in the order of the day and the
/// month share one, so cells with the same text must still be compared by [`is_resaved`].
pub fn any_spelling(cell: &str) -> String {
    if is_a_number(cell) {
        return Some(bare(cell)).filter(|it| !it.is_empty()).unwrap_or("0".into());
    }
    match ORDERS.into_iter().find_map(|order| instant(cell, order)) {
        Some((it, second)) => {
            format!("{} {} {} {}", it.year(), it.month().min(it.day()), it.month().max(it.day()), second / 60)
        }
        None => cell.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_that_a_spreadsheet_has_rewritten_is_unchanged() {
        for (earlier, later) in [
            ("14/03/2026", "2026-03-14"),
            ("2026-04-03", "03/04/2026"),
            ("2026-03-14 09:30:12", "3/14/2026 9:30"),
            ("2027-01-05", "46392"),
            ("7-8", "8-Jul"),
            ("7-8", "07. Aug"),
            ("3/12", "2027-03-12"),
            ("10-45", "Oct-45"),
            ("0712345678", "712345678"),
            ("+254712345678", "2.54712E+11"),
            ("2.50", "2,5"),
            ("true", "TRUE"),
        ] {
            assert!(is_resaved(earlier, later), "{earlier} and {later}");
        }
    }

    #[test]
    fn a_cell_that_a_person_has_changed_is_changed() {
        for (earlier, later) in [
            ("03/04/2026", "04/03/2026"),
            ("14/03/2026", "2026-03-15"),
            ("7-8", "8-7"),
            ("7-8", "9-Jul"),
            ("712345678", "0712345678"),
            ("12345678901234567", "12345678901234568"),
            ("2.000", "2"),
            ("20", "2"),
            ("2.1", "2.10"),
        ] {
            assert!(!is_resaved(earlier, later), "{earlier} and {later}");
        }
    }
}
