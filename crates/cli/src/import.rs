//! `floodline import`: sends a file to the desk, and prints its plan.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use clap::Args;
use floodline_desk::{BadRow, Layout, Progress, UnclearCell};
use floodline_sheets::{Question, Usage};
use indicatif::ProgressBar;

use crate::connection::Connection;
use crate::desk::{Subject, bar};
use crate::output::Output;

/// How often the device is asked how far it has got.
const POLL_EVERY: Duration = Duration::from_millis(300);

const UNREAD_LISTED: usize = 20;

#[derive(Args)]
pub struct Import {
    subject: Subject,
    file: PathBuf,
    /// Print the plan, and write nothing
    #[arg(long)]
    dry_run: bool,
    /// This sheet is the latest word: its values replace any that differ, instead of standing beside them as disputes
    // It is off by default because an old file would then undo later work. See journal/imports-that-do-not-guess.md.
    #[arg(long)]
    replace: bool,
    /// Which of the sheet's columns to take for something, by heading or by number, as in name="Head of family". With
    /// nothing after the =, none is taken
    #[arg(long, value_name = "WHAT=HEADING", value_parser = column_choice)]
    column: Vec<(String, String)>,
    /// The sheet of a workbook to read
    #[arg(long, value_name = "NAME")]
    sheet: Option<String>,
    /// The line that has the headings, or 0 if the sheet has none
    #[arg(long, value_name = "LINE")]
    headings: Option<u64>,
    /// How to read a date such as 05/01/27
    #[arg(long, value_parser = ["day-first", "month-first", "year-first"])]
    dates: Option<String>,
    /// The decimal mark, which decides what 1.250 means
    #[arg(long, value_parser = ["point", "comma"])]
    decimal: Option<String>,
    /// What M stands for in a column of sexes
    #[arg(long, value_parser = ["male", "female"])]
    m_is: Option<String>,
    /// Whether a row that could be a guest or their namesake is the same guest or a new one
    #[arg(long, value_parser = ["same", "new"])]
    namesakes: Option<String>,
    /// The status of people whose rows give none
    #[arg(long, value_parser = ["missing", "alive", "injured", "dead"])]
    status: Option<String>,
    /// What an unclear cell means, as in "Died of cholera=dead". A guest's status is here, injured, left or dead, and a
    /// person's is missing, alive, injured, dead or reunited. A row that may be a title or a total is data or skip
    #[arg(long, value_name = "CELL=MEANING", value_parser = meaning, allow_hyphen_values = true)]
    means: Vec<(String, String)>,
    /// You have read the file, and no text in it that the import does not understand tells of a death or asks for secrecy.
    /// Without this, people with such text are not shown to the public
    #[arg(long)]
    clear: bool,
    /// The same, for the text under this heading
    #[arg(long, value_name = "HEADING")]
    clear_column: Vec<String>,
    /// The same, for the row on this line
    #[arg(long, value_name = "LINE")]
    clear_line: Vec<u64>,
    /// Write nothing unless the plan is still the one for which a dry run printed this code
    #[arg(long, value_name = "CODE")]
    shown: Option<String>,
}

fn meaning(text: &str) -> Result<(String, String)> {
    let (cell, meaning) = text.rsplit_once('=').ok_or_else(|| anyhow!("write it as in \"Died of cholera=dead\""))?;
    Ok((cell.trim().into(), meaning.trim().into()))
}

fn column_choice(text: &str) -> Result<(String, String)> {
    let (what, heading) = text.split_once('=').ok_or_else(|| anyhow!("write it as in name=Guest"))?;
    Ok((what.trim().into(), heading.trim().into()))
}

