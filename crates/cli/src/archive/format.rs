//! An archive's file: lines of JSON, encrypted with age. docs/archive.md describes it, and it must stay readable.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;

use age::secrecy::SecretString;
use age::stream::StreamWriter;
use anyhow::{Context, Result, anyhow, bail, ensure};
use floodline_api::{DeviceId, Erasure, ErasureState, RecordView, StrandedWrite, UpdateId};
use floodline_node::{Archived, typed};
use serde::{Deserialize, Serialize};

const FORMAT: u32 = 1;
/// The base-2 logarithm of scrypt's cost: what the `age` program uses, and the most that it takes. The library would go by
/// this computer's speed, so that a busy one would write a weak archive, or refuse a sound one.
const WORK_FACTOR: u8 = 18;
const MAX_WORK_FACTOR: u8 = 22;
const NOT_WRITTEN: &str = "cannot write the archive";

#[derive(Clone, Serialize, Deserialize)]
pub struct Heading {
    pub format: u32,
    pub fleet: String,
    /// The fleet's public key, in hexadecimal.
    pub fleet_id: String,
    pub shelter: String,
    /// Seconds since 1970.
    pub at: i64,
    /// The last update of each writer that the shelter had when it began.
    pub through: Vec<UpdateId>,
    /// The devices whose revocation it had heard of. Release 0.3.0 did not say.
    #[serde(default)]
    pub revocations: Option<BTreeSet<DeviceId>>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Line {
    Archive(Heading),
    Record(RecordView),
    /// A write that no log has taken.
    UnplacedWrite(StrandedWrite),
    Erasure(Erasure),
    /// How many lines there are before this one.
    End(u64),
}

/// What the lines so far add up to. The writer and the verifier both use it.
#[derive(Default, Serialize)]
pub struct Tally {
    pub records: u64,
    /// Those that lack a text, or their create.
    pub partial_records: u64,
    pub unplaced_writes: u64,
    /// Those of them with a part that an erasure only hides, and that no record has either.
    pub hidden_writes: u64,
    /// They hide people whom the archive therefore lacks, and who may yet be shown again.
    pub undecided_erasures: u64,
    #[serde(skip)]
    pub archived: Archived,
    #[serde(skip)]
    lines: u64,
}

impl Tally {
    fn add(&mut self, line: &Line) {
        self.lines += 1;
        match line {
            Line::Archive(heading) => {
                self.archived.through.clone_from(&heading.through);
                self.archived.rulings.revocations.clone_from(&heading.revocations);
            }
            Line::Record(view) => {
                self.records += 1;
                self.partial_records += u64::from(view.kind.is_none() || !view.pending.is_empty());
                let awaited = view.pending_values.values().flat_map(|values| &values.awaited);
                self.archived.missing_texts.extend(awaited.map(|value| value.by));
            }
            Line::UnplacedWrite(write) => {
                self.unplaced_writes += 1;
                self.hidden_writes += u64::from(write.hidden && write.written_again.is_none());
                self.archived.singly.insert(write.update);
                self.archived.missing_texts.extend(write.lacks_text.then_some(write.update));
            }
            Line::Erasure(erasure) => {
                let is_decided = matches!(erasure.state, ErasureState::Final | ErasureState::Undone);
                let rulings = &mut self.archived.rulings;
                rulings.final_erasures.extend((erasure.state == ErasureState::Final).then_some(erasure.id));
                rulings.undone_erasures.extend((erasure.state == ErasureState::Undone).then_some(erasure.id));
                self.undecided_erasures += u64::from(!is_decided || !erasure.stragglers.is_empty());
            }
            Line::End(_) => {}
        }
    }
}

pub struct Writer<'a> {
    out: BufWriter<StreamWriter<&'a File>>,
    tally: Tally,
}

impl<'a> Writer<'a> {
    pub fn begin(file: &'a File, passphrase: &str, heading: impl FnOnce(u32) -> Heading) -> Result<Self> {
        let mut recipient = age::scrypt::Recipient::new(SecretString::from(typed::normal(passphrase)));
        recipient.set_work_factor(WORK_FACTOR);
        let encryptor = age::Encryptor::with_recipients([&recipient as &dyn age::Recipient].into_iter())?;
        let mut writer = Self { out: BufWriter::new(encryptor.wrap_output(file)?), tally: Tally::default() };
        writer.add(Line::Archive(heading(FORMAT)))?;
        Ok(writer)
    }

    pub fn add(&mut self, line: Line) -> Result<()> {
        self.tally.add(&line);
        serde_json::to_writer(&mut self.out, &line).context(NOT_WRITTEN)?;
        self.out.write_all(b"\n").context(NOT_WRITTEN)
    }

    pub fn finish(mut self) -> Result<Tally> {
        self.add(Line::End(self.tally.lines))?;
        let stream = self.out.into_inner().map_err(std::io::IntoInnerError::into_error);
        stream.and_then(StreamWriter::finish).context(NOT_WRITTEN)?;
        Ok(self.tally)
    }
}

/// Decrypts and reads every line. `passphrase` is called once the file is known to be an archive.
pub fn verify(path: &Path, passphrase: impl FnOnce() -> Result<String>) -> Result<(Heading, Tally)> {
    let name = path.display();
    let open = || {
        let file = BufReader::new(File::open(path).with_context(|| format!("cannot read {name}"))?);
        age::Decryptor::new_buffered(file).map_err(|_| anyhow!("{name} is not an archive"))
    };
    let mut first = Some(open()?);
    let clear = typed::spellings(&passphrase()?).find_map(|spelling| {
        let mut identity = age::scrypt::Identity::new(SecretString::from(spelling));
        identity.set_max_work_factor(MAX_WORK_FACTOR);
        first.take().or_else(|| open().ok())?.decrypt([&identity as &dyn age::Identity].into_iter()).ok()
    });
    let clear =
        clear.with_context(|| format!("that is not the passphrase of {name}, or the file's start is damaged"))?;
    let (mut heading, mut tally, mut has_ended) = (None, Tally::default(), false);
    for text in BufReader::new(clear).lines() {
        let damaged = || format!("{name} is damaged, or has been cut short, at line {}", tally.lines + 1);
        let line: Line = serde_json::from_str(&text.with_context(damaged)?).with_context(damaged)?;
        match (&line, &heading) {
            (Line::Archive(first), None) if first.format != FORMAT => bail!("a later release wrote {name}"),
            (Line::Archive(first), None) => heading = Some(first.clone()),
            (Line::Archive(_), Some(_)) | (_, None) => bail!(damaged()),
            _ => {}
        }
        has_ended = matches!(line, Line::End(lines) if lines == tally.lines);
        tally.add(&line);
    }
    ensure!(has_ended, "{name} has been cut short");
    Ok((heading.expect("a line follows only a heading"), tally))
}
