//! Read-only views, each of which borrows the few parts of a replica that one kind of question needs.

use crate::Replica;
use crate::bodies::BodyReader;
use crate::client::{Presenter, Sessions, StrandedWrites};
use crate::inventory::Inventory;
use crate::member::LocalView;
use crate::repair::withholding::Withholding;
use crate::sync::SealedWrites;

/// `Replica::bodies`, for a caller that changes another part meanwhile.
macro_rules! body_reader {
    ($replica:expr) => {
        $crate::bodies::BodyReader {
            disk: &*$replica.cx.disk,
            log: &$replica.log,
            membership: &$replica.membership,
            body_store: &$replica.body_store,
            answers: &$replica.answers,
        }
    };
}
pub(crate) use body_reader;

impl Replica {
    pub(crate) fn local(&self) -> LocalView<'_> {
        let Self { cx, me, log, cache, outbox, .. } = self;
        LocalView { disk: &*cx.disk, me, is_read_only: self.is_read_only, log, cache, outbox }
    }

    pub(crate) fn has_cache(&self) -> bool {
        self.local().has_cache()
    }

    pub(crate) fn bodies(&self) -> BodyReader<'_> {
        body_reader!(self)
    }

    pub(crate) fn inventory(&self) -> Inventory<'_> {
        let (disk, role, holes) = (&*self.cx.disk, self.me.role, &self.log_holes);
        let Self { membership, gossip, log, body_store, orphans, waiting, transit, memory_relay, answers, .. } = self;
        Inventory {
            disk,
            role,
            membership,
            gossip,
            log,
            holes,
            body_store,
            orphans,
            waiting,
            transit,
            memory_relay,
            answers,
        }
    }

    pub fn leaving(&self) -> crate::Leaving<'_> {
        let Self { me, outbox, cache, .. } = self;
        crate::Leaving { me, inventory: self.inventory(), outbox, cache, stranded: self.stranded() }
    }

    /// The copies that no look at the disk would find, each with the key and the row that `audit::contents` takes.
    pub fn copies_in_memory(&self) -> impl Iterator<Item = (crate::audit::CopyKind, Vec<u8>, &[u8])> {
        self.inventory().in_memory().map(|(at, row)| (at.kind, at.key, row))
    }

    pub(crate) fn sessions(&self) -> Sessions<'_> {
        let Self { cx, history, recovery, past, repair_wait, .. } = self;
        Sessions { local: self.local(), now: cx.now, history, recovery, past, repair_wait }
    }

    pub(crate) fn stranded(&self) -> StrandedWrites<'_> {
        let Self { cx, membership, stand_ins, waiting, .. } = self;
        StrandedWrites {
            local: self.local(),
            wall: cx.wall,
            wire: cx.wire,
            membership,
            stand_ins,
            waiting,
            orphans: &self.orphans,
        }
    }

    pub(crate) fn withholding(&self) -> Withholding<'_> {
        let Self { repair_wait, loss, .. } = self;
        Withholding { local: self.local(), stranded: self.stranded(), repair_wait, loss }
    }

    pub(crate) fn presenter(&self) -> Presenter<'_> {
        let Self { cx, membership, outdated, .. } = self;
        Presenter { local: self.local(), wall: cx.wall, membership, outdated }
    }

    pub(crate) fn sealed_writes(&self) -> SealedWrites<'_> {
        let Self { cx, log, membership, gossip, sheltered, pasts, body_store, orphans, .. } = self;
        SealedWrites { disk: &*cx.disk, log, membership, gossip, sheltered, pasts, body_store, orphans }
    }
}
