//! What the device's erasures mean for the rows that the desk keeps on this device alone.
//!
//! The device keeps erased entries out of its replies, but a standing search, the list of writes and an import's held
//! rows remember people from before. An erasure that can still be undone only filters what those rows show. Deleting
//! from them takes a [`Destroyed`], which only a final erasure gives.

use std::collections::BTreeSet;
use std::time::Duration;

use floodline_api::{EntryId, Erasure, ErasureState};
use floodline_node::Changes;
use tokio::sync::broadcast::error::RecvError;

use crate::device::Device;
use crate::problem::Outcome;

const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// Proof that a final erasure names an entry.
#[derive(Clone, Copy)]
pub struct Destroyed(());

#[derive(Default)]
pub struct Erased {
    /// The entries of every erasure that has not been undone, and their stragglers.
    hidden: BTreeSet<EntryId>,
    destroyed: BTreeSet<EntryId>,
}

impl Erased {
    pub async fn read(device: &Device) -> Outcome<Self> {
        Ok(Self::of(&device.new_session().erasures().await?))
    }

    pub fn of(erasures: &[Erasure]) -> Self {
        let mut erased = Self::default();
        for erasure in erasures.iter().filter(|erasure| erasure.state != ErasureState::Undone) {
            let entries = erasure.entries.iter().map(|listed| listed.entry.clone());
            if erasure.state == ErasureState::Final {
                erased.destroyed.extend(entries.clone());
            }
            erased.hidden.extend(entries.chain(erasure.stragglers.iter().map(|straggler| straggler.entry.clone())));
        }
        erased
    }

    #[cfg(test)]
    pub fn with(hidden: &[&EntryId], destroyed: &[&EntryId]) -> Self {
        let set = |entries: &[&EntryId]| entries.iter().copied().cloned().collect();
        Self { hidden: set(&[hidden, destroyed].concat()), destroyed: set(destroyed) }
    }

    pub fn hides(&self, entry: &EntryId) -> bool {
        self.hidden.contains(entry)
    }

    pub fn hidden(&self) -> impl Iterator<Item = &EntryId> {
        self.hidden.iter()
    }

    /// Gives the proof if there is at least one entry, and a final erasure names each.
    pub fn destroys<'a>(&self, entries: impl IntoIterator<Item = &'a EntryId>) -> Option<Destroyed> {
        let mut entries = entries.into_iter().peekable();
        (entries.peek().is_some() && entries.all(|entry| self.destroyed.contains(entry))).then_some(Destroyed(()))
    }
}

/// Keeps the list of writes and the held rows in step with the erasures, until the device stops.
pub async fn follow(device: Device) {
    let (mut feed, mut is_due) = (device.handle.follow_changes(), true);
    loop {
        if is_due {
            is_due = tidy(&device.new_session()).await.is_err();
        }
        tokio::select! {
            () = device.handle.stopped() => return,
            () = tokio::time::sleep(TRY_AGAIN_AFTER), if is_due => {}
            received = feed.recv(), if !is_due => match received {
                Err(RecvError::Closed) => return,
                received => is_due = !matches!(received, Ok(Changes::Written(_))),
            },
        }
    }
}

async fn tidy(device: &Device) -> Outcome<()> {
    crate::exchange::settle_held_rows(device).await?;
    crate::sent::forget(device, Erased::read(device).await?).await
}
