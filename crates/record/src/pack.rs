//! Packs a run of updates into columns, in about a tenth of their size as JSON.
//!
//! Everything that repeats (writers, records, shapes of updates, words) is spelt out the first time
//! and numbered after that. The dictionaries start empty, so nothing is assumed about the language.

use std::collections::BTreeMap;
use std::fmt::Write;

use crate::columns::{ColumnReader, ColumnWriter};
use crate::shape::{ABSORBS, EDIT, cut_action, cut_target, join_target, parse_action, split_at_action};
use crate::template::{self, Filling, NUMBER, WORD};
use crate::{Action, Change, Coder, DeviceId, Digest, Target, Timestamp, Update, UpdateId, Writer};

/// The most updates in one pack.
pub const MAX_PACKED: usize = 8192;
/// The most that a pack's updates may weigh, by [`Update::weight`]. It bounds the memory that unpacking takes.
pub const MAX_PACKED_WEIGHT: usize = 4 << 20;

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
#[error("the bytes are not well-formed updates")]
pub struct Malformed;

// The columns that every pack has. Those for the holes of templates follow, two for each label.
const COUNT: usize = 0;
const AUTHOR: usize = 1;
const SEQ_GAP: usize = 2;
const TIME: usize = 3;
const SHAPE: usize = 4;
const SHAPE_PARTS: usize = 5;
const TEMPLATE: usize = 6;
const DEVICE: usize = 7;
const INCARNATION: usize = 8;
const RECORD: usize = 9;
const NAMED_WRITER: usize = 10;
const NAMED_SEQ: usize = 11;
const ABSORBED: usize = 12;
const DIGEST: usize = 13;
const REPLACED: usize = 14;
const FIRST_HOLE: usize = 15;

/// What an edit replaces is mostly one of its record's last few updates, and is then named by how far back that is.
const LOOK_BACK: usize = 127;

/// The columns of a template's holes.
#[derive(Default)]
struct Labels(BTreeMap<(char, String), usize>);

impl Labels {
    fn columns(&mut self, template: &str) -> Vec<usize> {
        let column = |(mark, label): (char, &str)| {
            let next = FIRST_HOLE + 2 * self.0.len();
            *self.0.entry((mark, label.chars().take(32).collect())).or_insert(next)
        };
        template::holes(template).into_iter().map(column).collect()
    }
}

/// Writes 0 for a new item, which the caller must then spell out, and otherwise the item's number.
fn is_new<T: Ord>(out: &mut ColumnWriter, column: usize, seen: &mut BTreeMap<T, u64>, item: T) -> bool {
    let next = seen.len() as u64 + 1;
    let number = *seen.entry(item).or_insert(next);
    out.number(column, if number == next { 0 } else { number });
    number == next
}

#[derive(Default)]
struct Packer<'a> {
    out: ColumnWriter,
    writers: BTreeMap<Writer, u64>,
    last_seq: BTreeMap<Writer, u32>,
    last_time: i64,
    records: BTreeMap<UpdateId, u64>,
    updates_of: BTreeMap<UpdateId, Vec<UpdateId>>,
    shapes: BTreeMap<(u64, usize, Vec<String>), u64>,
    templates: BTreeMap<String, u64>,
    hole_columns: BTreeMap<String, Vec<usize>>,
    labels: Labels,
    words: BTreeMap<usize, BTreeMap<&'a str, u64>>,
}

/// The updates must be well-formed, and within [`MAX_PACKED`] and [`MAX_PACKED_WEIGHT`].
pub fn pack<'a>(updates: impl ExactSizeIterator<Item = &'a Update>) -> Vec<u8> {
    let mut packer = Packer::default();
    packer.out.number(COUNT, updates.len() as u64);
    updates.for_each(|update| packer.update(update));
    packer.out.finish()
}

impl<'a> Packer<'a> {
    fn update(&mut self, update: &'a Update) {
        self.writer(AUTHOR, update.id.writer);
        let last = self.last_seq.insert(update.id.writer, update.id.seq).unwrap_or(0);
        self.out.signed(SEQ_GAP, i64::from(update.id.seq) - i64::from(last) - 1);
        self.out.signed(TIME, update.at.0.wrapping_sub(self.last_time));
        self.last_time = update.at.0;

        let (target, named) = cut_target(update.target);
        let (templates, fillings): (Vec<_>, Vec<_>) = update.changes.iter().map(cut_change).unzip();
        self.shape(target, update.replaces.len(), &templates);
        if let Some(record) = named
            && is_new(&mut self.out, RECORD, &mut self.records, record)
        {
            self.id(record);
        }
        for &id in &update.replaces {
            let earlier = self.updates_of.get(&update.record()).into_iter().flatten();
            let back = earlier.rev().take(LOOK_BACK).position(|&earlier| earlier == id);
            self.out.number(REPLACED, back.map_or(0, |back| back as u64 + 1));
            if back.is_none() {
                self.id(id);
            }
        }
        self.updates_of.entry(update.record()).or_default().push(update.id);
        for ((template, fillings), change) in templates.iter().zip(fillings).zip(&update.changes) {
            self.fill(template, fillings);
            if change.absorbed != 0 {
                self.out.signed(ABSORBED, change.absorbed);
            }
        }
        if let Some(digest) = update.body {
            self.out.bytes(DIGEST, &digest.0);
        }
    }

