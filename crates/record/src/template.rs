//! Splits text into a template, which repeats, and the numbers and words that fill its holes.
//!
//! `{"age":31,"name":"Ana"}` becomes `{"age":#,"name":$}` with 31 and `Ana`. Nothing is parsed, so
//! any text comes back byte for byte.

/// These mark holes. They cannot be in a well-formed update, which has no control characters.
pub(crate) const NUMBER: char = '\u{1}';
pub(crate) const WORD: char = '\u{2}';

#[derive(Clone, Copy)]
pub(crate) enum Filling<'a> {
    Number(u64),
    Word(&'a str),
}

/// Appends `text`'s template to `template`, and what was cut out of it to `fillings`.
pub(crate) fn cut<'a>(text: &'a str, template: &mut String, fillings: &mut Vec<Filling<'a>>) {
    let mut rest = text;
    while let Some(first) = rest.chars().next() {
        let taken = match first {
            '"' => match string_length(rest) {
                Some(length) if !rest[length..].starts_with(':') => {
                    template.push(WORD);
                    fillings.push(Filling::Word(&rest[1..length - 1]));
                    rest = &rest[length..];
                    continue;
                }
                key => key.unwrap_or(rest.len()),
            },
            '0'..='9' => {
                let digits = if first == '0' { 1 } else { rest.bytes().take_while(u8::is_ascii_digit).count() };
                if let Ok(number) = rest[..digits].parse() {
                    template.push(NUMBER);
                    fillings.push(Filling::Number(number));
                    rest = &rest[digits..];
                    continue;
                }
                digits
            }
            other => other.len_utf8(),
        };
        template.push_str(&rest[..taken]);
        rest = &rest[taken..];
    }
}

/// The length of the quoted string at the start of `text`, quotes included.
pub(crate) fn string_length(text: &str) -> Option<usize> {
    let mut escaped = true;
    let end = text.bytes().position(|byte| {
        let closes = byte == b'"' && !escaped;
        escaped = byte == b'\\' && !escaped;
        closes
    })?;
    Some(end + 1)
}

/// For each hole, its mark and the word before it, such as `name`. Holes alike in both hold alike things.
pub(crate) fn holes(template: &str) -> Vec<(char, &str)> {
    let mut label = "";
    let labelled = template.split_inclusive([NUMBER, WORD]).filter_map(|piece| {
        let mark = piece.chars().next_back().filter(|mark| [NUMBER, WORD].contains(mark))?;
        label = piece.rsplit(|c: char| !c.is_alphabetic()).find(|word| !word.is_empty()).unwrap_or(label);
        Some((mark, label))
    });
    labelled.collect()
}
