//! Whether a device holds a copy that it is offered.
//!
//! A version vector answers another question: whether the log has *had* some updates. It also counts segments that have
//! been let go, and segments that never came, because a core stood for them. So it cannot say that a copy is not needed.

use floodline_fleet::Role;
use floodline_record::UpdateId;
use serde::{Deserialize, Serialize};

use super::{Content, Inventory};
use crate::custody::holdings::BodyRange;
use crate::log::{Form, Handed, Sealed};
use crate::storage::rows::decode;
use crate::version::Span;

/// What a copy is of, whichever way it is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Label {
    Summaries(Span),
    Bundle(BodyRange),
    Write {
        id: UpdateId,
        has_body: bool,
    },
    Text(UpdateId),
    /// Summaries without their writers' signatures.
    Core(Span),
}

impl Label {
    pub fn of_segment(span: Span, bytes: &[u8]) -> Self {
        let is_core = decode(bytes).is_some_and(|Sealed { form, .. }| matches!(form, Form::Core(_)));
        if is_core { Self::Core(span) } else { Self::Summaries(span) }
    }
}

impl From<&Handed> for Label {
    fn from(Handed { write, .. }: &Handed) -> Self {
        Self::Write { id: write.update.id, has_body: write.body.is_some() }
    }
}

impl From<&Content> for Label {
    fn from(content: &Content) -> Self {
        match content {
            Content::Write(handed) => handed.as_ref().into(),
            Content::Entry(entry) => Self::Summaries(entry.position.into()),
            Content::Segment(span, bytes) => Self::of_segment(*span, bytes),
            &Content::Bundle(body_range, _) => Self::Bundle(body_range),
            &Content::Text(id, _) => Self::Text(id),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Possession {
    Held,
    /// A small device has let go of it, or skipped it, because others hold it.
    LeftToOthers,
    Lacked,
}

impl Inventory<'_> {
    pub fn possession(self, label: Label) -> Possession {
        let has_body = |id| self.body_store.has_body(self.disk, id);
        match label {
            Label::Summaries(span) if self.log.retains(span) => Possession::Held,
            Label::Core(span) if self.log.has_summaries(span) => Possession::Held,
            // No custody rests on a core, so a hole is the only reason to take one again.
            Label::Core(span) if self.log.vector().has(span) && !self.holes.spans().any(|it| it.overlaps(span)) => {
                Possession::LeftToOthers
            }
            Label::Bundle(body_range) if self.body_store.held().covers(body_range) => Possession::Held,
            Label::Summaries(span) | Label::Bundle(BodyRange { span, .. }) if self.is_left_to_others(span) => {
                Possession::LeftToOthers
            }
            Label::Write { id, .. } if self.waiting.has_unplaced(id) => Possession::Held,
            Label::Write { id, has_body: false } if self.log.heads().has(id) => Possession::Held,
            Label::Write { id, has_body: true } if self.log.heads().has(id) && has_body(id) => Possession::Held,
            Label::Write { id, .. } if self.has_left_text_to_others(id) => Possession::LeftToOthers,
            Label::Text(id) if has_body(id) || self.has_text(id) => Possession::Held,
            _ => Possession::Lacked,
        }
    }

    /// A write that is taken again gets another position, so a drive would add one at every visit.
    fn has_left_text_to_others(self, id: UpdateId) -> bool {
        if self.role == Role::Shelter || !self.log.heads().has(id) {
            return false;
        }
        let spans = self.log.spans_around(self.disk, id);
        !spans.is_empty() && spans.iter().all(|&span| self.gossip.is_safe_elsewhere(self.membership, span, self.role))
    }

    /// The floor also rises over holes, and over segments for which a core stood. Those may be safe nowhere.
    fn is_left_to_others(self, span: Span) -> bool {
        let was_unproven = || self.membership.is_divided() || self.holes.spans().any(|hole| hole.overlaps(span));
        self.role != Role::Shelter
            && self.log.floor().has(span)
            && !self.log.retains(span)
            && (!was_unproven() || self.gossip.is_safe_elsewhere(self.membership, span, self.role))
    }
}
