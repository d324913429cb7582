//! Telling a peer that has hung, with its link still open, from one that has nothing to say.
//!
//! An idle link costs the radio nothing, so a peer is pinged only when something waits for it. Any byte is an answer.

use super::message::Message;
use crate::{LinkId, Millis, Replica};

/// A peer that is running answers a ping within this time, unless the radio is very crowded.
pub(crate) const PONG_WITHIN: Millis = Millis::seconds(5);

impl Replica {
    /// Sends a ping, unless one is still unanswered.
    pub(crate) fn ping(&mut self, id: LinkId) {
        if let Some(link) = self.links.get_mut(&id).filter(|link| link.greeted && link.pinged.is_none()) {
            link.pinged = Some(self.now);
            self.send(id, Message::Ping);
        }
    }

    /// Whether a peer has left a ping unanswered for this long.
    pub(crate) fn is_silent(&self, id: LinkId, span: Millis) -> bool {
        self.links.get(&id).and_then(|link| link.pinged).is_some_and(|pinged| self.now - pinged >= span)
    }

    /// Bytes have come on a link.
    pub(super) fn note_heard(&mut self, id: LinkId) {
        let was_silent = self.is_silent(id, PONG_WITHIN);
        let Some(link) = self.links.get_mut(&id) else { return };
        (link.last_heard, link.pinged) = (self.now, None);
        if was_silent {
            self.note_member_awake(id);
        }
    }
}
