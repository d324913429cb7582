//! A number as its cell's format shows it, where the format says something: a leading zero, or a unit.

/// Grouping and rounding are not applied, since they only lose what the number says.
pub fn show(number: f64, code: &str) -> String {
    // A spreadsheet shows 15 digits, which hides the rounding errors of its formulas.
    let plain = |number: f64| format!("{number:.14e}").parse().unwrap_or(number).to_string();
    if number < 0.0 || code.contains("[<") || code.contains("[>") || code.contains("[=") {
        return plain(number);
    }
    let parts = parts(&code.replace("General", "#"));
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

/// The section of a format that is for positive numbers, without its colours and its padding.
fn parts(code: &str) -> Vec<Part> {
    let (mut parts, mut letters) = (Vec::new(), code.chars());
    while let Some(letter) = letters.next() {
        match letter {
            ';' => break,
            '"' => parts.extend(letters.by_ref().take_while(|&it| it != '"').map(Part::Literal)),
            '\\' => parts.extend(letters.next().map(Part::Literal)),
            '[' => _ = letters.find(|&it| it == ']'),
            '_' | '*' => _ = letters.next(),
            '0' | '#' | '?' | '.' | ',' | '%' | 'E' | 'e' | '/' | '@' => parts.push(Part::Code(letter)),
            _ => parts.push(Part::Literal(letter)),
        }
    }
    parts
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
