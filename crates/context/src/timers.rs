//! Things to do later.

use std::collections::{BTreeMap, BTreeSet};

use crate::{LinkId, Millis};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timer {
    /// A link that has not said hello by now never will.
    Greeting(LinkId),
    /// A dial has had no answer yet, so another way may have to be tried.
    Unanswered(LinkId),
    /// See whether the hub is still answering.
    HubSilence,
    CheckOnHub,
    KeepAlive(LinkId),
    /// Too much is queued for this link.
    Overflow(LinkId),
    /// This thin link may send again.
    Paced(LinkId),
    /// Think again about who is the hub, and whom to dial.
    Duty,
    /// Think again about following this peer's log.
    Follow(LinkId),
    /// A shelter that is behind may be unfit to be the hub, or fit again.
    Lag,
    Appoint,
    /// See whether the keepers are keeping up.
    HealthCheck,
    /// Members have had time to answer a ping.
    PresenceCheck,
    /// A write may have got its copies, or may need relaying.
    Copies,
    /// Requests have waited long enough for a neighbour.
    Requests,
    /// Repeat to the hub the searches that have been sent out.
    SendOutAgain,
    /// The cache had no room to follow its hub, and may have now.
    Resubscribe,
    /// Take back a few more of the records that were written on a lost disk.
    Recover,
    /// Ask again for the bodies that those still lack.
    RecoveryRound,
    /// The log has grown, so things that were waiting for it may go ahead.
    Review,
    /// A cache has been ahead of the log for a while.
    Parked,
    /// Fold a few more updates into the index.
    Fold,
    /// Salvaged rows may fit in now.
    Reclaim,
    /// Take a few more settled writes out of the outbox.
    ClearOutbox,
    /// See which bundles have rested.
    Remains,
    /// Make the remains of one more bundle.
    Thin,
    Seal,
    PublishHoldings,
    PublishDoubts,
    PublishAsks,
    /// Receipts have come, so writers may be told more.
    Evidence,
    /// See whether anybody still holds the writes that members are awaiting.
    Roundup,
    /// A member has left with its bundles, so the hub may want those that it declined.
    Recount,
    /// Only wakes the device, for the exchanges and the long jobs that are looked at in every poll.
    Offer,
    MakeRoom,
    /// Match more of the new sightings and reports with each other.
    Match,
    AskWriters,
    /// Save the running time, early in a run.
    CountRun,
    /// Compare more of the repeats in the log with their originals.
    ReviewForks,
    /// The occasional chores of a device that keeps a log.
    Tidy,
    /// This device has changed its district, or has a new district map.
    District,
    /// See what must cross the borders of this device's district.
    Scoping,
    HeldBack,
}

#[derive(Default)]
pub struct Timers {
    due: BTreeMap<Timer, Millis>,
    order: BTreeSet<(Millis, Timer)>,
}

impl Timers {
    /// A timer that is already set for sooner stays as it is.
    pub fn set(&mut self, timer: Timer, at: Millis) {
        if self.due.get(&timer).is_none_or(|&due| at < due) {
            self.cancel(timer);
            self.due.insert(timer, at);
            self.order.insert((at, timer));
        }
    }

    pub fn cancel(&mut self, timer: Timer) {
        if let Some(due) = self.due.remove(&timer) {
            self.order.remove(&(due, timer));
        }
    }

    pub fn next(&self) -> Option<Millis> {
        self.order.first().map(|&(due, _)| due)
    }

    pub fn take_due(&mut self, now: Millis) -> Option<Timer> {
        let &(_, timer) = self.order.first().filter(|&&(due, _)| due <= now)?;
        self.cancel(timer);
        Some(timer)
    }
}