impl Import {
    fn address(&self) -> String {
        let mut query = form_urlencoded::Serializer::new(String::new());
        query.extend_pairs([("dry_run", self.dry_run.to_string()), ("replace", self.replace.to_string())]);
        query.extend_pairs(self.column.iter().map(|(what, heading)| (format!("column.{what}"), heading)));
        query.extend_pairs(self.means.iter().map(|(cell, meaning)| (format!("means.{cell}"), meaning)));
        query.extend_pairs(self.clear.then_some(("clear", "true")));
        query.extend_pairs(self.clear_column.iter().map(|heading| (format!("clear.column.{heading}"), "true")));
        query.extend_pairs(self.clear_line.iter().map(|line| (format!("clear.line.{line}"), "true")));
        let answers = [
            ("shown", &self.shown),
            ("sheet", &self.sheet),
            ("headings", &self.headings.map(|line| line.to_string())),
            ("dates", &self.dates.as_ref().map(|order| order.replace('-', "_"))),
            ("decimal", &self.decimal),
            ("m_is", &self.m_is),
            ("namesakes", &self.namesakes),
            ("status", &self.status),
        ];
        query.extend_pairs(answers.into_iter().filter_map(|(name, answer)| Some((name, answer.as_ref()?))));
        format!("{}?{}", self.subject.path(), query.finish())
    }

    pub fn run(self, mut connection: Connection, output: Output) -> Result<()> {
        let path = &self.file;
        let mut file = File::open(path).map_err(|error| anyhow!("cannot open {} ({error})", path.display()))?;
        ensure!(!path.is_dir(), "{} is a folder: name a file", path.display());
        let bar = bar(ProgressBar::new(file.metadata()?.len()), "{wide_bar} {percent}%, {msg}");
        let client = &connection.client;
        let (finished, waiting) = mpsc::channel::<()>();
        let report = std::thread::scope(|scope| {
            let bar = &bar;
            // The bytes sent run far ahead of the rows written, so the device is asked how far it has got.
            // If no thread can start, the bar only stands still.
            let _ = std::thread::Builder::new().spawn_scoped(scope, move || {
                while waiting.recv_timeout(POLL_EVERY) == Err(RecvTimeoutError::Timeout) {
                    let asked = client.download("/exchange/progress").ok();
                    if let Some(progress) = asked.and_then(|body| serde_json::from_reader::<_, Progress>(body).ok()) {
                        if progress.rows > 0 {
                            bar.set_length(progress.rows);
                        }
                        bar.set_position(if progress.rows > 0 { progress.rows_done() } else { progress.bytes_read });
                        bar.set_message(counts(&progress));
                    }
                }
            });
            let _finished = finished;
            client.upload(&self.address(), &mut file)
        });
        bar.finish_and_clear();
        let mut progress: Progress = serde_json::from_reader(io::BufReader::new(report?))?;
        connection.adopt(progress.session.take());
        // The desk isolates text that may run from right to left, with marks that terminals show as boxes.
        let [plan, outcome] = [plan(&progress), outcome(&progress)].map(|it| it.replace(['\u{2068}', '\u{2069}'], ""));
        if progress.dry_run {
            output.show(&progress, || plan + &outcome + " (a dry run: nothing was written)")?;
            if !progress.plan.is_empty() {
                output.explain(&format!(
                    "To import exactly this, give --shown {} in place of --dry-run\n",
                    progress.plan
                ));
            }
        } else {
            output.explain(&plan);
            output.show(&progress, || outcome)?;
        }
        let questions = progress.layout.iter().flat_map(|layout| &layout.questions);
        let unclear = progress.layout.iter().flat_map(|layout| &layout.unclear).filter(|it| it.answer.is_none());
        let unclear: String = unclear.map(how_to_explain).collect();
        match (progress.stopped, questions.map(how_to_answer).collect::<Vec<_>>().join(" and ")) {
            (Some(why), answers) if answers.is_empty() => bail!(why),
            (Some(why), answers) => bail!("nothing was imported. {why}\nRepeat the command with {answers}"),
            (None, _) if !unclear.is_empty() => {
                bail!("some rows were left out. Repeat the command, and say what these cells mean:{unclear}")
            }
            (None, _) if progress.bad > 0 => bail!("some rows were left out: correct them, and import the file again"),
            (None, _) => Ok(()),
        }
    }
}

