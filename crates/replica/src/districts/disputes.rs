//! A shelter's review of the cores in its log. What it finds goes to every device in a notice.
//!
//! - Once both vouchers of a core are revoked, its updates are flagged wherever they are read, like a revoked writer's.
//! - If cores show that a hub has signed two histories, those who have that stream whole copy it to new positions, as they
//!   do when a fork is proved. So the updates that the hub has hidden from other districts reach them.

use std::collections::BTreeSet;

use floodline_disk::{Disk, Table};
use floodline_membership::Disputes;
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::log::{Form, Item, Log, Offset, Sealed, forks};
use crate::membership::Membership;
use crate::storage::rows::Rows;
use crate::version::Stream;

/// It begins with [`forks::COMPARED`], since it must go if the log is lost.
const KEY: &[u8] = b"compared vouchers";
/// A step opens this many cores at most, since clients wait meanwhile.
const CORES_A_STEP: usize = 256;
/// These keep a notice within its limit.
const MAX_WRITERS: usize = 20_000;
const MAX_STREAMS: usize = 1024;

#[derive(Default, Serialize, Deserialize)]
struct Review {
    /// The items whose updates are in `found`.
    opened: BTreeSet<Offset>,
    found: Disputes,
}

fn vouchers_of(
    disk: &dyn Disk,
    log: &Log,
    membership: &Membership,
    (offset, item): (Offset, &Item),
) -> Option<[DeviceId; 2]> {
    if !log.cuts().is_of_editions(item.span.stream) {
        return item.vouchers;
    }
    let Form::Edition(imprint) = disk.load::<Sealed>(Table::Segments, &offset.to_be_bytes())?.form else { return None };
    Some([imprint.publisher(item.span, membership)?, imprint.witness])
}

pub(crate) fn note_forked(cx: &mut Context, stream: Stream) {
    let mut review: Review = cx.disk.load(Table::State, KEY).unwrap_or_default();
    if review.found.forked.len() < MAX_STREAMS && review.found.forked.insert(stream) {
        cx.disk.save(Table::State, KEY, &review);
        forks::review_soon(cx);
    }
}

/// Takes one step. Returns what the shelter `me` should announce, if that has changed.
pub(crate) fn review(cx: &mut Context, log: &Log, membership: &Membership, me: DeviceId) -> Option<Disputes> {
    let mut review: Review = cx.disk.load(Table::State, KEY).unwrap_or_default();
    let is_suspect = |&item: &(Offset, &Item)| {
        let vouchers = vouchers_of(&*cx.disk, log, membership, item);
        vouchers.is_some_and(|vouchers| vouchers.iter().all(|&device| membership.is_revoked(device)))
    };
    let items = log.items_from(0).take_while(|_| membership.verdicts.has_revocations());
    let suspects = BTreeSet::from_iter(items.filter(is_suspect).map(|(offset, _)| offset));
    if suspects != review.opened {
        // A revocation has been annulled, or a whole segment has taken its core's place.
        if !review.opened.is_subset(&suspects) {
            (review.opened, review.found.unproved) = Default::default();
        }
        for offset in Vec::from_iter(suspects.difference(&review.opened).copied().take(CORES_A_STEP)) {
            let core = log.contents(&*cx.disk, offset);
            core.iter().flat_map(|core| &core.updates).for_each(|update| review.found.add_unproved(update.id));
            review.opened.insert(offset);
        }
        cx.disk.save(Table::State, KEY, &review);
        if suspects != review.opened {
            forks::review_soon(cx);
        }
    }
    let mut found = review.found;
    found.unproved = found.unproved.into_iter().take(MAX_WRITERS).collect();
    let has_withdrawn = suspects.is_empty() && membership.disputes.get(&me).is_some_and(|it| !it.unproved.is_empty());
    (has_withdrawn || !membership.knows_of(&found)).then_some(found)
}