    fn writer(&mut self, column: usize, writer: Writer) {
        if is_new(&mut self.out, column, &mut self.writers, writer) {
            self.out.number(DEVICE, writer.device.0.into());
            self.out.bytes(INCARNATION, &writer.incarnation.to_le_bytes());
        }
    }

    fn id(&mut self, id: UpdateId) {
        self.writer(NAMED_WRITER, id.writer);
        let near = self.last_seq.get(&id.writer).map_or(id.seq, |last| last.wrapping_sub(id.seq));
        self.out.number(NAMED_SEQ, near.into());
    }

    fn shape(&mut self, target: u64, replaces: usize, templates: &[String]) {
        if !is_new(&mut self.out, SHAPE, &mut self.shapes, (target, replaces, templates.to_vec())) {
            return;
        }
        for part in [target, replaces as u64, templates.len() as u64] {
            self.out.number(SHAPE_PARTS, part);
        }
        for template in templates {
            if is_new(&mut self.out, SHAPE_PARTS, &mut self.templates, template.clone()) {
                self.out.text(TEMPLATE, template);
                self.hole_columns.insert(template.clone(), self.labels.columns(template));
            }
        }
    }

    fn fill(&mut self, template: &str, fillings: Vec<Filling<'a>>) {
        for (&column, filling) in self.hole_columns[template].iter().zip(fillings) {
            match filling {
                Filling::Number(number) => self.out.number(column, number),
                Filling::Word(word) => {
                    if is_new(&mut self.out, column, self.words.entry(column).or_default(), word) {
                        self.out.text(column + 1, word);
                    }
                }
            }
        }
    }
}

fn cut_change(change: &Change) -> (String, Vec<Filling<'_>>) {
    let (mut text, mut fillings) = (String::new(), Vec::new());
    template::cut(&change.field, &mut text, &mut fillings);
    cut_action(change, &mut text, &mut fillings);
    (text, fillings)
}

struct Shape {
    target: u64,
    replaces: u64,
    templates: Vec<usize>,
}

struct Unpacker {
    input: ColumnReader,
    writers: Vec<Writer>,
    last_seq: BTreeMap<Writer, u32>,
    last_time: i64,
    records: Vec<UpdateId>,
    updates_of: BTreeMap<UpdateId, Vec<UpdateId>>,
    shapes: Vec<Shape>,
    templates: Vec<(String, Vec<usize>)>,
    labels: Labels,
    words: BTreeMap<usize, Vec<Box<str>>>,
    weight: usize,
}

/// The inverse of [`pack`] and of [`crate::pack_adaptive`]. It is safe on any bytes, and returns only well-formed updates.
pub fn unpack(packed: &[u8]) -> Result<Vec<Update>, Malformed> {
    Coder::default().decode(packed)
}

pub(crate) fn unpack_columns(packed: &[u8]) -> Result<Vec<Update>, Malformed> {
    unpack_unchecked(packed).ok().filter(|updates| updates.iter().all(Update::is_well_formed)).ok_or(Malformed)
}

/// The inverse of [`pack`] alone. It is safe on any bytes, but the updates need not be well formed.
pub fn unpack_unchecked(packed: &[u8]) -> Result<Vec<Update>, Malformed> {
    let mut unpacker = Unpacker {
        input: ColumnReader::new(packed)?,
        writers: Vec::new(),
        last_seq: BTreeMap::new(),
        last_time: 0,
        records: Vec::new(),
        updates_of: BTreeMap::new(),
        shapes: Vec::new(),
        templates: Vec::new(),
        labels: Labels::default(),
        words: BTreeMap::new(),
        weight: 0,
    };
    let count = at_most(unpacker.input.number(COUNT)?, MAX_PACKED)?;
    (0..count).map(|_| unpacker.update()).collect()
}

fn at_most(number: u64, limit: usize) -> Result<usize, Malformed> {
    usize::try_from(number).ok().filter(|&number| number <= limit).ok_or(Malformed)
}

/// The index of an item that has been seen, or nothing if a new one follows.
fn known(input: &mut ColumnReader, column: usize, seen: usize) -> Result<Option<usize>, Malformed> {
    Ok(at_most(input.number(column)?, seen)?.checked_sub(1))
}

