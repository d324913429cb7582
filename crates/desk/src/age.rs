//! Ages, which are often guesses or ranges, and are sometimes not in years.

use serde_json::Value;

use crate::fields::text;

const ADULT: u32 = 18;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Age {
    Unknown,
    /// Something was written that cannot be read as an age, such as a year of birth.
    Unclear,
    /// The lowest and the highest.
    Years(u32, u32),
}

impl From<Option<u32>> for Age {
    fn from(years: Option<u32>) -> Self {
        years.map_or(Self::Unknown, |years| Self::Years(years, years))
    }
}

impl Age {
    /// The range that holds all of these concurrent values.
    pub fn of<'a>(values: impl Iterator<Item = &'a Value>) -> Self {
        values.map(|value| Self::parse(&text(value))).fold(Self::Unknown, |all, one| match (all, one) {
            (Self::Unclear, _) | (_, Self::Unclear) => Self::Unclear,
            (Self::Unknown, known) | (known, Self::Unknown) => known,
            (Self::Years(a, b), Self::Years(c, d)) => Self::Years(a.min(c), b.max(d)),
        })
    }

    /// The age at `now` of somebody who was born on a date such as `2010`, `2010-03` or `2010-03-31`.
    pub fn born(date: &str, now: i64) -> Self {
        let numbers: Option<Vec<i16>> = date.split('-').map(|number| number.parse().ok()).collect();
        let (year, first, last) = match numbers.as_deref() {
            _ if date.is_empty() => return Self::Unknown,
            Some(&[year]) => (year, (1, 1), (12, 31)),
            Some(&[year, month]) => (year, (month, 1), (month, 31)),
            Some(&[year, month, day]) => (year, (month, day), (month, day)),
            _ => return Self::Unclear,
        };
        let today = jiff::tz::Offset::UTC.to_datetime(jiff::Timestamp::from_second(now).unwrap_or_default());
        let years = |birthday| {
            i32::from(today.year()) - i32::from(year) - i32::from((today.month().into(), today.day().into()) < birthday)
        };
        Self::parse(&format!("{}-{}", years(last).max(0), years(first)))
    }

    /// As `born`, widened down to the age at the `earliest` that the time may really be.
    pub fn born_while_in_doubt(date: &str, earliest: i64, now: i64) -> Self {
        match Self::born(date, now) {
            Self::Years(lowest, highest) => {
                Self::Years(Self::born(date, earliest).lowest().unwrap_or(0).min(lowest), highest)
            }
            other => other,
        }
    }

    fn parse(written: &str) -> Self {
        match floodline_names::parse_age(written) {
            Some((lowest, highest)) => Self::Years(lowest, highest),
            None if floodline_sheets::comparable(written).is_empty() => Self::Unknown,
            None => Self::Unclear,
        }
    }

    /// Text that `of` reads back as this age.
    pub fn to_text(self) -> String {
        match self {
            Self::Unknown => String::new(),
            Self::Unclear => "?".into(),
            Self::Years(lowest, highest) if lowest < highest => format!("{lowest}-{highest}"),
            Self::Years(years, _) => years.to_string(),
        }
    }

    pub fn lowest(self) -> Option<u32> {
        if let Self::Years(lowest, _) = self { Some(lowest) } else { None }
    }

    pub fn highest(self) -> Option<u32> {
        if let Self::Years(_, highest) = self { Some(highest) } else { None }
    }

    /// An unclear age counts as a child's.
    pub fn suggests_a_child(self) -> bool {
        self == Self::Unclear || self.lowest().is_some_and(|years| years < ADULT)
    }

    /// Whether the two could be at most this many years apart.
    pub fn is_within(self, years: u32, other: Self) -> bool {
        match (self, other) {
            (Self::Years(a, b), Self::Years(c, d)) => a <= d.saturating_add(years) && c <= b.saturating_add(years),
            _ => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_plainly_an_adults_age_is_taken_for_one() {
        for adult in ["18", "34.0", "30-35", " 34 Years old", "70 yrs", "३४", "34 años", "34,5", "30–35"] {
            assert!(!Age::parse(adult).suggests_a_child(), "{adult}");
        }
        for child in ["17", "16-20", "18 months", "20 weeks", "40 days", "2021", "18 mois", "20/52", "-30", "35-3", "?"]
        {
            assert!(Age::parse(child).suggests_a_child(), "{child}");
        }
    }

    #[test]
    fn all_of_a_range_counts() {
        assert!(Age::parse("40-60").is_within(12, Some(72).into()));
        assert!(!Age::parse("40-60").is_within(12, Some(73).into()));
        assert!(!Age::parse("40-60").is_within(12, Some(27).into()));
    }

    #[test]
    fn a_date_of_birth_gives_every_age_that_it_allows() {
        let now = crate::entry::instant("2028-03-15T12:00:00Z").unwrap();
        let ages = ["2010-03-15", "2010-03-16", "2010-03", "2010-02", "2010", "2028", "2029", "spring", ""];
        let expected = ["18", "17", "17-18", "18", "17-18", "0", "?", "?", ""];
        assert_eq!(ages.map(|date| Age::born(date, now).to_text()), expected);
    }
}
