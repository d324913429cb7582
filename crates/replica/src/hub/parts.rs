//! Sending a member a refresh or an answer that is too long to queue on its link.
//!
//! Both grow with the records in them, which others can make as large as they like. The member asks for one part at a
//! time, so receipts are not held up behind them, and it can decline what it could not keep.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use floodline_record::{Body, Record, RecordId, UpdateId};

use crate::LinkId;
use crate::context::Context;
use crate::hub::Hub;
use crate::link::Links;
use crate::link::fault::Fault;
use crate::link::message::{Part, ToMember};
use crate::storage::rows::encode;

/// A longer message goes in parts.
const MAX_WHOLE_BYTES: usize = 1 << 20;
/// About a second of a camp's radio.
const PART_BYTES: usize = 256 << 10;
/// A member that lets more than this gather behind the message that it is being sent is dropped.
const MAX_BACKLOG_BYTES: usize = 16 << 20;
/// The most bodies in one answer. The rest read as pending, and come with the next.
const MAX_BODY_BYTES: usize = 4 << 20;

/// The encoded messages that a member has yet to be sent the end of. A part of the first is always on its way.
#[derive(Default)]
pub(super) struct Outgoing {
    /// Each with the records that it changes, if it is a refresh.
    messages: VecDeque<(Vec<u8>, Option<Vec<RecordId>>)>,
    /// How much of the first has been sent.
    sent: usize,
    /// How much of an answer the member had been sent when it last declined the rest.
    declined_after: Option<usize>,
}

impl Outgoing {
    fn next_part(&mut self) -> Option<Part> {
        let (message, changed) = self.messages.front_mut()?;
        let bytes = message[self.sent..message.len().min(self.sent + PART_BYTES)].to_vec();
        self.sent += bytes.len();
        let (is_refresh, changed) = (changed.is_some(), changed.as_mut().map(std::mem::take).unwrap_or_default());
        Some(Part { bytes, total: message.len() as u64, is_refresh, changed })
    }

    /// Leaves out the bodies that this member's link could not bring in time. The latest are kept.
    pub fn trim(&self, bodies: &mut BTreeMap<UpdateId, Body>, record: &Record) {
        let mut room = self.declined_after.map_or(MAX_BODY_BYTES, |sent| (sent / 3).clamp(PART_BYTES, MAX_BODY_BYTES));
        let values = record.fields.values().flat_map(|field| &field.values);
        for (_, id) in values.map(|value| (value.at, value.by)).collect::<BTreeSet<_>>().into_iter().rev() {
            match room.checked_sub(bodies.get(&id).map_or(0, Body::bytes)) {
                Some(left) => room = left,
                None => drop(bodies.remove(&id)),
            }
        }
    }

    fn backlog(&self) -> usize {
        self.messages.iter().skip(1).map(|(message, _)| message.len()).sum()
    }
}

fn records_changed_by(message: &ToMember) -> Option<Vec<RecordId>> {
    let ToMember::Refresh(refresh) = message else { return None };
    let records = refresh.updates.iter().map(|update| update.record()).chain(refresh.copies.iter().map(|&(id, _)| id));
    Some(records.collect::<BTreeSet<_>>().into_iter().collect())
}

impl Hub {
    /// The member has the last part that it was sent. It may have no use for the rest of that message.
    pub(super) fn send_next_part(&mut self, cx: &mut Context, links: &mut Links, id: LinkId, wants_the_rest: bool) {
        let Some(outgoing) = self.members.get_mut(&id).map(|member| &mut member.outgoing) else { return };
        let sent = outgoing.sent;
        if !wants_the_rest && outgoing.messages.front().is_some_and(|(_, changed)| changed.is_none()) {
            outgoing.declined_after = Some(sent);
        }
        if outgoing.messages.pop_front_if(|(message, _)| !wants_the_rest || sent == message.len()).is_some() {
            outgoing.sent = 0;
        }
        if let Some(part) = outgoing.next_part() {
            links.send(cx, id, ToMember::Part(part));
        }
    }

    /// Refreshes and answers keep their order. Other messages may overtake them.
    pub(super) fn deliver(
        &mut self,
        cx: &mut Context,
        links: &mut Links,
        id: LinkId,
        message: ToMember,
    ) -> Result<(), Fault> {
        let Some(outgoing) = self.members.get_mut(&id).map(|member| &mut member.outgoing) else { return Ok(()) };
        if !matches!(message, ToMember::Refresh(_) | ToMember::Answer(_)) {
            links.send(cx, id, message);
            return Ok(());
        }
        let (bytes, is_idle) = (encode(&message), outgoing.messages.is_empty());
        if is_idle && bytes.len() <= MAX_WHOLE_BYTES {
            links.send(cx, id, message);
            return Ok(());
        }
        outgoing.messages.push_back((bytes, records_changed_by(&message)));
        if outgoing.backlog() > MAX_BACKLOG_BYTES {
            return Err(Fault::Overloaded);
        } else if is_idle && let Some(part) = outgoing.next_part() {
            links.send(cx, id, ToMember::Part(part));
        }
        Ok(())
    }
}