fn how_to_answer(question: &Question) -> String {
    match question {
        Question::Column { column, .. } => format!("--column \"{column}=HEADING\" (or \"{column}=\" if there is none)"),
        Question::Sheet { .. } => "--sheet NAME".into(),
        Question::Headings { .. } => "--headings LINE (or --headings 0 if there are none)".into(),
        Question::Dates { .. } => "--dates day-first or month-first or year-first".into(),
        Question::Decimal { .. } => "--decimal point or comma".into(),
        Question::MIs { .. } => "--m-is male or female".into(),
    }
}

/// The cell is quoted for a shell, since the line is there to be copied.
fn how_to_explain(UnclearCell { cell, meanings, .. }: &UnclearCell) -> String {
    format!("\n  --means '{}=MEANING' ({})", cell.replace('\'', r"'\''"), meanings.join(", "))
}

fn listed(label: &str, rows: &[BadRow]) -> String {
    rows.iter().map(|row| format!("{label}line {}: {}\n", row.line, row.reason)).collect()
}

fn plan(progress: &Progress) -> String {
    let mut text = progress.layout.as_ref().map(layout).unwrap_or_default() + &listed("new on ", &progress.additions);
    if !progress.additions.is_empty() && progress.added > progress.additions.len() as u64 {
        text += &format!("and {} more\n", progress.added - progress.additions.len() as u64);
    }
    text
}

fn outcome(progress: &Progress) -> String {
    let mut text = listed("remark on ", &progress.remarks) + &listed("", &progress.bad_rows);
    if progress.disputed > 0 {
        text += &format!(
            "{} of the changes stand as disputes: settle them at the desk, or repeat with --replace\n",
            progress.disputed
        );
    }
    if progress.waiting > 0 {
        let listed = progress.unread.iter().take(UNREAD_LISTED);
        text.extend(listed.map(|it| format!("not understood on {}", crate::unread::line(it))));
        text += &format!(
            "{} of the file's people must wait until somebody has read that text, and the kiosk says \"Ask at the desk\" \
             for them. Repeat with --clear, --clear-column or --clear-line, or see `floodline unread`\n",
            progress.waiting
        );
    }
    text + &counts(progress)
}

fn layout(Layout { columns, positions, answers, .. }: &Layout) -> String {
    let mut text = answers.sheet.as_ref().map(|sheet| format!("sheet {sheet:?}\n")).unwrap_or_default();
    for (number, column) in (1..).zip(columns) {
        let uses = Vec::from_iter(positions.iter().filter(|(_, at)| **at + 1 == number).map(|(name, _)| &**name))
            .join(" and ");
        let usage = match &column.usage {
            Usage::As(_) if !uses.is_empty() => &uses,
            Usage::As(name) => name,
            Usage::Other => "kept as a note",
            Usage::FormMetadata | Usage::Unused => "not imported",
        };
        text += &format!("column {number}, {}: {usage}\n", column.text);
    }
    let conventions = [
        ("--dates", serde_json::json!(answers.dates)),
        ("--decimal", serde_json::json!(answers.decimal)),
        ("--m-is", serde_json::json!(answers.m_is)),
    ];
    for (option, answer) in conventions {
        text.extend(answer.as_str().map(|answer| format!("read as with {option} {}\n", answer.replace('_', "-"))));
    }
    text
}

fn counts(progress: &Progress) -> String {
    let Progress { added, changed, already_here, expired, erased, bad, .. } = progress;
    let erased = if *erased > 0 { format!("{erased} erased earlier, ") } else { String::new() };
    format!("{added} new, {changed} changed, {already_here} already here, {expired} expired, {erased}{bad} left out")
}
