//! Short stand-ins for an imported person's or note's fields, by which an import tells which of them have changed in the file.

use floodline_api::RecordView;
use serde_json::Value;

use crate::fields::text;
use crate::ids::fingerprint;
use crate::unscreened::SCREENED;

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
    /// Each concurrent value of a field that holds digests.
    pub fn all_in<'a>(view: &'a RecordView, field: &str) -> impl Iterator<Item = Self> + use<'a, N> {
        view.fields.get(field).into_iter().flatten().filter_map(|value| Self::parse(&text(value.value.get(0)?)))
    }

    /// A list, because a summary has room for a longer list than text.
    pub fn to_value(&self) -> Value {
        vec![format!("v{}", self.0.join(".")), SCREENED.into()].into()
    }

    fn parse(text: &str) -> Option<Self> {
        let digests: Vec<_> = text.strip_prefix('v')?.split('.').map(String::from).collect();
        digests.iter().all(|digest| digest.len() <= DIGEST_BYTES).then_some(Self(digests.try_into().ok()?))
    }
}
