//! Bringing a body back to its summary, when that has been given another position without it.
//!
//! The body's own bundle is behind a lost position, so nobody can take it. But a summary's digest vouches for its body at
//! any position, so whoever has the body can make a bundle for the new one.

use std::collections::BTreeMap;

use floodline_disk::{Disk, Table};
use floodline_record::{Body, Update, UpdateId};

use super::Bundle;
use crate::bodies::BodyReader;
use crate::custody::holdings::BodyRange;
use crate::gossip::state::GossipState;
use crate::repair::Orphans;
use crate::storage::rows::{Rows, encode};
use crate::version::Span;

/// Each bare summary is a segment by itheld.
pub(super) fn bare_summaries(held: BodyReader, gossip: &GossipState) -> Vec<(Span, Update)> {
    let is_held = |body_range| {
        held.body_store.held().covers(body_range) || gossip.holders_of(held.membership, body_range).count() > 0
    };
    let spans = held.log.signed_items().map(|(_, item)| item.span).filter(|span| span.first == span.last);
    let unheld: Vec<_> = spans.filter(|&span| !BodyRange::both(span).into_iter().all(is_held)).collect();
    let mut bare = Vec::new();
    for span in unheld {
        held.log.visit(held.disk, span, |_, update| bare.extend(update.body.map(|_| (span, update.clone()))));
    }
    bare
}

/// Those summaries' bodies that are in orphaned bundles. It remembers which are not, so as to look only once.
pub(super) fn orphaned_bodies(
    disk: &dyn Disk,
    orphans: &mut Orphans,
    bare: &[(Span, Update)],
) -> BTreeMap<UpdateId, Body> {
    let mut found = BTreeMap::new();
    if bare.iter().any(|(_, update)| !orphans.lacked.contains(&update.id)) {
        let bundles =
            orphans.bundles().filter_map(|body_range| disk.load::<Bundle>(Table::Bundles, &encode(body_range)));
        let bodies = bundles.filter_map(|bundle| bundle.open()).flatten();
        found.extend(bodies.filter(|(id, _)| bare.iter().any(|(_, update)| update.id == *id)));
        orphans.lacked = bare.iter().map(|(_, update)| update.id).filter(|id| !found.contains_key(id)).collect();
    }
    found
}
