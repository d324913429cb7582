//! Whether this device knows enough to make an erasure final.
//!
//! A witness says that it knows of no undo. That is worth nothing from a device that has heard only the first part of what
//! a peer or a drive has to say, or that may have heard of an undo and forgotten it. An older disk looks just like a restart,
//! and a wiped one like a new device. So a witness must have heard out a peer or a whole drive, and have one of these grounds:
//!
//! | ground | why it has forgotten no undo that matters |
//! | --- | --- |
//! | It has been running since the order was made | Its memory has every undo that ever reached it |
//! | It is linked to another device that could be the witness, and that has told it everything | The undo has not reached that device either |
//! | It made the order itself, and its disk remembers that | Nobody has shown it to have lost anything. A fleet with two shelters, or with only drives, has no other ground |
//!
//! A device that learns of a loss never witnesses the erasures that were open then, nor any that its memento lists as
//! undone. `journal/witnessing-an-erasure.md` has
//! the rules that were rejected.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{ErasureId, ErasureState};
use floodline_disk::{Disk, Table};
use floodline_membership::erasures::{Dossier, Step};
use floodline_record::DeviceId;

use crate::context::Context;
use crate::gossip::state::{GossipState, NoticeKey, Topic};
use crate::link::{LOCAL, Links};
use crate::membership::Membership;
use crate::storage::rows::{Rows, decode, encode};
use crate::sync::Exchanges;
use crate::{Action, LinkId, Memento, Mementos, Millis, doubts};

/// In `Table::Retries`, which outlives a repair: the erasures whose undo may have been on a lost disk.
const LEFT_TO_OTHERS: &[u8] = b"not a witness of";

/// Proof that this device may announce a confirmation as final. Only [`Witness::informed`] makes one.
pub(crate) struct Informed(ErasureId, Dossier);

impl Informed {
    /// The topic and the content of the announcement.
    pub fn into_notice(self) -> (Topic, Dossier) {
        (Topic::Erasure(self.0, Step::Final), self.1)
    }
}

/// The parts of a replica that say what it knows.
pub(crate) struct Knowledge<'a> {
    pub cx: &'a Context,
    pub membership: &'a Membership,
    pub gossip: &'a GossipState,
    pub links: &'a Links,
    pub exchanges: &'a Exchanges,
}

pub(crate) struct Witness {
    me: DeviceId,
    started: Millis,
    /// The erasures that this run has inherited from the disk.
    inherited: BTreeSet<ErasureId>,
    /// This run has ordered these, so they are newer than any loss.
    ordered: BTreeSet<ErasureId>,
    left_to_others: BTreeSet<ErasureId>,
    /// This run has learned of a loss, and so does not trust its clock to say which orders are newer.
    has_lost: bool,
    /// The confirmations whose source had more to say, each with its link. A drive's is `LOCAL`.
    half_heard: BTreeMap<ErasureId, LinkId>,
    /// Every erasure that this device has known to be undone, on any copy of its disk.
    undone: BTreeSet<ErasureId>,
    /// What has happened since it last looked.
    has_news: bool,
    has_whole_drive: bool,
}

fn open_erasures(membership: &Membership) -> impl Iterator<Item = ErasureId> {
    let is_open = |state| matches!(state, ErasureState::Ordered | ErasureState::Confirmed);
    membership.erasures.iter().filter(move |(_, case)| is_open(case.state())).map(|(id, _)| id)
}

fn is_midway(exchanges: &Exchanges, link: LinkId) -> bool {
    exchanges.get(&link).is_some_and(|exchange| !exchange.peer_drained)
}

impl Witness {
    /// `membership` must have the disk's notices.
    pub fn open(disk: &dyn Disk, membership: &Membership, me: DeviceId, started: Millis, mementos: &Mementos) -> Self {
        Self {
            me,
            started,
            inherited: open_erasures(membership).collect(),
            ordered: BTreeSet::new(),
            left_to_others: disk.load(Table::Retries, LEFT_TO_OTHERS).unwrap_or_default(),
            has_lost: false,
            half_heard: BTreeMap::new(),
            undone: mementos.get(&Memento::Undos).and_then(|bytes| decode(bytes)).unwrap_or_default(),
            has_news: false,
            has_whole_drive: false,
        }
    }

