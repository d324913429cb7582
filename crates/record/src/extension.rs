//! How a later release adds to a write. See docs/formats.md.
//!
//! An extension is a field of the update, named `~19/anything/~device` if it came with wire version 19, or
//! `~19!/anything/~device` if it may conceal somebody. So the writer's signature covers it, every coder carries it, and no
//! client can read or write it.

use serde::{Deserialize, Serialize};

use crate::{DEVICE_NOTE, Update};

/// All that an older device can tell about something that a later release has added to a write or a notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Extension {
    /// The wire version that introduced it. A device of that version or a later one can interpret it.
    pub wire: u8,
    /// It may keep somebody from the public, as a mark or an erasure does.
    pub conceals: bool,
}

impl Extension {
    /// The name of the field that holds this extension in an update.
    pub fn field(self, name: &str) -> String {
        format!("~{}{}/{name}{DEVICE_NOTE}", self.wire, if self.conceals { "!" } else { "" })
    }

    fn in_field(field: &str) -> Option<Self> {
        let (tag, _) = field.strip_prefix('~')?.strip_suffix(DEVICE_NOTE)?.split_once('/')?;
        let (wire, conceals) = tag.strip_suffix('!').map_or((tag, false), |wire| (wire, true));
        Some(Self { wire: wire.parse().ok()?, conceals })
    }
}

impl Update {
    pub fn extensions(&self) -> impl Iterator<Item = Extension> {
        self.named_as_extensions().filter(|&(_, is_a_note)| !is_a_note).map(|(extension, _)| extension)
    }

    /// The extensions that release 0.3.0 took it to have, and that it has not. That release would name its note on a
    /// client's field `~19/crates` just as an extension is named, so no extension may be named after a field beside it.
    pub fn false_extensions(&self) -> impl Iterator<Item = Extension> {
        self.named_as_extensions().filter(|&(_, is_a_note)| is_a_note).map(|(extension, _)| extension)
    }

    fn named_as_extensions(&self) -> impl Iterator<Item = (Extension, bool)> {
        let is_a_note = |name: &str| name.strip_suffix(DEVICE_NOTE).is_some_and(|field| self.rewrites(field));
        self.changes.iter().filter_map(move |it| Some((Extension::in_field(&it.field)?, is_a_note(&it.field))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_field_that_no_client_can_write_is_an_extension() {
        for (field, conceals) in [("~19/guest/7/~device", false), ("~19!/guest/7/~device", true)] {
            let extension = Extension { wire: 19, conceals };
            assert_eq!((Extension::in_field(field), &*extension.field("guest/7")), (Some(extension), field));
        }
        for field in ["~19!/name", "19!/name/~device", "~spared/~device", "~19!/~device", "~256/name/~device"] {
            assert_eq!(Extension::in_field(field), None, "{field}");
        }
    }
}
