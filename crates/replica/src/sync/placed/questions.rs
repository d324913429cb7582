//! A witness's side: the positions that peers have asked about, answered in the time that its own work leaves.
//!
//! A question may mean decoding several segments, and a hub of release 0.3.0 sends thousands at once. So a question is only
//! queued when it is read. Each poll answers a few, and none while the link is busy with anything else.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use floodline_fleet::Enrolment;

use super::attestation::MAX_ATTESTED;
use super::{Attestation, Claim, Effort};
use crate::context::Context;
use crate::link::Links;
use crate::link::fault::Fault;
use crate::link::message::SyncMessage;
use crate::log::Log;
use crate::timers::Timer;
use crate::version::Position;
use crate::{LinkId, Millis};

/// The most positions that wait for one peer. Any more go unanswered, and the peer asks the shelters by notice.
const MAX_PENDING: usize = 1 << 17;
/// No answer joins a link's queue while it has this much. A write of the device's own would have to wait behind it.
const BUSY_BYTES: usize = 64 << 10;
const LOOK_AT_BUSY_LINK: Millis = Millis(100);

#[derive(Default)]
struct Asker {
    questions: VecDeque<Vec<Position>>,
    /// All of their positions, so that one which is asked about again is not looked up again.
    pending: BTreeSet<Position>,
    /// What has been found so far for the first question.
    found: Vec<Claim>,
}

#[derive(Default)]
pub(crate) struct Questions {
    askers: BTreeMap<LinkId, Asker>,
}

impl Questions {
    pub fn take(&mut self, from: LinkId, mut positions: Vec<Position>) -> Result<(), Fault> {
        if positions.len() > MAX_ATTESTED {
            return Err(Fault::Overloaded);
        }
        let asker = self.askers.entry(from).or_default();
        positions.retain(|&position| asker.pending.len() < MAX_PENDING && asker.pending.insert(position));
        // They are looked up from the end.
        positions.reverse();
        asker.questions.extend((!positions.is_empty()).then_some(positions));
        Ok(())
    }

    /// Does one step's work. An answer may name no write, which tells the peer to ask somebody else.
    pub fn answer_some(&mut self, cx: &mut Context, enrolment: &Enrolment, log: &Log, links: &mut Links) {
        self.askers.retain(|link, asker| links.contains_key(link) && !asker.questions.is_empty());
        // A peer that has asked little does not wait for one that has asked much.
        let mut askers = Vec::from_iter(&mut self.askers);
        askers.sort_by_key(|(_, asker)| asker.pending.len());
        let mut effort = Effort::step();
        for (&link, asker) in askers {
            while let Some(question) = asker.questions.front_mut() {
                if effort.is_spent() {
                    return cx.timers.set(Timer::Offer, cx.now + Millis(1));
                } else if let Some(position) = question.pop() {
                    asker.pending.remove(&position);
                    asker.found.extend(effort.write_at(&*cx.disk, log, position).map(|write| (write, position)));
                } else if links.queued_bytes(link) >= BUSY_BYTES {
                    cx.timers.set(Timer::Offer, cx.now + LOOK_AT_BUSY_LINK);
                    break;
                } else {
                    asker.questions.pop_front();
                    let attestation = Attestation::sign(enrolment, std::mem::take(&mut asker.found));
                    links.send(cx, link, SyncMessage::Attestation(attestation));
                }
            }
        }
    }
}
