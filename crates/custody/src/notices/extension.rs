//! The topic of a notice that a later release has defined. See docs/formats.md.
//!
//! An older device checks the author's signature, stores the notice and passes it on, without reading its content.

use floodline_fleet::Role;
use floodline_record::Extension;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ExtensionTopic {
    /// The wire version that introduced it.
    pub wire: u8,
    pub class: Class,
    /// Tells apart one author's notices of that version and class. That version decides what it means.
    pub key: u64,
}

/// How a device must treat a notice that it cannot interpret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Class {
    /// As it treats a receipt: the notice is kept if there is room, and its author can make it again.
    Routine,
    /// As it treats a ruling: only a shelter may sign the notice, which goes ahead of all bulk and outlasts a repair.
    Ruling,
    /// As a ruling that may keep somebody from the public.
    Concealing,
}

impl ExtensionTopic {
    pub fn extension(self) -> Extension {
        Extension { wire: self.wire, conceals: self.class == Class::Concealing }
    }

    pub(super) fn is_ruling(self) -> bool {
        self.class != Class::Routine
    }

    /// A handheld is the likeliest device to be stolen, so it has one key, and cannot make notices without end.
    pub(super) fn may_be_signed_by(self, role: Role) -> bool {
        role == Role::Shelter || (!self.is_ruling() && (role.is_vehicle() || self.key == 0))
    }
}
