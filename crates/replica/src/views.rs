//! Read-only views, each of which borrows the few parts of a replica that one kind of question needs.

use crate::Replica;
use crate::bodies::BodyReader;
use crate::client::{Sessions, StrandedWrites};
use crate::member::LocalView;
use crate::repair::withholding::Withholding;

impl Replica {
    pub(crate) fn local(&self) -> LocalView<'_> {
        let Self { cx, me, log, cache, outbox, .. } = self;
        LocalView { disk: &*cx.disk, me, is_read_only: self.is_read_only, log, cache, outbox }
    }

    pub(crate) fn has_cache(&self) -> bool {
        self.local().has_cache()
    }

    pub(crate) fn bodies(&self) -> BodyReader<'_> {
        let Self { cx, log, membership, body_store, answers, .. } = self;
        BodyReader { disk: &*cx.disk, log, membership, body_store, answers }
    }

    pub(crate) fn sessions(&self) -> Sessions<'_> {
        let Self { cx, history, recovery, past, .. } = self;
        Sessions { local: self.local(), now: cx.now, history, recovery, past }
    }

    pub(crate) fn stranded(&self) -> StrandedWrites<'_> {
        let Self { cx, membership, stand_ins, waiting, .. } = self;
        StrandedWrites { local: self.local(), wall: cx.wall, membership, stand_ins, waiting }
    }

    pub(crate) fn withholding(&self) -> Withholding<'_> {
        let Self { repair_wait, loss, .. } = self;
        Withholding { local: self.local(), stranded: self.stranded(), repair_wait, loss }
    }
}
