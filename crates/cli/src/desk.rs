//! The desk's commands: importing, exporting, and who may sign in.

use std::fs::File;
use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use clap::{Subcommand, ValueEnum};
use floodline_desk::{Exported, Progress};
use indicatif::{ProgressBar, ProgressStyle};

use crate::Global;
use crate::connection::Connection;
use crate::output::{Output, despite_early_reader, print};

#[derive(Subcommand)]
pub enum Command {
    /// Import people from PFIF, or rosters or supplies from CSV. Importing a file twice adds nothing
    Import {
        subject: Subject,
        file: PathBuf,
        /// Say what would be done, and write nothing
        #[arg(long)]
        dry_run: bool,
    },
    /// Export people as PFIF 1.4, or rosters or supplies as CSV with HXL hashtags
    Export {
        subject: Subject,
        /// [default: standard output]
        file: Option<PathBuf>,
    },
    /// Let someone sign in at this device's desk, or set their password. It is asked for, or read from standard input
    Staff { name: String },
    /// Print the desk's wording. Save a translation of it as words.toml in the data folder
    Words,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Subject {
    People,
    Rosters,
    Supplies,
}

impl Subject {
    fn path(self) -> String {
        format!("/exchange/{}", self.to_possible_value().expect("none is hidden").get_name())
    }
}

impl Command {
    pub fn run(self, global: &Global) -> Result<()> {
        let open = || Connection::open(global);
        match self {
            Self::Import { subject, file, dry_run } => import(open()?, subject, &file, dry_run, global.output()),
            Self::Export { subject, file } => export(open()?, subject, file.as_deref()),
            Self::Staff { name } => {
                let client = open()?.client;
                let password = match io::stdin().is_terminal() {
                    true => rpassword::prompt_password(format!("A password for {name}: "))?,
                    false => io::stdin().lines().next().transpose()?.unwrap_or_default(),
                };
                client.submit("/staff", [("name", &*name), ("password", &password)])?;
                global.output().show(&serde_json::json!({ "name": name }), || format!("{name} can now sign in."))
            }
            Self::Words => print(floodline_desk::ENGLISH),
        }
    }
}

/// Puts the desk into the language of the data folder's `words.toml`, if it has one.
pub fn load_wording(data: &Path) -> Result<()> {
    let path = data.join("words.toml");
    match std::fs::read_to_string(&path) {
        Ok(text) => floodline_desk::translate(&text).map_err(|error| anyhow!("{}: {error}", path.display())),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Err(error) => bail!("cannot read {} ({error}): mend it, or take it away", path.display()),
    }
}

fn bar(bar: ProgressBar, template: &str) -> ProgressBar {
    bar.with_style(ProgressStyle::with_template(template).expect("the template is valid"))
}

fn import(mut connection: Connection, subject: Subject, path: &Path, dry_run: bool, output: Output) -> Result<()> {
    let mut file = File::open(path).map_err(|error| anyhow!("cannot open {} ({error})", path.display()))?;
    ensure!(!path.is_dir(), "{} is a folder: name a file", path.display());
    let bar =
        bar(ProgressBar::new(file.metadata()?.len()), "{wide_bar} {decimal_bytes} of {decimal_total_bytes}, {msg}");
    let saved = file.metadata().ok().filter(|file| file.is_file()).and_then(|file| file.modified().ok());
    let age = saved.map(|saved| saved.elapsed().unwrap_or_default().as_secs().to_string()).unwrap_or_default();
    let client = &connection.client;
    let (finished, waiting) = mpsc::channel::<()>();
    let report = std::thread::scope(|scope| {
        let bar = &bar;
        // The bytes sent run far ahead of the rows written, so the device is asked how far it has got.
        scope.spawn(move || {
            while waiting.recv_timeout(Duration::from_millis(300)) == Err(RecvTimeoutError::Timeout) {
                let asked = client.download("/exchange/progress").ok();
                if let Some(progress) = asked.and_then(|body| serde_json::from_reader::<_, Progress>(body).ok()) {
                    bar.set_position(progress.bytes_read);
                    bar.set_message(counts(&progress));
                }
            }
        });
        let _finished = finished;
        client.upload(&format!("{}?dry_run={dry_run}&file_age_s={age}", subject.path()), &mut file)
    });
    bar.finish_and_clear();
    let mut progress: Progress = serde_json::from_reader(io::BufReader::new(report?))?;
    connection.adopt(progress.session.take());
    output.show(&progress, || {
        let remarks = progress.remarks.iter().map(|row| format!("remark on line {}: {}\n", row.line, row.reason));
        let bad = progress.bad_rows.iter().map(|row| format!("line {}: {}\n", row.line, row.reason));
        let lines: String = remarks.chain(bad).collect();
        format!("{lines}{}{}", counts(&progress), if dry_run { " (a dry run: nothing was written)" } else { "" })
    })?;
    match progress.stopped {
        Some(why) => bail!(why),
        None if progress.bad > 0 => bail!("some rows were left out: correct them, and import the file again"),
        None => Ok(()),
    }
}

fn counts(progress: &Progress) -> String {
    let Progress { added, changed, already_here, expired, bad, .. } = progress;
    format!("{added} new, {changed} changed, {already_here} already here, {expired} expired, {bad} left out")
}

/// An export that lacks something is written all the same, and is then reported as a failure.
fn export(mut connection: Connection, subject: Subject, path: Option<&Path>) -> Result<()> {
    let ticket = format!("?ticket={:x}", u128::from_le_bytes(floodline_node::random()));
    let mut body = connection.client.download(&(subject.path() + &ticket))?;
    match path {
        Some(path) => save(body, path)?,
        None => {
            if let Err(error) = io::copy(&mut body, &mut io::stdout().lock()) {
                return despite_early_reader(Err(error)).map_err(broken);
            }
        }
    }
    let outcome = connection.client.download(&format!("/exchange/exported{ticket}"));
    let outcome =
        outcome.map_err(|error| anyhow!("cannot tell whether the export is whole ({error}): export again"))?;
    let Exported { lacks, session } = serde_json::from_reader(io::BufReader::new(outcome))?;
    connection.adopt(session);
    ensure!(lacks.is_empty(), "{}", lacks.join("\n"));
    Ok(())
}

fn broken(error: io::Error) -> anyhow::Error {
    anyhow!("the export broke off ({error}): check `floodline status`, and export again")
}

fn save(body: impl io::Read, path: &Path) -> Result<()> {
    // Only its owner can read it, and half a file never takes the name of a whole one.
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let mut draft = tempfile::NamedTempFile::new_in(folder)
        .map_err(|error| anyhow!("cannot write {} ({error})", path.display()))?;
    let bar = bar(ProgressBar::new_spinner(), "{spinner} {decimal_bytes} written");
    bar.enable_steady_tick(Duration::from_millis(200));
    io::copy(&mut bar.wrap_read(body), &mut draft).map_err(broken)?;
    bar.finish_and_clear();
    draft.as_file().sync_all().map_err(|error| anyhow!("cannot write {} ({error})", path.display()))?;
    draft.persist(path)?;
    // Some file systems cannot sync a folder, and by now the file is whole under either name.
    let _ = std::fs::File::open(folder).and_then(|folder| folder.sync_all());
    Ok(())
}
