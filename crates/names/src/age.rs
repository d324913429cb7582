//! Ages as people write them.

use any_ascii::any_ascii;

const OLDEST: f64 = 130.0;

/// The lowest and the highest age in years that a text such as `34`, `34.5`, `30-35`, `34 years` or `18 months` allows,
/// in any script's digits.
pub fn parse_age(written: &str) -> Option<(u32, u32)> {
    let written = any_ascii(written).to_lowercase().split_whitespace().collect::<Vec<_>>().join(" ");
    let (numbers, unit) = written.split_at(written.find(char::is_alphabetic).unwrap_or(written.len()));
    let in_a_year = match unit.trim_end_matches(" old").trim_end_matches('s') {
        "" | "y" | "yo" | "y/o" | "yr" | "year" | "an" | "ano" => 1.0,
        "mo" | "mth" | "month" | "moi" | "me" | "mese" => 12.0,
        "wk" | "week" => 52.0,
        "day" => 365.0,
        _ => return None,
    };
    let years = |number: &str| {
        let years = number.trim().replace(',', ".").parse::<f64>().ok()? / in_a_year;
        (0.0..=OLDEST).contains(&years).then_some(years as u32)
    };
    let (low, high) = numbers.split_once('-').unwrap_or((numbers, numbers));
    years(low).zip(years(high)).filter(|(low, high)| low <= high)
}
