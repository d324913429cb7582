//! Whole numbers, as a spreadsheet saves them from a formatted column: `85.00`, `1,250,000`, `12 500` or `1.25E+03`.

use serde::{Deserialize, Serialize};

use crate::text::comparable;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DecimalMark {
    Point,
    Comma,
}

/// A number, with the digits of its whole part and of its fraction.
#[derive(Debug, PartialEq, Eq)]
pub struct Number {
    whole: String,
    fraction: String,
}

impl Number {
    /// Nothing if the text is not a number when written with that mark.
    pub fn read(cell: &str, mark: DecimalMark) -> Option<Self> {
        let (decimal, thousands) = if mark == DecimalMark::Point { ('.', ',') } else { (',', '.') };
        let text = comparable(cell).replace('٫', &decimal.to_string()).replace(['٬', '\'', thousands], " ");
        let (sign, text) = match text.strip_prefix(['-', '−']) {
            Some(rest) => ("-", rest),
            None => ("", text.strip_prefix('+').unwrap_or(&text)),
        };
        let (text, exponent) = text.split_once('e').unwrap_or((text, "0"));
        let exponent = exponent.parse::<usize>().ok().filter(|&digits| digits < 19)?;
        let (whole, fraction) = text.split_once(decimal).unwrap_or((text, ""));
        let digits = whole.replace(' ', "") + fraction;
        if !is_well_grouped(whole) || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return None;
        }
        let point = digits.len() - fraction.len() + exponent;
        let digits = format!("{digits:0<point$}");
        Some(Self {
            whole: format!("{sign}{}", &digits[..point]),
            fraction: digits[point..].trim_end_matches('0').into(),
        })
    }

    /// Nothing if it has a fraction, or is too large.
    pub fn whole(&self) -> Option<i64> {
        self.whole.parse().ok().filter(|_| self.fraction.is_empty())
    }
}

/// Groups have three digits, or two before the last as in India's 12,50,000.
fn is_well_grouped(whole: &str) -> bool {
    match &whole.split(' ').collect::<Vec<_>>()[..] {
        [only] => !only.is_empty(),
        [first, middle @ .., last] => {
            let is_regular = |size| middle.iter().all(|group| group.len() == size);
            (1..=3).contains(&first.len())
                && !first.starts_with('0')
                && last.len() == 3
                && (is_regular(3) || is_regular(2))
        }
        [] => false,
    }
}

#[cfg(test)]
mod tests {
    use super::DecimalMark::{Comma, Point};
    use super::*;

    fn readings(cell: &str) -> [Option<i64>; 2] {
        [Point, Comma].map(|mark| Number::read(cell, mark)?.whole())
    }

    #[test]
    fn formatted_counts_have_one_reading() {
        for (cell, count) in [
            ("85.00", 85),
            ("85,0", 85),
            ("1,250,000", 1_250_000),
            ("12,50,000", 1_250_000),
            ("2.400,00", 2400),
            ("12\u{202f}500", 12_500),
            ("12'500", 12_500),
            ("1.25E+03", 1250),
            ("١٬٢٥٠", 1250),
            ("１２", 12),
            ("−4", -4),
        ] {
            let mut counts: Vec<_> = readings(cell).into_iter().flatten().collect();
            counts.dedup();
            assert_eq!(counts, [count], "{cell}");
        }
    }

    #[test]
    fn one_mark_before_three_digits_depends_on_the_convention() {
        assert_eq!(readings("2.000"), [Some(2), Some(2000)]);
        assert_eq!(readings("1,250"), [Some(1250), None]);
    }

    #[test]
    fn what_is_not_a_whole_number_is_not_read() {
        for cell in [
            "",
            "2.5",
            "0,500",
            "1,25",
            "NaN",
            "inf",
            "n/a",
            "about 5",
            "5 kg",
            "12 50",
            "1e99",
            "e",
            "9999999999999999999",
        ] {
            assert_eq!(readings(cell), [None, None], "{cell}");
        }
    }
}
