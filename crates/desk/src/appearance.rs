//! What an entry gives to know its person by, besides a name, an age and a sex.

use floodline_api::{LOOKS, RELATIVES, RecordView, UNACCOMPANIED, brief_text};

use crate::fields::distinct;
use crate::photo::{self, PHOTO};

/// More than a search has room for.
const DESCRIPTION_CHARS: usize = 256;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Appearance {
    pub looks: String,
    /// The start of a report's description.
    pub description: String,
    pub relatives: String,
    pub has_photo: bool,
    /// It has a photo that is not in this view of its record.
    pub awaits_photo: bool,
}

impl Appearance {
    pub fn of(view: &RecordView) -> Self {
        let all = |field| distinct(view.values(field).map(|it| brief_text(&it.value))).join("; ");
        Self {
            looks: all(LOOKS),
            description: all("description").chars().take(DESCRIPTION_CHARS).collect(),
            relatives: all(RELATIVES),
            has_photo: photo::of(view).is_some(),
            awaits_photo: view.pending.iter().any(|field| field == PHOTO),
        }
    }
}

pub fn is_unaccompanied(view: &RecordView) -> bool {
    view.values(UNACCOMPANIED).any(|it| it.value == true)
}
