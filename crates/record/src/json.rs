//! Which JSON comes back exactly as it was sent.

use std::collections::BTreeSet;

use serde_json::Value;

/// How deep a value's lists and objects may be nested. A reply adds levels of its own, and parsers stop at about 100.
pub(crate) const MAX_DEPTH: usize = 32;
/// `serde_json` reads an object with such a key as something else.
const RESERVED: &str = "$serde_json::";

/// Why parsing some JSON text would change what it says.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum Inexact {
    #[error("the key {0:?} is given twice in one object: give it once")]
    RepeatedKey(String),
    #[error("a key may not start with `{RESERVED}`")]
    ReservedKey,
    #[error("a whole number does not fit in 64 bits: send it as text")]
    LongInteger,
}

enum Token<'a> {
    Open,
    Close,
    Key(String),
    Number(&'a str),
}

/// The objects, keys and numbers in JSON text. It passes over anything that is malformed.
fn tokens(mut rest: &str) -> impl Iterator<Item = Token<'_>> {
    std::iter::from_fn(move || {
        loop {
            rest = &rest[rest.find(|c: char| matches!(c, '{' | '}' | '"' | '-' | '0'..='9'))?..];
            let length = match rest.as_bytes()[0] {
                b'{' | b'}' => 1,
                b'"' => crate::template::string_length(rest)?,
                _ => rest.find(|c: char| !matches!(c, '0'..='9' | '-' | '+' | '.' | 'e' | 'E')).unwrap_or(rest.len()),
            };
            let text;
            (text, rest) = rest.split_at(length);
            return Some(match text.as_bytes()[0] {
                b'{' => Token::Open,
                b'}' => Token::Close,
                b'"' if rest.trim_start().starts_with(':') => {
                    Token::Key(serde_json::from_str(text).unwrap_or_default())
                }
                b'"' => continue,
                _ => Token::Number(text),
            });
        }
    })
}

/// Finds what a parser would silently drop or round in a client's JSON text.
pub fn check_exact(text: &str) -> Result<(), Inexact> {
    let mut objects = Vec::new();
    for token in tokens(text) {
        match token {
            Token::Open => objects.push(BTreeSet::new()),
            Token::Close => drop(objects.pop()),
            Token::Key(key) if key.starts_with(RESERVED) => return Err(Inexact::ReservedKey),
            Token::Key(key) => {
                if let Some(key) = objects.last_mut().and_then(|keys| keys.replace(key)) {
                    return Err(Inexact::RepeatedKey(key));
                }
            }
            Token::Number(number) => {
                let digits = number.strip_prefix('-').unwrap_or(number);
                let is_whole = !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
                if is_whole && number.parse::<i64>().is_err() && number.parse::<u64>().is_err() {
                    return Err(Inexact::LongInteger);
                }
            }
        }
    }
    Ok(())
}

pub(crate) fn has_reserved_key(text: &str) -> bool {
    tokens(text).any(|token| matches!(token, Token::Key(key) if key.starts_with(RESERVED)))
}

/// Whether every device and client can read the value back.
pub(crate) fn is_storable(value: &Value) -> bool {
    fn fits(value: &Value, levels: usize) -> bool {
        match value {
            Value::Array(items) => levels > 0 && items.iter().all(|item| fits(item, levels - 1)),
            Value::Object(members) => {
                levels > 0 && members.iter().all(|(key, member)| !key.starts_with(RESERVED) && fits(member, levels - 1))
            }
            _ => true,
        }
    }
    fits(value, MAX_DEPTH)
}
