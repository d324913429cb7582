//! Short stand-ins for a row's cells, by which an import tells which of them have changed in the file.

use floodline_api::{RecordView, UpdateId};
use serde_json::Value;

use super::{guests_in, supplies_in};
use crate::fields::text;
use crate::fingerprint;

/// A cell this short stands for itself. Any other has a longer digest.
const MAX_PLAIN_BYTES: usize = 8;
const DIGEST_BYTES: usize = 12;

/// One digest for each of some cells, in a fixed order. They are short enough to travel in a record's summary.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Digests<const N: usize>(pub [String; N]);

pub fn digest(cell: &str) -> String {
    match cell.len() <= MAX_PLAIN_BYTES && cell.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
        true => cell.into(),
        false => fingerprint([cell])[..DIGEST_BYTES].into(),
    }
}

/// The part of an exported row's `version` that says where it was exported: the fleet, and after a dot the camp,
/// if the device was the fleet's only one.
pub fn origin(version: &str) -> &str {
    version.split('-').nth(2).unwrap_or_default()
}

fn checksum(digests: &str) -> String {
    fingerprint([digests])[..4].into()
}

/// Whether the digests in a `version` have been edited. A short cell stands for itself there, so replacing a word all
/// through a file would otherwise hide the change from an import. An earlier release wrote no checksum.
pub fn is_altered(version: &str) -> bool {
    let mut parts = version.split('-');
    let (digests, stated) = (parts.next().unwrap_or_default(), parts.next().and_then(|part| part.split_once('.')));
    (!version.is_empty() && !is_a_version(version)) || stated.is_some_and(|(_, stated)| stated != checksum(digests))
}

/// Whether a cell is the `version` of a supply or a guest in some fleet's export.
pub fn is_a_version(cell: &str) -> bool {
    Digests::<{ supplies_in::CELLS.len() }>::parse(cell).is_some()
        || Digests::<{ guests_in::CELLS.len() }>::parse(cell).is_some()
}

/// Whether a cell has the separators of a `version`, whatever has been replaced between them.
pub fn resembles_a_version(cell: &str) -> bool {
    cell.contains('-') && cell.split('.').count() >= supplies_in::CELLS.len()
}

impl<const N: usize> Digests<N> {
    pub fn of(cells: [impl AsRef<str>; N]) -> Self {
        Self(cells.map(|cell| digest(cell.as_ref())))
    }

    /// Each concurrent value of a field that holds digests.
    pub fn all_in<'a>(view: &'a RecordView, field: &str) -> impl Iterator<Item = Self> + use<'a, N> {
        view.fields.get(field).into_iter().flatten().filter_map(|value| Self::parse(&text(value.value.get(0)?)))
    }

    /// A list, because a summary has room for a longer list than text.
    pub fn to_value(&self) -> Value {
        vec![self.to_text()].into()
    }

    /// An exported row's `version`. It also names the updates behind the row, so that a later export is not taken for
    /// a copy of an earlier one when their cells happen to be the same. It ends with a checksum and its `origin`.
    pub fn to_version(&self, updates: &[UpdateId], origin: &str) -> String {
        let updates: Vec<_> = updates.iter().map(ToString::to_string).collect();
        format!("{}-{}.{}-{origin}", self.to_text(), digest(&updates.join(" ")), checksum(&self.to_text()))
    }

    /// The letter keeps a spreadsheet from taking it for a number.
    pub fn to_text(&self) -> String {
        format!("v{}", self.0.join("."))
    }

    /// Undoes `to_text` or `to_version`.
    pub fn parse(text: &str) -> Option<Self> {
        let text = text.split_once('-').map_or(text, |(digests, _)| digests);
        let digests: Vec<_> = text.strip_prefix('v')?.split('.').map(String::from).collect();
        digests.iter().all(|digest| digest.len() <= DIGEST_BYTES).then_some(Self(digests.try_into().ok()?))
    }
}