    /// A repair has left out some rows, and an undo may have been among them.
    pub fn salvage(disk: &mut dyn Disk) {
        let mut left: BTreeSet<ErasureId> = disk.load(Table::Retries, LEFT_TO_OTHERS).unwrap_or_default();
        for key in disk.keys(Table::Notices, &[]) {
            if let Some((Topic::Erasure(id, _), _)) = decode::<NoticeKey>(&key) {
                left.insert(id);
            }
        }
        if !left.is_empty() {
            disk.save(Table::Retries, LEFT_TO_OTHERS, &left);
        }
    }

    /// Something outside this disk remembers more of the device than the disk does.
    pub fn note_loss(&mut self, disk: &mut dyn Disk, membership: &Membership) {
        self.has_lost = true;
        let older = BTreeSet::from_iter(open_erasures(membership).filter(|id| !self.ordered.contains(id)));
        if !older.is_subset(&self.left_to_others) {
            disk.save(Table::Retries, LEFT_TO_OTHERS, &older);
            self.left_to_others = older;
        }
    }

    /// Staff have just made this order here.
    pub fn note_order(&mut self, id: ErasureId) {
        self.ordered.insert(id);
    }

    /// A confirmation has come over that link, or from a drive.
    pub fn note_confirmation(&mut self, id: ErasureId, from: LinkId, exchanges: &Exchanges) {
        if from == LOCAL || is_midway(exchanges, from) {
            self.half_heard.insert(id, from);
        }
    }

    /// Has the host keep these outside the disk.
    pub fn remember_undos(&mut self, cx: &mut Context, undone: impl IntoIterator<Item = ErasureId>) {
        let before = self.undone.len();
        self.undone.extend(undone);
        if self.undone.len() > before {
            cx.actions.push(Action::Remember(Memento::Undos, encode(&self.undone)));
        }
    }

    /// A peer has said `Drained`. Its rulings, and any receipt that this disk has forgotten, come before that.
    pub fn note_drained(&mut self, exchanges: &Exchanges) {
        self.half_heard.retain(|_, &mut link| is_midway(exchanges, link));
        self.look_again();
    }

    /// A drive has been taken in with nothing left out.
    pub fn note_whole_drive(&mut self, exchanges: &Exchanges) {
        self.has_whole_drive = true;
        self.note_drained(exchanges);
    }

    pub fn look_again(&mut self) {
        self.has_news = true;
    }

    pub fn has_news(&self) -> bool {
        self.has_news
    }

    /// The confirmations that this device should now make final.
    pub fn informed(&mut self, knowledge: Knowledge) -> Vec<Informed> {
        let Knowledge { cx, membership, gossip, links, exchanges } = knowledge;
        let has_whole_drive = std::mem::take(&mut self.has_whole_drive);
        self.has_news = false;
        let is_due = |id: &ErasureId| {
            !self.half_heard.contains_key(id) && !self.left_to_others.contains(id) && !self.undone.contains(id)
        };
        let due = membership.confirmations_to_witness(self.me, is_due);
        if due.is_empty() || doubts::lacks_part_of_a_drive(&*cx.disk) {
            return Vec::new();
        }
        let drained = exchanges.iter().filter(|(_, exchange)| exchange.peer_drained);
        let heard_out = Vec::from_iter(drained.filter_map(|(&link, _)| Some(links.peer(link)?.device)));
        if heard_out.is_empty() && !has_whole_drive {
            return Vec::new();
        }
        let start_of_run = cx.wall.0 - (cx.now - self.started).as_seconds() as i64;
        let has_a_ground = |(id, dossier): &(ErasureId, Dossier)| {
            let has_run_since =
                !self.has_lost && !self.inherited.contains(id) && dossier.order.act.at.0 >= start_of_run;
            let is_seconded = || heard_out.iter().any(|&peer| dossier.may_be_witnessed_by(membership, peer));
            let is_own = gossip.get((Topic::Erasure(*id, Step::Ordered), self.me)).is_some();
            has_run_since || is_own || is_seconded()
        };
        due.into_iter().filter(has_a_ground).map(|(id, dossier)| Informed(id, dossier)).collect()
    }
}
