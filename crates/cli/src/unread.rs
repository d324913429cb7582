//! `floodline unread` and `floodline clear`: imported text that keeps people from the public until somebody has read it.

use std::io::BufReader;

use anyhow::{Result, ensure};
use clap::Args;
use floodline_desk::{Cleared, Clearing, Waiting};

use crate::connection::Connection;
use crate::output::Output;

#[derive(Args)]
pub struct Clear {
    /// The import's code, as `floodline unread` prints it. With no option, all of its text is cleared
    import: String,
    /// Clear only the text under this heading
    #[arg(long, value_name = "HEADING")]
    column: Vec<String>,
    /// Clear only the text of the row on this line
    #[arg(long)]
    line: Vec<u64>,
}

impl Clear {
    pub fn run(self, connection: Connection, output: Output) -> Result<()> {
        let Self { import, column, line } = self;
        ensure!(
            import.chars().all(|it| it.is_ascii_hexdigit()) || import == floodline_desk::EARLIER,
            "{import} is no import's code: see `floodline unread`"
        );
        let all = column.is_empty() && line.is_empty();
        let clearing = Clearing { all, columns: column.into_iter().collect(), lines: line.into_iter().collect() };
        let cleared: Cleared = connection.client.post(&format!("{LIST}/{import}"), &clearing)?;
        ensure!(cleared.freed + cleared.waiting > 0, "nobody waits under the code {import}: see `floodline unread`");
        output.show(&cleared, || format!("{} cleared, {} still waiting", cleared.freed, cleared.waiting))
    }
}

const LIST: &str = "/unread/imports";

pub fn line(Waiting { name, unread, .. }: &Waiting) -> String {
    let text = if unread.texts.is_empty() { "the text has not reached this device".into() } else { unread.to_text() };
    format!("line {}, {name}: {}\n", unread.line, floodline_sheets::one_line(&floodline_sheets::normalise(&text)))
}

pub fn list(connection: Connection, output: Output) -> Result<()> {
    let all: Vec<Waiting> = serde_json::from_reader(BufReader::new(connection.client.download(LIST)?))?;
    output.show(&all, || {
        let lines: String = all.iter().map(|it| format!("import {}, {}", it.unread.import, line(it))).collect();
        lines + &format!("{} waiting", all.len())
    })
}
