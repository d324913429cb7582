//! Printing for people, or for programs.

use std::io::{self, ErrorKind, Write};

use anyhow::Result;
use floodline_api::Refusal;
use floodline_client::ClientError;
use serde::Serialize;
use serde_json::{Value, json};

#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    pub fn show(self, for_programs: &impl Serialize, for_people: impl FnOnce() -> String) -> Result<()> {
        if self.json { print(&serde_json::to_string(for_programs)?) } else { print(&harmless(&for_people())) }
    }

    /// Tells a person more than the command's result, which programs may be reading from standard output.
    pub fn explain(self, lines: &str) {
        if !self.json {
            eprint!("{}", harmless(lines));
        }
    }

    pub fn fail(self, error: &anyhow::Error) {
        if !self.json {
            return eprintln!("error: {}", harmless(&with_causes(error)));
        }
        let (cause, key) = match error.downcast_ref() {
            Some(ClientError::InDoubt { key, cause }) => (Some(&**cause), Some(key)),
            other => (other, None),
        };
        let code = match (error.downcast_ref::<Refusal>(), cause) {
            (Some(refusal), _) => refusal.code(),
            (_, Some(ClientError::Failed { code, .. })) => code,
            (_, Some(ClientError::Unreachable { .. })) => "unreachable",
            _ => "failed",
        };
        let mut problem = json!({"error": code, "message": with_causes(error)});
        if let Some(key) = key {
            problem["key"] = json!(key);
        }
        eprintln!("{problem}");
    }
}

/// Many errors already quote their causes.
fn with_causes(error: &anyhow::Error) -> String {
    let causes = error.chain().skip(1).map(ToString::to_string);
    causes.fold(error.to_string(), |text, cause| if text.contains(&cause) { text } else { format!("{text}: {cause}") })
}

pub fn print(text: &str) -> Result<()> {
    Ok(despite_early_reader(writeln!(io::stdout(), "{}", text.trim_end_matches('\n')))?)
}

/// A reader that has seen enough, such as `head`, is not an error.
pub fn despite_early_reader(written: io::Result<()>) -> io::Result<()> {
    written.or_else(|error| if error.kind() == ErrorKind::BrokenPipe { Ok(()) } else { Err(error) })
}

/// Records are written by anyone in the valley, and must not be able to command a terminal.
pub fn harmless(text: &str) -> String {
    text.chars().map(|letter| if letter.is_control() && letter != '\n' { ' ' } else { letter }).collect()
}

/// Text without its quotation marks.
pub fn plain(value: &Value) -> String {
    match value {
        Value::String(text) => text.clone(),
        Value::Object(parts) => {
            let name = parts.get("name").map(plain);
            let rest =
                parts.iter().filter(|(key, _)| *key != "name").map(|(key, part)| format!("{key} {}", plain(part)));
            name.into_iter().chain(rest).collect::<Vec<_>>().join(", ")
        }
        other => other.to_string(),
    }
}

pub fn span(seconds: u64) -> String {
    match seconds {
        0..120 => format!("{seconds} s"),
        120..7200 => format!("{} min", seconds / 60),
        7200..172_800 => format!("{} h", seconds / 3600),
        _ => format!("{} days", seconds / 86_400),
    }
}

pub fn size(bytes: u64) -> String {
    bytesize::ByteSize(bytes).display().si().to_string()
}

pub fn count(number: u64, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// Indented rows, with their columns lined up.
pub fn table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = rows.into_iter().collect();
    let widths: [_; N] = std::array::from_fn(|at| rows.iter().map(|row| row[at].chars().count()).max().unwrap_or(0));
    let mut text = String::new();
    for row in rows {
        let cells = row.iter().zip(widths).filter(|(_, width)| *width > 0);
        // A later line of a value must not pass for a row of its own.
        let line: String =
            cells.map(|(cell, width)| format!("  {:1$}", cell.replace('\n', " "), width.min(40))).collect();
        text += line.trim_end();
        text += "\n";
    }
    text
}
