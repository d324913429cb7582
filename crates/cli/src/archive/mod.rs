//! Ending an operation: writing and verifying an archive, ruling that it is over, and destroying a device's key.

mod contents;
mod format;

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use clap::{Args, Subcommand};
use floodline_api::{RecordId, Reply, Request};
use floodline_fleet::PublicKey;
use floodline_node::{Ending, Extent, Folder, MAX_BULK_TEXTS, wall_clock};
use serde_json::json;

use self::format::{Heading, Tally, Writer};
use crate::Global;
use crate::connection::{Connection, unexpected};
use crate::fleet::KeyFile;
use crate::output::{Output, count};
use crate::rulings::confirm;
use crate::saving::Draft;
use crate::unlocking::{open_folder, read_new_password, read_password};

#[derive(Subcommand)]
pub enum Command {
    /// Keep all of an operation's records in one encrypted file
    #[command(subcommand)]
    Archive(Archive),
    /// With the device stopped: destroy its key and its store, for good
    ///
    /// It refuses until three other devices, one of them a shelter, hold all that this one does. Once the operation is over,
    /// the coordinator's archive can take their place.
    DestroyKey {
        /// The ruling that `floodline fleet end` has made
        #[arg(long, value_name = "FILE")]
        ended: Option<PathBuf>,
        /// Do not ask first
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        key: KeyFile,
    },
}

#[derive(Subcommand)]
pub enum Archive {
    /// At a shelter: write every record, whole, under a passphrase, which is asked for or read from standard input
    Write {
        file: PathBuf,
        /// Write it even though some texts have not arrived, or this shelter needs an upgrade to read all that it has
        #[arg(long)]
        incomplete: bool,
    },
    /// Decrypt an archive, and check every line of it
    Verify { file: PathBuf },
}

#[derive(Args)]
pub struct End {
    /// An archive of this fleet. Its passphrase is asked for, or read from standard input
    archive: PathBuf,
    /// Where to put the ruling
    #[arg(long, default_value = "operation.ended", value_name = "FILE")]
    out: PathBuf,
    /// Do not ask first
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    key: KeyFile,
}

