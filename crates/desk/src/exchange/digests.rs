//! What a file last said. Comparing with that, and not with the current values, tells a change in the file from a
//! change at the desk, so that importing again undoes nobody's work.

use floodline_api::RecordView;
use serde_json::Value;

use crate::fields::{seen, text};
use crate::fingerprint;

/// The mark that holds the digests of the row from which a guest or a supply was last imported.
pub const IMPORTED: &str = "imported";
/// The same for a row of an export of that guest or supply, with the export's version. It is kept apart, so that
/// importing an export does not make the desk forget what a sheet said.
pub const EDITED: &str = "imported-export";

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

    /// An exported row's `version`. It also names the latest import of an edited export, from its `EDITED` field, so
    /// that a later export is not taken for a copy of that one when their cells happen to be the same.
    pub fn to_version(&self, view: &RecordView, field: &str) -> String {
        let imports: Vec<_> = seen(view, |name| name == field).iter().map(ToString::to_string).collect();
        match imports.is_empty() {
            true => self.to_text(),
            false => format!("{}-{}", self.to_text(), digest(&imports.join(" "))),
        }
    }

    /// What an `EDITED` field says that copies of the row with this version held when they were last imported.
    pub fn edits_in(version: &str, view: &RecordView, field: &str) -> Vec<Self> {
        let (version, values) = (digest(version), view.fields.get(field).into_iter().flatten());
        let edits = values.filter(|edit| edit.value[1] == version);
        edits.filter_map(|edit| Self::parse(edit.value[0].as_str()?)).collect()
    }

    /// The value of an `EDITED` field.
    pub fn as_edit_of(&self, version: &str) -> Value {
        vec![self.to_text(), digest(version)].into()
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
