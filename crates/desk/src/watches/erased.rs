//! What an erasure takes out of the desk's own rows. The device keeps erased entries out of its replies, but a standing
//! search and the list of writes remember names from before.

use std::collections::BTreeSet;
use std::sync::Arc;

use floodline_api::{EntryId, Erasure, ErasureState};

use super::{Cards, WATCH, Watch};
use crate::device::Device;
use crate::problem::Outcome;

fn entries(erasures: &[Erasure], is_counted: impl Fn(ErasureState) -> bool) -> BTreeSet<EntryId> {
    let counted = erasures.iter().filter(|erasure| is_counted(erasure.state));
    counted.flat_map(|erasure| &erasure.entries).map(|erased| erased.entry.clone()).collect()
}

/// The search for an erased person leaves the desk, and its row is deleted once that is final. No other search offers them.
pub(super) async fn forget(device: &Device, cards: &Arc<Cards>) -> Outcome<()> {
    let (erasures, cards) = (device.erasures().await?, cards.clone());
    if erasures.is_empty() {
        return Ok(());
    }
    let mut hidden = entries(&erasures, |state| state != ErasureState::Undone);
    hidden.extend(erasures.iter().flat_map(|erasure| &erasure.stragglers).map(|straggler| straggler.entry.clone()));
    let destroyed = entries(&erasures, |state| state == ErasureState::Final);
    let work = device.rows(move |rows| {
        let mut unlisted = BTreeSet::from_iter(hidden.iter().map(EntryId::to_string));
        for (id, mut watch) in rows.all::<Watch>(WATCH) {
            // A search with no report is for whoever staff have confirmed as its match.
            let is_for = |entries: &BTreeSet<EntryId>| match watch.report {
                Some(report) => entries.contains(&report.into()),
                None => watch.matches.iter().any(|it| it.verdict == Some(true) && entries.contains(&it.entry)),
            };
            if is_for(&destroyed) {
                rows.delete(&format!("{WATCH}{id}"));
            }
            if is_for(&hidden) {
                unlisted.insert(id);
            } else if watch.matches.extract_if(.., |found| hidden.contains(&found.entry)).count() > 0 {
                rows.put(&format!("{WATCH}{id}"), &watch)?;
            }
        }
        cards.set_erased(unlisted);
        crate::sent::forget(rows, &hidden)
    });
    work.await
}
