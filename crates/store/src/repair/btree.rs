//! Reading SQLite's pages without SQLite, which can reach a row only from the root of its tree.
//!
//! The format is at <https://www.sqlite.org/fileformat2.html>. Any byte may be damaged, so nothing here trusts one.

use crate::pages::PAGE_SUM_BYTES;

pub struct Page {
    pub bytes: Vec<u8>,
    /// It passed its checksum.
    pub is_sound: bool,
}

/// An entry of a tree's page. Pages are numbered from zero here, and from one in the file.
pub struct Cell<'a> {
    /// Zero in a tree whose rows are their own keys.
    pub rowid: i64,
    pub length: usize,
    /// The start of the record. The rest is in a chain of pages.
    pub local: &'a [u8],
    pub overflow: Option<u32>,
}

#[derive(Clone, Copy)]
pub enum Column<'a> {
    Null,
    Integer(i64),
    Blob(&'a [u8]),
}

/// `rows` is an index tree, which has rows in its inner pages too. The other tables have theirs in leaves, by rowid.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tree {
    Index,
    Table,
}

fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for _ in 0..8 {
        let byte = *bytes.split_off_first()?;
        number = number << 7 | u64::from(byte & 0x7f);
        if byte < 0x80 {
            return Some(number);
        }
    }
    Some(number << 8 | u64::from(*bytes.split_off_first()?))
}

fn word(bytes: &[u8], at: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(at..)?.first_chunk()?))
}

fn pointer(bytes: &[u8], at: usize) -> Option<u32> {
    word(bytes, at)?.checked_sub(1)
}

impl Page {
    fn usable(&self) -> &[u8] {
        &self.bytes[..self.bytes.len() - PAGE_SUM_BYTES]
    }

    pub fn tree(&self) -> Option<Tree> {
        match self.bytes[0] {
            2 | 10 => Some(Tree::Index),
            5 | 13 => Some(Tree::Table),
            _ => None,
        }
    }

    fn is_leaf(&self) -> bool {
        self.bytes[0] & 8 != 0
    }

    fn cell_bytes(&self) -> impl Iterator<Item = &[u8]> {
        let count = if self.tree().is_some() { u16::from_be_bytes([self.bytes[3], self.bytes[4]]) } else { 0 };
        let offsets = self.usable()[if self.is_leaf() { 8 } else { 12 }..].as_chunks().0.iter().take(count.into());
        offsets.filter_map(|&offset| self.usable().get(u16::from_be_bytes(offset).into()..))
    }

    /// In key order.
    pub fn children(&self) -> Vec<u32> {
        let pointers = self.cell_bytes().filter_map(|cell| pointer(cell, 0)).chain(pointer(&self.bytes, 8));
        if self.is_leaf() { Vec::new() } else { pointers.collect() }
    }

    pub fn cells(&self) -> impl Iterator<Item = Cell<'_>> {
        let has_records = self.is_leaf() || self.tree() == Some(Tree::Index);
        self.cell_bytes().filter(move |_| has_records).filter_map(|bytes| self.cell(bytes))
    }

    fn cell<'a>(&self, bytes: &'a [u8]) -> Option<Cell<'a>> {
        let (mut bytes, usable) = (bytes.get(if self.is_leaf() { 0 } else { 4 }..)?, self.usable().len());
        let length = u32::try_from(varint(&mut bytes)?).ok()? as usize;
        let (rowid, most) = match self.tree()? {
            Tree::Table => (varint(&mut bytes)? as i64, usable - 35),
            Tree::Index => (0, (usable - 12) * 64 / 255 - 23),
        };
        if length <= most {
            return Some(Cell { rowid, length, local: bytes.get(..length)?, overflow: None });
        }
        let least = (usable - 12) * 32 / 255 - 23;
        let local = Some(least + (length - least) % (usable - 4)).filter(|local| *local <= most).unwrap_or(least);
        Some(Cell { rowid, length, local: bytes.get(..local)?, overflow: pointer(bytes, local) })
    }

    /// As a page of a record's chain: the next one, and this one's part of the record.
    pub fn as_overflow(&self) -> (Option<u32>, &[u8]) {
        (pointer(&self.bytes, 0), &self.usable()[4..])
    }

    /// As the database's first page: how many pages the database has.
    pub fn page_count(&self) -> u32 {
        word(&self.bytes, 28).unwrap_or(0)
    }

    /// As the database's first page: the first trunk of the list of free pages, and how many pages that has in all.
    pub fn free_list(&self) -> (Option<u32>, usize) {
        (pointer(&self.bytes, 32), word(&self.bytes, 36).unwrap_or(0) as usize)
    }

    /// If it could be a trunk of the list of free pages: the next trunk, and the pages that this one lists.
    pub fn as_trunk(&self, pages: u32) -> Option<(Option<u32>, Vec<u32>)> {
        let (next, count) = (pointer(&self.bytes, 0), word(&self.bytes, 4)? as usize);
        let listed = (0..count).map(|at| pointer(self.usable(), 8 + 4 * at).filter(|page| *page < pages));
        Some((next, listed.collect::<Option<_>>()?)).filter(|_| self.is_sound && next < Some(pages))
    }
}

/// The types of a record's columns, and the bytes that follow them.
fn header(record: &[u8]) -> Option<(impl Iterator<Item = u64>, &[u8])> {
    let (mut types, body) = record.split_at_checked(usize::try_from(varint(&mut &*record)?).ok()?)?;
    varint(&mut types)?;
    Some((std::iter::from_fn(move || varint(&mut types)), body))
}

/// The columns that lie whole within `record`, which may be only its start.
pub fn columns(record: &[u8]) -> Vec<Column<'_>> {
    let Some((types, mut body)) = header(record) else { return Vec::new() };
    let column = |kind: u64| match kind {
        0 => Some(Column::Null),
        1..=6 => {
            let (first, rest) = body.split_off(..[1, 2, 3, 4, 6, 8][kind as usize - 1])?.split_first()?;
            Some(Column::Integer(rest.iter().fold(i64::from(*first as i8), |sum, byte| sum << 8 | i64::from(*byte))))
        }
        8 | 9 => Some(Column::Integer(kind as i64 - 8)),
        12.. if kind.is_multiple_of(2) => body.split_off(..usize::try_from((kind - 12) / 2).ok()?).map(Column::Blob),
        _ => None,
    };
    types.map_while(column).collect()
}

/// Whether the record's first column is null, as it is in `long` and `apart` and in no other table.
pub fn is_long_value(record: &[u8]) -> bool {
    header(record).is_some_and(|(mut types, _)| types.next() == Some(0))
}
