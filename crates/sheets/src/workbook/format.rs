//! A number as its cell's format shows it, where the format says something: a leading zero, or a unit.

use std::cmp::Ordering;

/// Grouping and rounding are not applied, since they only lose what the number says.
pub fn show(number: f64, code: &str) -> String {
    // A spreadsheet shows 15 digits, which hides the rounding errors of its formulas.
    let plain = |number: f64| format!("{number:.14e}").parse().unwrap_or(number).to_string();
    let section = sections(&code.replace("General", "#")).into_iter().find(|section| section.is_for(number));
    let Some(Section { parts, .. }) = section.filter(|_| number >= 0.0) else { return plain(number) };
    let is_digit = |part: &Part| matches!(part, Part::Code('0' | '#' | '?'));
    let (Some(first), Some(last)) = (parts.iter().position(is_digit), parts.iter().rposition(is_digit)) else {
        return plain(number);
    };
    let body = &parts[first..=last];
    let mut text = plain(if parts.contains(&Part::Code('%')) { number * 100.0 } else { number });
    if !text.contains('.') && body.iter().all(|part| matches!(part, Part::Code('0' | '#') | Part::Literal(_))) {
        let mut filled = Vec::new();
        for part in body.iter().rev() {
            filled.extend(match *part {
                Part::Literal(letter) => Some(letter),
                Part::Code(digit) => text.pop().or((digit == '0').then_some('0')),
            });
        }
        text.extend(filled.iter().rev());
    }
    let literal = |part: &Part| match *part {
        Part::Literal(letter) | Part::Code(letter @ '%') => Some(letter),
        Part::Code(_) => None,
    };
    parts[..first]
        .iter()
        .filter_map(literal)
        .chain(text.chars())
        .chain(parts[last..].iter().filter_map(literal))
        .collect()
}

#[derive(Clone, Copy, PartialEq)]
enum Part {
    Code(char),
    Literal(char),
}

/// A format has sections, and the first whose condition a positive number meets is the one that shows it.
#[derive(Default)]
struct Section {
    /// Such as `<=1`. It is empty if there is none.
    condition: String,
    /// Without colours and padding.
    parts: Vec<Part>,
}

impl Section {
    fn is_for(&self, number: f64) -> bool {
        let Ok(bound) = self.condition.trim_start_matches(['<', '=', '>']).trim().parse::<f64>() else { return true };
        self.condition.contains(match number.total_cmp(&bound) {
            Ordering::Less => '<',
            Ordering::Equal => '=',
            Ordering::Greater => '>',
        })
    }
}

fn sections(code: &str) -> Vec<Section> {
    let (mut sections, mut section, mut letters) = (Vec::new(), Section::default(), code.chars());
    while let Some(letter) = letters.next() {
        let parts = &mut section.parts;
        match letter {
            ';' => sections.push(std::mem::take(&mut section)),
            '"' => parts.extend(letters.by_ref().take_while(|&it| it != '"').map(Part::Literal)),
            '\\' => parts.extend(letters.next().map(Part::Literal)),
            '[' => {
                let bracket: String = letters.by_ref().take_while(|&it| it != ']').collect();
                if bracket.starts_with(['<', '=', '>']) {
                    section.condition = bracket;
                }
            }
            '_' | '*' => _ = letters.next(),
            '0' | '#' | '?' | '.' | ',' | '%' | 'E' | 'e' | '/' | '@' => parts.push(Part::Code(letter)),
            _ => parts.push(Part::Literal(letter)),
        }
    }
    sections.push(section);
    sections
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_format_keeps_its_zeros_and_its_words_and_rounds_nothing() {
        for (number, code, shown) in [
            (712_345_678.0, "0000000000", "0712345678"),
            (612_345_678.0, r"0#\ ##\ ##\ ##\ ##", "06 12 34 56 78"),
            (712_345_678.0, r#""+254"0"#, "+254712345678"),
            (42.0, r"\B\-0000", "B-0042"),
            (22.0, r#"0" months""#, "22 months"),
            (22.5, r#"General" months""#, "22.5 months"),
            (22.0, r#"[=1]0" month";0" months""#, "22 months"),
            (1.0, r#"[=1]0" month";0" months""#, "1 month"),
            (24.0, r#"[Red][<2]0" week";[<=24]0" weeks";0"#, "24 weeks"),
            (30.0, r#"[<=24]0" months""#, "30"),
            (0.07, "0%", "7%"),
            (1250.125, "#,##0.00_);[Red](#,##0.00)", "1250.125"),
            (1250.0, "0.00E+00", "1250"),
            (2.5, "# ?/?", "2.5"),
            (0.0, "General", "0"),
            (-4.0, "000", "-4"),
        ] {
            assert_eq!(super::show(number, code), shown, "{code}");
        }
    }
}