impl Unpacker {
    fn update(&mut self) -> Result<Update, Malformed> {
        let writer = self.writer(AUTHOR)?;
        let last = self.last_seq.entry(writer).or_default();
        *last = last.wrapping_add(self.input.signed(SEQ_GAP)? as u32).wrapping_add(1);
        let id = UpdateId { writer, seq: *last };
        self.last_time = self.last_time.wrapping_add(self.input.signed(TIME)?);

        let shape = self.shape()?;
        let Shape { target, replaces, .. } = self.shapes[shape];
        let target = join_target(target, || self.record())?;
        let record = if let Target::Edit(record) = target { record } else { id };
        let replaces = (0..replaces).map(|_| self.replaced(record)).collect::<Result<_, _>>()?;
        self.updates_of.entry(record).or_default().push(id);
        let (mut changes, mut bytes) = (Vec::with_capacity(self.shapes[shape].templates.len()), 0);
        for index in 0..self.shapes[shape].templates.len() {
            changes.push(self.change(self.shapes[shape].templates[index], &mut bytes)?);
        }
        let has_body = changes.iter().any(|change| matches!(change.action, Action::SetLong(_)));
        let body = if has_body { Some(Digest(self.input.bytes(DIGEST)?)) } else { None };
        let update = Update { id, at: Timestamp(self.last_time), target, changes, replaces, body };
        self.weight += update.weight();
        if self.weight <= MAX_PACKED_WEIGHT { Ok(update) } else { Err(Malformed) }
    }

    fn writer(&mut self, column: usize) -> Result<Writer, Malformed> {
        if let Some(index) = known(&mut self.input, column, self.writers.len())? {
            return Ok(self.writers[index]);
        }
        let device = DeviceId(self.input.number(DEVICE)? as u32);
        let writer = Writer { device, incarnation: u32::from_le_bytes(self.input.bytes(INCARNATION)?) };
        self.writers.push(writer);
        Ok(writer)
    }

    fn id(&mut self) -> Result<UpdateId, Malformed> {
        let writer = self.writer(NAMED_WRITER)?;
        let near = self.input.number(NAMED_SEQ)? as u32;
        Ok(UpdateId { writer, seq: self.last_seq.get(&writer).map_or(near, |last| last.wrapping_sub(near)) })
    }

    fn replaced(&mut self, record: UpdateId) -> Result<UpdateId, Malformed> {
        let earlier = self.updates_of.get(&record).map_or(&[][..], Vec::as_slice);
        match known(&mut self.input, REPLACED, earlier.len())? {
            Some(back) => Ok(earlier[earlier.len() - 1 - back]),
            None => self.id(),
        }
    }

    fn record(&mut self) -> Result<UpdateId, Malformed> {
        if let Some(index) = known(&mut self.input, RECORD, self.records.len())? {
            return Ok(self.records[index]);
        }
        let record = self.id()?;
        self.records.push(record);
        Ok(record)
    }

    fn shape(&mut self) -> Result<usize, Malformed> {
        if let Some(index) = known(&mut self.input, SHAPE, self.shapes.len())? {
            return Ok(index);
        }
        let target = at_most(self.input.number(SHAPE_PARTS)?, EDIT as usize)? as u64;
        let replaces = at_most(self.input.number(SHAPE_PARTS)?, crate::update::MAX_REPLACED)? as u64;
        let count = at_most(self.input.number(SHAPE_PARTS)?, crate::update::MAX_CHANGES)?;
        let templates = (0..count).map(|_| self.template()).collect::<Result<_, _>>()?;
        self.shapes.push(Shape { target, replaces, templates });
        Ok(self.shapes.len() - 1)
    }

    fn template(&mut self) -> Result<usize, Malformed> {
        if let Some(index) = known(&mut self.input, SHAPE_PARTS, self.templates.len())? {
            return Ok(index);
        }
        let template = self.input.text(TEMPLATE)?;
        at_most(template.len() as u64, 2 * crate::MAX_WRITE_BYTES)?;
        self.templates.push((template.into(), self.labels.columns(template)));
        Ok(self.templates.len() - 1)
    }

    /// `bytes` adds up the update's text, to stop a few words from being repeated into gigabytes.
    fn change(&mut self, template: usize, bytes: &mut usize) -> Result<Change, Malformed> {
        let (template, columns) = &self.templates[template];
        let (mut text, mut columns) = (String::new(), columns.iter().copied());
        for character in template.chars() {
            match character {
                NUMBER => {
                    let number = self.input.number(columns.next().ok_or(Malformed)?)?;
                    write!(text, "{number}").map_err(|_| Malformed)?;
                }
                WORD => {
                    let column = columns.next().ok_or(Malformed)?;
                    let words = self.words.entry(column).or_default();
                    let index = known(&mut self.input, column, words.len())?.unwrap_or(words.len());
                    if index == words.len() {
                        words.push(self.input.text(column + 1)?.into());
                    }
                    text.extend(["\"", &words[index], "\""]);
                }
                other => text.push(other),
            }
            at_most((*bytes + text.len()) as u64, 2 * crate::update::MAX_SUMMARY_BYTES)?;
        }
        *bytes += text.len();

        let absorbed = if text.ends_with(ABSORBS) { self.input.signed(ABSORBED)? } else { 0 };
        let (field, action) = split_at_action(&text)?;
        Ok(Change { field: field.into(), action: parse_action(action)?, absorbed })
    }
}
