//! Ending an operation: writing and verifying an archive, ruling that it is over, and destroying a device's key.

mod format;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use floodline_api::{Follow, Reading, Reply, Request};
use floodline_fleet::PublicKey;
use floodline_node::{Ending, Extent, wall_clock};
use serde_json::json;

use self::format::{Heading, Line, Tally, Writer};
use crate::Global;
use crate::connection::{Connection, unexpected};
use crate::fleet::KeyFile;
use crate::output::{Output, count};
use crate::rulings::confirm;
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
        /// Write it even though some texts have not arrived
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
        (tally.undecided_erasures, "Erasures that await a decision, whose people are left out"),
    ] {
        if number > 0 {
            text += &format!("\n{what}: {number}.");
        }
    }
    text
}

/// The feed has every record, even one whose create has not come, and none that is erased.
fn add_records(device: &mut Connection, archive: &mut Writer) -> Result<()> {
    let (mut follow, mut added) = (Follow::default(), BTreeSet::new());
    loop {
        let Reply::Changes(page) = device.ask(Request::Changes(follow.clone()))? else { return unexpected() };
        ensure!(page.rewound == 0, "the shelter has lost updates meanwhile: try again once it has caught up");
        for mut view in page.records.into_iter().filter(|view| added.insert(view.id)) {
            if !view.pending.is_empty() {
                view = match device.ask(Request::Fetch(view.id))? {
                    Reply::Reading(Reading::Whole(view) | Reading::Partial(view)) => view,
                    Reply::Reading(Reading::Erased) => continue,
                    _ => return unexpected(),
                };
            }
            archive.add(Line::Record(view))?;
        }
        follow.cursor = Some(page.cursor);
        if !page.more {
            return Ok(());
        }
    }
}

fn add_the_rest(device: &mut Connection, archive: &mut Writer) -> Result<()> {
    for request in [|from| Request::HeldBack { from }, |from| Request::Stranded { from }] {
        let mut next = Some(0);
        while let Some(from) = next {
            let Reply::Stranded(page) = device.ask(request(from))? else { return unexpected() };
            page.writes.into_iter().try_for_each(|write| archive.add(Line::UnplacedWrite(write)))?;
            next = page.next;
        }
    }
    let Reply::Erasures(list) = device.ask(Request::Erasures)? else { return unexpected() };
    for mut erasure in list.erasures {
        erasure.entries.iter_mut().for_each(|entry| entry.names.clear());
        erasure.stragglers.iter_mut().for_each(|straggler| straggler.names.clear());
        archive.add(Line::Erasure(erasure))?;
    }
    Ok(())
}

fn write(path: &Path, may_be_incomplete: bool, global: &Global) -> Result<()> {
    let (name, device) = (path.display(), &mut Connection::open(global)?);
    ensure!(!path.exists(), "{name} already exists, and was left alone: name another file");
    // The records are read after this, so they have at least these updates.
    let Extent { fleet, root, shelter, through } = device.client.post_packed("/v1/freight/extent", &())?;
    let draft = tempfile::NamedTempFile::new_in(floodline_platform::parent_folder(path));
    let draft = draft.with_context(|| format!("cannot write {name}"))?;
    let heading = |format| Heading { format, fleet, fleet_id: fleet_id(&root), shelter, at: wall_clock().0, through };
    let mut archive = Writer::begin(draft.as_file(), read_new_password("A passphrase for the archive: ")?, heading)?;
    add_records(device, &mut archive)?;
    add_the_rest(device, &mut archive)?;
    let tally = archive.finish()?;
    ensure!(
        tally.partial_records == 0 || may_be_incomplete,
        "nothing was written, because this shelter lacks part of {}. It has sent for the texts: repeat this after the \
         vehicles' next round. If they are lost for good, add --incomplete",
        count(tally.partial_records, "record")
    );
    draft.persist_noclobber(path).with_context(|| format!("cannot write {name}"))?;
    floodline_platform::sync_parent_folder(path)?;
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
