//! The links that are open or being opened, and what can be told from them alone.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};

use super::Link;
use crate::{Address, LinkId, Millis};

#[derive(Default)]
pub(crate) struct Links(BTreeMap<LinkId, Link>);

impl Deref for Links {
    type Target = BTreeMap<LinkId, Link>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Links {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl Links {
    /// When a peer will have left a ping unanswered for this long, if one is unanswered now.
    pub fn silent_from(&self, id: LinkId, span: Millis) -> Option<Millis> {
        Some(self.get(&id)?.pinged? + span)
    }

    /// Whether a peer has left a ping unanswered for this long.
    pub fn is_silent(&self, now: Millis, id: LinkId, span: Millis) -> bool {
        self.silent_from(id, span).is_some_and(|from| now >= from)
    }

    /// Whether a link that was dialled at this address is open, or is being opened.
    pub fn is_dialling(&self, address: Address) -> bool {
        self.values().any(|link| link.address == Some(address))
    }
}
