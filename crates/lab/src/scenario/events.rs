//! What people do, and the compressed file of JSON lines that holds it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::sync_channel;

use floodline_api::{Kind, Request};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;

use crate::{LabError, Time};

/// In time order. Those before time zero are the records that exist at the start.
#[derive(Clone, Debug)]
pub enum Events {
    Listed(Vec<Event>),
    /// Read as it is needed, since it may hold gigabytes.
    File(PathBuf),
}

impl Default for Events {
    fn default() -> Self {
        Self::Listed(Vec::new())
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Event {
    pub t: Time,
    pub device: String,
    pub op: Op,
}

/// `record` and `about` are labels: the lab remembers which id the store gave to each.
#[derive(Clone, Debug, PartialEq)]
pub enum Op {
    Create {
        record: String,
        kind: Kind,
        about: Option<String>,
        fields: Fields,
    },
    Edit {
        record: String,
        set: Fields,
        unset: Vec<String>,
        add: Vec<(String, i64)>,
    },
    Read {
        record: String,
    },
    Search {
        name: String,
    },
    Fetch {
        record: String,
    },
    Release {
        record: String,
    },
    /// At a shelter: the named device is gone for good.
    DeclareLost {
        lost: String,
    },
    /// Any request, as it stands.
    Ask(Box<Request>),
}

impl Op {
    /// The label of the record whose id must be known first.
    pub fn needs(&self) -> Option<&str> {
        match self {
            Self::Create { about, .. } => about.as_deref(),
            Self::Edit { record, .. } | Self::Read { record } | Self::Fetch { record } | Self::Release { record } => {
                Some(record)
            }
            Self::Search { .. } | Self::DeclareLost { .. } | Self::Ask(_) => None,
        }
    }

    pub fn is_write(&self) -> bool {
        matches!(self, Self::Create { .. } | Self::Edit { .. })
    }
}

/// A JSON object, kept as text: as maps, a valley's events would take several times the memory.
#[derive(Clone, Debug, Default)]
pub struct Fields(Option<Box<RawValue>>);

impl Fields {
    pub fn to_map(&self) -> BTreeMap<String, Value> {
        self.0.as_ref().and_then(|text| serde_json::from_str(text.get()).ok()).unwrap_or_default()
    }

    /// False only if no field's name has this word. It is quicker than decoding them.
    pub(crate) fn may_name(&self, word: &str) -> bool {
        self.0.as_ref().is_some_and(|text| text.get().contains(word) || text.get().contains("\\u00"))
    }

    fn checked(text: Option<Box<RawValue>>) -> Result<Self, String> {
        match text {
            Some(text) if !text.get().starts_with('{') => Err("fields must be a JSON object".into()),
            text => Ok(Self(text)),
        }
    }
}

impl PartialEq for Fields {
    fn eq(&self, other: &Self) -> bool {
        self.to_map() == other.to_map()
    }
}

impl<K: Into<String>> FromIterator<(K, Value)> for Fields {
    fn from_iter<I: IntoIterator<Item = (K, Value)>>(fields: I) -> Self {
        let map: BTreeMap<String, Value> = fields.into_iter().map(|(name, value)| (name.into(), value)).collect();
        Self(serde_json::value::to_raw_value(&map).ok())
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Line {
    t: Time,
    device: String,
    op: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    record: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    kind: Option<Kind>,
    #[serde(skip_serializing_if = "Option::is_none")]
    about: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    fields: Option<Box<RawValue>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    set: Option<Box<RawValue>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    unset: Vec<String>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    add: BTreeMap<String, i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    request: Option<Box<Request>>,
}

impl Event {
    fn parse(text: &[u8]) -> Result<Self, String> {
        let line: Line = serde_json::from_slice(text).map_err(|error| error.to_string())?;
        let missing = |key: &str| format!("a {:?} event needs {key:?}", line.op);
        let record = line.record.ok_or_else(|| missing("record"));
        let name = || line.name.ok_or_else(|| missing("name"));
        let op = match &*line.op {
            "create" => Op::Create {
                record: record?,
                kind: line.kind.ok_or_else(|| missing("kind"))?,
                about: line.about,
                fields: Fields::checked(line.fields)?,
            },
            "edit" => Op::Edit {
                record: record?,
                set: Fields::checked(line.set)?,
                unset: line.unset,
                add: line.add.into_iter().collect(),
            },
            "read" => Op::Read { record: record? },
            "search" => Op::Search { name: name()? },
            "fetch" => Op::Fetch { record: record? },
            "release" => Op::Release { record: record? },
            "declare_lost" => Op::DeclareLost { lost: name()? },
            "ask" => Op::Ask(line.request.ok_or_else(|| missing("request"))?),
            other => return Err(format!("{other:?} is not an op: try create, edit, read or search")),
        };
        Ok(Self { t: line.t, device: line.device, op })
    }

    fn into_line(self) -> Line {
        let base = |op: &str, record| Line { t: self.t, device: self.device, op: op.into(), record, ..Line::default() };
        match self.op {
            Op::Create { record, kind, about, fields } => {
                Line { kind: Some(kind), about, fields: fields.0, ..base("create", Some(record)) }
            }
            Op::Edit { record, set, unset, add } => {
                Line { set: set.0, unset, add: add.into_iter().collect(), ..base("edit", Some(record)) }
            }
            Op::Read { record } => base("read", Some(record)),
            Op::Search { name } => Line { name: Some(name), ..base("search", None) },
            Op::Fetch { record } => base("fetch", Some(record)),
            Op::Release { record } => base("release", Some(record)),
            Op::DeclareLost { lost } => Line { name: Some(lost), ..base("declare_lost", None) },
            Op::Ask(request) => Line { request: Some(request), ..base("ask", None) },
        }
    }
}

/// Lines are parsed in parallel, this many bytes of them at a time.
const BLOCK_BYTES: u64 = 16 << 20;

impl Events {
    pub fn for_each(&self, mut visit: impl FnMut(Event) -> Result<(), LabError>) -> Result<(), LabError> {
        match self {
            Self::Listed(events) => events.iter().cloned().try_for_each(visit),
            Self::File(path) => std::thread::scope(|scope| {
                let (blocks, decompressed) = sync_channel(2);
                let reader = scope.spawn(move || read_blocks(path, |block| blocks.send(block).is_ok()));
                let mut number = 0;
                for block in decompressed {
                    let lines: Vec<_> = block.par_split(|&byte| byte == b'\n').map(parse_unless_blank).collect();
                    // A block ends with a newline, so its last piece is not a line.
                    let count = lines.len() - usize::from(block.ends_with(b"\n"));
                    for line in lines.into_iter().take(count) {
                        number += 1;
                        let event = line.map_err(|error| LabError::in_file(path)(format!("line {number}: {error}")))?;
                        event.map_or(Ok(()), &mut visit)?;
                    }
                }
                reader.join().expect("reading does not panic").map_err(LabError::in_file(path))
            }),
        }
    }

    /// By way of a draft, since `path` may be the file that they are being read from.
    pub(super) fn write(&self, path: &Path) -> Result<(), LabError> {
        let draft = path.with_extension("draft");
        let file = File::create(&draft).map_err(LabError::in_file(&draft))?;
        let mut encoder = zstd::Encoder::new(file, 1).map_err(LabError::in_file(path))?;
        self.for_each(|event| {
            let line = serde_json::to_string(&event.into_line()).expect("events always encode");
            writeln!(encoder, "{line}").map_err(LabError::in_file(path))
        })?;
        encoder.finish().and_then(|_| std::fs::rename(draft, path)).map_err(LabError::in_file(path))
    }
}

fn parse_unless_blank(line: &[u8]) -> Result<Option<Event>, String> {
    (!line.trim_ascii().is_empty()).then(|| Event::parse(line)).transpose()
}

fn read_blocks(path: &Path, mut take: impl FnMut(Vec<u8>) -> bool) -> std::io::Result<()> {
    let mut text = BufReader::new(zstd::Decoder::new(File::open(path)?)?);
    loop {
        let mut block = Vec::with_capacity(2 * BLOCK_BYTES as usize);
        text.by_ref().take(BLOCK_BYTES).read_to_end(&mut block)?;
        text.read_until(b'\n', &mut block)?;
        if block.is_empty() || !take(block) {
            return Ok(());
        }
    }
}