fn fleet_id(root: &PublicKey) -> String {
    root.0.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn describe(tally: &Tally) -> String {
    let mut text = format!("It has {}.", count(tally.records, "record"));
    for (number, what) in [
        (tally.partial_records, "Records that lack a text or their first update"),
        (tally.unplaced_writes, "Writes that are held back or stranded, and are listed apart"),
        (tally.hidden_writes, "Those of them that an erasure hides, and whose hidden part is left out"),
        (tally.undecided_erasures, "Erasures that await a decision, whose people are left out"),
    ] {
        if number > 0 {
            text += &format!("\n{what}: {number}.");
        }
    }
    text
}

/// Returns what to do next.
fn send_for_texts(device: &Connection, partial: &[RecordId]) -> Result<String> {
    let first = &partial[..partial.len().min(MAX_BULK_TEXTS)];
    let covered: usize = device.client.post_packed("/v1/freight/send-for", &first)?;
    let by_drive = "run `floodline drive fill` at each other shelter, and `floodline drive take` here";
    Ok(match covered == partial.len() {
        true => format!(
            "It has sent for the texts: repeat this after the vehicles' next round. To bring more than their passes can \
             carry, {by_drive}"
        ),
        false => format!(
            "It has sent for the texts of only {covered} of them, which is the most for one round of the vehicles. To bring \
             them all at once, {by_drive}"
        ),
    })
}

fn write(path: &Path, may_be_incomplete: bool, global: &Global) -> Result<()> {
    let (name, device) = (path.display(), &mut Connection::open(global)?);
    ensure!(!path.exists(), "{name} already exists, and was left alone: name another file");
    // The records are read after this, so they have at least these updates, and flag these devices' values.
    let Extent { fleet, root, shelter, through, revocations } = device.client.post_packed("/v1/freight/extent", &())?;
    let Reply::Status(status) = device.ask(Request::Status)? else { return unexpected() };
    ensure!(
        status.needs_upgrade.is_none() || may_be_incomplete,
        "this shelter has writes or rulings of a later release, and would leave out what it cannot read: upgrade it first"
    );
    let (draft, fleet_id, revocations) = (Draft::of(path)?, fleet_id(&root), Some(revocations));
    let heading = |format| Heading { format, fleet, fleet_id, shelter, at: wall_clock().0, through, revocations };
    let mut archive = Writer::begin(draft.file(), &read_new_password("A passphrase for the archive: ")?, heading)?;
    let partial = contents::add_all(device, &mut archive)?;
    let tally = archive.finish()?;
    if !partial.is_empty() {
        let (records, advice) = (count(tally.partial_records, "record"), send_for_texts(device, &partial)?);
        if !may_be_incomplete {
            bail!(
                "nothing was written, because this shelter lacks part of {records}, such as {}. {advice}. If they are lost \
                 for good, add --incomplete",
                partial[0]
            );
        }
    }
    draft.keep_as_new()?;
    global
        .output()
        .show(&tally, || format!("Wrote {name}. Nothing can replace a forgotten passphrase.\n{}", describe(&tally)))
}

fn verify(path: &Path) -> Result<(Heading, Tally)> {
    format::verify(path, || read_password(&format!("The passphrase of {}: ", path.display())))
}

impl End {
    pub fn run(self, output: Output) -> Result<()> {
        let (authority, out) = (self.key.read()?, self.out.display());
        ensure!(!self.out.exists() || Ending::read(&self.out).is_ok(), "{out} is another file: name one with --out");
        let (heading, tally) = verify(&self.archive)?;
        ensure!(heading.fleet_id == fleet_id(&authority.fleet.root), "that archive is of another fleet than this key");
        ensure!(
            tally.undecided_erasures == 0,
            "that archive leaves out people whose erasure awaits a decision: confirm or undo each in `floodline erasures`, \
             deal with its stragglers, and write the archive again"
        );
        ensure!(
            tally.hidden_writes == 0,
            "that archive leaves out held-back or stranded writes that an erasure hides, and has not destroyed: run \
             `floodline held-back --write-again` and `floodline stranded --write-again` at its shelter, deal with any \
             stragglers, and write the archive again"
        );
        let question =
            "Every device can then destroy its key, so that only this archive is left. Is the operation over?";
        confirm(self.yes, &format!("{}\n{question}", describe(&tally).replace('\n', " ")))?;
        Ending::sign(&authority, tally.archived).write(&self.out)?;
        output.show(&json!({"ruling": self.out}), || {
            format!("Wrote {out}. Keep two copies of the archive, and run `floodline destroy-key --ended {out}` at each device.")
        })
    }
}

impl Command {
    pub fn run(self, global: &Global) -> Result<()> {
        match self {
            Self::Archive(Archive::Write { file, incomplete }) => write(&file, incomplete, global),
            Self::Archive(Archive::Verify { file }) => {
                let (Heading { fleet, shelter, .. }, tally) = verify(&file)?;
                global.output().show(&tally, || format!("Sound: {shelter}'s archive of {fleet}.\n{}", describe(&tally)))
            }
            Self::DestroyKey { ended, yes, key } => {
                let ending = ended.map(|path| Ending::read(&path)).transpose()?;
                if Folder::finish_destroying(&global.data())? {
                    let text = "An earlier command had destroyed this device's key. The store is now gone too.";
                    return global.output().show(&json!({"destroyed": null}), || text.into());
                }
                let folder = open_folder(global, Some(&key))?;
                let name = folder.enrolment()?.certificate.claims.name;
                confirm(yes, &format!("Nothing can undo this. Really destroy the key and the store of {name}?"))?;
                folder.destroy_key(ending.as_ref())?;
                global
                    .output()
                    .show(&json!({"destroyed": name}), || format!("The key and the store of {name} are gone."))
            }
        }
    }
}
