//! The desk's commands: importing, exporting, and who may sign in.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use clap::{Subcommand, ValueEnum};
use floodline_api::AccessScope;
use floodline_desk::Exported;
use indicatif::{ProgressBar, ProgressStyle};

use crate::Global;
use crate::connection::Connection;
use crate::import::Import;
use crate::output::{despite_early_reader, print};
use crate::saving::Draft;
use crate::unread::{self, Clear};

#[derive(Subcommand)]
pub enum Command {
    /// Import rosters, supplies or people from CSV or .xlsx, or people from PFIF. Importing a file twice adds nothing
    Import(Box<Import>),
    /// List the imported text that was not understood, and that keeps people off the kiosk until it is cleared
    Unread,
    /// Say that you have read such text, and that it is no reason to keep anybody from the public
    Clear(Clear),
    /// Export people as PFIF 1.4, or rosters or supplies as CSV with HXL hashtags
    Export {
        subject: Subject,
        /// [default: standard output]
        file: Option<PathBuf>,
        /// At a shelter: only the people whose entry_date is at least this, as in 2027-01-31T09:00:00Z
        #[arg(long, value_name = "TIME")]
        min_entry_date: Option<jiff::Timestamp>,
    },
    /// Let someone sign in at this device's desk, or set their password. It is asked for, or read from standard input
    Staff {
        name: String,
        /// volunteer, caseworker or admin [default: the role that they have, or volunteer for a new account, or admin for
        /// the first]
        #[arg(long, value_parser = role)]
        role: Option<AccessScope>,
    },
    /// Export the log of sign-ins, exports, changes of accounts and views of protected people, as CSV
    AccessLog {
        /// [default: standard output]
        file: Option<PathBuf>,
    },
    /// Print the desk's wording. Save a translation of it as words.toml in the data folder
    Words,
}

fn role(name: &str) -> Result<AccessScope, &'static str> {
    AccessScope::ROLES.into_iter().find(|role| role.name() == name).ok_or("a role is volunteer, caseworker or admin")
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Subject {
    People,
    Rosters,
    Supplies,
}

impl Subject {
    pub fn path(self) -> String {
        format!("/exchange/{}", self.to_possible_value().expect("none is hidden").get_name())
    }
}

impl Command {
    pub fn run(self, global: &Global) -> Result<()> {
        let open = || Connection::open(global);
        match self {
            Self::Import(import) => import.run(open()?, global.output()),
            Self::Unread => unread::list(open()?, global.output()),
            Self::Clear(clear) => clear.run(open()?, global.output()),
            Self::Export { subject, file, min_entry_date } => export(open()?, subject, min_entry_date, file.as_deref()),
            Self::Staff { name, role } => {
                let client = open()?.client;
                let password = crate::unlocking::read_password(&format!("A password for {name}: "))?;
                let role = role.map_or("", AccessScope::name);
                client.submit("/staff", [("name", &*name), ("password", &password), ("role", role)])?;
                let hint = if role.is_empty() {
                    " A new account is a volunteer's, unless it is the first or --role is given."
                } else {
                    ""
                };
                global.output().show(&serde_json::json!({ "name": name }), || format!("{name} can now sign in.{hint}"))
            }
            Self::AccessLog { file } => {
                let mut body = open()?.client.download("/staff/log.csv")?;
                match file {
                    Some(path) => save(body, &path),
                    None => {
                        despite_early_reader(io::copy(&mut body, &mut io::stdout().lock()).map(drop)).map_err(broken)
                    }
                }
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

pub fn bar(bar: ProgressBar, template: &str) -> ProgressBar {
    bar.with_style(ProgressStyle::with_template(template).expect("the template is valid"))
}

/// An export that lacks something is written all the same, and is then reported as a failure.
fn export(
    mut connection: Connection,
    subject: Subject,
    since: Option<jiff::Timestamp>,
    path: Option<&Path>,
) -> Result<()> {
    let ticket = format!("?ticket={:x}", u128::from_le_bytes(floodline_node::random()));
    let since = since.map(|since| format!("&min_entry_date={since}")).unwrap_or_default();
    let mut body = connection.client.download(&(subject.path() + &ticket + &since))?;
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
    let Exported { lacks, session, withheld, waiting, .. } = serde_json::from_reader(io::BufReader::new(outcome))?;
    connection.adopt(session);
    if withheld > 0 {
        eprintln!("Left out because of \"do not disclose\": {withheld}. The file is not a head count.");
    }
    if waiting > 0 {
        eprintln!("Left out until somebody clears imported text about them: {waiting}. See `floodline unread`.");
    }
    ensure!(lacks.is_empty(), "{}", lacks.join("\n"));
    Ok(())
}

fn broken(error: io::Error) -> anyhow::Error {
    anyhow!("the export broke off ({error}): check `floodline status`, and export again")
}

fn save(body: impl io::Read, path: &Path) -> Result<()> {
    let draft = Draft::of(path)?;
    let bar = bar(ProgressBar::new_spinner(), "{spinner} {decimal_bytes} written");
    bar.enable_steady_tick(Duration::from_millis(200));
    io::copy(&mut bar.wrap_read(body), &mut draft.file()).map_err(broken)?;
    bar.finish_and_clear();
    draft.replace()
}
